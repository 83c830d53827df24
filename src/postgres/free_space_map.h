// Changes of free space map (FSM) pages. None of them has a block reference.
#pragma once

#include "base/page_key.h"

namespace pagestore::postgres {

constexpr BlockNumber kSlotsPerFsmPage = 4069;
constexpr BlockNumber kFsmRootBlock = 0;

// Returns the block of the leaf page that holds the slot of heap_block.
[[nodiscard]] constexpr BlockNumber get_fsm_leaf_block(BlockNumber heap_block) {
  const BlockNumber leaf_index = heap_block / kSlotsPerFsmPage;
  return leaf_index + leaf_index / kSlotsPerFsmPage + 2;
}

// The fork is the root, followed by groups of one middle page and its leaves.
[[nodiscard]] constexpr bool is_fsm_leaf_block(BlockNumber block) {
  return block != 0 && (block - 1) % (kSlotsPerFsmPage + 1) != 0;
}

// Returns the block of the page between the root and get_fsm_leaf_block(heap_block).
[[nodiscard]] constexpr BlockNumber get_fsm_middle_block(BlockNumber heap_block) {
  return heap_block / kSlotsPerFsmPage / kSlotsPerFsmPage * (kSlotsPerFsmPage + 1) + 1;
}

// Returns the largest length of the FSM fork after truncation of the heap to heap_block_count.
[[nodiscard]] constexpr BlockNumber get_truncated_fsm_length(BlockNumber heap_block_count) {
  return get_fsm_leaf_block(heap_block_count) + (heap_block_count % kSlotsPerFsmPage != 0);
}

// Returns the slot of heap_block in its leaf page.
[[nodiscard]] uint8_t get_fsm_leaf_slot(const Page& page, BlockNumber heap_block);

// Sets the slot of heap_block in its leaf page. Initializes an all-zero page first.
void set_fsm_leaf_slot(Page& page, BlockNumber heap_block, uint8_t value);

// Zeroes the slots of all heap blocks >= heap_block_count in page
// get_fsm_leaf_block(heap_block_count). An all-zero page stays all zeros.
void clear_fsm_leaf_tail(Page& page, BlockNumber heap_block_count);

// Applies truncation to the root page or to page get_fsm_middle_block(heap_block_count), as named
// by block. Truncation changes them only if the fork included the leaf of heap_block_count.
// child_value is get_fsm_root_value of the next page on the path to that leaf, after truncation.
void truncate_fsm_upper_page(Page& page, BlockNumber block, BlockNumber heap_block_count,
                             uint8_t child_value);

// Returns the value at the root of the page's tree; 0 for an all-zero page.
[[nodiscard]] uint8_t get_fsm_root_value(const Page& page);

// Returns true if every inner node is the maximum of its children. Only then does the result of
// set_fsm_leaf_slot calls depend on nothing but the last value of each slot.
[[nodiscard]] bool is_fsm_tree_consistent(const Page& page);

}  // namespace pagestore::postgres
