#include "storage/version/fsm_update_log.h"

namespace pagestore::storage {
namespace {

constexpr size_t kCellsPerChunk = 256;
constexpr ptrdiff_t kCellPrefetchDistance = 24;
// With their shares of the containers' spare capacity.
constexpr size_t kGroupBytes = 128;
constexpr size_t kRecordBytes = 40;

}  // namespace

FsmOutcome OutcomeCell::get_outcome() const {
  const uint32_t bits = bits_.load(std::memory_order_relaxed);
  const FsmOutcome outcome{static_cast<uint16_t>(bits)};
  CHECK(bits == encode_outcome(outcome),
        "memory corruption: an unflushed FSM value fails its checksum: bits={:08x}", bits);
  return outcome;
}

uint32_t FsmUpdateLog::Record::compute_checksum(const PageKey& group) const {
  const uint64_t hash = mix_bits(mix_bits(compute_key_hash(group) ^ lsn.value) ^ heap_block);
  return mix_bits(hash ^ reinterpret_cast<uintptr_t>(cell));
}

FsmEntry FsmUpdateLog::Record::get_entry(const PageKey& group) const {
  CHECK(checksum == compute_checksum(group),
        "memory corruption: an unflushed FSM entry fails its checksum: group={} lsn={}", group,
        lsn);
  return {lsn, heap_block, cell->get_outcome()};
}

FsmUpdateLog::Group& FsmUpdateLog::find_or_add_group(const PageKey& group) {
  const auto [entry, is_new] = groups_.try_emplace(group);
  if (is_new) byte_count_ += kGroupBytes;
  return entry->second;
}

[[gnu::always_inline]] inline FsmUpdateLog::Record FsmUpdateLog::make_record(const PageKey& group,
                                                                             BlockNumber heap_block,
                                                                             Lsn lsn) {
  if (free_cells_.empty()) [[unlikely]] {
    free_cells_ = {cell_chunks_.emplace_back(std::make_unique<OutcomeCell[]>(kCellsPerChunk)).get(),
                   kCellsPerChunk};
  }
  byte_count_ += kRecordBytes;
  Record record{lsn, std::exchange(free_cells_, free_cells_.subspan(1)).data(), heap_block};
  record.checksum = record.compute_checksum(group);
  return record;
}

OutcomeCell& FsmUpdateLog::add_entry(const PageKey& group, BlockNumber heap_block, Lsn lsn) {
  std::vector<Record>& records = find_or_add_group(group).records;
  const Record record = make_record(group, heap_block, lsn);
  records.push_back(record);
  // The CPU's own prefetcher does not follow so many arrays.
  __builtin_prefetch(records.data() + std::min(records.size() + 4, records.capacity()), 1);
  return *record.cell;
}

void FsmUpdateLog::add_late_entry(const PageKey& group, const FsmEntry& entry) {
  Record& record = find_or_add_group(group).late_records[entry.lsn];
  record = make_record(group, entry.heap_block, entry.lsn);
  record.cell->set_outcome(entry.outcome);
}

bool FsmUpdateLog::resolve_entry(const PageKey& group, const FsmEntry& entry) const {
  const auto found = groups_.find(group);
  if (found == groups_.end()) return false;
  const auto& [records, late_records] = found->second;
  const auto record = std::ranges::lower_bound(records, entry.lsn, {}, &Record::lsn);
  if (record != records.end() && record->lsn == entry.lsn) {
    record->cell->set_outcome(entry.outcome);
    return true;
  }
  const auto late_record = late_records.find(entry.lsn);
  if (late_record == late_records.end()) return false;
  late_record->second.cell->set_outcome(entry.outcome);
  return true;
}

void FsmUpdateLog::reset_page(const PageKey& group, BlockNumber heap_block) const {
  const auto found = groups_.find(group);
  if (found == groups_.end()) return;
  const auto reset_record = [&](const Record& record) {
    if (record.heap_block == heap_block) record.cell->set_outcome(FsmOutcome::kUnresolved);
  };
  std::ranges::for_each(found->second.records, reset_record);
  for (const auto& [lsn, record] : found->second.late_records) reset_record(record);
}

void FsmUpdateLog::collect_entries(const GroupRange& range, size_t max_count,
                                   std::vector<FsmEntry>& output) const {
  const auto found = groups_.find(range.group);
  if (found == groups_.end()) return;
  const auto& [records, late_records] = found->second;
  const auto collect_record = [&](const Record& record) {
    if (record.lsn <= range.after_lsn || max_count == 0) return false;
    --max_count;
    output.push_back(record.get_entry(range.group));
    return true;
  };
  auto record = std::ranges::upper_bound(records, range.lsn, {}, &Record::lsn);
  while (record != records.begin()) {
    // The cells of one group are scattered among those of all groups.
    __builtin_prefetch((record - std::min(record - records.begin(), kCellPrefetchDistance))->cell);
    if (!collect_record(*--record)) return;
  }
  auto late_record = late_records.upper_bound(range.lsn);
  while (late_record != late_records.begin()) {
    if (!collect_record((--late_record)->second)) return;
  }
}

std::vector<PageKey> FsmUpdateLog::list_groups() const {
  std::vector<PageKey> groups;
  groups.reserve(groups_.size());
  for (const auto& [group, records] : groups_) groups.push_back(group);
  return groups;
}

}  // namespace pagestore::storage
