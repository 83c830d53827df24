// Validation of Heap and Heap2 records, and their effects on the two maps.
#include <algorithm>

#include "base/codec.h"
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
constexpr TypeNames kHeap2NamesWithPruneRecords = [] {
  TypeNames names = kHeap2Names;
  names[kPrune >> 4] = "PRUNE_ON_ACCESS";
  names[kVacuum >> 4] = "PRUNE_VACUUM_SCAN";
  names[kFreezePage >> 4] = "PRUNE_VACUUM_CLEANUP";
  return names;
}();

// The block counts exclude the references to VM pages in which the record clears bits.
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
constexpr RecordShapes kHeap2ShapesWithPruneRecords = [] {
  RecordShapes shapes = kHeap2Shapes;
  for (const uint8_t type : {kPrune, kVacuum, kFreezePage}) {
    shapes[type >> 4].min_main_data_size = sizeof(PruneAndFreezeData);
  }
  return shapes;
}();

// An insertion updates the FSM only if it leaves less free space than this.
constexpr size_t kLowFreeSpace = kPageSize / 5;
// One tuple with at most this much block data leaves kLowFreeSpace on an empty page.
constexpr size_t kMaxSmallTupleDataSize = 6400;
constexpr size_t kBytesPerFsmStep = 32;

template <typename Data>
Data load_main_data(const WalRecord& record) {
  return load<Data>(record.main_data.data());
}

bool is_update(const WalRecord& record) {
  const uint8_t type = record.info & kTypeMask;
  return record.resource_manager == kHeapId && (type == kUpdate || type == kHotUpdate);
}

// Returns the references of the record without those to the VM pages in which it clears bits.
std::span<const BlockReference> get_leading_references(const WalRecord& record) {
  size_t count = record.blocks.size();
  while (count > 1 && record.blocks[count - 1].key.fork == Fork::kVm) --count;
  return record.blocks.first(count);
}

// heap_blocks are the record's leading references.
[[gnu::noinline]] const char* find_vm_reference_defect(
    const WalRecord& record, std::span<const BlockReference> heap_blocks) {
  if (!get_layouts(record.major_version).has_vm_references) {
    return "heap page is not in the main fork";
  }
  const ClearedVmBits bits =
      get_cleared_vm_bits(record.resource_manager, record.info, record.main_data);
  for (const BlockReference& block : record.blocks.subspan(heap_blocks.size())) {
    const bool is_old = block.id == kOldVmPageId;
    if ((is_old ? bits.old_page : bits.new_page) == 0 ||
        (!is_old && block.id != (is_update(record) ? kNewVmPageId : kVmPageId))) {
      return "record clears no bits of a referenced visibility map page";
    }
    const PageKey& heap_key = (is_old ? heap_blocks.back() : heap_blocks.front()).key;
    if (block.will_initialize ||
        block.key != PageKey{heap_key.relation, Fork::kVm, get_vm_block(heap_key.block)}) {
      return "block reference is not the heap page's visibility map page";
    }
  }
  return nullptr;
}

template <uint8_t kManagerId, const RecordShapes& kShapes>
[[gnu::always_inline]] inline const char* find_leading_defect(
    const WalRecord& record, std::span<const BlockReference> blocks) {
  const RecordShape& shape = kShapes[(record.info & kTypeMask) >> 4];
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
  if (kManagerId == kHeapId && blocks.size() == 2 && blocks[0].key.fork != Fork::kMain) {
    return "heap page is not in the main fork";
  }
  return nullptr;
}

template <uint8_t kManagerId, const RecordShapes& kShapes>
const char* find_shape_defect(const WalRecord& record) {
  // Most checks fold away for the usual record.
  if (record.blocks.size() == 1)
    return find_leading_defect<kManagerId, kShapes>(record, record.blocks.first(1));
  const std::span<const BlockReference> blocks = get_leading_references(record);
  if (const char* defect = find_leading_defect<kManagerId, kShapes>(record, blocks)) return defect;
  return blocks.size() == record.blocks.size() ? nullptr : find_vm_reference_defect(record, blocks);
}

const char* find_heap_defect(const WalRecord& record) {
  return find_shape_defect<kHeapId, kHeapShapes>(record);
}

template <const RecordShapes& kShapes>
const char* find_heap2_defect(const WalRecord& record) {
  if (const char* defect = find_shape_defect<kHeap2Id, kShapes>(record)) return defect;
  if (record.info != kVisible) return nullptr;
  const PageKey& map_key = record.blocks[kVisibleMapPageId].key;
  const BlockNumber heap_block = record.blocks[kVisibleHeapPageId].key.block;
  if (map_key.fork != Fork::kVm || map_key.block != get_vm_block(heap_block)) {
    return "first block reference is not the heap page's visibility map page";
  }
  const uint8_t known_bits =
      kVmAllBits | (get_layouts(record.major_version).has_catalog_flags ? kVisibleIsCatalog : 0);
  return load_main_data<VisibleData>(record).vm_bits > known_bits ? "unknown visibility map bits"
                                                                  : nullptr;
}

