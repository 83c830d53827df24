// Validation of Heap and Heap2 records, and their effects on the two maps.
#include <algorithm>

#include "postgres/redo/core_managers.h"
#include "postgres/redo/heap_format.h"
#include "postgres/redo/heap_redo.h"
#include "postgres/visibility_map.h"

namespace pagestore::postgres {
namespace heap {
namespace {

constexpr TypeNames kHeapNames{
    "INSERT",  "DELETE",      "UPDATE", "TRUNCATE",    "HOT_UPDATE", "HEAP_CONFIRM",   "LOCK",
    "INPLACE", "INSERT+INIT", "",       "UPDATE+INIT", "",           "HOT_UPDATE+INIT"};
constexpr TypeNames kHeap2Names{"REWRITE",
                                "PRUNE",
                                "VACUUM",
                                "FREEZE_PAGE",
                                "VISIBLE",
                                "MULTI_INSERT",
                                "LOCK_UPDATED",
                                "NEW_CID",
                                "",
                                "",
                                "",
                                "",
                                "",
                                "MULTI_INSERT+INIT"};

struct RecordShape {
  uint8_t min_main_data_size = 0;
  uint8_t min_block_data_size = 0;  // Of the first reference, unless its image is applied.
  uint8_t min_block_count = 0;
  uint8_t max_block_count = 0;
};

// Indexed by record type.
using RecordShapes = std::array<RecordShape, 8>;
constexpr RecordShapes kHeapShapes{{
    {sizeof(InsertData), sizeof(LoggedTupleHeader), 1, 1},
    {sizeof(XmaxData), 0, 1, 1},
    {sizeof(UpdateData), sizeof(LoggedTupleHeader), 1, 2},
    {},
    {sizeof(UpdateData), sizeof(LoggedTupleHeader), 1, 1},
    {sizeof(ItemNumber), 0, 1, 1},
    {sizeof(XmaxData), 0, 1, 1},
    {sizeof(ItemNumber), 0, 1, 1},
}};
constexpr RecordShapes kHeap2Shapes{{
    {},
    {sizeof(PruneData), 0, 1, 1},
    {sizeof(uint16_t), 0, 1, 1},
    {sizeof(FreezeData), 0, 1, 1},
    {sizeof(VisibleData), 0, 2, 2},
    {sizeof(MultiInsertData), 0, 1, 1},
    {sizeof(XmaxData), 0, 1, 1},
    {},
}};

// An insertion updates the FSM only if it leaves less free space than this.
constexpr size_t kLowFreeSpace = kPageSize / 5;
// One tuple with at most this much block data leaves kLowFreeSpace on an empty page.
constexpr size_t kMaxSmallTupleDataSize = 6400;
constexpr size_t kBytesPerFsmStep = 32;

template <typename Data>
Data load_main_data(const WalRecord& record) {
  return load<Data>(record.main_data.data());
}

const char* find_shape_defect(const RecordShapes& shapes, const WalRecord& record) {
  const RecordShape& shape = shapes[(record.info & kTypeMask) >> 4];
  const std::span<const BlockReference> blocks = record.blocks;
  if (record.main_data.size() < shape.min_main_data_size) return "main data is too short";
  if (blocks.size() < shape.min_block_count || blocks.size() > shape.max_block_count) {
    return "wrong number of block references";
  }
  if (blocks.empty()) return nullptr;
  if (blocks.back().id != blocks.size() - 1) return "wrong block reference ID";
  if (blocks.back().key.fork != Fork::kMain) return "heap page is not in the main fork";
  if (blocks[0].will_initialize != ((record.info & kInitializesPage) != 0)) {
    return "record type and block flags disagree on page initialization";
  }
  if (!blocks[0].image.is_applied && blocks[0].data.size() < shape.min_block_data_size) {
    return "block data is too short";
  }
  if (blocks.size() == 2 &&
      (blocks[1].will_initialize || blocks[1].key.relation != blocks[0].key.relation)) {
    return "second block reference is not an existing page of the same relation";
  }
  return nullptr;
}

const char* find_heap_defect(const WalRecord& record) {
  if (const char* defect = find_shape_defect(kHeapShapes, record)) return defect;
  if (record.blocks.size() == 2 && record.blocks[0].key.fork != Fork::kMain) {
    return "heap page is not in the main fork";
  }
  return nullptr;
}

const char* find_heap2_defect(const WalRecord& record) {
  if (const char* defect = find_shape_defect(kHeap2Shapes, record)) return defect;
  if (record.info != kVisible) return nullptr;
  const PageKey& map_key = record.blocks[kVisibleMapPageId].key;
  const BlockNumber heap_block = record.blocks[kVisibleHeapPageId].key.block;
  if (map_key.fork != Fork::kVm || map_key.block != get_vm_block(heap_block)) {
    return "first block reference is not the heap page's visibility map page";
  }
  return load_main_data<VisibleData>(record).vm_bits > kVmAllBits ? "unknown visibility map bits"
                                                                  : nullptr;
}

ReferenceKind classify_heap2_reference(uint8_t info, ByteSpan /*main_data*/,
                                       const BlockReference& block) {
  if (info == kVisible && block.id == kVisibleMapPageId) return ReferenceKind::kExtending;
  return block.will_initialize ? ReferenceKind::kInitialized : ReferenceKind::kOrdinary;
}

void add_vm_clear(bool is_flagged, const BlockReference& block, uint8_t bits,
                  RecordEffects& effects) {
  if (is_flagged) effects.vm_clears.push_back({block.key.relation, block.key.block, bits});
}

void add_insertion_candidate(const BlockReference& block, RecordEffects& effects) {
  if (block.image.is_applied) return;
  if (block.will_initialize && block.data.size() <= kMaxSmallTupleDataSize) return;
  effects.fsm_candidate = block.key;
}

const char* collect_heap_effects(const WalRecord& record, RecordEffects& effects) {
  const uint8_t type = record.info & kTypeMask;
  if (type == kInsert) {
    const uint8_t flags = load_main_data<InsertData>(record).flags;
    add_vm_clear((flags & kClearsVmBits) != 0, record.blocks[0], kVmAllBits, effects);
    add_insertion_candidate(record.blocks[0], effects);
  } else if (type == kUpdate || type == kHotUpdate) {
    const uint8_t flags = load_main_data<XmaxData>(record).flags;
    add_vm_clear((flags & kClearsVmBits) != 0, record.blocks.back(), kVmAllBits, effects);
    add_vm_clear((flags & kUpdateClearsNewVmBits) != 0, record.blocks[0], kVmAllBits, effects);
    if (type == kUpdate) add_insertion_candidate(record.blocks[0], effects);
  } else if (type == kDelete || type == kLock) {
    add_vm_clear((load_main_data<XmaxData>(record).flags & kClearsVmBits) != 0, record.blocks[0],
                 type == kLock ? kVmAllFrozen : kVmAllBits, effects);
  }
  return nullptr;
}

const char* collect_heap2_effects(const WalRecord& record, RecordEffects& effects) {
  const uint8_t type = record.info & kTypeMask;
  if (type == kPrune || type == kVacuum ||
      (type == kVisible && load_main_data<VisibleData>(record).vm_bits != 0)) {
    effects.fsm_candidate = record.blocks.back().key;
  } else if (type == kMultiInsert) {
    const BlockReference& block = record.blocks[0];
    const uint8_t flags = load_main_data<MultiInsertData>(record).flags;
    add_vm_clear((flags & kClearsVmBits) != 0, block, kVmAllBits, effects);
    if (!block.image.is_applied) effects.fsm_candidate = block.key;
  } else if (type == kLockUpdated) {
    add_vm_clear((load_main_data<XmaxData>(record).flags & kClearsVmBits) != 0, record.blocks[0],
                 kVmAllFrozen, effects);
  }
  return nullptr;
}

// Returns the size of the largest item that fits with a new line pointer.
size_t get_free_space(const PageView& page) {
  return std::max(page.get_upper() - page.get_lower() - static_cast<int>(kLinePointerSize), 0);
}

// As get_free_space, but 0 if no line pointer is available for a tuple.
size_t get_heap_free_space(PageView& page) {
  const size_t item_count = page.get_item_count();
  if (item_count < kMaxHeapItems) return get_free_space(page);
  if ((page.get_flags() & kPageHasFreeLinePointers) == 0) return 0;
  for (size_t number = 1; number <= item_count; ++number) {
    if (page.get_line_pointer(number).state == ItemState::kUnused) return get_free_space(page);
  }
  return 0;
}

uint8_t to_fsm_value(size_t free_space) {
  return std::min<size_t>(free_space / kBytesPerFsmStep, UINT8_MAX);
}

std::optional<uint8_t> find_insertion_fsm_value(PageView& page, bool has_run_redo) {
  if (!has_run_redo) return std::nullopt;
  const size_t free_space = get_heap_free_space(page);
  if (free_space >= kLowFreeSpace) return std::nullopt;
  return to_fsm_value(free_space);
}

bool can_heap_update_fsm(uint8_t info, uint8_t block_id) {
  const uint8_t type = info & kTypeMask;
  return type == kInsert || (type == kUpdate && block_id == kNewPageId);
}

std::optional<uint8_t> find_heap_fsm_value(const BlockChange& /*change*/, PageView& page,
                                           bool has_run_redo) {
  return find_insertion_fsm_value(page, has_run_redo);
}

bool can_heap2_update_fsm(uint8_t info, uint8_t block_id) {
  const uint8_t type = info & kTypeMask;
  return type == kPrune || type == kVacuum || type == kMultiInsert ||
         (type == kVisible && block_id == kVisibleHeapPageId);
}

std::optional<uint8_t> find_heap2_fsm_value(const BlockChange& change, PageView& page,
                                            bool has_run_redo) {
  const uint8_t type = change.info & kTypeMask;
  if (type == kMultiInsert) return find_insertion_fsm_value(page, has_run_redo);
  if (type != kVisible) return to_fsm_value(get_heap_free_space(page));
  if (change.main_data.size() >= sizeof(VisibleData) &&
      load<VisibleData>(change.main_data.data()).vm_bits != 0) {
    return to_fsm_value(get_free_space(page));
  }
  return std::nullopt;
}

}  // namespace
}  // namespace heap

const ResourceManager kHeapManager{.name = "Heap",
                                   .get_type_name = look_up_type_name<heap::kHeapNames>,
                                   .find_record_defect = heap::find_heap_defect,
                                   .redo = heap::redo_heap,
                                   .collect_effects = heap::collect_heap_effects,
                                   .can_update_fsm = heap::can_heap_update_fsm,
                                   .find_fsm_value = heap::find_heap_fsm_value};
const ResourceManager kHeap2Manager{.name = "Heap2",
                                    .get_type_name = look_up_type_name<heap::kHeap2Names>,
                                    .find_record_defect = heap::find_heap2_defect,
                                    .classify_reference = heap::classify_heap2_reference,
                                    .redo = heap::redo_heap2,
                                    .collect_effects = heap::collect_heap2_effects,
                                    .can_update_fsm = heap::can_heap2_update_fsm,
                                    .find_fsm_value = heap::find_heap2_fsm_value};

}  // namespace pagestore::postgres
