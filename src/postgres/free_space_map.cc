#include "postgres/free_space_map.h"

#include <algorithm>

#include "postgres/page.h"

namespace pagestore::postgres {
namespace {

// A page holds a binary tree in breadth-first order. Each inner node is the maximum of its
// children, and the leaves are the slots.
constexpr size_t kTreeOffset = kPageHeaderSize + sizeof(uint32_t);
constexpr size_t kNodeCount = kPageSize - kTreeOffset;
constexpr size_t kInnerNodeCount = kNodeCount - kSlotsPerFsmPage;
constexpr size_t kSlotsOffset = kTreeOffset + kInnerNodeCount;
constexpr BlockNumber kLastLeafIndex = (kSizeBlock - 1) / kSlotsPerFsmPage;

uint8_t get_node(const Page& page, size_t index) {
  return index < kNodeCount ? page[kTreeOffset + index] : 0;
}

uint8_t get_child_maximum(const Page& page, size_t index) {
  return std::max(get_node(page, 2 * index + 1), get_node(page, 2 * index + 2));
}

void rebuild_tree(Page& page) {
  for (size_t index = kInnerNodeCount; index-- > 0;) {
    page[kTreeOffset + index] = get_child_maximum(page, index);
  }
}

// A logged image can have an inconsistent tree, so the conditions for stopping early and for
// rebuilding must be those of PostgreSQL.
void set_slot(Page& page, size_t slot, uint8_t value) {
  if (is_page_new(page)) PageView(page).initialize(0);
  if (page[kSlotsOffset + slot] == value && value <= get_fsm_root_value(page)) return;
  page[kSlotsOffset + slot] = value;
  for (size_t index = kInnerNodeCount + slot; index > 0;) {
    index = (index - 1) / 2;
    const uint8_t maximum = get_child_maximum(page, index);
    if (std::exchange(page[kTreeOffset + index], maximum) == maximum) break;
  }
  if (value > get_fsm_root_value(page)) rebuild_tree(page);
}

}  // namespace

uint8_t get_fsm_leaf_slot(const Page& page, BlockNumber heap_block) {
  return page[kSlotsOffset + heap_block % kSlotsPerFsmPage];
}

void set_fsm_leaf_slot(Page& page, BlockNumber heap_block, uint8_t value) {
  set_slot(page, heap_block % kSlotsPerFsmPage, value);
}

void clear_fsm_leaf_tail(Page& page, BlockNumber heap_block_count) {
  const MutableByteSpan tail =
      MutableByteSpan(page).subspan(kSlotsOffset + heap_block_count % kSlotsPerFsmPage);
  if (std::ranges::max(tail) == 0) return;
  std::ranges::fill(tail, 0);
  rebuild_tree(page);
}

void truncate_fsm_upper_page(Page& page, BlockNumber block, BlockNumber heap_block_count,
                             uint8_t child_value) {
  // The children that cover the heap blocks from heap_block_count to the largest block number.
  const BlockNumber leaves_per_child = block == kFsmRootBlock ? kSlotsPerFsmPage : 1;
  const BlockNumber first_child = heap_block_count / kSlotsPerFsmPage / leaves_per_child;
  const BlockNumber last_child =
      std::min(kLastLeafIndex / leaves_per_child,
               first_child / kSlotsPerFsmPage * kSlotsPerFsmPage + kSlotsPerFsmPage - 1);
  for (BlockNumber child = first_child; child <= last_child; ++child) {
    const size_t slot = child % kSlotsPerFsmPage;
    const uint8_t value = child == first_child ? child_value : 0;
    if (page[kSlotsOffset + slot] != value) set_slot(page, slot, value);
  }
}

uint8_t get_fsm_root_value(const Page& page) { return page[kTreeOffset]; }

bool is_fsm_tree_consistent(const Page& page) {
  bool is_consistent = true;
  for (size_t index = 0; index < kInnerNodeCount; ++index) {
    is_consistent &= page[kTreeOffset + index] == get_child_maximum(page, index);
  }
  return is_consistent;
}

}  // namespace pagestore::postgres
