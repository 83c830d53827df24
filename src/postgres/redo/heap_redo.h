// The ResourceManager::redo functions of Heap and Heap2, and what they share with the decoder.
#pragma once

#include "postgres/block_change.h"
#include "postgres/page.h"
#include "postgres/redo/heap_format.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/visibility_map.h"

namespace pagestore::postgres::heap {

// What a Heap2 record does after it has changed line pointers.
enum class Compaction : uint8_t {
  kNone,          // The record frees no line pointer and no tuple.
  kLinePointers,  // Removes the unused line pointers at the end of their array.
  kTuples,        // Also frees the storage of removed tuples.
};

[[nodiscard]] Compaction get_compaction(uint16_t major_version, uint8_t info, ByteSpan main_data);

// The VM bits that a Heap or Heap2 record clears. Only an update has an old page, which can be the
// same as its new page.
struct ClearedVmBits {
  uint8_t old_page = 0;
  uint8_t new_page = 0;
};

[[nodiscard]] inline ClearedVmBits get_cleared_vm_bits(uint8_t resource_manager, uint8_t info,
                                                       ByteSpan main_data) {
  const auto select_bits = [&](size_t offset, uint8_t flag, uint8_t bits) -> uint8_t {
    return offset < main_data.size() && (main_data[offset] & flag) != 0 ? bits : 0;
  };
  const auto select_for_page = [&](size_t offset, uint8_t bits) {
    return ClearedVmBits{.new_page = select_bits(offset, kClearsVmBits, bits)};
  };
  constexpr size_t kFlagsOffset = offsetof(XmaxData, flags);
  const uint8_t type = info & kTypeMask;
  if (resource_manager == kHeap2Id) {
    if (type == kMultiInsert) return select_for_page(offsetof(MultiInsertData, flags), kVmAllBits);
    return type == kLockUpdated ? select_for_page(kFlagsOffset, kVmAllFrozen) : ClearedVmBits{};
  }
  if (type == kInsert) return select_for_page(offsetof(InsertData, flags), kVmAllBits);
  if (type == kUpdate || type == kHotUpdate) {
    return {.old_page = select_bits(kFlagsOffset, kClearsVmBits, kVmAllBits),
            .new_page = select_bits(kFlagsOffset, kUpdateClearsNewVmBits, kVmAllBits)};
  }
  if (type == kDelete) return select_for_page(kFlagsOffset, kVmAllBits);
  return type == kLock ? select_for_page(kFlagsOffset, kVmAllFrozen) : ClearedVmBits{};
}

void redo_heap(const BlockChange& change, PageView& page);
void redo_heap2(const BlockChange& change, PageView& page);

}  // namespace pagestore::postgres::heap
