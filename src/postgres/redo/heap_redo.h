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

// Where the main data of a record type announces that. A flag is 0 if the type lacks it.
struct VmClearFlags {
  uint8_t offset = 0;
  uint8_t old_page_flag = 0;
  uint8_t new_page_flag = 0;
  uint8_t bits = 0;
};

// Indexed by the resource manager minus kHeap2Id, and then by the record type.
inline constexpr auto kVmClearFlags = [] {
  constexpr uint8_t kOffset = offsetof(XmaxData, flags);
  std::array<VmClearFlags, 8> heap{};
  std::array<VmClearFlags, 8> heap2{};
  heap[kInsert >> 4] = {offsetof(InsertData, flags), 0, kClearsVmBits, kVmAllBits};
  heap[kDelete >> 4] = {kOffset, 0, kClearsVmBits, kVmAllBits};
  heap[kUpdate >> 4] = {kOffset, kClearsVmBits, kUpdateClearsNewVmBits, kVmAllBits};
  heap[kHotUpdate >> 4] = heap[kUpdate >> 4];
  heap[kLock >> 4] = {kOffset, 0, kClearsVmBits, kVmAllFrozen};
  heap2[kMultiInsert >> 4] = {offsetof(MultiInsertData, flags), 0, kClearsVmBits, kVmAllBits};
  heap2[kLockUpdated >> 4] = heap[kLock >> 4];
  return std::array{heap2, heap};
}();

[[nodiscard]] inline ClearedVmBits get_cleared_vm_bits(uint8_t resource_manager, uint8_t info,
                                                       ByteSpan main_data) {
  const VmClearFlags& layout = kVmClearFlags[resource_manager - kHeap2Id][(info & kTypeMask) >> 4];
  if (layout.offset >= main_data.size()) return {};
  const uint8_t flags = main_data[layout.offset];
  if ((flags & (layout.old_page_flag | layout.new_page_flag)) == 0) return {};
  return {.old_page = (flags & layout.old_page_flag) != 0 ? layout.bits : uint8_t{0},
          .new_page = (flags & layout.new_page_flag) != 0 ? layout.bits : uint8_t{0}};
}

void redo_heap(const BlockChange& change, PageView& page);
void redo_heap2(const BlockChange& change, PageView& page);

}  // namespace pagestore::postgres::heap
