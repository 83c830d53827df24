// Runs the ordinary redo functions on a scratch page whose tuple bytes are arbitrary. Those bytes
// never influence the header or the line pointers; two record types check them.
#include "postgres/heap_outline.h"

#include "postgres/redo/heap_format.h"
#include "postgres/redo/resource_manager.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kMaxOutlineBytes = kPageHeaderSize + kMaxHeapItems * kLinePointerSize;
constexpr size_t kAllocationStepBytes = 64;

bool is_heap_change(const BlockChange& change) {
  return change.resource_manager == kHeapId || change.resource_manager == kHeap2Id;
}

bool has_heap_type(const BlockChange& change, uint8_t type) {
  return change.resource_manager == kHeapId && (change.info & heap::kTypeMask) == type;
}

// An update checks that the prefix which it reuses lies within the old tuple's column data.
void clear_old_data_offset(const BlockChange& change, Page& page) {
  if (change.main_data.size() < sizeof(heap::XmaxData) || change.find_block(heap::kOldPageId))
    return;
  const ItemNumber item_number = load<heap::XmaxData>(change.main_data.data()).item_number;
  const MutableByteSpan tuple = PageView(page).get_item(item_number, sizeof(heap::TupleHeader));
  if (!tuple.empty()) tuple[offsetof(heap::TupleHeader, data_offset)] = 0;
}

}  // namespace

void HeapOutline::assign(const Page& page) {
  const size_t lower = load<uint16_t>(&page[kPageLowerOffset]);
  if (is_page_new(page) || lower < kPageHeaderSize || lower > kMaxOutlineBytes ||
      load<uint16_t>(&page[kPageSpecialOffset]) != kPageSize) {
    bytes_ = std::vector<uint8_t>();
    return;
  }
  if (lower > bytes_.capacity()) {
    bytes_.reserve((lower + kAllocationStepBytes - 1) / kAllocationStepBytes *
                   kAllocationStepBytes);
  }
  bytes_.assign(page.begin(), page.begin() + lower);
  crc_ = compute_crc32c(get_bytes());
}

bool HeapOutline::can_start_with(const BlockChange& change) {
  return is_heap_change(change) || change.resource_manager == kXlogId;
}

std::optional<RedoResult> HeapOutline::redo(const BlockChange& change, bool is_base,
                                            Page& scratch_page) {
  if (is_base) {
    scratch_page.fill(0);
  } else if (compute_crc32c(get_bytes()) != crc_) {
    *this = {};
    return std::nullopt;
  } else {
    std::memcpy(scratch_page.data(), bytes_.data(), bytes_.size());
  }
  Result<RedoResult> result = RedoResult{};
  if (!is_base && has_heap_type(change, heap::kInplace)) {
    PageView(scratch_page).set_lsn(std::max(change.end_lsn, get_page_lsn(scratch_page)));
  } else if (is_base || is_heap_change(change)) {
    if (has_heap_type(change, heap::kUpdate) || has_heap_type(change, heap::kHotUpdate)) {
      clear_old_data_offset(change, scratch_page);
    }
    result = redo_block(change, scratch_page);
  } else {
    result = Failure(Error{});
  }
  if (!result) *this = {};
  if (result) assign(scratch_page);
  return is_empty() ? std::nullopt : std::optional(*result);
}

}  // namespace pagestore::postgres
