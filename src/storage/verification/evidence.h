// Comparison of replayed values with what the writer's digests and the WAL's images say about them.
// All functions are thread-safe. src/integrity/behavior.md describes the sources of evidence.
#pragma once

#include "storage/format/quarantine.h"
#include "storage/version/chain.h"

namespace pagestore::storage {

// False only in the benchmark build, PAGESTORE_WITHOUT_VERIFICATION.
extern const bool kVerifiesReplay;

enum class Evidence : uint8_t {
  kBeforeDigest,
  kPreviousLsn,
  kHintImage,
  kTupleImage,
  kAfterDigest,
  kVerificationImage,
};
// The first four describe the value before their piece.
constexpr std::array kBeforeEvidence{Evidence::kBeforeDigest, Evidence::kPreviousLsn,
                                     Evidence::kHintImage, Evidence::kTupleImage};
constexpr std::array kAfterEvidence{Evidence::kAfterDigest, Evidence::kVerificationImage};

// Returns the snake_case name.
[[nodiscard]] std::string to_string(Evidence evidence);

// Returns kCorruption if piece has this evidence and value contradicts it.
Status check_evidence(Evidence evidence, const Piece& piece, const Value& value);
// These check each source in turn, and count a failure in replay_verification_failures_total. For
// the first, no piece or barrier of the key lies between value and piece.
Status check_before_evidence(const Piece& piece, const Value& value);
Status check_after_evidence(const Piece& piece, const Value& value);

// Returns true if piece has an image that is evidence.
[[nodiscard]] bool has_image_evidence(const Piece& piece);
// Returns true if that image describes the value after piece.
[[nodiscard]] bool has_after_image(const Piece& piece);

// Returns true if the writer's page after piece is its page before next_piece. A check of the
// result of next_piece then also stands for that of piece.
[[nodiscard]] inline bool are_digests_linked(const Piece& piece, const Piece& next_piece) {
  return piece.digests && next_piece.digests && piece.digests->after == next_piece.digests->before;
}

// Returns true if a record or a barrier lies between piece and the previous piece of its key.
[[nodiscard]] inline bool has_digest_gap(const std::optional<PageDigests>& previous_digests,
                                         const Piece& piece) {
  return previous_digests && piece.digests && previous_digests->after != piece.digests->before &&
         !is_base(piece.kind);
}

// The key became wrong at an LSN from first_lsn to last_lsn.
struct VerificationFailure {
  Lsn first_lsn;
  Lsn last_lsn;
  std::string cause;
  FailureTraits traits;
};

// Checks a finished chain as apply_pieces does, then the before evidence of next_piece if that is
// not null. After a failure it replays again, to find the last evidence that holds.
[[nodiscard]] std::optional<VerificationFailure> verify_chain(const PageKey& key,
                                                              const Chain& chain,
                                                              const Piece* next_piece);

// As verify_chain, but checks all evidence of every piece. Returns true if replay succeeds and
// contradicts none.
[[nodiscard]] bool matches_all_evidence(const PageKey& key, const Chain& chain,
                                        const Piece* next_piece);

// error is from check_before_evidence or check_after_evidence.
[[nodiscard]] FailureTraits get_failure_traits(const Error& error);

// Returns true if a read has failed because its key, or one that it derives from, is quarantined
// after a failed verification. Returns false for damaged and lost data.
[[nodiscard]] bool is_verification_failure(const Error& error);

// Returns the failures whose FSM updates can be wrong: the heap pages whose free space the evidence
// does not confirm, and the ranges, which have no cause.
[[nodiscard]] Quarantine select_unconfirmed_free_space(const Quarantine& failures);
// Returns a failure for the FSM leaf of each of those pages.
[[nodiscard]] Quarantine derive_fsm_failures(const Quarantine& failures);
// Returns what a shard with `range` must refuse up to end_lsn: its keys in finding, and its FSM
// leaves of the pages whose free space is unconfirmed.
[[nodiscard]] Quarantine select_failures(const LogFinding& finding, HashRange range,
                                         uint32_t stripe_size_pages, Lsn end_lsn = kMaxLsn);

}  // namespace pagestore::storage
