#include "storage/compaction/merger.h"

#include <algorithm>
#include <map>

#include "base/prefetch.h"
#include "storage/verification/evidence.h"

namespace pagestore::storage {
namespace {

constexpr size_t kPieceOverheadBytes = 8;
constexpr size_t kEncodedBarrierBytes = 16;
// The payloads of a flush are scattered, and those of one step exceed the CPU's second-level cache.
constexpr size_t kPrefetchDistance = 12;
// Times image_delta_count. Inside a key's history the limit exceeds 1, so that joining two layers
// that have their own images adds none.
constexpr size_t kSegmentLengthFactor = 2;
// The same for pieces below the cutoff, which a later base can still make obsolete.
constexpr size_t kExpiredSegmentLengthFactor = 256;

bool can_cover(const Barrier& barrier, const FailedRange& range) {
  const RelationId& relation = barrier.key.relation;
  const RelationId& first = range.first_key.relation;
  const RelationId& last = range.last_key.relation;
  if (barrier.kind == PieceKind::kDropDirectory || barrier.is_copy()) {
    return first.directory <= relation.directory && relation.directory <= last.directory;
  }
  return first <= relation && relation <= last;
}

}  // namespace

std::optional<Barrier> Merger::find_barrier(const PageKey& key, Lsn lsn) const {
  std::optional<Barrier> newest;
  for (const auto& barriers : rules_.all_barriers) {
    if (barrier_status_) barrier_status_ = barriers->find_newest(key, {}, lsn, newest);
  }
  return barrier_status_ ? newest : std::nullopt;
}

Result<std::vector<BaseRequest>> Merger::plan_step(size_t step_bytes) {
  if (has_read_input_) return {};
  KeyedPiece item;
  const uint64_t end = statistics_.input_bytes + step_bytes;
  // The element of pieces_ for an FSM entry is several times as large as its input.
  for (size_t element_bytes = 0;
       statistics_.input_bytes < end && element_bytes < max_element_bytes_;
       element_bytes += sizeof(Piece)) {
    const MergeInput::ReadResult result = input_.read(item);
    if (result == MergeInput::ReadResult::kNeedsBlocks) break;
    if (result == MergeInput::ReadResult::kEnd || item.key != key_) {
      close_segment(get_open_pieces().size() >= image_delta_count_);
      has_read_input_ = result == MergeInput::ReadResult::kEnd;
      if (has_read_input_) break;
      start_key(item);
    }
    if (key_.get_class() == KeyClass::kFsmEntry) {
      add_fsm_entry(item.piece);
    } else if (item.piece.lsn >= first_visible_lsn_) {
      add_piece(item.piece);
    }
    statistics_.input_bytes += item.piece.payload.size() + kPieceOverheadBytes;
  }
  RETURN_IF_ERROR(input_.get_status());
  RETURN_IF_ERROR(barrier_status_);
  return std::exchange(requests_, {});
}

void Merger::start_key(const KeyedPiece& item) {
  key_ = item.key;
  is_first_segment_ = true;
  previous_image_lsn_.reset();
  previous_digests_.reset();
  first_visible_lsn_ = {};
  key_cutoff_lsn_ = key_.get_class() == KeyClass::kPage
                        ? std::max(rules_.cutoff_lsn, rules_.summary_lsn)
                        : rules_.cutoff_lsn;
  if (item.piece.lsn >= key_cutoff_lsn_) return;
  if (const auto barrier = find_barrier(item.piece.key, key_cutoff_lsn_)) {
    first_visible_lsn_ = barrier->lsn;
  }
}

void Merger::check_digest_link(const Piece& piece) {
  const Lsn previous_lsn = std::exchange(previous_lsn_, piece.lsn);
  if (!has_digest_gap(std::exchange(previous_digests_, piece.digests), piece)) return;
  const std::optional<Barrier> barrier = find_barrier(piece.key, piece.lsn);
  if (barrier && barrier->lsn > previous_lsn) return;
  statistics_.suspect_versions.emplace_back(piece.key, piece.lsn);
  statistics_.last_evidence_lsn = std::max(statistics_.last_evidence_lsn, piece.lsn);
}

void Merger::add_piece(const Piece& piece) {
  check_digest_link(piece);
  const bool is_expired = piece.lsn <= key_cutoff_lsn_;
  if (is_base(piece.kind) && is_expired) {
    pieces_.resize(get_open_index());
  } else if (is_base(piece.kind) || (!is_expired && can_fold_open_pieces())) {
    close_segment(false);
  }
  pieces_.push_back(piece);
  const size_t length_factor = is_expired ? kExpiredSegmentLengthFactor : kSegmentLengthFactor;
  const std::span<const Piece> open_pieces = get_open_pieces();
  const size_t delta_count = open_pieces.size() - (is_base(open_pieces.front().kind) ? 1 : 0);
  if (delta_count < length_factor * image_delta_count_) return;
  statistics_.lacks_images |= !rules_.creates_images && !is_dependent(piece.key);
  close_segment(true);
}

// The FSM leaves have images at the cutoff, which include every entry up to there.
void Merger::add_fsm_entry(const Piece& piece) {
  if (piece.lsn <= rules_.cutoff_lsn) return;
  const Result<FsmEntry> entry = parse_fsm_entry(piece);
  if (!entry || !entry->is_resolved()) ++statistics_.unresolved_fsm_entry_count;
  pieces_.push_back(piece);
  if (get_open_pieces().size() >= image_delta_count_) close_segment(false);
}

bool Merger::can_fold_open_pieces() const {
  const std::span<const Piece> pieces = get_open_pieces();
  // Folding a few deltas without their base would add a whole page.
  return pieces.size() >= 2 && pieces.back().lsn <= key_cutoff_lsn_ &&
         (is_base(pieces[0].kind) || pieces[0].key.is_size_key() ||
          pieces.size() >= image_delta_count_);
}

void Merger::close_segment(bool needs_image) {
  const std::span<const Piece> pieces = get_open_pieces();
  if (pieces.empty()) return;
  Segment segment{.key = key_, .end_index = pieces_.size(), .is_folded = can_fold_open_pieces()};
  if (rules_.creates_images && (needs_image || segment.is_folded) && !is_dependent(pieces[0].key) &&
      !is_base(pieces.back().kind)) {
    choose_base(segment);
    if (has_lost_pieces(segment)) {
      if (segment.base_source == BaseSource::kRequest) requests_.pop_back();
      segment.base_source = BaseSource::kNoImage;
    }
  }
  previous_image_lsn_.reset();
  if (segment.base_source != BaseSource::kNoImage) previous_image_lsn_ = pieces.back().lsn;
  is_first_segment_ = false;
  segments_.push_back(segment);
}

bool Merger::has_lost_pieces(const Segment& segment) const {
  if (!rules_.quarantine) return false;
  const std::span<const Piece> pieces = get_open_pieces();
  Lsn base_lsn = segment.base_lsn;
  if (segment.base_source == BaseSource::kFirstPiece) base_lsn = pieces.front().lsn;
  if (segment.base_source == BaseSource::kPreviousImage) base_lsn = *previous_image_lsn_;
  return !rules_.quarantine->check_pieces(key_, base_lsn, pieces.back().lsn);
}

void Merger::choose_base(Segment& segment) {
  const std::span<const Piece> pieces = get_open_pieces();
  const Piece& first = pieces.front();
  const std::optional<Barrier> barrier = find_barrier(first.key, pieces.back().lsn);
  const Lsn barrier_lsn = barrier ? barrier->lsn : Lsn{};
  const std::optional<Lsn> base_lsn = is_base(first.kind) ? first.lsn : previous_image_lsn_;
  if (base_lsn && *base_lsn >= std::max(rules_.start_lsn, barrier_lsn)) {
    segment.base_source =
        is_base(first.kind) ? BaseSource::kFirstPiece : BaseSource::kPreviousImage;
    return;
  }
  if (!base_lsn && is_first_segment_ && rules_.includes_oldest_layer && barrier_lsn <= first.lsn &&
      !(barrier && barrier->is_copy())) {
    segment.base_source = BaseSource::kEmpty;
    segment.base_lsn = barrier ? barrier_lsn - 1 : Lsn{};
    return;
  }
  const Lsn first_delta_lsn = pieces[is_base(first.kind) ? 1 : 0].lsn;
  segment.base_lsn = std::max({first_delta_lsn - 1, barrier_lsn, rules_.oldest_readable_lsn});
  if (segment.base_lsn > pieces.back().lsn) return;
  segment.base_source = BaseSource::kRequest;
  requests_.push_back({first.key, segment.base_lsn});
}

std::shared_ptr<Value> Merger::compute_image(const Segment& segment, std::span<const Piece> pieces,
                                             const std::optional<Chain>* base) {
  const Lsn image_lsn = pieces.back().lsn;
  std::shared_ptr<Value> value;
  Status status;
  if (segment.base_source == BaseSource::kPreviousImage) {
    value = std::move(previous_image_);
  } else if (segment.base_source != BaseSource::kRequest) {
    value = std::make_shared_for_overwrite<Value>();
    value->history_start_lsn = segment.base_lsn;
  } else if (base->has_value()) {
    value = make_initial_value(pieces[0].key, **base).value_or(nullptr);
    if (value) status = apply_pieces((*base)->pieces, *value);
    pieces = {std::ranges::upper_bound(pieces, segment.base_lsn, {}, &Piece::lsn), pieces.end()};
  }
  if (!value) return nullptr;
  if (status && apply_pieces(pieces, *value) &&
      (!rules_.quarantine || rules_.quarantine->check_history(segment.key.get_page_key(), image_lsn,
                                                              value->history_start_lsn))) {
    return value;
  }
  ++statistics_.image_failure_count;
  statistics_.suspect_versions.emplace_back(segment.key.get_page_key(), image_lsn);
  return nullptr;
}

Result<std::vector<FileChunk>> Merger::encode_step(const std::vector<std::optional<Chain>>& bases) {
  size_t begin_index = 0;
  const std::optional<Chain>* next_base = bases.data();
  for (const Segment& segment : segments_) {
    const auto pieces = std::span(pieces_).subspan(begin_index, segment.end_index - begin_index);
    begin_index = segment.end_index;
    if (segment.base_source == BaseSource::kNoImage) {
      for (const Piece& piece : pieces) {
        const size_t index = &piece - pieces_.data();
        prefetch_bytes(pieces_[std::min(index + kPrefetchDistance, pieces_.size() - 1)].payload);
        encode_piece(segment.key, piece);
      }
      continue;
    }
    previous_image_ = compute_image(
        segment, pieces, segment.base_source == BaseSource::kRequest ? next_base++ : nullptr);
    if (previous_image_) {
      image_payload_.clear();
      append_image(image_payload_, *previous_image_);
      Piece& last = pieces.back();
      last = {PieceKind::kImage, last.key, last.lsn, std::nullopt, image_payload_};
      ++statistics_.image_count;
    }
    for (const Piece& piece : previous_image_&& segment.is_folded ? pieces.last(1) : pieces) {
      encode_piece(segment.key, piece);
    }
  }
  discard_encoded_pieces();
  if (has_read_input_ && !unencoded_barriers_) RETURN_IF_ERROR(finish_layer());
  if (has_read_input_) RETURN_IF_ERROR(encode_barriers());
  RETURN_IF_ERROR(barrier_status_);
  std::vector<FileChunk> chunks = duplicate_encoder_.take_chunks();
  for (FileChunk& chunk : chunks) chunk.is_duplicate = true;
  std::ranges::move(encoder_.take_chunks(), std::back_inserter(chunks));
  return chunks;
}

bool Merger::needs_duplicate(const Piece& piece) const {
  if (piece.kind != PieceKind::kImage || !rules_.creates_duplicates) return false;
  if (is_dependent(piece.key)) return true;
  const std::optional<Barrier> barrier = find_barrier(piece.key, piece.lsn);
  // The log releases the range of a layer that has an expired barrier.
  return barrier && barrier->is_copy() &&
         (!rules_.includes_oldest_layer || barrier->lsn >= rules_.cutoff_lsn);
}

void Merger::encode_piece(const LayerKey& key, const Piece& piece) {
  encoder_.add_piece({key, piece});
  if (needs_duplicate(piece)) duplicate_encoder_.add_piece({key, piece});
  statistics_.min_lsn = std::min(statistics_.min_lsn, piece.lsn);
  statistics_.max_lsn = std::max(statistics_.max_lsn, piece.lsn);
  if (key.get_class() == KeyClass::kPage)
    statistics_.min_page_lsn = std::min(statistics_.min_page_lsn, piece.lsn);
  if (piece.lsn > statistics_.last_evidence_lsn && has_image_evidence(piece)) {
    statistics_.last_evidence_lsn = piece.lsn;
  }
  const bool is_live = piece.kind == PieceKind::kImportedPage ||
                       (rules_.includes_oldest_layer && piece.lsn <= rules_.cutoff_lsn);
  (is_live ? statistics_.live_bytes : statistics_.history_bytes) +=
      piece.payload.size() + kPieceOverheadBytes;
}

void Merger::discard_encoded_pieces() {
  pieces_.erase(pieces_.begin(), pieces_.begin() + get_open_index());
  segments_.clear();
  Bytes payloads;
  for (const Piece& piece : pieces_) payloads.append(piece.payload);
  const uint8_t* address = payloads.data();
  for (Piece& piece : pieces_) {
    piece.payload = {address, piece.payload.size()};
    address += piece.payload.size();
  }
  open_payloads_ = std::move(payloads);
  input_.release_buffers();
}

bool Merger::is_obsolete(const Barrier& barrier) const {
  // Reads of the layers that a summary covers use its barriers.
  if (rules_.summary_lsn != Lsn{}) return false;
  if (!rules_.includes_oldest_layer || barrier.lsn >= rules_.cutoff_lsn) return false;
  // Without the barrier, a key whose image is lost would read as empty.
  if (barrier.is_copy() && rules_.quarantine &&
      std::ranges::count(rules_.quarantine->lost_ranges, LostContent::kDependentAndCopiedImages,
                         &LostRange::content) > 0) {
    return false;
  }
  // Until the images of a copy's materialization are merged too, its barrier tells later merges
  // that the oldest deltas of a key do not apply to an empty value.
  return rules_.min_other_lsn > (barrier.is_copy() ? rules_.cutoff_lsn : barrier.lsn);
}

Result<std::set<Lsn>> Merger::find_quarantine_end_lsns() const {
  std::set<Lsn> lsns;
  if (!rules_.quarantine || !rules_.includes_oldest_layer) return lsns;
  std::multimap<uint32_t, const FailedKey*> failures_by_number;
  for (const FailedKey& failure : rules_.quarantine->failed_keys) {
    failures_by_number.emplace(failure.key.relation.relation_number, &failure);
    const std::optional<Barrier> barrier = find_barrier(failure.key, rules_.cutoff_lsn);
    if (barrier && barrier->lsn > failure.last_lsn) lsns.insert(barrier->lsn);
  }
  BarrierSet::Reader reader = read_input_barriers();
  while (const Barrier* const barrier = reader.read_barrier()) {
    // The barrier can end the quarantine of a copy of a failed key.
    const auto [first, end] = failures_by_number.equal_range(barrier->key.relation.relation_number);
    for (auto entry = first; entry != end; ++entry) {
      PageKey key = entry->second->key;
      if (key.relation == barrier->key.relation) continue;
      key.relation = barrier->key.relation;
      const std::optional<Barrier> last = find_barrier(key, rules_.cutoff_lsn);
      if (last && last->lsn > entry->second->first_lsn) lsns.insert(last->lsn);
    }
    for (const FailedRange& range : rules_.quarantine->failed_ranges) {
      if (barrier->lsn > range.last_lsn && can_cover(*barrier, range)) lsns.insert(barrier->lsn);
    }
  }
  RETURN_IF_ERROR(reader.get_status());
  return lsns;
}

BarrierSet::Reader Merger::read_input_barriers() const {
  std::vector<const BarrierSet*> sets;
  sets.reserve(rules_.input_barriers.size());
  for (const auto& set : rules_.input_barriers) sets.push_back(set.get());
  return BarrierSet::Reader(sets);
}

Status Merger::finish_layer() {
  ASSIGN_OR_RETURN(const std::set<Lsn> quarantine_end_lsns, find_quarantine_end_lsns());
  BarrierSet::Builder builder;
  BarrierSet::Reader reader = read_input_barriers();
  while (const Barrier* const barrier = reader.read_barrier()) {
    if (is_obsolete(*barrier) && !quarantine_end_lsns.contains(barrier->lsn)) continue;
    builder.add_barrier(*barrier);
    statistics_.min_lsn = std::min(statistics_.min_lsn, barrier->lsn);
    statistics_.max_lsn = std::max(statistics_.max_lsn, barrier->lsn);
  }
  RETURN_IF_ERROR(reader.get_status());
  output_barriers_ = builder.finish_set();
  encoder_.finish(output_barriers_->get_barrier_count());
  duplicate_encoder_.finish(0);
  unencoded_barriers_ = BarrierSet::Reader({output_barriers_.get()});
  return {};
}

Status Merger::encode_barriers() {
  for (size_t count = 0; count <= step_bytes_ / kEncodedBarrierBytes && !is_finished_; ++count) {
    const Barrier* const barrier = unencoded_barriers_->read_barrier();
    is_finished_ = barrier == nullptr;
    if (barrier != nullptr) encoder_.add_barrier(*barrier);
  }
  return unencoded_barriers_->get_status();
}

}  // namespace pagestore::storage
