#pragma once

#include <vector>

#include "tools/generator/model/block_sampler.h"
#include "tools/generator/model/btree_model.h"
#include "tools/generator/model/heap_model.h"

namespace pagestore::generator {

// A preloaded heap with its indexes, and the choice of the pages that operations use.
class Table {
 public:
  // Logs the creation of the relations, which will have at least page_count pages together.
  Table(Session& session, uint64_t page_count);

  // Logs the next page of the preload. Returns false if none is left.
  bool preload_page();
  // operation is not kBulkLoad. Returns the heap page that it has used.
  ModelPage& run_operation(Operation operation, uint64_t drift);

  [[nodiscard]] Relation& get_heap() const { return heap_.get_relation(); }
  // Returns a heap page or a leaf, with the skew of the writes.
  [[nodiscard]] ModelPage& choose_page(uint64_t drift);
  [[nodiscard]] PageKey get_hottest_key(uint64_t drift) const {
    return {get_heap().id, Fork::kMain, heap_sampler_.get_first_ranked_block(drift)};
  }

 private:
  struct Index {
    BtreeModel tree;
    BlockSampler leaf_sampler;
  };

  ModelPage& choose_heap_page(uint64_t drift);
  ModelPage& choose_vacuum_page(uint64_t drift);
  void insert_or_delete(Operation operation, ModelPage& page, uint64_t drift);
  void insert_index_entries(std::optional<TupleId> row, uint64_t drift);

  Session& session_;
  BlockNumber leaf_count_;  // Of each index.
  BlockNumber heap_block_count_;
  HeapModel heap_;
  BlockSampler heap_sampler_;
  std::vector<Index> indexes_;
  BlockNumber logged_vm_page_count_ = 0;
  BlockNumber next_vacuum_block_ = 0;
};

}  // namespace pagestore::generator
