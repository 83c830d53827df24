// The visibility map (VM) and the free space map (FSM) of a heap, as stock recovery leaves them.
#pragma once

#include "tools/generator/model/catalog.h"

namespace pagestore::generator {

constexpr uint8_t kVisibleBit = 0x1;
constexpr uint8_t kFrozenBit = 0x2;
constexpr uint8_t kBothVmBits = kVisibleBit | kFrozenBit;

[[nodiscard]] uint8_t get_vm_bits(const Relation& heap, BlockNumber heap_block);
// Replaces the two bits of heap_block, and returns their page.
ModelPage& set_vm_bits(Catalog& catalog, Relation& heap, BlockNumber heap_block, uint8_t bits);

// Sets the slot of heap_block and its ancestors in the leaf page. Upper pages do not change.
void record_free_space(Catalog& catalog, Relation& heap, BlockNumber heap_block, size_t free_bytes);

// Applies the truncation of heap to block_count to both maps.
void truncate_maps(Catalog& catalog, Relation& heap, BlockNumber block_count);

// Returns the page of fork that describes heap_block, whether or not it exists.
[[nodiscard]] PageKey get_map_page_key(const Relation& heap, Fork fork, BlockNumber heap_block);

}  // namespace pagestore::generator
