#include "tools/generator/model/staging_table.h"

#include "tools/generator/model/heap_vacuum.h"

namespace pagestore::generator {
namespace {

// 14 entries fit in a page, so a small index has several levels.
constexpr size_t kIndexTupleBytes = 568;
constexpr size_t kIndexEntriesPerPage = 3;

}  // namespace

void StagingTable::run_step() {
  if (!heap_) {
    create_table();
    return;
  }
  Relation& relation = heap_->get_relation();
  if (relation.get_block_count() < target_block_count_) {
    load_page();
    change_loaded_page();
  } else if (!was_truncated_) {
    session_.truncate_heap(relation, session_.random.draw_below(relation.get_block_count()));
    was_truncated_ = true;
    choose_target_size();
  } else {
    session_.commit_transaction(std::array{&relation, &index_->get_relation()});
    heap_.reset();
    index_.reset();
  }
}

void StagingTable::create_table() {
  heap_.emplace(session_, session_.create_relation());
  index_.emplace(session_, session_.create_relation(), kIndexTupleBytes, 0, UINT32_MAX);
  was_truncated_ = false;
  choose_target_size();
}

void StagingTable::choose_target_size() {
  const BlockNumber max_block_count = session_.options.staging_table_pages;
  target_block_count_ = session_.random.draw_between(max_block_count / 2, max_block_count);
}

// Appends a page through one of the three record types that can initialize it, and fills it.
void StagingTable::load_page() {
  Random& random = session_.random;
  ModelPage& page = heap_->append_empty_page();
  const BlockNumber block = page.key.block;
  const uint64_t choice = random.draw_below(8);
  if (choice == 0) heap_->insert_row(page);
  if (choice == 1 && block > 0) heap_->update_row(heap_->get_relation().get_page(block - 1), page);
  heap_->insert_rows(page, heap_->get_max_row_count());
  for (ItemNumber number = 1; number <= kIndexEntriesPerPage; ++number) {
    index_->insert_entry(random.draw_below(BtreeModel::kKeyLimit), make_tuple_id(block, number));
  }
}

// Gives the maps content for a truncation to remove.
void StagingTable::change_loaded_page() {
  Relation& relation = heap_->get_relation();
  ModelPage& page = relation.get_page(session_.random.draw_below(relation.get_block_count()));
  const uint64_t choice = session_.random.draw_below(4);
  if (choice == 0) {
    heap_->delete_row(page);
  } else {
    vacuum_page(session_, relation, page, /*freezes_rows=*/choice == 1);
  }
}

}  // namespace pagestore::generator
