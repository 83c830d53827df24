#include "tools/generator/model/catalog.h"

namespace pagestore::generator {
namespace {

constexpr DirectoryId kDirectory{.tablespace_oid = 1663, .database_oid = 5};
constexpr uint32_t kFirstRelationNumber = 16384;

}  // namespace

Catalog::Catalog(uint32_t partition_index, uint32_t partition_count)
    : partition_index_(partition_index), partition_count_(partition_count) {}

RelationId Catalog::get_relation_id(uint32_t sequence_number) const {
  return {kDirectory, kFirstRelationNumber + sequence_number * partition_count_ + partition_index_};
}

Relation& Catalog::create_relation() {
  const RelationId id = get_relation_id(created_relation_count_++);
  Relation& relation = relations_[id];
  relation.id = id;
  relation.forks[static_cast<size_t>(Fork::kMain)].emplace();
  return relation;
}

void Catalog::drop_relation(Relation& relation) {
  for (const Fork fork : kAllForks) truncate_fork(relation, fork, 0);
  relations_.erase(RelationId(relation.id));
}

ModelPage& Catalog::get_or_create_page(Relation& relation, Fork fork, BlockNumber block) {
  auto& pages = relation.forks[static_cast<size_t>(fork)];
  if (!pages) pages.emplace();
  while (pages->size() <= block) {
    ModelPage& page = allocate_page();
    page.key = {relation.id, fork, static_cast<BlockNumber>(pages->size())};
    pages->push_back(&page);
  }
  return *(*pages)[block];
}

ModelPage& Catalog::allocate_page() {
  if (free_pages_.empty()) {
    ModelPage& page = arena_.allocate_page();
    page.slot = slot_count_++;
    return page;
  }
  ModelPage& page = *free_pages_.back();
  free_pages_.pop_back();
  return page = {.slot = page.slot};
}

void Catalog::truncate_fork(Relation& relation, Fork fork, BlockNumber block_count) {
  auto& pages = relation.forks[static_cast<size_t>(fork)];
  for (; pages && pages->size() > block_count; pages->pop_back()) {
    free_pages_.push_back(pages->back());
  }
}

ModelPage* Catalog::find_page(const PageKey& key) const {
  const auto found = relations_.find(key.relation);
  if (found == relations_.end() || key.block >= found->second.get_block_count(key.fork)) {
    return nullptr;
  }
  return &found->second.get_page(key.block, key.fork);
}

std::optional<BlockNumber> Catalog::get_fork_size(const ForkId& fork_id) const {
  const auto found = relations_.find(fork_id.relation);
  if (found == relations_.end() || !found->second.forks[static_cast<size_t>(fork_id.fork)]) {
    return std::nullopt;
  }
  return std::max(found->second.get_block_count(fork_id.fork), found->second.static_block_count);
}

void Catalog::list_forks(std::vector<ForkId>& fork_ids) const {
  for (const auto& [id, relation] : relations_) {
    for (const Fork fork : kAllForks) {
      if (relation.forks[static_cast<size_t>(fork)]) fork_ids.push_back({id, fork});
    }
  }
}

}  // namespace pagestore::generator
