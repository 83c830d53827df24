#include "tools/detection/detection_meter.h"

#include <algorithm>
#include <chrono>
#include <deque>

#include "postgres/image_evidence.h"
#include "postgres/page_mask.h"
#include "postgres/record_reader.h"
#include "postgres/redo/consistency_mask.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/state/state_keys.h"

namespace pagestore::detection {
namespace {

using storage::Evidence;

constexpr size_t kMaxFalseAlarmCount = 20;
constexpr const char* kRedoSource = "redo";
constexpr const char* kComputeSource = "written_page";
constexpr const char* kDropVmClearHook = "defect.router.drop_vm_clears";

template <typename Work>
Status measure_duration(std::vector<uint32_t>& durations_ns, Work work) {
  const auto start_time = std::chrono::steady_clock::now();
  Status status = work();
  durations_ns.push_back((std::chrono::steady_clock::now() - start_time) / 1ns);
  return status;
}

bool has_evidence(Evidence evidence, const Piece& piece, const Value& value) {
  if (!value.page) return false;
  if (evidence == Evidence::kBeforeDigest || evidence == Evidence::kAfterDigest) {
    return piece.digests.has_value();
  }
  if (!storage::has_image_evidence(piece)) return false;
  const auto change = postgres::decode_block_change(piece.payload, piece.key, piece.lsn).value();
  if (evidence == Evidence::kVerificationImage) return postgres::has_verification_image(change);
  return !value.is_imported && postgres::has_before_evidence(change) &&
         (evidence == Evidence::kPreviousLsn ||
          (evidence == Evidence::kHintImage) == (change.resource_manager == postgres::kXlogId));
}

uint32_t compute_digest(const PageKey& key, const Value& value) {
  return postgres::compute_page_digest(key.fork, value.page.value_or(Page{}));
}

void add_failing_sources(std::span<const Evidence> candidates, const Piece& piece,
                         const Value& value, std::vector<std::string>& sources) {
  for (const Evidence evidence : candidates) {
    if (storage::check_evidence(evidence, piece, value)) continue;
    const std::string name = to_string(evidence);
    if (std::ranges::count(sources, name) == 0) sources.push_back(name);
  }
}

std::deque<Lsn> list_checkpoint_lsns(const postgres::WalCursor& cursor, ByteSpan chunk) {
  postgres::RecordReader reader(postgres::WalDecoder::CrcCheck::kVerify);
  reader.start_stream(cursor);
  reader.set_input(chunk);
  std::deque<Lsn> lsns;
  while (reader.read_record() == postgres::RecordReader::Outcome::kRecord) {
    const postgres::WalRecord& record = reader.get_record().record;
    if (record.resource_manager == postgres::kXlogId &&
        (record.info == postgres::kXlogOnlineCheckpoint ||
         record.info == postgres::kXlogShutdownCheckpoint)) {
      lsns.push_back(record.end_lsn);
    }
  }
  return lsns;
}

}  // namespace

DetectionMeter::DetectionMeter(uint32_t plant_interval, bool has_compute)
    : plant_interval_(plant_interval), has_compute_(has_compute) {
  router_.set_targets(std::array{HashRange{0, UINT32_MAX}});
}

Status DetectionMeter::import_page(const PageKey& key, ByteSpan page, Lsn lsn) {
  return redo_piece({PieceKind::kImportedPage, key, lsn, std::nullopt, page}, keys_[key].value);
}

Status DetectionMeter::add_chunk(const postgres::WalCursor& cursor, WalChunk chunk) {
  auto checkpoint_lsns = list_checkpoint_lsns(cursor, has_compute_ ? chunk.bytes : Buffer());
  RETURN_IF_ERROR(router_.add_entry(
      {.start_cursor = cursor, .body = AppendEntry{.content = std::move(chunk)}}));
  const Buffer pieces = router_.take_batches().front().pieces;
  for (PieceReader reader(pieces); !reader.is_at_end();) {
    Piece piece;
    RETURN_IF_ERROR(reader.read(piece));
    for (; !checkpoint_lsns.empty() && checkpoint_lsns.front() < piece.lsn;
         checkpoint_lsns.pop_front())
      compare_written_pages();
    if (is_barrier(piece.kind)) {
      ASSIGN_OR_RETURN(const storage::Barrier barrier, storage::parse_barrier(piece));
      add_barrier(barrier);
    } else if (!is_dependent(piece.key) && !piece.key.is_size_key() &&
               is_in_scope(piece.key.get_fork_id(), postgres::ForkScope::kRelations)) {
      RETURN_IF_ERROR(add_piece(piece));
    }
  }
  if (!checkpoint_lsns.empty()) compare_written_pages();
  return {};
}

void DetectionMeter::compare_written_pages() {
  for (auto& [key, state] : keys_) {
    if (key.fork != Fork::kMain || !state.value.page) continue;
    for (Mutant& mutant : state.mutants) {
      if (mutant.value.page &&
          postgres::contradicts_primary_page(key, *mutant.value.page, *state.value.page)) {
        mutant.sources.emplace_back(kComputeSource);
        mutant.is_finished = true;  // As by the image that would end its quarantine.
        count_mutant(mutant);
      }
    }
    std::erase_if(state.mutants, [](const Mutant& mutant) { return mutant.is_finished; });
  }
}

void DetectionMeter::add_barrier(const storage::Barrier& barrier) {
  storage::BarrierSet barriers;
  barriers.add(barrier);
  const bool covers_directory = barrier.kind >= PieceKind::kDropDirectory;
  const RelationId& relation = barrier.key.relation;
  auto entry = keys_.lower_bound({relation});
  while (entry != keys_.end() && (covers_directory || entry->first.relation == relation)) {
    std::optional<storage::Barrier> found;
    CHECK(barriers.find_newest(entry->first, {}, barrier.lsn, found));  // Nothing is spilled.
    if (found) {
      for (const Mutant& mutant : entry->second.mutants) count_mutant(mutant);
    }
    entry = found ? keys_.erase(entry) : std::next(entry);
  }
  if (!barrier.is_copy()) return;
  for (const auto& [key, state] : keys_) {
    if (key.relation.directory != barrier.source) continue;
    keys_[{{relation.directory, key.relation.relation_number}, key.fork, key.block}] = {
        state.value};
  }
}

void DetectionMeter::check_correct_value(std::span<const Evidence> sources, const Piece& piece,
                                         const Value& value) {
  for (const Evidence evidence : sources) {
    if (!has_evidence(evidence, piece, value)) continue;
    const Status status = measure_duration(report_.durations_ns[to_string(evidence)], [&] {
      return storage::check_evidence(evidence, piece, value);
    });
    if (!status && report_.false_alarms.size() < kMaxFalseAlarmCount) {
      report_.false_alarms.push_back(to_string(evidence) + ": " + status.error().message);
    }
  }
}

Status DetectionMeter::add_piece(const Piece& piece) {
  KeyState& state = keys_[piece.key];
  const bool plants_defects = ++report_.piece_count % plant_interval_ == 0;
  const auto previous_value = plants_defects ? std::make_unique<Value>(state.value) : nullptr;
  check_correct_value(storage::kBeforeEvidence, piece, state.value);
  RETURN_IF_ERROR(measure_duration(report_.durations_ns[kRedoSource],
                                   [&] { return redo_piece(piece, state.value); }));
  check_correct_value(storage::kAfterEvidence, piece, state.value);
  for (Mutant& mutant : state.mutants) {
    add_failing_sources(storage::kBeforeEvidence, piece, mutant.value, mutant.sources);
    if (!redo_piece(piece, mutant.value)) {
      mutant.sources.emplace_back(kRedoSource);
      mutant.is_finished = true;
      continue;
    }
    add_failing_sources(storage::kAfterEvidence, piece, mutant.value, mutant.sources);
    const bool is_equal =
        compute_digest(piece.key, mutant.value) == compute_digest(piece.key, state.value);
    mutant.is_overwritten = is_equal && piece.kind != PieceKind::kVmTail;
    // A VM page would otherwise keep its one copy for most of the log.
    mutant.is_finished = is_equal || (piece.key.fork == Fork::kVm && !mutant.sources.empty());
  }
  if (plants_defects && previous_value->page) plant_defects(piece, *previous_value, state);
  for (const Mutant& mutant : state.mutants) {
    if (mutant.is_finished) count_mutant(mutant);
  }
  std::erase_if(state.mutants, [](const Mutant& mutant) { return mutant.is_finished; });
  return {};
}

void DetectionMeter::plant_defects(const Piece& piece, const Value& previous_value,
                                   KeyState& state) {
  const bool is_vm_clear = piece.kind == PieceKind::kVmClear;
  for (const storage::ReplayDefect defect : storage::kReplayDefects) {
    const bool drops_clear = is_vm_clear && defect == storage::ReplayDefect::kSkipDelta;
    if (!drops_clear && piece.kind != PieceKind::kBlockDelta) continue;
    Mutant mutant{std::string(drops_clear ? kDropVmClearHook : get_hook_name(defect)),
                  previous_value};
    if (std::ranges::count(state.mutants, mutant.hook_name, &Mutant::hook_name) > 0) continue;
    if (!redo_with_defect(defect, piece, mutant.value)) {
      mutant.sources.emplace_back(kRedoSource);
      mutant.is_finished = true;
    } else if (compute_digest(piece.key, mutant.value) == compute_digest(piece.key, state.value)) {
      continue;
    } else if (!drops_clear) {  // The after evidence of a dropped piece is lost with it.
      add_failing_sources(storage::kAfterEvidence, piece, mutant.value, mutant.sources);
    }
    state.mutants.push_back(std::move(mutant));
  }
}

void DetectionMeter::count_mutant(const Mutant& mutant) {
  DefectCounts& counts = report_.defects[mutant.hook_name];
  ++counts.planted_count;
  counts.detected_count += !mutant.sources.empty();
  counts.pending_count += mutant.sources.empty() && !mutant.is_overwritten;
  for (const std::string& source : mutant.sources) ++counts.counts_by_source[source];
}

DetectionReport DetectionMeter::finish() {
  for (const auto& [key, state] : std::exchange(keys_, {})) {
    for (const Mutant& mutant : state.mutants) count_mutant(mutant);
  }
  return std::exchange(report_, {});
}

}  // namespace pagestore::detection
