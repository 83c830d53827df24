// The relations and pages of one partition.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "tools/generator/model/page_arena.h"

namespace pagestore::generator {

struct Relation {
  RelationId id;
  // Indexed by Fork; empty if the fork does not exist. Pages belong to the Catalog.
  std::array<std::optional<std::vector<ModelPage*>>, kAllForks.size()> forks;
  BlockNumber static_block_count = 0;  // Of a main fork whose pages StaticTables computes.

  [[nodiscard]] BlockNumber get_block_count(Fork fork = Fork::kMain) const {
    const auto& pages = forks[static_cast<size_t>(fork)];
    return pages ? pages->size() : 0;
  }
  [[nodiscard]] ModelPage& get_page(BlockNumber block, Fork fork = Fork::kMain) const {
    return *(*forks[static_cast<size_t>(fork)])[block];
  }
};

class Catalog {
 public:
  Catalog(uint32_t partition_index, uint32_t partition_count);

  // Returns the ID of the sequence_number-th relation that is created, from 0.
  [[nodiscard]] RelationId get_relation_id(uint32_t sequence_number) const;
  // The relation has an empty main fork, and keeps its address until it is dropped.
  Relation& create_relation();
  void drop_relation(Relation& relation);

  // Creates the fork and extends it with all-zero pages as necessary.
  ModelPage& get_or_create_page(Relation& relation, Fork fork, BlockNumber block);
  ModelPage& append_page(Relation& relation) {
    return get_or_create_page(relation, Fork::kMain, relation.get_block_count());
  }
  // Has no effect on a missing or shorter fork.
  void truncate_fork(Relation& relation, Fork fork, BlockNumber block_count);

  // Returns the first of slot_count consecutive slots that no page of the catalog will have.
  uint32_t reserve_slots(uint32_t slot_count) {
    return std::exchange(slot_count_, slot_count_ + slot_count);
  }

  // Returns nullptr for an absent page.
  [[nodiscard]] ModelPage* find_page(const PageKey& key) const;
  [[nodiscard]] std::optional<BlockNumber> get_fork_size(const ForkId& fork_id) const;
  void list_forks(std::vector<ForkId>& fork_ids) const;
  [[nodiscard]] uint32_t get_created_relation_count() const { return created_relation_count_; }

 private:
  ModelPage& allocate_page();

  uint32_t partition_index_;
  uint32_t partition_count_;
  uint32_t created_relation_count_ = 0;
  std::map<RelationId, Relation> relations_;
  PageArena arena_;
  uint32_t slot_count_ = 0;
  std::vector<ModelPage*> free_pages_;
};

}  // namespace pagestore::generator
