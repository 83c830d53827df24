// Positions in the history of etcd's content, by which a node recognizes an etcd that is empty,
// foreign or restored from a snapshot. etcd's own revisions cannot tell: a restored etcd reaches
// the lost revisions again.
#pragma once

#include "metadata/records.h"

namespace pagestore {

// A generation is the history between two recoveries of the metadata. Terms, epochs, incarnations,
// writer terms and database IDs of generation g are above g * kGenerationSpan, so a recovery need
// not know the highest ones that were lost.
constexpr uint64_t kGenerationSpan = 1'000'000'000'000;

// Returns the start of the generation that counter belongs to.
[[nodiscard]] constexpr uint64_t get_generation_base(uint64_t counter) {
  return counter / kGenerationSpan * kGenerationSpan;
}

// One transaction of a controller. The default value precedes every history.
struct HistoryPosition {
  uint64_t term = 0;
  uint64_t transaction_count = 0;
  uint64_t term_id = 0;

  friend bool operator==(const HistoryPosition&, const HistoryPosition&) = default;
};

[[nodiscard]] inline HistoryPosition get_history_position(const TermRecord& record) {
  return {record.term, record.transaction_count, record.term_id};
}

// Returns kUnavailable unless the keys still have the revisions of reads. etcd can answer a read
// with an old value after its process was paused, but evaluates a write at its current state.
Task<Status> confirm_reads(MetadataStore& store, std::vector<Transaction::Condition> reads);

// Returns etcd's current position if its history contains known, and otherwise kFenced with a
// message for the operator. source says who has seen known. A stale read causes no refusal.
// term_revision, if not null, receives the revision of that position.
Task<Result<HistoryPosition>> check_history(MetadataStore& store, HistoryPosition known,
                                            std::string_view source,
                                            uint64_t* term_revision = nullptr);

}  // namespace pagestore
