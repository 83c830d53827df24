#include "tools/generator/model/heap_vacuum.h"

#include <absl/container/inlined_vector.h>

#include "tools/generator/model/heap_tuple.h"
#include "tools/generator/model/map_model.h"

namespace pagestore::generator {
namespace {

constexpr uint8_t kPruneInfo = 0x10;
constexpr uint8_t kVacuumInfo = 0x20;
constexpr uint8_t kFreezeInfo = 0x30;
constexpr uint8_t kVisibleInfo = 0x40;
constexpr size_t kMaxDeadItemsPerPage = 8;

using ItemList = absl::InlinedVector<ItemNumber, 128>;

struct PrunePlan {
  ItemList redirects;  // Pairs of root and target.
  ItemList dead_items;
  ItemList unused_items;
};

void append_items(RecordBuilder& builder, const ItemList& items) {
  builder.append_bytes(
      {reinterpret_cast<const uint8_t*>(items.data()), items.size() * sizeof(ItemNumber)});
}

ItemList list_items(const ModelPage& page, ItemState state) {
  ItemList items;
  for (ItemNumber number = 1, count = page.get_item_count(); number <= count; ++number) {
    if (page.get_pointer(number).state == state) items.push_back(number);
  }
  return items;
}

// Plans the removal of the dead prefix of the HOT chain whose first version is first.
void plan_chain(ModelPage& page, ItemNumber root, ItemNumber first, uint32_t transaction_id,
                PrunePlan& plan) {
  for (ItemNumber number = first;;) {
    const TupleHeader& header = get_tuple_header(page, number);
    if (header.is_live() || header.deleter == transaction_id) {
      if (number != first) plan.redirects.insert(plan.redirects.end(), {root, number});
      return;
    }
    if (number != root) plan.unused_items.push_back(number);
    if ((header.attributes & TupleHeader::kHotUpdated) == 0) {
      plan.dead_items.push_back(root);
      return;
    }
    number = header.successor.item;
  }
}

PrunePlan plan_pruning(ModelPage& page, uint32_t transaction_id) {
  PrunePlan plan;
  for (ItemNumber root = 1, count = page.get_item_count(); root <= count; ++root) {
    const LinePointer pointer = page.get_pointer(root);
    if (pointer.state == ItemState::kRedirect) {
      plan_chain(page, root, pointer.offset, transaction_id, plan);
    } else if (pointer.state == ItemState::kNormal &&
               (get_tuple_header(page, root).attributes & TupleHeader::kHeapOnly) == 0) {
      plan_chain(page, root, root, transaction_id, plan);
    }
  }
  return plan;
}

// Removes trailing unused line pointers down to minimum_count, and recomputes kHasFreeLines.
void trim_line_pointers(ModelPage& page, ItemNumber minimum_count) {
  ItemNumber count = page.get_item_count();
  while (count > minimum_count && page.get_pointer(count).state == ItemState::kUnused) --count;
  page.set_item_count(count);
  page.set_flag(ModelPage::kHasFreeLines, true);
  page.set_flag(ModelPage::kHasFreeLines, find_unused_item(page) <= count);
}

void remove_dead_versions(Session& session, Relation& heap, ModelPage& page) {
  const PrunePlan plan = plan_pruning(page, session.transaction_id);
  if (plan.redirects.empty() && plan.dead_items.empty()) return;
  for (size_t index = 0; index < plan.redirects.size(); index += 2) {
    page.set_pointer(plan.redirects[index], ItemState::kRedirect, plan.redirects[index + 1]);
  }
  for (const ItemNumber number : plan.dead_items) page.set_pointer(number, ItemState::kDead);
  for (const ItemNumber number : plan.unused_items) page.set_pointer(number, ItemState::kUnused);
  page.compact_items();
  trim_line_pointers(page, 0);

  RecordBuilder& builder = session.builder;
  builder.begin_record(ResourceManager::kHeap2, kPruneInfo);
  builder.append_fields(session.transaction_id - 1,
                        static_cast<uint16_t>(plan.redirects.size() / 2),
                        static_cast<uint16_t>(plan.dead_items.size()));
  builder.add_block(0, page);
  append_items(builder, plan.redirects);
  append_items(builder, plan.dead_items);
  append_items(builder, plan.unused_items);
  record_free_space(session.catalog, heap, page.key.block, get_heap_free_bytes(page));
}

void free_dead_items(Session& session, Relation& heap, ModelPage& page, size_t minimum_count) {
  const ItemList items = list_items(page, ItemState::kDead);
  if (items.size() < minimum_count) return;
  for (const ItemNumber number : items) page.set_pointer(number, ItemState::kUnused);
  trim_line_pointers(page, 1);

  session.builder.begin_record(ResourceManager::kHeap2, kVacuumInfo);
  session.builder.append_fields(static_cast<uint16_t>(items.size()));
  session.builder.add_block(0, page);
  append_items(session.builder, items);
  record_free_space(session.catalog, heap, page.key.block, get_heap_free_bytes(page));
}

void freeze_rows(Session& session, ModelPage& page, const ItemList& rows) {
  ItemList items;
  for (const ItemNumber number : rows) {
    TupleHeader& header = get_tuple_header(page, number);
    if ((header.status & TupleHeader::kFrozen) != 0 && header.deleter == 0) continue;
    header.deleter = 0;
    header.status &= ~TupleHeader::kDeleterBits;
    header.status |= TupleHeader::kFrozen | TupleHeader::kNoDeleter;
    items.push_back(number);
  }
  if (items.empty()) return;

  session.builder.begin_record(ResourceManager::kHeap2, kFreezeInfo);
  session.builder.append_fields(session.transaction_id, static_cast<uint16_t>(items.size()));
  session.builder.add_block(0, page);
  for (const ItemNumber number : items) {
    const TupleHeader& header = get_tuple_header(page, number);
    session.builder.append_fields(header.deleter, number, header.attributes, header.status,
                                  /*flags and padding*/ uint16_t{0});
  }
}

void mark_all_visible(Session& session, Relation& heap, ModelPage& page, uint8_t bits) {
  const BlockNumber block = page.key.block;
  if ((get_vm_bits(heap, block) & bits) == bits) return;
  ModelPage& vm_page = set_vm_bits(session.catalog, heap, block, bits);
  page.set_flag(ModelPage::kAllVisible, true);

  session.builder.begin_record(ResourceManager::kHeap2, kVisibleInfo);
  session.builder.append_fields(session.transaction_id - 1, bits);
  session.builder.add_block(0, vm_page);
  session.builder.add_block(1, page, BlockUse::kChangeWithoutLsn);
  record_free_space(session.catalog, heap, block, page.get_free_bytes());
}

}  // namespace

void prune_page(Session& session, Relation& heap, ModelPage& page) {
  remove_dead_versions(session, heap, page);
  free_dead_items(session, heap, page, kMaxDeadItemsPerPage);
}

void vacuum_page(Session& session, Relation& heap, ModelPage& page, bool freezes_rows) {
  remove_dead_versions(session, heap, page);
  free_dead_items(session, heap, page, 1);
  const ItemList rows = list_items(page, ItemState::kNormal);
  for (const ItemNumber number : rows) {
    const TupleHeader& header = get_tuple_header(page, number);
    if (header.inserter == session.transaction_id || header.deleter == session.transaction_id) {
      return;
    }
  }
  if (freezes_rows) freeze_rows(session, page, rows);
  mark_all_visible(session, heap, page, freezes_rows ? kBothVmBits : kVisibleBit);
}

}  // namespace pagestore::generator
