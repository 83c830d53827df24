// The computation of a flush or compaction: drops expired history, inserts images and encodes the
// result. Performs no I/O and owns all that it uses, so its steps run on the thread pool.
#pragma once

#include <set>

#include "storage/compaction/merge_input.h"
#include "storage/format/layer_encoder.h"

namespace pagestore::storage {

struct MergeRules {
  // The inputs have every piece above this LSN, up to their last. Below it they have only images.
  Lsn start_lsn;
  // No other layer precedes the inputs.
  bool includes_oldest_layer = false;
  // Versions that no read at or above this LSN needs are dropped.
  Lsn cutoff_lsn;
  // If not 0, the output is a summary layer: this is the cutoff of KeyClass::kPage, and no barrier
  // is dropped.
  Lsn summary_lsn;
  // The lowest LSN in any layer that is not an input.
  Lsn min_other_lsn = kMaxLsn;
  // Bases can be requested at or above this LSN.
  Lsn oldest_readable_lsn;
  std::vector<std::shared_ptr<const BarrierSet>> input_barriers;
  std::vector<std::shared_ptr<const BarrierSet>> all_barriers;  // Of the inputs and other layers.
  QuarantinePtr quarantine;  // A quarantined version is not imaged.
  bool creates_images = true;
  bool creates_duplicates = true;  // See LayerInfo::duplicate_files.
};

// Asks for the chain of a key whose base is not among the inputs.
struct BaseRequest {
  PageKey key;
  Lsn lsn;
};

struct MergeStatistics {
  Lsn min_lsn = kMaxLsn;
  Lsn max_lsn;
  Lsn min_page_lsn = kMaxLsn;
  uint64_t input_bytes = 0;  // In the unit of the next two.
  uint64_t live_bytes = 0;
  uint64_t history_bytes = 0;
  uint64_t image_count = 0;
  uint64_t image_failure_count = 0;
  bool lacks_images = false;  // See LayerInfo.
  uint64_t unresolved_fsm_entry_count = 0;
  Lsn last_evidence_lsn;
  // Versions whose image failed, or whose digests are not linked to those of the previous piece.
  std::vector<std::pair<PageKey, Lsn>> suspect_versions;
};

// The caller alternates plan_step and encode_step until is_finished, and gives get_input() more
// blocks before each plan_step.
class Merger {
 public:
  Merger(const StorageOptions& options, MergeRules rules, MergeInput input)
      : image_delta_count_(options.image_delta_count),
        step_bytes_(options.merge_step_bytes),
        max_element_bytes_(options.is_under_memory_pressure() ? step_bytes_ : SIZE_MAX),
        rules_(std::move(rules)),
        input_(std::move(input)),
        encoder_(options),
        duplicate_encoder_(options) {}

  [[nodiscard]] MergeInput& get_input() { return input_; }
  // Takes up to step_bytes of pieces from the input.
  Result<std::vector<BaseRequest>> plan_step(size_t step_bytes);
  // bases has one element for each request. Without a base, the image is omitted.
  Result<std::vector<FileChunk>> encode_step(const std::vector<std::optional<Chain>>& bases);
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] const MergeStatistics& get_statistics() const { return statistics_; }
  [[nodiscard]] std::shared_ptr<const BarrierSet> get_barriers() const { return output_barriers_; }

 private:
  enum class BaseSource : uint8_t { kNoImage, kFirstPiece, kPreviousImage, kEmpty, kRequest };

  // Consecutive pieces of one key. An image can replace the last one, or all of them.
  struct Segment {
    LayerKey key;
    size_t end_index = 0;  // Into pieces_. It starts at the end of the previous segment.
    BaseSource base_source = BaseSource::kNoImage;
    bool is_folded = false;
    Lsn base_lsn;  // For kRequest, the LSN of the request; for kEmpty, history_start_lsn.
  };

  [[nodiscard]] size_t get_open_index() const {
    return segments_.empty() ? 0 : segments_.back().end_index;
  }
  [[nodiscard]] std::span<const Piece> get_open_pieces() const {
    return std::span(pieces_).subspan(get_open_index());
  }
  // Returns nothing after an error, for which barrier_status_ fails the step.
  [[nodiscard]] std::optional<Barrier> find_barrier(const PageKey& key, Lsn lsn) const;
  void start_key(const KeyedPiece& item);
  void add_piece(const Piece& piece);
  void add_fsm_entry(const Piece& piece);
  void check_digest_link(const Piece& piece);
  [[nodiscard]] bool can_fold_open_pieces() const;
  void close_segment(bool needs_image);
  [[nodiscard]] bool has_lost_pieces(const Segment& segment) const;
  void choose_base(Segment& segment);
  // Returns null if replay fails or has no base.
  [[nodiscard]] std::shared_ptr<Value> compute_image(const Segment& segment,
                                                     std::span<const Piece> pieces,
                                                     const std::optional<Chain>* base);
  [[nodiscard]] bool needs_duplicate(const Piece& piece) const;
  void encode_piece(const LayerKey& key, const Piece& piece);
  // Keeps the pieces of the open segment, with their own copy of the payloads.
  void discard_encoded_pieces();
  [[nodiscard]] bool is_obsolete(const Barrier& barrier) const;
  // Returns the LSNs of the expired barriers that end the quarantine of a key. Without them, the
  // key's history would seem to start below its failure.
  Result<std::set<Lsn>> find_quarantine_end_lsns() const;
  [[nodiscard]] BarrierSet::Reader read_input_barriers() const;
  Status finish_layer();
  Status encode_barriers();

  size_t image_delta_count_;
  size_t step_bytes_;
  size_t max_element_bytes_;  // That one step adds to pieces_.
  MergeRules rules_;
  MergeInput input_;
  LayerEncoder encoder_;
  LayerEncoder duplicate_encoder_;
  MergeStatistics statistics_;
  std::shared_ptr<const BarrierSet> output_barriers_ = std::make_shared<BarrierSet>();
  std::optional<BarrierSet::Reader> unencoded_barriers_;
  mutable Status barrier_status_;
  bool has_read_input_ = false;
  bool is_finished_ = false;

  std::vector<Piece> pieces_;
  std::vector<Segment> segments_;
  std::vector<BaseRequest> requests_;
  Bytes open_payloads_;
  std::shared_ptr<Value> previous_image_;
  Bytes image_payload_;

  // The key that is being planned.
  LayerKey key_ = kMaxLayerKey;
  Lsn key_cutoff_lsn_;
  Lsn first_visible_lsn_;
  bool is_first_segment_ = true;
  std::optional<Lsn> previous_image_lsn_;
  std::optional<PageDigests> previous_digests_;
  Lsn previous_lsn_;
};

}  // namespace pagestore::storage
