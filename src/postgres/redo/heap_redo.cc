#include "postgres/redo/heap_redo.h"

#include <algorithm>

#include "base/codec.h"
#include "postgres/redo/heap_format.h"
#include "postgres/visibility_map.h"

namespace pagestore::postgres::heap {
namespace {

constexpr uint32_t kFrozenXid = 2;
constexpr uint32_t kFirstNormalXid = 3;

// The inputs of one redo call. A read past the end of either part fails the call.
struct RedoInput {
  const BlockChange& change;
  ByteReader main_data;
  ByteReader block_data;

  [[nodiscard]] BlockNumber get_block() const { return change.block.key.block; }
  [[nodiscard]] bool initializes_page() const { return (change.info & kInitializesPage) != 0; }
};

// Calls edit with the header of a stored tuple and writes the result back. Returns the tuple.
template <typename Edit>
MutableByteSpan edit_tuple(PageView& page, ItemNumber item_number, Edit edit) {
  if (!page.require(page.get_line_pointer(item_number).state == ItemState::kNormal,
                    "line pointer has no tuple")) {
    return {};
  }
  const MutableByteSpan tuple = page.get_item(item_number, sizeof(TupleHeader));
  if (tuple.empty()) return {};
  auto header = load<TupleHeader>(tuple.data());
  edit(header);
  store(tuple.data(), header);
  return tuple;
}

void set_xmax(TupleHeader& header, const XmaxData& data) {
  const auto map_bit = [&](uint8_t info_bit, uint16_t header_bit) {
    return (data.info_bits & info_bit) != 0 ? header_bit : 0;
  };
  header.xmax = data.xmax;
  header.infomask &= ~(kXmaxCommitted | kXmaxInvalid | kXmaxIsMulti | kXmaxLockOnly |
                       kXmaxExclusiveLock | kXmaxKeyShareLock | kMovedByVacuum);
  header.infomask |= map_bit(kInfoIsMulti, kXmaxIsMulti) | map_bit(kInfoLockOnly, kXmaxLockOnly) |
                     map_bit(kInfoExclusiveLock, kXmaxExclusiveLock) |
                     map_bit(kInfoKeyShareLock, kXmaxKeyShareLock);
  header.infomask2 = (header.infomask2 & ~kKeysUpdated) | map_bit(kInfoKeysUpdated, kKeysUpdated);
}

// Command IDs are not logged.
void reset_command_id(TupleHeader& header) {
  header.command_id = 0;
  header.infomask &= ~kHasComboCommandId;
}

// Lowers pd_prune_xid to xid, in the circular order of transaction IDs.
void mark_prunable(PageView& page, uint32_t xid) {
  const auto oldest_xid = page.read<uint32_t>(kPagePruneXidOffset);
  const bool precedes = xid >= kFirstNormalXid && oldest_xid >= kFirstNormalXid
                            ? static_cast<int32_t>(xid - oldest_xid) < 0
                            : xid < oldest_xid;
  if (oldest_xid == 0 || precedes) page.write<uint32_t>(kPagePruneXidOffset, xid);
}

// Adds a tuple with content_size bytes after its header. Returns the address of those bytes, or
// nullptr on failure.
uint8_t* add_tuple(const RedoInput& input, PageView& page, ItemNumber item_number,
                   const LoggedTupleHeader& logged, uint32_t xmax, size_t content_size) {
  if (!page.require(item_number <= kMaxHeapItems, "heap item number exceeds 291")) return nullptr;
  const MutableByteSpan tuple = page.allocate_item(item_number, sizeof(TupleHeader) + content_size);
  if (tuple.empty()) return nullptr;
  store(tuple.data(),
        TupleHeader{.xmin = input.change.transaction_id,
                    .xmax = xmax,
                    .command_id = 0,
                    .next_version = make_tuple_id(input.get_block(), item_number),
                    .infomask2 = logged.infomask2,
                    .infomask = static_cast<uint16_t>(logged.infomask & ~kHasComboCommandId),
                    .data_offset = logged.data_offset});
  return tuple.data() + sizeof(TupleHeader);
}

// memmove, because the old tuple of a corrupt page can overlap the new one.
uint8_t* put_bytes(uint8_t* address, ByteSpan bytes) {
  if (!bytes.empty()) std::memmove(address, bytes.data(), bytes.size());
  return address + bytes.size();
}

void insert_tuple(const RedoInput& input, PageView& page, ItemNumber item_number,
                  const LoggedTupleHeader& logged, ByteSpan content) {
  uint8_t* address = add_tuple(input, page, item_number, logged, 0, content.size());
  if (address != nullptr) put_bytes(address, content);
}

void redo_insert(RedoInput& input, PageView& page) {
  const auto data = input.main_data.read_fixed<InsertData>();
  const auto logged = input.block_data.read_fixed<LoggedTupleHeader>();
  if (input.initializes_page()) page.initialize(0);
  insert_tuple(input, page, data.item_number, logged, input.block_data.get_remaining());
  if ((data.flags & kClearsVmBits) != 0) page.clear_flags(kPageAllVisible);
}

void redo_multi_insert(RedoInput& input, PageView& page) {
  const auto data = input.main_data.read_fixed<MultiInsertData>();
  ByteReader& tuples = input.block_data;
  if (input.initializes_page()) page.initialize(0);
  for (size_t index = 0; index < data.tuple_count && !page.has_failed(); ++index) {
    const ItemNumber item_number =
        input.initializes_page() ? index + 1 : input.main_data.read_fixed<ItemNumber>();
    // Each tuple starts at an even offset.
    std::ignore =
        tuples.read_bytes((input.change.block.data.size() - tuples.get_remaining().size()) % 2);
    const auto content_size = tuples.read_fixed<uint16_t>();
    const auto logged = tuples.read_fixed<LoggedTupleHeader>();
    insert_tuple(input, page, item_number, logged, tuples.read_bytes(content_size));
  }
  page.require(tuples.is_at_end(), "block data is longer than its tuples");
  if ((data.flags & kClearsVmBits) != 0) page.clear_flags(kPageAllVisible);
  if ((data.flags & kInsertSetsAllFrozen) != 0) page.add_flags(kPageAllVisible);
}

void redo_delete(RedoInput& input, PageView& page) {
  const auto data = input.main_data.read_fixed<XmaxData>();
  edit_tuple(page, data.item_number, [&](TupleHeader& header) {
    const uint32_t previous_xmax = header.xmax;
    set_xmax(header, data);
    if ((data.flags & kDeleteAbortsSpeculativeInsert) != 0) {
      header.xmin = 0;
      header.xmax = previous_xmax;
    }
    reset_command_id(header);
    header.infomask2 &= ~kHotUpdated;
    header.next_version = (data.flags & kDeleteMovesPartition) != 0
                              ? make_tuple_id(UINT32_MAX, kMovedPartitionItemNumber)
                              : make_tuple_id(input.get_block(), data.item_number);
  });
  mark_prunable(page, input.change.transaction_id);
  if ((data.flags & kClearsVmBits) != 0) page.clear_flags(kPageAllVisible);
}

// Links the old version of an updated row to the new one, and returns the old tuple.
ByteSpan update_old_version(const RedoInput& input, const UpdateData& data, PageView& page) {
  const std::optional<BlockNumber> new_block = input.change.find_block(kNewPageId);
  if (!page.require(new_block.has_value(), "reference to the new page is missing")) return {};
  const bool is_hot = (input.change.info & kTypeMask) == kHotUpdate;
  mark_prunable(page, input.change.transaction_id);
  if ((data.old_version.flags & kClearsVmBits) != 0) page.clear_flags(kPageAllVisible);
  return edit_tuple(page, data.old_version.item_number, [&](TupleHeader& header) {
    set_xmax(header, data.old_version);
    reset_command_id(header);
    header.infomask2 = (header.infomask2 & ~kHotUpdated) | (is_hot ? kHotUpdated : 0);
    header.next_version = make_tuple_id(*new_block, data.new_item_number);
  });
}

// The new version's column data may start and end with bytes of old_tuple, which are not logged.
// old_tuple is empty if it is on another page.
void add_new_version(RedoInput& input, const UpdateData& data, ByteSpan old_tuple, PageView& page) {
  ByteReader& reader = input.block_data;
  const uint8_t flags = data.old_version.flags;
  const size_t prefix_size = (flags & kUpdateReusesPrefix) != 0 ? reader.read_fixed<uint16_t>() : 0;
  const size_t suffix_size = (flags & kUpdateReusesSuffix) != 0 ? reader.read_fixed<uint16_t>() : 0;
  const auto logged = reader.read_fixed<LoggedTupleHeader>();
  const size_t old_data_offset =
      old_tuple.empty() ? 0 : old_tuple[offsetof(TupleHeader, data_offset)];
  if (!page.require(
          old_data_offset + prefix_size <= old_tuple.size() && suffix_size <= old_tuple.size(),
          "reused prefix or suffix exceeds the old tuple")) {
    return;
  }
  const ByteSpan null_bitmap =
      reader.read_bytes(prefix_size == 0 ? 0 : logged.data_offset - sizeof(TupleHeader));
  const ByteSpan changed = reader.get_remaining();
  uint8_t* address = add_tuple(input, page, data.new_item_number, logged, data.new_xmax,
                               null_bitmap.size() + prefix_size + changed.size() + suffix_size);
  if (address == nullptr) return;
  address = put_bytes(address, null_bitmap);
  address = put_bytes(address, old_tuple.subspan(old_data_offset, prefix_size));
  put_bytes(put_bytes(address, changed), old_tuple.last(suffix_size));
  if ((flags & kUpdateClearsNewVmBits) != 0) page.clear_flags(kPageAllVisible);
}

void redo_update(RedoInput& input, PageView& page) {
  const auto data = input.main_data.read_fixed<UpdateData>();
  if (input.change.block.id == kOldPageId) {
    update_old_version(input, data, page);
  } else if (!input.change.find_block(kOldPageId)) {
    add_new_version(input, data, update_old_version(input, data, page), page);
  } else {
    if (input.initializes_page()) page.initialize(0);
    add_new_version(input, data, {}, page);
  }
}

void redo_confirm(RedoInput& input, PageView& page) {
  const auto item_number = input.main_data.read_fixed<ItemNumber>();
  edit_tuple(page, item_number, [&](TupleHeader& header) {
    header.next_version = make_tuple_id(input.get_block(), item_number);
  });
}

void redo_lock(RedoInput& input, PageView& page) {
  const auto data = input.main_data.read_fixed<XmaxData>();
  edit_tuple(page, data.item_number, [&](TupleHeader& header) {
    set_xmax(header, data);
    reset_command_id(header);
    const uint16_t lock_bits =
        header.infomask & (kXmaxIsMulti | kXmaxExclusiveLock | kXmaxKeyShareLock);
    if ((header.infomask & kXmaxLockOnly) != 0 || lock_bits == kXmaxExclusiveLock) {
      header.infomask2 &= ~kHotUpdated;
      header.next_version = make_tuple_id(input.get_block(), data.item_number);
    }
  });
}

void redo_lock_updated(RedoInput& input, PageView& page) {
  const auto data = input.main_data.read_fixed<XmaxData>();
  edit_tuple(page, data.item_number, [&](TupleHeader& header) { set_xmax(header, data); });
}

void redo_inplace(RedoInput& input, PageView& page) {
  const MutableByteSpan tuple =
      page.get_item(input.main_data.read_fixed<ItemNumber>(), sizeof(TupleHeader));
  if (tuple.empty()) return;
  const size_t data_offset = tuple[offsetof(TupleHeader, data_offset)];
  const ByteSpan content = input.block_data.get_remaining();
  if (page.require(data_offset + content.size() == tuple.size(), "tuple size differs")) {
    put_bytes(tuple.data() + data_offset, content);
  }
}

// The item numbers whose line pointers a record changes.
struct PrunedItems {
  ByteSpan redirections;
  ByteSpan dead;
  ByteSpan unused;
};

void set_item_states(ByteSpan item_numbers, ItemState state, PageView& page) {
  for (size_t index = 0; index < item_numbers.size() / sizeof(ItemNumber); ++index) {
    page.set_line_pointer(load<ItemNumber>(&item_numbers[index * sizeof(ItemNumber)]),
                          {.state = state});
  }
}

void prune_items(const PrunedItems& items, Compaction compaction, PageView& page) {
  for (size_t offset = 0; offset < items.redirections.size(); offset += sizeof(Redirection)) {
    const auto [item_number, target] = load<Redirection>(&items.redirections[offset]);
    page.set_line_pointer(item_number, {target, ItemState::kRedirect});
  }
  set_item_states(items.dead, ItemState::kDead, page);
  set_item_states(items.unused, ItemState::kUnused, page);
  if (compaction == Compaction::kTuples) page.repair_fragmentation();
  if (compaction == Compaction::kLinePointers) page.truncate_line_pointers();
}

void redo_prune(RedoInput& input, PageView& page) {
  const auto data = input.main_data.read_fixed<PruneData>();
  ByteReader& reader = input.block_data;
  prune_items({.redirections = reader.read_bytes(data.redirected_count * sizeof(Redirection)),
               .dead = reader.read_bytes(data.dead_count * sizeof(ItemNumber)),
               .unused = reader.get_remaining()},
              Compaction::kTuples, page);
}

void redo_vacuum(RedoInput& input, PageView& page) {
  const size_t item_count = input.main_data.read_fixed<uint16_t>();
  prune_items({.unused = input.block_data.read_bytes(item_count * sizeof(ItemNumber))},
              Compaction::kLinePointers, page);
}

// Fields is FrozenTuple or FreezePlan.
template <typename Fields>
void freeze_tuple(ItemNumber item_number, const Fields& fields, PageView& page) {
  edit_tuple(page, item_number, [&](TupleHeader& header) {
    header.xmax = fields.xmax;
    header.infomask = fields.infomask;
    header.infomask2 = fields.infomask2;
    if ((fields.flags & kFreezeSetsXvacFrozen) != 0) header.command_id = kFrozenXid;
    if ((fields.flags & kFreezeSetsXvacInvalid) != 0) header.command_id = 0;
  });
}

void apply_freeze_plans(ByteSpan plans, ByteReader& item_numbers, PageView& page) {
  for (ByteReader reader(plans); !reader.is_at_end();) {
    const auto plan = reader.read_fixed<FreezePlan>();
    for (size_t index = 0; index < plan.tuple_count && !page.has_failed(); ++index) {
      freeze_tuple(item_numbers.read_fixed<ItemNumber>(), plan, page);
    }
  }
}

void redo_freeze_page(RedoInput& input, FreezeFormat format, PageView& page) {
  const size_t count = input.main_data.read_fixed<FreezeData>().element_count;
  ByteReader& reader = input.block_data;
  if (format == FreezeFormat::kPlans) {
    return apply_freeze_plans(reader.read_bytes(count * sizeof(FreezePlan)), reader, page);
  }
  for (size_t index = 0; index < count && !page.has_failed(); ++index) {
    const auto frozen = reader.read_fixed<FrozenTuple>();
    freeze_tuple(frozen.item_number, frozen, page);
  }
}

void redo_prune_and_freeze(RedoInput& input, PageView& page) {
  const BlockChange& change = input.change;
  const uint8_t flags = input.main_data.read_fixed<PruneAndFreezeData>().flags;
  ByteReader& reader = input.block_data;
  const auto read_array = [&](uint8_t flag, size_t element_size, size_t padding_size = 0) {
    if ((flags & flag) == 0) return ByteSpan();
    const size_t count = reader.read_fixed<uint16_t>();
    page.require(count != 0, "an announced array is empty");
    std::ignore = reader.read_bytes(padding_size);
    return reader.read_bytes(count * element_size);
  };
  const ByteSpan plans = read_array(kPruneHasFreezePlans, sizeof(FreezePlan), sizeof(uint16_t));
  prune_items({.redirections = read_array(kPruneHasRedirections, sizeof(Redirection)),
               .dead = read_array(kPruneHasDeadItems, sizeof(ItemNumber)),
               .unused = read_array(kPruneHasUnusedItems, sizeof(ItemNumber))},
              get_compaction(change.major_version, change.info, change.main_data), page);
  apply_freeze_plans(plans, reader, page);
}

// For the types kPrune, kVacuum and kFreezePage.
void redo_cleanup(RedoInput& input, PageView& page) {
  const FreezeFormat format = get_layouts(input.change.major_version).freeze_format;
  if (format == FreezeFormat::kPruneRecords) return redo_prune_and_freeze(input, page);
  const uint8_t type = input.change.info & kTypeMask;
  if (type == kPrune) return redo_prune(input, page);
  if (type == kVacuum) return redo_vacuum(input, page);
  redo_freeze_page(input, format, page);
}

bool is_vm_clear(const BlockChange& change) {
  return change.block.key.fork == Fork::kVm && change.block.id != kVisibleMapPageId;
}

// An update has one reference if both of its heap pages have the same VM page. Unlike an implicit
// clear, this one sets pd_lsn if it changes a bit.
[[gnu::noinline]] void redo_vm_clear(const BlockChange& change, PageView& page) {
  const auto [old_bits, new_bits] =
      get_cleared_vm_bits(change.resource_manager, change.info, change.main_data);
  const std::optional<BlockNumber> new_block = change.find_block(kNewPageId);
  if (!page.require(new_block && (old_bits | new_bits) != 0, "record clears no VM bits")) return;
  const auto clear_bits = [&](BlockNumber heap_block, uint8_t bits) {
    if (get_vm_block(heap_block) != change.block.key.block) return;
    if ((get_vm_bits(page.get_page(), heap_block) & bits) != 0) page.set_lsn(change.end_lsn);
    clear_vm_bits(page.get_page(), heap_block, bits);
  };
  clear_bits(change.find_block(kOldPageId).value_or(*new_block), old_bits);
  if (change.block.id != kOldVmPageId) clear_bits(*new_block, new_bits);
}

// Returns true if the change advances pd_lsn.
bool redo_visible(RedoInput& input, PageView& page) {
  const auto data = input.main_data.read_fixed<VisibleData>();
  if (input.change.block.id == kVisibleHeapPageId) {
    page.add_flags(kPageAllVisible);
    return input.change.has_hint_logging;
  }
  const std::optional<BlockNumber> heap_block = input.change.find_block(kVisibleHeapPageId);
  if (!page.require(heap_block.has_value(), "reference to the heap page is missing")) return false;
  const uint8_t bits = data.vm_bits & kVmAllBits;
  const bool changes_bits = get_vm_bits(page.get_page(), *heap_block) != bits;
  set_vm_bits(page.get_page(), *heap_block, bits);
  return changes_bits;
}

void check_input(const RedoInput& input, PageView& page) {
  page.require(!input.main_data.has_failed(), "main data is too short");
  page.require(!input.block_data.has_failed(), "block data is too short");
}

}  // namespace

Compaction get_compaction(uint16_t major_version, uint8_t info, ByteSpan main_data) {
  const uint8_t type = info & kTypeMask;
  if (type < kPrune || type > kFreezePage || !is_supported_version(major_version)) {
    return Compaction::kNone;
  }
  if (get_layouts(major_version).freeze_format != FreezeFormat::kPruneRecords) {
    if (type == kFreezePage) return Compaction::kNone;
    return type == kPrune ? Compaction::kTuples : Compaction::kLinePointers;
  }
  const uint8_t flags = ByteReader(main_data).read_fixed<PruneAndFreezeData>().flags;
  if ((flags & (kPruneHasRedirections | kPruneHasDeadItems | kPruneHasUnusedItems)) == 0) {
    return Compaction::kNone;
  }
  return (flags & kPruneMovesTuples) != 0 ? Compaction::kTuples : Compaction::kLinePointers;
}

void redo_heap(const BlockChange& change, PageView& page) {
  if (is_vm_clear(change)) [[unlikely]]
    return redo_vm_clear(change, page);
  RedoInput input{change, ByteReader(change.main_data), ByteReader(change.block.data)};
  switch (change.info & kTypeMask) {
    case kInsert:
      redo_insert(input, page);
      break;
    case kDelete:
      redo_delete(input, page);
      break;
    case kUpdate:
    case kHotUpdate:
      redo_update(input, page);
      break;
    case kConfirm:
      redo_confirm(input, page);
      break;
    case kLock:
      redo_lock(input, page);
      break;
    case kInplace:
      redo_inplace(input, page);
      break;
    default:
      page.set_failure("record type changes no page");
  }
  check_input(input, page);
  page.set_lsn(change.end_lsn);
}

void redo_heap2(const BlockChange& change, PageView& page) {
  if (is_vm_clear(change)) [[unlikely]]
    return redo_vm_clear(change, page);
  RedoInput input{change, ByteReader(change.main_data), ByteReader(change.block.data)};
  bool advances_lsn = true;
  switch (change.info & kTypeMask) {
    case kPrune:
    case kVacuum:
    case kFreezePage:
      redo_cleanup(input, page);
      break;
    case kVisible:
      advances_lsn = redo_visible(input, page);
      break;
    case kMultiInsert:
      redo_multi_insert(input, page);
      break;
    case kLockUpdated:
      redo_lock_updated(input, page);
      break;
    default:
      page.set_failure("record type changes no page");
  }
  check_input(input, page);
  if (advances_lsn) page.set_lsn(change.end_lsn);
}

}  // namespace pagestore::postgres::heap
