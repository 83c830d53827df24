#include "postgres/image_evidence.h"

#include <algorithm>

#include "base/error_reason.h"
#include "postgres/block_image.h"
#include "postgres/redo/consistency_mask.h"
#include "postgres/redo/heap_format.h"
#include "postgres/redo/heap_redo.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kBtreeSpecialOffset = kPageSize - 16;
// The other index types keep a higher number in the last two bytes of a page.
constexpr uint16_t kMaxBtreeCycleId = 0xFF7F;
// Of t_hoff. Records and hints change only the header fields before it.
constexpr size_t kImmutableTupleOffset = 22;

bool is_hint_record(const BlockChange& change) {
  return change.resource_manager == kXlogId && change.info == kXlogImageForHint;
}

heap::Compaction get_compaction(const BlockChange& change) {
  if (change.resource_manager != kHeap2Id) return heap::Compaction::kNone;
  return heap::get_compaction(change.major_version, change.info, change.main_data);
}

bool is_prune_record(const BlockChange& change) {
  return get_compaction(change) == heap::Compaction::kTuples;
}

// Returns an empty span unless the item is a tuple.
ByteSpan find_tuple(PageView& page, size_t number) {
  if (page.get_line_pointer(number).state != ItemState::kNormal) return {};
  return page.get_item(number, kImmutableTupleOffset);
}

// Returns the number of tuples that change adds to its heap page.
size_t count_added_tuples(const BlockChange& change) {
  const uint8_t type = change.info & heap::kTypeMask;
  if (change.resource_manager == kHeapId) {
    const bool is_update = type == heap::kUpdate || type == heap::kHotUpdate;
    return type == heap::kInsert || (is_update && change.block.id == heap::kNewPageId) ? 1 : 0;
  }
  if (change.resource_manager != kHeap2Id || type != heap::kMultiInsert ||
      change.main_data.size() < sizeof(heap::MultiInsertData)) {
    return 0;
  }
  return load<heap::MultiInsertData>(change.main_data.data()).tuple_count;
}

// Returns true if change does not explain the storage of the items in its image.
bool contradicts_free_space(const BlockChange& change, Page page, Page& image) {
  const bool initializes = !is_hint_record(change) && (change.info & heap::kInitializesPage) != 0;
  if (initializes || find_page_manager(page) != kHeapId) return false;
  const bool is_prune = is_prune_record(change);
  const bool is_vacuum = get_compaction(change) == heap::Compaction::kLinePointers;
  PageView before(page);
  PageView after(image);
  if (!is_prune && !is_vacuum && after.get_item_count() < before.get_item_count()) return true;
  const auto count_item_bytes = [](PageView& view, size_t number) {
    return number > view.get_item_count() ? 0 : align_to_8(view.get_line_pointer(number).length);
  };
  const size_t item_count = std::max(before.get_item_count(), after.get_item_count());
  size_t added_count = 0;
  for (size_t number = 1; number <= item_count; ++number) {
    const size_t old_bytes = count_item_bytes(before, number);
    const size_t new_bytes = count_item_bytes(after, number);
    if (number > before.get_item_count() || (old_bytes == 0 && new_bytes != 0)) {
      ++added_count;
    } else if (new_bytes != old_bytes && (new_bytes != 0 || !is_prune)) {
      return true;
    }
  }
  return added_count != count_added_tuples(change);
}

// Returns the error for a page that image contradicts. A missed record, such as Heap2/VISIBLE, can
// have updated the FSM without a change of the free space.
Failure make_image_error(std::string_view cause, const BlockChange& change, const Page& page,
                         Page& image, bool has_missed_record) {
  if (contradicts_free_space(change, page, image)) {
    return make_error(ErrorCode::kCorruption, ErrorReason::kUnconfirmedFreeSpace, "{} {}", cause,
                      kWrongFreeSpaceText);
  }
  // The image of a prune does not tell which items an earlier record has freed.
  if (!has_missed_record && !is_prune_record(change)) {
    return make_error(ErrorCode::kCorruption, "{}", cause);
  }
  return make_mismatch_error(cause, change.block.key, page);
}

}  // namespace

std::optional<uint8_t> find_page_manager(const Page& page) {
  if (is_page_new(page)) return std::nullopt;
  const size_t special_offset = load<uint16_t>(&page[kPageSpecialOffset]);
  if (special_offset == kPageSize) return kHeapId;
  if (special_offset == kBtreeSpecialOffset &&
      load<uint16_t>(&page[kPageSize - 2]) <= kMaxBtreeCycleId) {
    return kBtreeId;
  }
  return std::nullopt;
}

