// Changes of visibility map (VM) pages that have no block reference.
#pragma once

#include "base/page_key.h"

namespace pagestore::postgres {

constexpr BlockNumber kHeapBlocksPerVmPage = 32672;
constexpr uint8_t kVmAllVisible = 0x1;
constexpr uint8_t kVmAllFrozen = 0x2;
constexpr uint8_t kVmAllBits = kVmAllVisible | kVmAllFrozen;

[[nodiscard]] constexpr BlockNumber get_vm_block(BlockNumber heap_block) {
  return heap_block / kHeapBlocksPerVmPage;
}

// Returns the largest length of the VM fork after truncation of the heap to heap_block_count.
[[nodiscard]] constexpr BlockNumber get_truncated_vm_length(BlockNumber heap_block_count) {
  return get_vm_block(heap_block_count) + (heap_block_count % kHeapBlocksPerVmPage != 0);
}

// Returns the two bits of heap_block in its VM page.
[[nodiscard]] uint8_t get_vm_bits(const Page& page, BlockNumber heap_block);

// Sets bits of heap_block in its VM page. Initializes an all-zero page first.
void set_vm_bits(Page& page, BlockNumber heap_block, uint8_t bits);

// Clears bits of heap_block in its VM page. Initializes an all-zero page first.
void clear_vm_bits(Page& page, BlockNumber heap_block, uint8_t bits);

// Clears the bits of all heap blocks >= heap_block_count in page get_vm_block(heap_block_count).
// An all-zero page stays all zeros.
void clear_vm_tail(Page& page, BlockNumber heap_block_count);

}  // namespace pagestore::postgres