// A record with any reference to a VM page clears bits only through its references.
template <uint8_t kManagerId>
void add_implicit_vm_clears(const WalRecord& record, RecordEffects& effects) {
  const auto [old_bits, new_bits] = get_cleared_vm_bits(kManagerId, record.info, record.main_data);
  if ((old_bits | new_bits) == 0) return;
  const PageKey& old_key = record.blocks.back().key;
  const PageKey& new_key = record.blocks.front().key;
  if (old_key.fork == Fork::kVm) return;
  if (old_bits != 0) effects.vm_clears.push_back({old_key.relation, old_key.block, old_bits});
  if (new_bits != 0) effects.vm_clears.push_back({new_key.relation, new_key.block, new_bits});
}

bool sets_vm_bits(ByteSpan visible_data) {
  return (ByteReader(visible_data).read_fixed<VisibleData>().vm_bits & kVmAllBits) != 0;
}

void add_insertion_candidate(const BlockReference& block, RecordEffects& effects) {
  if (block.image.is_applied) return;
  if (block.will_initialize && block.data.size() <= kMaxSmallTupleDataSize) return;
  effects.fsm_candidate = block.key;
}

const char* collect_heap_effects(const WalRecord& record, RecordEffects& effects) {
  add_implicit_vm_clears<kHeapId>(record, effects);
  const uint8_t type = record.info & kTypeMask;
  if (type == kInsert || type == kUpdate) add_insertion_candidate(record.blocks[0], effects);
  return nullptr;
}

const char* collect_heap2_effects(const WalRecord& record, RecordEffects& effects) {
  add_implicit_vm_clears<kHeap2Id>(record, effects);
  const uint8_t type = record.info & kTypeMask;
  if (type == kMultiInsert) {
    if (!record.blocks[0].image.is_applied) effects.fsm_candidate = record.blocks[0].key;
  } else if (type == kVisible ? sets_vm_bits(record.main_data)
                              : get_compaction(record.major_version, type, record.main_data) !=
                                    Compaction::kNone) {
    effects.fsm_candidate = record.blocks.back().key;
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
  return (type == kInsert || type == kUpdate) && block_id == kNewPageId;
}

std::optional<uint8_t> find_heap_fsm_value(const BlockChange& /*change*/, PageView& page,
                                           bool has_run_redo) {
  return find_insertion_fsm_value(page, has_run_redo);
}

// The types from kPrune to kLastCompactingType can free line pointers.
template <uint8_t kLastCompactingType>
bool can_heap2_update_fsm(uint8_t info, uint8_t block_id) {
  const uint8_t type = info & kTypeMask;
  return (type >= kPrune && type <= kLastCompactingType) ||
         (type == kMultiInsert && block_id == kNewPageId) ||
         (type == kVisible && block_id == kVisibleHeapPageId);
}

std::optional<uint8_t> find_heap2_fsm_value(const BlockChange& change, PageView& page,
                                            bool has_run_redo) {
  const uint8_t type = change.info & kTypeMask;
  if (type == kMultiInsert) return find_insertion_fsm_value(page, has_run_redo);
  if (type == kVisible && sets_vm_bits(change.main_data)) return to_fsm_value(get_free_space(page));
  if (get_compaction(change.major_version, type, change.main_data) == Compaction::kNone) {
    return std::nullopt;
  }
  return to_fsm_value(get_heap_free_space(page));
}

template <const TypeNames& kNames, const RecordShapes& kShapes, uint8_t kLastCompactingType>
constexpr ResourceManager make_heap2_manager() {
  return {.name = "Heap2",
          .get_type_name = look_up_type_name<kNames>,
          .find_record_defect = find_heap2_defect<kShapes>,
          .redo = redo_heap2,
          .collect_effects = collect_heap2_effects,
          .can_update_fsm = can_heap2_update_fsm<kLastCompactingType>,
          .find_fsm_value = find_heap2_fsm_value};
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
constinit const ResourceManager kHeap2Manager =
    heap::make_heap2_manager<heap::kHeap2Names, heap::kHeap2Shapes, heap::kVacuum>();
constinit const ResourceManager kHeap2ManagerWithPruneRecords =
    heap::make_heap2_manager<heap::kHeap2NamesWithPruneRecords, heap::kHeap2ShapesWithPruneRecords,
                             heap::kFreezePage>();

}  // namespace pagestore::postgres
