#pragma once

#include <vector>

#include "postgres/wal_decoder.h"
#include "protocol/log_entry.h"
#include "router/batch_builder.h"
#include "router/extent_cache.h"

namespace pagestore {

// A forward-only cursor that cuts consecutive log entries into pieces for a set of hash ranges.
// It can start at any entry. Two cursors with different histories give different pieces, which
// replay to the same values. Performs no I/O.
class Router {
 public:
  explicit Router(uint32_t stripe_size_pages);

  // Applies from the next entry on. Call it after take_batches.
  void set_targets(std::span<const HashRange> ranges) { batches_.set_targets(ranges); }

  // Returns kOverloaded if the entry has too many barriers for the targets, which never happens
  // with one target. Other errors are for an entry that the log should have refused. After either,
  // the batches are incomplete.
  Status add_entry(const LogEntry& entry);

  // Returns one batch for each target, with the pieces since the last call.
  [[nodiscard]] std::vector<RoutedBatch> take_batches() { return batches_.take_batches(); }

 private:
  class DigestReader;

  // A heap page that has a kFsmCandidate piece, if generation is current.
  struct CandidateSlot {
    PageKey key;
    uint64_t generation = 0;
  };

  Status add_wal(const postgres::WalCursor& cursor, const WalChunk& chunk);
  void add_import(const ImportChunk& chunk);
  void add_blocks(const postgres::DecodedRecord& decoded, const DigestReader& digests);
  void add_vm_clears(const postgres::DecodedRecord& decoded, const DigestReader& digests);
  void add_fsm_candidate(const PageKey& heap_key, Lsn lsn);
  void add_state_changes(const postgres::StateEffects& state, Lsn lsn);
  void mark_created(const RelationId& relation, Lsn lsn);
  void add_file_operations(const postgres::RecordEffects& effects, Lsn lsn);
  void add_truncation(const postgres::Truncation& truncation, Lsn lsn);
  void truncate_fork(const ForkId& fork_id, BlockNumber block_count, Lsn lsn);
  void drop_relation(const RelationId& relation, Lsn lsn);
  void extend_fork(const ForkId& fork_id, BlockNumber block_count, Lsn lsn);

  postgres::WalDecoder decoder_{postgres::WalDecoder::CrcCheck::kSkip};
  BatchBuilder batches_;
  ExtentCache extents_;
  std::vector<CandidateSlot> candidate_slots_;
  uint64_t candidate_generation_ = 0;
  Bytes payload_;
  const bool drops_vm_clears_;
  const bool drops_fsm_candidates_;
};

}  // namespace pagestore
