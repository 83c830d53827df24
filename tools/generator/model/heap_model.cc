#include "tools/generator/model/heap_model.h"

#include "tools/generator/model/heap_vacuum.h"
#include "tools/generator/model/map_model.h"

namespace pagestore::generator {
namespace {

constexpr uint8_t kInsertInfo = 0x00;
constexpr uint8_t kDeleteInfo = 0x10;
constexpr uint8_t kUpdateInfo = 0x20;
constexpr uint8_t kHotUpdateInfo = 0x40;
constexpr uint8_t kMultiInsertInfo = 0x50;
constexpr uint8_t kLockInfo = 0x60;
constexpr uint8_t kInitializeFlag = 0x80;

constexpr uint8_t kPrefixFlag = 0x20;
constexpr uint8_t kSuffixFlag = 0x40;
constexpr uint8_t kExclusiveLockInfoBits = 0x06;
constexpr uint8_t kKeysUpdatedInfoBits = 0x10;

constexpr size_t kPruneTransactionOffset = 20;
constexpr uint32_t kPreloadTransactionId = 1000;
constexpr uint16_t kColumnCount = 4;
// Space that live rows leave for new versions.
constexpr uint16_t kSpareRowCount = 3;

BlockUse get_block_use(const ModelPage& page) {
  return page.is_logged ? BlockUse::kChange : BlockUse::kInitialize;
}

uint8_t add_initialize_flag(uint8_t info, const ModelPage& page) {
  return page.is_logged ? info : info | kInitializeFlag;
}

}  // namespace

HeapModel::HeapModel(Session& session, Relation& relation)
    : session_(session),
      relation_(relation),
      row_bytes_(session.options.row_bytes),
      // Each row can have a redirect, and a page has some dead line pointers.
      max_row_count_((kPageSize - 128) / (row_bytes_ + 2 * kLinePointerBytes) - kSpareRowCount),
      min_row_count_(max_row_count_ - std::max(2, max_row_count_ / 8)) {}

void HeapModel::preload_page() {
  ModelPage& page = append_empty_page();
  page.live_row_count = session_.random.draw_between(min_row_count_, max_row_count_);
  for (size_t index = 0; index < page.live_row_count; ++index) {
    get_tuple_header(page, add_tuple(page, kPreloadTransactionId)).status |= TupleHeader::kFrozen;
  }
  page.set_flag(ModelPage::kAllVisible, true);
  set_vm_bits(session_.catalog, relation_, page.key.block, kBothVmBits);
  session_.log_page_image(page);
}

ModelPage& HeapModel::append_empty_page() {
  ModelPage& page = session_.catalog.append_page(relation_);
  page.initialize();
  return page;
}

std::optional<TupleId> HeapModel::insert_row(ModelPage& page) {
  if (!can_gain_row(page) || !reclaim_space(page)) return std::nullopt;
  const uint32_t transaction_id = session_.assign_transaction_id();
  const ItemNumber number = add_tuple(page, transaction_id);
  ++page.live_row_count;
  ModelPage* vm_page = clear_all_visible(page);

  RecordBuilder& builder = session_.builder;
  builder.begin_record(ResourceManager::kHeap, add_initialize_flag(kInsertInfo, page),
                       transaction_id);
  builder.append_fields(number, uint8_t{vm_page != nullptr});
  if (!builder.add_block(0, page, get_block_use(page))) report_low_free_space(page);
  builder.append_bytes(page.get_item(number).subspan(kLoggedTupleOffset));
  if (vm_page != nullptr) builder.add_vm_clear(0, *vm_page);
  return make_tuple_id(page.key.block, number);
}

std::vector<TupleId> HeapModel::insert_rows(ModelPage& page, size_t max_count) {
  std::vector<TupleId> rows;
  if (!can_gain_row(page) || !reclaim_space(page)) return rows;
  const uint32_t transaction_id = session_.assign_transaction_id();
  for (; rows.size() < max_count && can_gain_row(page) && has_space(page); ++page.live_row_count) {
    rows.push_back(make_tuple_id(page.key.block, add_tuple(page, transaction_id)));
  }
  ModelPage* vm_page = clear_all_visible(page);

  RecordBuilder& builder = session_.builder;
  builder.begin_record(ResourceManager::kHeap2, add_initialize_flag(kMultiInsertInfo, page),
                       transaction_id);
  builder.append_fields(uint16_t{vm_page != nullptr}, static_cast<uint16_t>(rows.size()));
  if (page.is_logged) {
    for (const TupleId& row : rows) builder.append_fields(row.item);
  }
  if (!builder.add_block(0, page, get_block_use(page))) report_low_free_space(page);
  for (const TupleId& row : rows) {
    builder.append_fields(static_cast<uint16_t>(row_bytes_ - offsetof(TupleHeader, padding)));
    builder.append_bytes(page.get_item(row.item).subspan(kLoggedTupleOffset));
  }
  if (vm_page != nullptr) builder.add_vm_clear(0, *vm_page);
  return rows;
}

std::optional<TupleId> HeapModel::update_row(ModelPage& old_page, ModelPage& new_page) {
  const bool changes_page =
      &old_page != &new_page &&
      (!new_page.is_logged ||
       (can_lose_row(old_page) && can_gain_row(new_page) && reclaim_space(new_page)));
  if (!changes_page && !reclaim_space(old_page)) return std::nullopt;
  const std::optional<ItemNumber> number = choose_live_row(old_page);
  if (!number) return std::nullopt;
  if (changes_page) log_lock(old_page, *number);
  return log_update(old_page, *number, changes_page ? new_page : old_page, /*is_hot=*/false);
}

void HeapModel::update_row_heap_only(ModelPage& page) {
  if (!reclaim_space(page)) return;
  if (const auto number = choose_live_row(page)) log_update(page, *number, page, /*is_hot=*/true);
}

void HeapModel::delete_row(ModelPage& page) {
  if (!can_lose_row(page)) return;
  const ItemNumber number = *choose_live_row(page);
  set_deleter(page, number, make_tuple_id(page.key.block, number), TupleHeader::kKeysUpdated);
  --page.live_row_count;
  ModelPage* vm_page = clear_all_visible(page);

  RecordBuilder& builder = session_.builder;
  builder.begin_record(ResourceManager::kHeap, kDeleteInfo, session_.transaction_id);
  builder.append_fields(session_.transaction_id, number, kKeysUpdatedInfoBits,
                        uint8_t{vm_page != nullptr});
  builder.add_block(0, page);
  if (vm_page != nullptr) builder.add_vm_clear(0, *vm_page);
}

void HeapModel::lock_row(ModelPage& page) {
  if (const auto number = choose_live_row(page)) log_lock(page, *number);
}

bool HeapModel::has_space(const ModelPage& page) const {
  return get_heap_free_bytes(page) >= row_bytes_;
}

// Prunes page if it has no space for a row. Returns true if it has space afterwards.
bool HeapModel::reclaim_space(ModelPage& page) {
  if (has_space(page)) return true;
  prune_page(session_, relation_, page);
  return has_space(page);
}

std::optional<ItemNumber> HeapModel::choose_live_row(ModelPage& page) {
  const ItemNumber count = page.get_item_count();
  ItemNumber number = session_.random.draw_below(count);
  for (size_t attempt = 0; attempt < count; ++attempt) {
    number = number == count ? 1 : number + 1;
    if (page.get_pointer(number).state == ItemState::kNormal &&
        get_tuple_header(page, number).is_live()) {
      return number;
    }
  }
  return std::nullopt;
}

// Writes random integers, lower-case text and blank padding in equal parts.
void HeapModel::fill_columns(MutableByteSpan columns) {
  for (size_t offset = 0; offset < columns.size(); offset += 8) {
    const size_t part = offset * 3 / columns.size();
    uint64_t word = 0x2020202020202020;
    if (part == 0) word = session_.random.draw_bits();
    if (part == 1) word = (session_.random.draw_bits() & 0x0F0F0F0F0F0F0F0F) + 0x6161616161616161;
    store(columns.data() + offset, word);
  }
}

ItemNumber HeapModel::add_tuple(ModelPage& page, uint32_t inserter) {
  const ItemNumber number = find_unused_item(page);
  const MutableByteSpan tuple = page.allocate_item(number, row_bytes_);
  store(tuple.data(), TupleHeader{.inserter = inserter,
                                  .successor = make_tuple_id(page.key.block, number),
                                  .attributes = kColumnCount,
                                  .status = TupleHeader::kNoDeleter});
  fill_columns(tuple.subspan(sizeof(TupleHeader)));
  return number;
}

void HeapModel::set_deleter(ModelPage& page, ItemNumber number, TupleId successor,
                            uint16_t attributes) {
  const uint32_t transaction_id = session_.assign_transaction_id();
  TupleHeader& header = get_tuple_header(page, number);
  header.deleter = transaction_id;
  header.status &= ~TupleHeader::kDeleterBits;
  header.attributes |= attributes;
  header.successor = successor;
  // Redo keeps the oldest ID in modular order, and pruning does not reset it.
  const auto oldest_id = page.get_field<uint32_t>(kPruneTransactionOffset);
  if (oldest_id == 0 || static_cast<int32_t>(transaction_id - oldest_id) < 0) {
    page.set_field<uint32_t>(kPruneTransactionOffset, transaction_id);
  }
}

// Returns the VM page if page was all-visible, and otherwise nullptr.
ModelPage* HeapModel::clear_all_visible(ModelPage& page) {
  if (!page.has_flag(ModelPage::kAllVisible)) return nullptr;
  page.set_flag(ModelPage::kAllVisible, false);
  return &set_vm_bits(session_.catalog, relation_, page.key.block, 0);
}

void HeapModel::report_low_free_space(const ModelPage& page) {
  const size_t free_bytes = get_heap_free_bytes(page);
  if (free_bytes < kPageSize / 5) {
    record_free_space(session_.catalog, relation_, page.key.block, free_bytes);
  }
}

void HeapModel::log_lock(ModelPage& page, ItemNumber number) {
  const uint32_t transaction_id = session_.assign_transaction_id();
  TupleHeader& header = get_tuple_header(page, number);
  header.deleter = transaction_id;
  header.status &= ~TupleHeader::kDeleterBits;
  header.status |= TupleHeader::kLockOnly | TupleHeader::kExclusiveLock;
  const bool was_frozen = page.has_flag(ModelPage::kAllVisible) &&
                          get_vm_bits(relation_, page.key.block) == kBothVmBits;

  RecordBuilder& builder = session_.builder;
  builder.begin_record(ResourceManager::kHeap, kLockInfo, transaction_id);
  builder.append_fields(transaction_id, number, kExclusiveLockInfoBits, uint8_t{was_frozen});
  builder.add_block(0, page);
  if (was_frozen) {
    builder.add_vm_clear(0, set_vm_bits(session_.catalog, relation_, page.key.block, kVisibleBit));
  }
}

TupleId HeapModel::log_update(ModelPage& old_page, ItemNumber old_number, ModelPage& new_page,
                              bool is_hot) {
  const bool is_same_page = &old_page == &new_page;
  const size_t update_bytes = session_.options.update_bytes;
  const size_t kept_bytes = row_bytes_ - sizeof(TupleHeader) - update_bytes;
  const size_t prefix_bytes = session_.random.draw_below(kept_bytes / 24 + 1) * 8;
  const ItemNumber new_number = find_unused_item(new_page);
  const TupleId new_id = make_tuple_id(new_page.key.block, new_number);
  const MutableByteSpan tuple = new_page.allocate_item(new_number, row_bytes_);
  std::memcpy(tuple.data(), old_page.get_item(old_number).data(), row_bytes_);
  fill_columns(tuple.subspan(sizeof(TupleHeader) + prefix_bytes, update_bytes));
  get_tuple_header(new_page, new_number) = {
      .inserter = session_.transaction_id,
      .successor = new_id,
      .attributes = static_cast<uint16_t>(kColumnCount | (is_hot ? TupleHeader::kHeapOnly : 0)),
      .status = TupleHeader::kNoDeleter | TupleHeader::kResultOfUpdate};
  set_deleter(old_page, old_number, new_id, is_hot ? TupleHeader::kHotUpdated : 0);
  --old_page.live_row_count;
  ++new_page.live_row_count;
  ModelPage* old_vm_page = clear_all_visible(old_page);
  ModelPage* new_vm_page = clear_all_visible(new_page);

  uint8_t flags = (old_vm_page != nullptr ? 0x01 : 0) | (new_vm_page != nullptr ? 0x02 : 0);
  if (is_same_page && prefix_bytes > 0) flags |= kPrefixFlag;
  if (is_same_page && prefix_bytes < kept_bytes) flags |= kSuffixFlag;
  RecordBuilder& builder = session_.builder;
  builder.begin_record(ResourceManager::kHeap,
                       add_initialize_flag(is_hot ? kHotUpdateInfo : kUpdateInfo, new_page),
                       session_.transaction_id);
  builder.append_fields(session_.transaction_id, old_number, /*info bits*/ uint8_t{0}, flags,
                        /*new deleter*/ uint32_t{0}, new_number);
  if (!builder.add_block(0, new_page, get_block_use(new_page)) && !is_hot) {
    report_low_free_space(new_page);
  }
  if (is_same_page) {
    append_changed_columns(tuple, prefix_bytes);
  } else {
    builder.append_bytes(tuple.subspan(kLoggedTupleOffset));
    builder.add_block(1, old_page);
  }
  if (old_vm_page != nullptr) builder.add_vm_clear(0, *old_vm_page);
  if (new_vm_page != nullptr && new_vm_page != old_vm_page) {
    builder.add_vm_clear(old_vm_page != nullptr ? 1 : 0, *new_vm_page);
  }
  return new_id;
}

// Appends tuple without the prefix and the suffix that it shares with its previous version.
void HeapModel::append_changed_columns(ByteSpan tuple, size_t prefix_bytes) {
  const size_t update_bytes = session_.options.update_bytes;
  const size_t suffix_bytes = row_bytes_ - sizeof(TupleHeader) - prefix_bytes - update_bytes;
  RecordBuilder& builder = session_.builder;
  if (prefix_bytes > 0) builder.append_fields(static_cast<uint16_t>(prefix_bytes));
  if (suffix_bytes > 0) builder.append_fields(static_cast<uint16_t>(suffix_bytes));
  builder.append_bytes(tuple.first(sizeof(TupleHeader)).subspan(kLoggedTupleOffset));
  builder.append_bytes(tuple.subspan(sizeof(TupleHeader) + prefix_bytes, update_bytes));
}

}  // namespace pagestore::generator
