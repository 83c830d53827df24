#include "postgres/visibility_map.h"

#include <algorithm>

#include "postgres/page.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kHeapBlocksPerByte = 4;

size_t get_byte_offset(BlockNumber heap_block) {
  return kPageHeaderSize + heap_block % kHeapBlocksPerVmPage / kHeapBlocksPerByte;
}

unsigned get_bit_shift(BlockNumber heap_block) { return 2 * (heap_block % kHeapBlocksPerByte); }

}  // namespace

uint8_t get_vm_bits(const Page& page, BlockNumber heap_block) {
  return page[get_byte_offset(heap_block)] >> get_bit_shift(heap_block) & kVmAllBits;
}

void set_vm_bits(Page& page, BlockNumber heap_block, uint8_t bits) {
  if (is_page_new(page)) PageView(page).initialize(0);
  page[get_byte_offset(heap_block)] |= (bits & kVmAllBits) << get_bit_shift(heap_block);
}

void clear_vm_bits(Page& page, BlockNumber heap_block, uint8_t bits) {
  if (is_page_new(page)) PageView(page).initialize(0);
  page[get_byte_offset(heap_block)] &= ~((bits & kVmAllBits) << get_bit_shift(heap_block));
}

void clear_vm_tail(Page& page, BlockNumber heap_block_count) {
  const size_t offset = get_byte_offset(heap_block_count);
  page[offset] &= (1U << get_bit_shift(heap_block_count)) - 1;
  std::fill(page.begin() + offset + 1, page.end(), 0);
}

}  // namespace pagestore::postgres
