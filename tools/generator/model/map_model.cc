#include "tools/generator/model/map_model.h"

#include <algorithm>

namespace pagestore::generator {
namespace {

constexpr BlockNumber kBlocksPerVmPage = (kPageSize - kPageHeaderBytes) * 4;
constexpr size_t kFsmTreeOffset = kPageHeaderBytes + 4;
constexpr size_t kFsmNodeCount = kPageSize - kFsmTreeOffset;
constexpr size_t kFsmInnerNodeCount = kPageSize / 2 - 1;
constexpr BlockNumber kFsmSlotCount = kFsmNodeCount - kFsmInnerNodeCount;

BlockNumber get_leaf_block(BlockNumber heap_block) {
  const BlockNumber leaf_index = heap_block / kFsmSlotCount;
  return 2 + leaf_index + leaf_index / kFsmSlotCount;
}

ModelPage& get_page_for_update(Catalog& catalog, Relation& heap, Fork fork, BlockNumber block) {
  ModelPage& page = catalog.get_or_create_page(heap, fork, block);
  if (page.get_upper() == 0) page.initialize();
  page.is_digest_current = false;
  return page;
}

void set_fsm_slot(ModelPage& page, size_t slot, uint8_t value) {
  uint8_t* nodes = page.bytes.data() + kFsmTreeOffset;
  size_t index = kFsmInnerNodeCount + slot;
  while (nodes[index] != value) {
    nodes[index] = value;
    if (index == 0) break;
    const size_t sibling_index = index % 2 == 1 ? index + 1 : index - 1;
    if (sibling_index < kFsmNodeCount) value = std::max(value, nodes[sibling_index]);
    index = (index - 1) / 2;
  }
}

// Sets first_slot to value and all later slots to 0. Returns the value of the tree's root.
uint8_t set_fsm_tail(ModelPage& page, size_t first_slot, uint8_t value) {
  set_fsm_slot(page, first_slot, value);
  for (size_t slot = first_slot + 1; slot < kFsmSlotCount; ++slot) set_fsm_slot(page, slot, 0);
  return page.bytes[kFsmTreeOffset];
}

void truncate_fsm(Catalog& catalog, Relation& heap, BlockNumber block_count) {
  const BlockNumber leaf_block = get_leaf_block(block_count);
  if (heap.get_block_count(Fork::kFsm) <= leaf_block) return;
  const auto update_page = [&](BlockNumber block, size_t first_slot, uint8_t value) {
    return set_fsm_tail(get_page_for_update(catalog, heap, Fork::kFsm, block), first_slot, value);
  };
  const BlockNumber leaf_index = block_count / kFsmSlotCount;
  const BlockNumber middle_index = leaf_index / kFsmSlotCount;
  const uint8_t leaf_value = update_page(leaf_block, block_count % kFsmSlotCount, 0);
  const uint8_t middle_value =
      update_page(1 + middle_index * (kFsmSlotCount + 1), leaf_index % kFsmSlotCount, leaf_value);
  update_page(0, middle_index, middle_value);
  catalog.truncate_fork(heap, Fork::kFsm, leaf_block + (block_count % kFsmSlotCount != 0));
}

void truncate_vm(Catalog& catalog, Relation& heap, BlockNumber block_count) {
  const BlockNumber page_count = (block_count + kBlocksPerVmPage - 1) / kBlocksPerVmPage;
  catalog.truncate_fork(heap, Fork::kVm, page_count);
  if (page_count == 0 || heap.get_block_count(Fork::kVm) < page_count) return;
  for (BlockNumber block = block_count; block < page_count * kBlocksPerVmPage; ++block) {
    if (get_vm_bits(heap, block) != 0) set_vm_bits(catalog, heap, block, 0);
  }
  // The next record's before digest is read from the cache.
  heap.get_page(page_count - 1, Fork::kVm).get_digest();
}

}  // namespace

uint8_t get_vm_bits(const Relation& heap, BlockNumber heap_block) {
  const BlockNumber block = heap_block / kBlocksPerVmPage;
  if (block >= heap.get_block_count(Fork::kVm)) return 0;
  const size_t offset = kPageHeaderBytes + heap_block % kBlocksPerVmPage / 4;
  return heap.get_page(block, Fork::kVm).bytes[offset] >> heap_block % 4 * 2 & kBothVmBits;
}

ModelPage& set_vm_bits(Catalog& catalog, Relation& heap, BlockNumber heap_block, uint8_t bits) {
  ModelPage& page = get_page_for_update(catalog, heap, Fork::kVm, heap_block / kBlocksPerVmPage);
  uint8_t& byte = page.bytes[kPageHeaderBytes + heap_block % kBlocksPerVmPage / 4];
  const int shift = heap_block % 4 * 2;
  byte = (byte & ~(kBothVmBits << shift)) | bits << shift;
  return page;
}

void record_free_space(Catalog& catalog, Relation& heap, BlockNumber heap_block,
                       size_t free_bytes) {
  constexpr size_t kMaxRowBytes = 8160;
  const uint8_t category =
      free_bytes >= kMaxRowBytes ? 255 : std::min<size_t>(254, free_bytes / 32);
  set_fsm_slot(get_page_for_update(catalog, heap, Fork::kFsm, get_leaf_block(heap_block)),
               heap_block % kFsmSlotCount, category);
}

void truncate_maps(Catalog& catalog, Relation& heap, BlockNumber block_count) {
  truncate_fsm(catalog, heap, block_count);
  truncate_vm(catalog, heap, block_count);
}

PageKey get_map_page_key(const Relation& heap, Fork fork, BlockNumber heap_block) {
  return {heap.id, fork,
          fork == Fork::kVm ? heap_block / kBlocksPerVmPage : get_leaf_block(heap_block)};
}

}  // namespace pagestore::generator
