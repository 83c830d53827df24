#include "compute/cache/page_comparison.h"

#include <algorithm>

#include "postgres/redo/heap_format.h"

namespace pagestore::compute {
namespace {

using namespace postgres;

enum class PageType : uint8_t {
  kUnknown,
  kHeap,
  kBtree,
  kHash,
  kGist,
  kGin,
  kSpgist,
  kBrin,
  kSequence
};

// The last field of the special space identifies the access method, or is a B-tree's cycle ID.
constexpr size_t kPageIdOffset = kPageSize - 2;
constexpr size_t kIndexFlagsOffset = kPageSize - 4;  // B-tree, hash and GiST.
constexpr size_t kShortSpecialOffset = kPageSize - 8;
constexpr size_t kLongSpecialOffset = kPageSize - 16;

constexpr uint16_t kHashPageId = 0xFF80;
constexpr uint16_t kGistPageId = 0xFF81;
constexpr uint16_t kSpgistPageId = 0xFF82;
constexpr uint16_t kRegularBrinPageId = 0xF093;
constexpr uint64_t kSequenceMagic = 0x1717;

constexpr uint16_t kBtreeLeaf = 0x01;
constexpr uint16_t kBtreeDeleted = 0x04;
constexpr uint16_t kBtreeMetapage = 0x08;
constexpr uint16_t kBtreeSplitEnd = 0x20;
constexpr uint16_t kBtreeHasGarbage = 0x40;
constexpr uint16_t kHashBucketOrOverflow = 0x03;
constexpr uint16_t kHashHasDeadTuples = 0x80;
constexpr uint16_t kGistLeaf = 0x01;
constexpr uint16_t kGistDeleted = 0x02;
constexpr uint16_t kGistGarbageHints = 0x14;
constexpr uint16_t kGinDataPage = 0x01;
constexpr uint16_t kGinDeleted = 0x04;
constexpr uint16_t kGinMetapage = 0x08;
constexpr uint16_t kGinCompressed = 0x80;
constexpr uint16_t kSpgistMetapage = 0x01;

PageType get_page_type(PageView page) {
  const auto page_id = page.read<uint16_t>(kPageIdOffset);
  switch (page.get_special_offset()) {
    case kPageSize:
      return PageType::kHeap;
    case kLongSpecialOffset:
      if (page_id == kHashPageId) return PageType::kHash;
      if (page_id == kGistPageId) return PageType::kGist;
      return page_id < kHashPageId ? PageType::kBtree : PageType::kUnknown;
    case kShortSpecialOffset:
      if (page.read<uint64_t>(kShortSpecialOffset) == kSequenceMagic) return PageType::kSequence;
      if (page_id == kSpgistPageId) return PageType::kSpgist;
      if (page_id == kRegularBrinPageId) return PageType::kBrin;
      return page_id <= UINT8_MAX ? PageType::kGin : PageType::kUnknown;
    default:
      return PageType::kUnknown;
  }
}

void clear_range(PageView page, size_t start_offset, size_t end_offset) {
  std::ranges::fill(page.get_bytes(start_offset, end_offset - start_offset), 0);
}

// Not for metapages and old GIN data pages, whose pd_lower can precede their content.
void clear_free_range(PageView page) {
  if (page.get_lower() >= kPageHeaderSize) clear_range(page, page.get_lower(), page.get_upper());
  page.clear_flags(kPageHasFreeLinePointers | kPageFull);
}

void clear_dead_hints(PageView page, uint16_t hint_flags) {
  page.update_bits(kIndexFlagsOffset, hint_flags, 0);
  for (ItemNumber number = 1; number <= page.get_item_count(); ++number) {
    LinePointer pointer = page.get_line_pointer(number);
    if (pointer.state == ItemState::kDead) pointer.state = ItemState::kNormal;
    page.set_line_pointer(number, pointer);
  }
}

template <typename Edit>
void edit_tuples(PageView page, Edit edit_header) {
  for (ItemNumber number = 1; number <= page.get_item_count(); ++number) {
    const LinePointer pointer = page.get_line_pointer(number);
    if (pointer.state != ItemState::kNormal || pointer.length < sizeof(heap::TupleHeader)) continue;
    auto header = page.read<heap::TupleHeader>(pointer.offset);
    edit_header(header);
    page.write<heap::TupleHeader>(pointer.offset, header);
    const size_t end_offset = pointer.offset + pointer.length;
    clear_range(page, end_offset, align_to_8(end_offset));
  }
}

void clear_command_id(heap::TupleHeader& header) {
  header.command_id = 0;
  header.infomask &= ~heap::kHasComboCommandId;
}

// Only the transactions that have inserted or deleted a tuple read its command ID.
bool needs_command_id(const heap::TupleHeader& header, Lsn page_lsn,
                      const TransactionTracker& transactions) {
  if (transactions.is_running(header.xmin)) return true;
  if (header.xmax == 0 || (header.infomask & heap::kXmaxLockOnly) != 0) return false;
  return (header.infomask & heap::kXmaxIsMulti) != 0 ? transactions.get_oldest_lsn() < page_lsn
                                                     : transactions.is_running(header.xmax);
}

void mask_heap_page(PageView page, Lsn page_lsn, const TransactionTracker& transactions) {
  clear_free_range(page);
  page.write<uint32_t>(kPagePruneXidOffset, 0);
  edit_tuples(page, [&](heap::TupleHeader& header) {
    if (!needs_command_id(header, page_lsn, transactions)) clear_command_id(header);
    header.infomask &= ~(heap::kXmaxCommitted | heap::kXmaxInvalid);
    if ((header.infomask & heap::kXminFrozen) != heap::kXminFrozen)
      header.infomask &= ~heap::kXminFrozen;
  });
}

void mask_index_page(PageType type, PageView page) {
  const auto flags = page.read<uint16_t>(kIndexFlagsOffset);
  const auto page_id = page.read<uint16_t>(kPageIdOffset);
  if (type == PageType::kBtree && (flags & kBtreeMetapage) == 0) {
    if ((flags & (kBtreeLeaf | kBtreeDeleted)) == kBtreeLeaf)
      clear_dead_hints(page, kBtreeHasGarbage);
    // VACUUM reads this flag only on a page with its own cycle ID.
    if (page_id == 0) page.update_bits(kIndexFlagsOffset, kBtreeSplitEnd, 0);
  } else if (type == PageType::kHash && (flags & kHashBucketOrOverflow) != 0) {
    clear_dead_hints(page, kHashHasDeadTuples);
  } else if (type == PageType::kGist) {
    if ((flags & (kGistLeaf | kGistDeleted)) == kGistLeaf) clear_dead_hints(page, 0);
    page.update_bits(kIndexFlagsOffset, kGistGarbageHints, 0);
  } else if (type == PageType::kGin && page_id == kGinDeleted) {
    // No scan reaches a deleted page of the pending list. Redo empties it, and a primary does not.
    clear_range(page, kPageLowerOffset, kPageSpecialOffset);
    return clear_range(page, kPageHeaderSize, kPageIdOffset);
  } else if (type == PageType::kGin) {
    if ((page_id & kGinMetapage) != 0 ||
        (page_id & (kGinDataPage | kGinCompressed)) == kGinDataPage)
      return;
  } else if (type == PageType::kSpgist) {
    // After its magic number, the metapage has only an unlogged cache of pages with free space.
    if ((page.read<uint16_t>(kShortSpecialOffset) & kSpgistMetapage) != 0) {
      return clear_range(page, kPageHeaderSize + sizeof(uint32_t), kShortSpecialOffset);
    }
  } else if (type != PageType::kBrin) {
    return;
  }
  clear_free_range(page);
}

// Names the cause for the metrics. Both pages are masked, and differ.
ResidualCause explain_difference(PageType type, Page& written_page, Page& stored_page) {
  const auto is_equal_after = [&](auto edit_page) {
    edit_page(PageView(written_page));
    edit_page(PageView(stored_page));
    return written_page == stored_page;
  };
  if (type == PageType::kSequence) return ResidualCause::kSequence;
  if (type == PageType::kBtree && is_equal_after([](PageView page) {
        page.write<uint16_t>(kPageIdOffset, 0);
        mask_index_page(PageType::kBtree, page);
      })) {
    return ResidualCause::kVacuumCycleId;
  }
  if (type != PageType::kHeap) return ResidualCause::kUnexplained;
  if (is_equal_after([](PageView page) { edit_tuples(page, clear_command_id); }))
    return ResidualCause::kCommandId;
  if (is_equal_after([](PageView page) { page.clear_flags(kPageAllVisible); }))
    return ResidualCause::kAllVisibleFlag;
  bool has_token = false;
  edit_tuples(PageView(written_page), [&](const heap::TupleHeader& header) {
    has_token |= header.next_version.item_number == heap::kSpeculativeItemNumber;
  });
  return has_token ? ResidualCause::kSpeculativeInsertion : ResidualCause::kUnexplained;
}

}  // namespace

std::optional<ResidualCause> find_difference(Fork fork, Page written_page, Page stored_page,
                                             Lsn read_lsn, const TransactionTracker& transactions) {
  const Lsn written_lsn = get_page_lsn(written_page);
  // Even if the pages are equal, the records up to written_lsn can make them differ for a while.
  if (written_lsn > read_lsn) return ResidualCause::kUnflushedWal;
  // The second half of written_page can have changes after written_lsn, which is in the first.
  const Lsn last_change_lsn = std::max(written_lsn, get_page_lsn(stored_page));
  const bool is_absent = is_page_new(stored_page);
  const PageType type = get_page_type(PageView(written_page));
  for (const PageView page : {PageView(written_page), PageView(stored_page)}) {
    clear_range(page, 0, is_map_fork(fork) ? kPageHeaderSize : kPageFlagsOffset);
    if (is_map_fork(fork)) continue;
    if (type == PageType::kHeap) {
      mask_heap_page(page, last_change_lsn, transactions);
    } else {
      mask_index_page(type, page);
    }
  }
  if (written_page == stored_page) return std::nullopt;
  if (fork == Fork::kFsm) return ResidualCause::kFreeSpaceMap;
  if (fork == Fork::kVm) return ResidualCause::kVisibilityMap;
  if (is_absent) return ResidualCause::kNotLogged;
  if (last_change_lsn > written_lsn) return ResidualCause::kStoreIsNewer;
  return explain_difference(type, written_page, stored_page);
}

}  // namespace pagestore::compute
