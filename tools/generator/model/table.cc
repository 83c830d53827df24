#include "tools/generator/model/table.h"

#include "tools/generator/model/heap_vacuum.h"

namespace pagestore::generator {
namespace {

constexpr size_t kIndexTupleBytes = 16;
constexpr size_t kMaxRowsPerMultiInsert = 4;

// An index has one entry for each row.
BlockNumber compute_leaf_count(const ComputeOptions& options, uint64_t page_count) {
  constexpr size_t kEntryBytes = kIndexTupleBytes + kLinePointerBytes;
  return std::max<uint64_t>(
      2, page_count * kEntryBytes / (options.row_bytes + options.indexes_per_table * kEntryBytes));
}

}  // namespace

Table::Table(Session& session, uint64_t page_count)
    : session_(session),
      leaf_count_(compute_leaf_count(session.options, page_count)),
      heap_block_count_(
          std::max<int64_t>(4, static_cast<int64_t>(page_count) -
                                   int64_t{session.options.indexes_per_table} * (leaf_count_ + 2))),
      heap_(session, session.create_relation()),
      heap_sampler_(session.options, get_heap().id, 0, heap_block_count_, session.random) {
  for (uint32_t index = 0; index < session.options.indexes_per_table; ++index) {
    Relation& relation = session.create_relation();
    indexes_.push_back(
        {BtreeModel(session, relation, kIndexTupleBytes, leaf_count_, leaf_count_ * 5 / 4 + 6),
         BlockSampler(session.options, relation.id, BtreeModel::kFirstLeafBlock, leaf_count_,
                      session.random)});
  }
}

bool Table::preload_page() {
  if (get_heap().get_block_count() < heap_block_count_) {
    heap_.preload_page();
    return true;
  }
  if (logged_vm_page_count_ < get_heap().get_block_count(Fork::kVm)) {
    session_.log_page_image(get_heap().get_page(logged_vm_page_count_++, Fork::kVm));
    return true;
  }
  for (Index& index : indexes_) {
    if (index.tree.get_relation().get_block_count() < index.tree.get_preload_page_count()) {
      index.tree.preload_page();
      return true;
    }
  }
  return false;
}

ModelPage& Table::run_operation(Operation operation, uint64_t drift) {
  const bool is_vacuum = operation == Operation::kVacuum || operation == Operation::kFreeze;
  ModelPage& page = is_vacuum ? choose_vacuum_page(drift) : choose_heap_page(drift);
  page.prefetch_bytes();
  if (is_vacuum) {
    vacuum_page(session_, get_heap(), page, operation == Operation::kFreeze);
  } else if (operation == Operation::kHotUpdate) {
    heap_.update_row_heap_only(page);
  } else if (operation == Operation::kUpdate) {
    insert_index_entries(heap_.update_row(page, choose_heap_page(drift)), drift);
  } else if (operation == Operation::kLock) {
    heap_.lock_row(page);
  } else {
    insert_or_delete(operation, page, drift);
  }
  return page;
}

// Does the opposite of operation if the page's row count is at its bound.
void Table::insert_or_delete(Operation operation, ModelPage& page, uint64_t drift) {
  if (operation == Operation::kDelete ? heap_.can_lose_row(page) : !heap_.can_gain_row(page)) {
    heap_.delete_row(page);
  } else if (operation == Operation::kMultiInsert) {
    for (const TupleId row : heap_.insert_rows(page, kMaxRowsPerMultiInsert)) {
      insert_index_entries(row, drift);
    }
  } else {
    insert_index_entries(heap_.insert_row(page), drift);
  }
}

void Table::insert_index_entries(std::optional<TupleId> row, uint64_t drift) {
  if (!row) return;
  for (Index& index : indexes_) {
    const BlockNumber leaf_block = index.leaf_sampler.draw_block(session_.random, drift);
    index.tree.insert_entry(index.tree.choose_key_in_leaf(leaf_block), *row);
  }
}

ModelPage& Table::choose_page(uint64_t drift) {
  if (indexes_.empty() || session_.random.draw_below(4) != 0) return choose_heap_page(drift);
  const Index& index = indexes_[session_.random.draw_below(indexes_.size())];
  return index.tree.get_relation().get_page(index.leaf_sampler.draw_block(session_.random, drift));
}

ModelPage& Table::choose_heap_page(uint64_t drift) {
  return get_heap().get_page(heap_sampler_.draw_block(session_.random, drift));
}

// Alternates between a sequential pass over the heap and its popular pages.
ModelPage& Table::choose_vacuum_page(uint64_t drift) {
  if (session_.random.draw_below(2) == 0) return choose_heap_page(drift);
  next_vacuum_block_ = (next_vacuum_block_ + 1) % heap_block_count_;
  return get_heap().get_page(next_vacuum_block_);
}

}  // namespace pagestore::generator
