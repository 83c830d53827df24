// Finds the evidence in stored layers.
#pragma once

#include "storage/store_state.h"
#include "storage/verification/evidence_index.h"

namespace pagestore::storage {

// piece satisfies has_image_evidence.
[[nodiscard]] PendingVersion make_pending_version(const Piece& piece);

// Returns true if the layer can have evidence in (after_lsn, last_lsn].
[[nodiscard]] inline bool can_have_evidence(const LayerInfo& layer, Lsn after_lsn, Lsn last_lsn) {
  return std::max(after_lsn, layer.start_lsn) < std::min(last_lsn, layer.get_last_evidence_lsn());
}
// Returns the oldest such layer, or null.
[[nodiscard]] LayerPtr find_layer_with_evidence(const LayerSet& layers, Lsn after_lsn,
                                                Lsn last_lsn = kMaxLsn);

// Visits, in key order, the shard's images and gaps in digests in (after_lsn, last_lsn] of a layer.
class EvidenceScanner {
 public:
  // Skips the keys whose stripe hash is below first_hash.
  EvidenceScanner(StoreState& state, LayerPtr layer, Lsn after_lsn, Lsn last_lsn,
                  StripeHash first_hash = 0);

  // Returns the evidence of the next blocks, which can have none.
  Task<Result<std::vector<PendingVersion>>> read_next_versions();
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Returns the first_hash with which another scanner finds all that this one has not returned.
  [[nodiscard]] StripeHash get_resume_hash() const { return parser_.resume_hash; }

 private:
  // Runs on the thread pool.
  struct Parser {
    KeySelection selection;
    Lsn after_lsn;
    Lsn last_lsn;
    StripeHash resume_hash = 0;
    LayerKey previous_key = kMaxLayerKey;
    std::optional<PageDigests> previous_digests;
    std::vector<PendingVersion> versions;
  };
  static Result<Parser> parse_blocks(Parser parser, const Buffer& blocks);

  Runtime& runtime_;
  Parser parser_;
  LayerScanner scanner_;
  bool is_finished_ = false;
};

// Returns the evidence of key in (after_lsn, last_lsn] of the stored layers, up to its first base.
Task<Result<std::vector<PendingVersion>>> find_stored_evidence(StoreState& state,
                                                               const LayerSet& layers, PageKey key,
                                                               Lsn after_lsn, Lsn last_lsn);

}  // namespace pagestore::storage