bool contradicts_primary_page(const PageKey& key, Page page, Page primary_page) {
  const std::optional<uint8_t> manager = find_page_manager(primary_page);
  // Redo rebuilds a metapage, also the fields that its record lacks and the primary leaves alone.
  if (!manager || (*manager == kBtreeId && key.block == 0)) return false;
  if (*manager == kHeapId) align_tuple_storage(page, primary_page);
  mask_primary_page(*manager, key, page);
  mask_primary_page(*manager, key, primary_page);
  return page != primary_page;
}

Failure make_mismatch_error(std::string_view cause, const PageKey& key, const Page& page) {
  if (key.fork != Fork::kMain || find_page_manager(page) != kHeapId) {
    return make_error(ErrorCode::kCorruption, "{}", cause);
  }
  return make_error(ErrorCode::kCorruption, ErrorReason::kUnconfirmedFreeSpace,
                    "{} has_unknown_free_space=true", cause);
}

bool has_different_free_space(const Page& page, const Page& expected_page) {
  const auto count_free_bytes = [](const Page& heap_page) {
    return load<uint16_t>(&heap_page[kPageUpperOffset]) -
           load<uint16_t>(&heap_page[kPageLowerOffset]);
  };
  return find_page_manager(page) == kHeapId && find_page_manager(expected_page) == kHeapId &&
         count_free_bytes(page) != count_free_bytes(expected_page);
}

bool has_before_evidence(const BlockChange& change) {
  const uint8_t manager = change.resource_manager;
  return change.block.image.is_applied && change.block.key.fork == Fork::kMain &&
         (manager == kHeapId || manager == kHeap2Id || manager == kBtreeId ||
          is_hint_record(change));
}

bool is_visible_record(const BlockChange& change) {
  return change.resource_manager == kHeap2Id && change.info == heap::kVisible;
}

Status check_previous_lsn(const BlockChange& change, const Page& page, Lsn visible_lsn) {
  if (!has_before_evidence(change) || !find_page_manager(page) || change.has_imageless_hints) {
    return {};
  }
  Page image;
  if (!restore_image(change.block.image, image)) return {};  // Redo reports it.
  const Lsn previous_lsn = get_page_lsn(image);
  if (previous_lsn <= std::max(get_page_lsn(page), visible_lsn) || previous_lsn >= change.end_lsn)
    return {};
  return make_image_error(
      fmt::format("replay has missed a record: key={} end_lsn={} page_lsn={} "
                  "expected_page_lsn={}",
                  change.block.key, change.end_lsn, get_page_lsn(page), previous_lsn),
      change, page, image, /*has_missed_record=*/true);
}

Status check_hint_image(const BlockChange& change, const Page& page) {
  if (!has_before_evidence(change) || !is_hint_record(change)) return {};
  const std::optional<uint8_t> manager = find_page_manager(page);
  return manager ? compare_with_image(change, *manager, page) : Status();
}

Status check_tuple_image(const BlockChange& change, const Page& page) {
  const uint8_t manager = change.resource_manager;
  const bool keeps_tuples =
      manager == kHeap2Id ||
      (manager == kHeapId && (change.info & heap::kTypeMask) != heap::kInplace);
  if (!keeps_tuples || !has_before_evidence(change) ||
      (change.info & heap::kInitializesPage) != 0 || find_page_manager(page) != kHeapId) {
    return {};
  }
  Page image;
  if (!restore_image(change.block.image, image)) return {};  // Redo reports it.
  Page replayed_page = page;
  PageView expected(image);
  PageView actual(replayed_page);
  for (size_t number = 1; number <= actual.get_item_count(); ++number) {
    const ByteSpan tuple = find_tuple(actual, number);
    const ByteSpan expected_tuple = find_tuple(expected, number);
    // The first field is xmin, which the abort of a speculative insertion clears.
    if (tuple.empty() || expected_tuple.empty() ||
        load<uint32_t>(tuple.data()) != load<uint32_t>(expected_tuple.data()) ||
        std::ranges::equal(tuple.subspan(kImmutableTupleOffset),
                           expected_tuple.subspan(kImmutableTupleOffset))) {
      continue;
    }
    return make_image_error(
        fmt::format("tuple differs from the primary's image: key={} end_lsn={} item_number={}",
                    change.block.key, change.end_lsn, number),
        change, page, image, /*has_missed_record=*/false);
  }
  return {};
}

}  // namespace pagestore::postgres
