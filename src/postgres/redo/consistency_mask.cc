#include "postgres/redo/consistency_mask.h"

#include <algorithm>

#include "base/error_reason.h"
#include "postgres/block_image.h"
#include "postgres/redo/heap_format.h"
#include "postgres/wal_version.h"

namespace pagestore::postgres {
namespace {

// Every index page type keeps its flags at a fixed distance from the end of the page.
constexpr size_t kBtreeFlagsOffset = kPageSize - 4;
constexpr size_t kBtreeCycleIdOffset = kPageSize - 2;
constexpr size_t kBtreeLeftLinkOffset = kPageSize - 16;
constexpr uint16_t kBtreeLeaf = 0x01;
constexpr uint16_t kBtreeMeta = 0x08;
constexpr uint16_t kBtreeHalfDead = 0x10;
constexpr uint16_t kBtreeUnloggedFlags = 0x60;  // End of a split group; has garbage.
constexpr size_t kBtreeMetaTupleCountOffset = kPageHeaderSize + 32;
// pd_lower of a metapage, before PostgreSQL 13 added btm_allequalimage and since.
constexpr size_t kOldBtreeMetaEnd = kPageHeaderSize + 40;
constexpr size_t kBtreeMetaEnd = kPageHeaderSize + 48;

// The bits of a frozen tuple's infomask that can differ. The first two are hints. Redo of a row
// lock clears the others, and the primary does not.
constexpr uint16_t kUnloggedFrozenTupleBits =
    heap::kXmaxCommitted | heap::kXmaxInvalid | heap::kHasComboCommandId | heap::kMovedByVacuum;

constexpr size_t kHashFlagsOffset = kPageSize - 4;
constexpr uint16_t kHashPageTypeMask = 0x0F;
constexpr uint16_t kHashOverflowPage = 0x01;
constexpr uint16_t kHashBucketPage = 0x02;
constexpr uint16_t kHashHasDeadTuples = 0x80;

constexpr size_t kGinFlagsOffset = kPageSize - 2;
constexpr uint16_t kGinDeleted = 0x04;

constexpr size_t kGistSequenceNumberOffset = kPageSize - 16;
constexpr size_t kGistFlagsOffset = kPageSize - 4;
constexpr uint16_t kGistLeaf = 0x01;
// Tuples deleted, which releases before 15.20 set; follow right; has garbage.
constexpr uint16_t kGistUnloggedFlags = 0x1C;

constexpr size_t kBrinFlagsOffset = kPageSize - 4;
constexpr size_t kBrinPageTypeOffset = kPageSize - 2;
constexpr uint16_t kBrinRangeMapPage = 0xF092;
constexpr uint16_t kBrinEvacuate = 0x01;

void zero_range(PageView& page, size_t start, size_t end) {
  if (start < end) std::ranges::fill(page.get_bytes(start, end - start), 0);
}

void mask_free_range(PageView& page) {
  if (page.get_lower() >= kPageHeaderSize) zero_range(page, page.get_lower(), page.get_upper());
}

void mask_content(PageView& page) {
  zero_range(page, kPageHeaderSize, kPageSize);
  page.set_lower(0);
  page.set_upper(0);
}

// Index scans mark items dead without WAL.
void mask_item_states(PageView& page) {
  for (size_t number = 1; number <= page.get_item_count(); ++number) {
    LinePointer pointer = page.get_line_pointer(number);
    pointer.state = ItemState::kUnused;
    page.set_line_pointer(number, pointer);
  }
}

void mask_heap_page(BlockNumber block, PageView& page) {
  for (size_t number = 1; number <= page.get_item_count(); ++number) {
    const LinePointer pointer = page.get_line_pointer(number);
    if (pointer.state != ItemState::kNormal) continue;
    auto header = page.read<heap::TupleHeader>(pointer.offset);
    const bool is_frozen = (header.infomask & heap::kXminFrozen) == heap::kXminFrozen;
    header.infomask &= ~(is_frozen ? kUnloggedFrozenTupleBits : heap::kVisibilityBits);
    header.command_id = 0;
    if (header.next_version.item_number == heap::kSpeculativeItemNumber) {
      header.next_version = heap::make_tuple_id(block, number);
    }
    page.write<heap::TupleHeader>(pointer.offset, header);
    zero_range(page, pointer.offset + pointer.length, pointer.offset + align_to_8(pointer.length));
  }
}

// Returns true if some bytes above pd_upper belong to no tuple.
bool has_unreferenced_storage(PageView page) {
  size_t storage_end = page.get_upper();
  for (size_t number = 1; number <= page.get_item_count(); ++number) {
    storage_end += align_to_8(page.get_line_pointer(number).length);
  }
  return storage_end < page.get_special_offset();
}

void mask_btree_page(PageView& page) {
  const auto flags = page.read<uint16_t>(kBtreeFlagsOffset);
  if ((flags & kBtreeLeaf) != 0) mask_item_states(page);
  // UNLINK_PAGE logs the left link that it read before it relocked the leaf. A split of the left
  // sibling can change that link in between.
  if ((flags & kBtreeHalfDead) != 0) page.write<BlockNumber>(kBtreeLeftLinkOffset, 0);
  if ((flags & kBtreeMeta) != 0) {
    // Redo resets both fields. The primary keeps what a release before pg_upgrade has stored.
    page.write<uint64_t>(kBtreeMetaTupleCountOffset, 0);
    if (page.get_lower() == kOldBtreeMetaEnd) page.set_lower(kBtreeMetaEnd);
  }
  page.update_bits(kBtreeFlagsOffset, kBtreeUnloggedFlags, 0);
  page.write<uint16_t>(kBtreeCycleIdOffset, 0);
}

void mask_hash_page(PageView& page) {
  const uint16_t type = page.read<uint16_t>(kHashFlagsOffset) & kHashPageTypeMask;
  if (type == 0) mask_content(page);
  if (type == kHashBucketPage || type == kHashOverflowPage) mask_item_states(page);
  page.update_bits(kHashFlagsOffset, kHashHasDeadTuples, 0);
}

void mask_gist_page(PageView& page) {
  if ((page.read<uint16_t>(kGistFlagsOffset) & kGistLeaf) != 0) mask_item_states(page);
  page.update_bits(kGistFlagsOffset, kGistUnloggedFlags, 0);
  page.write<uint64_t>(kGistSequenceNumberOffset, 0);
}

}  // namespace

void mask_primary_page(uint8_t resource_manager, const PageKey& key, Page& page) {
  PageView view(page);
  view.set_lsn({});
  view.write<uint16_t>(kPageChecksumOffset, 0);
  if (resource_manager != kSequenceId && resource_manager != kGenericId) {
    view.write<uint32_t>(kPagePruneXidOffset, 0);
    view.clear_flags(kPageFull | kPageHasFreeLinePointers | kPageAllVisible);
  }
  if (resource_manager != kBrinId ||
      view.read<uint16_t>(kBrinPageTypeOffset) != kBrinRangeMapPage) {
    mask_free_range(view);
  }
  switch (resource_manager) {
    case kHeapId:
    case kHeap2Id:
      mask_heap_page(key.block, view);
      break;
    case kBtreeId:
      mask_btree_page(view);
      break;
    case kHashId:
      mask_hash_page(view);
      break;
    case kGistId:
      mask_gist_page(view);
      break;
    case kBrinId:
      view.update_bits(kBrinFlagsOffset, kBrinEvacuate, 0);
      break;
    case kGinId:
      if ((view.read<uint16_t>(kGinFlagsOffset) & kGinDeleted) != 0) mask_content(view);
      break;
    default:
      break;
  }
}

void align_tuple_storage(Page& page, Page& primary_page) {
  if (PageView(page).get_upper() > PageView(primary_page).get_upper() &&
      has_unreferenced_storage(PageView(primary_page))) {
    PageView(primary_page).repair_fragmentation();
    PageView(page).repair_fragmentation();
  }
}

Status compare_with_image(const BlockChange& change, uint8_t resource_manager, const Page& page) {
  const auto make_failure = [&](std::string_view cause, ErrorReason reason = ErrorReason::kNone) {
    return make_error(
        ErrorCode::kCorruption, reason, "{}: record_type={} end_lsn={} key={}", cause,
        get_record_type_name(change.major_version, change.resource_manager, change.info),
        change.end_lsn, change.block.key);
  };
  Page expected;
  if (!restore_image(change.block.image, expected)) {
    return make_failure("malformed image");
  }
  Page actual = page;
  const bool is_heap = resource_manager == kHeapId || resource_manager == kHeap2Id;
  if (is_heap) align_tuple_storage(actual, expected);
  const auto count_free_bytes = [](PageView view) { return view.get_upper() - view.get_lower(); };
  const bool has_wrong_free_space =
      is_heap && count_free_bytes(PageView(actual)) != count_free_bytes(PageView(expected));
  mask_primary_page(resource_manager, change.block.key, expected);
  mask_primary_page(resource_manager, change.block.key, actual);
  if (actual == expected) return {};
  const size_t offset = std::ranges::mismatch(actual, expected).in1 - actual.begin();
  const std::string cause =
      fmt::format("page differs from the primary's image: offset={} byte={:#04x} expected={:#04x}",
                  offset, actual[offset], expected[offset]);
  if (!has_wrong_free_space) return make_failure(cause);
  return make_failure(fmt::format("{} {}", cause, kWrongFreeSpaceText),
                      ErrorReason::kUnconfirmedFreeSpace);
}

Status check_verification_image(const BlockChange& change, const Page& page) {
  if (get_page_lsn(page) > change.end_lsn) return {};
  return compare_with_image(change, change.resource_manager, page);
}

}  // namespace pagestore::postgres
