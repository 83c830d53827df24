#include "storage/verification/evidence.h"

#include <map>

#include "base/error_reason.h"
#include "base/metrics.h"
#include "postgres/free_space_map.h"
#include "postgres/image_evidence.h"
#include "postgres/page_mask.h"
#include "postgres/redo/consistency_mask.h"

namespace pagestore::storage {
namespace {

const CounterFamily kFailures(
    "replay_verification_failures_total", "Checks in which replay contradicted evidence.",
    {{"evidence",
      {to_string(Evidence::kBeforeDigest), to_string(Evidence::kPreviousLsn),
       to_string(Evidence::kHintImage), to_string(Evidence::kTupleImage),
       to_string(Evidence::kAfterDigest), to_string(Evidence::kVerificationImage)}}});

bool has_block_image(const Piece& piece) {
  return (piece.kind == PieceKind::kBlockDelta || piece.kind == PieceKind::kBlockBase) &&
         postgres::has_encoded_image(piece.payload);
}

Status check_digest(const Piece& piece, const Page& page, uint32_t expected_digest) {
  const uint32_t digest = postgres::compute_page_digest(piece.key.fork, page);
  if (digest == expected_digest) return {};
  return postgres::make_mismatch_error(
      fmt::format("replayed page differs from its writer's: key={} lsn={} digest={:08x} "
                  "expected_digest={:08x}",
                  piece.key, piece.lsn, digest, expected_digest),
      piece.key, page);
}

Status check_image(Evidence evidence, const Piece& piece, const Value& value) {
  const auto change = postgres::decode_block_change(piece.payload, piece.key, piece.lsn);
  if (!change) return {};  // Redo reports it.
  if (evidence == Evidence::kVerificationImage) {
    // Heap2/VISIBLE alone can change a torn page of a base backup before an image replaces it.
    const bool can_be_torn = value.is_imported && postgres::is_visible_record(*change);
    if (can_be_torn || !postgres::has_verification_image(*change)) return {};
    return postgres::check_verification_image(*change, *value.page);
  }
  if (value.is_imported) return {};
  if (evidence == Evidence::kTupleImage) return postgres::check_tuple_image(*change, *value.page);
  return evidence == Evidence::kHintImage
             ? postgres::check_hint_image(*change, *value.page)
             : postgres::check_previous_lsn(*change, *value.page, value.visible_lsn);
}

Status check_sources(std::span<const Evidence> sources, const Piece& piece, const Value& value) {
  if (!kVerifiesReplay || (!piece.digests && !has_block_image(piece))) return {};
  for (const Evidence evidence : sources) {
    const Status status = check_evidence(evidence, piece, value);
    if (status) continue;
    kFailures.get_counter({{"evidence", to_string(evidence)}}).Increment();
    ErrorReason reason = status.error().reason;
    if (evidence != Evidence::kBeforeDigest && evidence != Evidence::kAfterDigest) {
      reason = reason == ErrorReason::kUnconfirmedFreeSpace
                   ? ErrorReason::kImageMismatchAndUnconfirmedFreeSpace
                   : ErrorReason::kImageMismatch;
    }
    return make_error(ErrorCode::kCorruption, reason, "evidence={}: {}", to_string(evidence),
                      status.error().message);
  }
  return {};
}

// Returns the last LSN up to which the start of chain is known to be right.
Lsn get_initial_good_lsn(const Chain& chain, const Value& value) {
  // Only with digests has the shard's own image been compared with evidence.
  if (!chain.pieces.empty() && chain.pieces.back().digests) return chain.after_lsn;
  return std::min(chain.after_lsn, value.history_start_lsn + 1);
}

// Checks all evidence of every piece, which takes several times as long as replay_chain.
std::optional<VerificationFailure> locate_failure(const PageKey& key, const Chain& chain,
                                                  const Piece* next_piece) {
  const std::shared_ptr<Value> value = make_initial_value(key, chain).value_or(nullptr);
  if (!value) return std::nullopt;  // Damage in memory is no error of replay.
  Lsn good_lsn = get_initial_good_lsn(chain, *value);
  const auto make_failure = [&](Lsn last_lsn, const Status& status) {
    return VerificationFailure{std::min(good_lsn + 1, last_lsn), last_lsn, status.error().message,
                               get_failure_traits(status.error())};
  };
  for (const Piece& piece : chain.pieces) {
    if (const Status status = check_before_evidence(piece, *value); !status) {
      return make_failure(piece.lsn - 1, status);
    }
    if (piece.digests) good_lsn = piece.lsn - 1;
    if (const Status status = redo_piece(piece, *value); !status) {
      // Recovery of a base backup can meet a page that belongs to a later state of the file.
      if (value->is_imported) return std::nullopt;
      return VerificationFailure{piece.lsn, piece.lsn, status.error().message};
    }
    if (piece.kind == PieceKind::kImage) {
      good_lsn = get_initial_good_lsn(chain, *value);
      continue;
    }
    if (is_base(piece.kind)) good_lsn = piece.lsn - 1;
    if (const Status status = check_after_evidence(piece, *value); !status) {
      return make_failure(piece.lsn, status);
    }
    if (is_base(piece.kind) || piece.digests || has_block_image(piece)) good_lsn = piece.lsn;
  }
  if (next_piece == nullptr) return std::nullopt;
  const Status status = check_before_evidence(*next_piece, *value);
  if (status) return std::nullopt;
  return make_failure(next_piece->lsn - 1, status);
}

PageKey make_fsm_leaf_key(const RelationId& relation, BlockNumber heap_block) {
  return {relation, Fork::kFsm, postgres::get_fsm_leaf_block(heap_block)};
}

// Thousands of ranges can share a leaf, which gets one entry for all of them.
void add_fsm_leaves(std::span<const FailedRange> ranges, Quarantine& output) {
  std::map<PageKey, std::pair<Lsn, Lsn>> intervals;
  Quarantine leaves;
  for (const FailedRange& range : ranges) {
    const PageKey first_leaf = make_fsm_leaf_key(range.first_key.relation, range.first_key.block);
    const PageKey last_leaf = make_fsm_leaf_key(range.last_key.relation, range.last_key.block);
    const auto add_leaf = [&](const PageKey& leaf) {
      auto& [first_lsn, last_lsn] = intervals.try_emplace(leaf, kMaxLsn, Lsn{}).first->second;
      first_lsn = std::min(first_lsn, range.first_lsn);
      last_lsn = std::max(last_lsn, range.last_lsn);
    };
    if (first_leaf == last_leaf) {
      add_leaf(first_leaf);
    } else if (range.masks.empty()) {
      leaves.failed_ranges.push_back({first_leaf, last_leaf, range.first_lsn, range.last_lsn});
    } else {
      for (const auto& [relation, first_block, bits] : range.masks) {
        add_leaf(make_fsm_leaf_key(relation, first_block + std::countr_zero(bits)));
        add_leaf(make_fsm_leaf_key(relation, first_block + std::bit_width(bits) - 1));
      }
    }
  }
  for (const auto& [leaf, interval] : intervals) {
    leaves.failed_keys.push_back({leaf, interval.first, interval.second,
                                  "the free space of the pages in a failed range is unknown"});
  }
  output.add_failures(leaves);
}

}  // namespace

#ifdef PAGESTORE_WITHOUT_VERIFICATION
const bool kVerifiesReplay = false;
#else
const bool kVerifiesReplay = true;
#endif

std::string to_string(Evidence evidence) {
  constexpr std::array kNames{"before_digest", "previous_lsn", "hint_image",
                              "tuple_image",   "after_digest", "verification_image"};
  return kNames.at(static_cast<size_t>(evidence));
}

Status check_evidence(Evidence evidence, const Piece& piece, const Value& value) {
  if (!value.page || piece.key.fork == Fork::kFsm) return {};
  if (evidence == Evidence::kBeforeDigest || evidence == Evidence::kAfterDigest) {
    // The writer may first log a page after a base backup has copied it.
    if (!piece.digests || (value.is_imported && is_base(piece.kind))) return {};
    const auto [before, after] = *piece.digests;
    return check_digest(piece, *value.page, evidence == Evidence::kBeforeDigest ? before : after);
  }
  if (piece.key.fork == Fork::kVm || !has_block_image(piece)) return {};
  return check_image(evidence, piece, value);
}

Status check_before_evidence(const Piece& piece, const Value& value) {
  return check_sources(kBeforeEvidence, piece, value);
}

Status check_after_evidence(const Piece& piece, const Value& value) {
  return check_sources(kAfterEvidence, piece, value);
}

bool has_image_evidence(const Piece& piece) {
  if (!has_block_image(piece) || piece.key.fork != Fork::kMain) return false;
  const auto change = postgres::decode_block_change(piece.payload, piece.key, piece.lsn);
  return change &&
         (postgres::has_before_evidence(*change) || postgres::has_verification_image(*change));
}

bool has_after_image(const Piece& piece) {
  const auto change = postgres::decode_block_change(piece.payload, piece.key, piece.lsn);
  return change && postgres::has_verification_image(*change);
}

std::optional<VerificationFailure> verify_chain(const PageKey& key, const Chain& chain,
                                                const Piece* next_piece) {
  const Result<ValuePtr> value = replay_chain(key, chain);
  if (value && (next_piece == nullptr || check_before_evidence(*next_piece, **value))) {
    return std::nullopt;
  }
  return locate_failure(key, chain, next_piece);
}

bool matches_all_evidence(const PageKey& key, const Chain& chain, const Piece* next_piece) {
  return replay_chain(key, chain) && !locate_failure(key, chain, next_piece);
}

FailureTraits get_failure_traits(const Error& error) {
  const bool has_both = error.reason == ErrorReason::kImageMismatchAndUnconfirmedFreeSpace;
  return {
      .contradicts_image = has_both || error.reason == ErrorReason::kImageMismatch,
      .has_unconfirmed_free_space = has_both || error.reason == ErrorReason::kUnconfirmedFreeSpace};
}

bool is_verification_failure(const Error& error) {
  return error.code == ErrorCode::kCorruption && error.reason == ErrorReason::kFailedVerification;
}

Quarantine select_unconfirmed_free_space(const Quarantine& failures) {
  Quarantine selection;
  for (const FailedKey& failure : failures.failed_keys) {
    if (failure.traits->has_unconfirmed_free_space) selection.failed_keys.push_back(failure);
  }
  for (const FailedRange& range : failures.failed_ranges) {
    if (range.first_key.fork == Fork::kMain && !range.first_key.is_size_key()) {
      selection.failed_ranges.push_back(range);
    }
  }
  return selection;
}

Quarantine derive_fsm_failures(const Quarantine& failures) {
  const Quarantine heap_failures = select_unconfirmed_free_space(failures);
  Quarantine leaves;
  for (const FailedKey& failure : heap_failures.failed_keys) {
    const PageKey& key = failure.key;
    leaves.add_failure({make_fsm_leaf_key(key.relation, key.block), failure.first_lsn,
                        failure.last_lsn,
                        fmt::format("the free space of heap_key={} is wrong or unknown", key)});
  }
  add_fsm_leaves(heap_failures.failed_ranges, leaves);
  return leaves;
}

Quarantine select_failures(const LogFinding& finding, HashRange range, uint32_t stripe_size_pages,
                           Lsn end_lsn) {
  const Quarantine listed{.failed_keys = finding.failed_keys,
                          .failed_ranges = finding.failed_ranges};
  Quarantine failures = derive_fsm_failures(listed);
  if (finding.hash_range.first <= range.last && range.first <= finding.hash_range.last) {
    failures.add_failures(listed);
  }
  return failures.select_failures(range, stripe_size_pages, end_lsn);
}

}  // namespace pagestore::storage
