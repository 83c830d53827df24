// A failure starts after the last base or intact evidence of its key. So only the first such piece
// after the store's position, the key's final piece, can contradict a version up to that position.
// One pass over the log finds the final pieces, and a second gathers the deltas before them.
//
// A database copy also relates later pieces to such versions, so all pieces of its two directories
// are gathered. If either pass exceeds its memory, both are repeated for each half of the keys.
#include "storage/verification/log_verifier.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "runtime/concurrency.h"
#include "storage/verification/evidence_scanner.h"
#include "storage/verification/verifier.h"
#include "storage/verification/version_check.h"

namespace pagestore::storage {
namespace {

constexpr size_t kWriteBufferDivisor = 4;
// Beyond it, the pieces of single keys dominate a partition, which then exceeds its memory.
constexpr uint64_t kMaxPartitionCount = 65536;
constexpr size_t kEntryOverheadBytes = 64;
constexpr size_t kPiecesPerYield = 256;
constexpr size_t kChecksPerRound = 16;

// The keys whose hash is `index` modulo `count`. A copied page is in the partition of its source.
struct KeyPartition {
  [[nodiscard]] bool contains(PageKey key) const {
    key.relation.directory = {};
    return compute_key_hash(key) % count == index;
  }

  uint64_t index = 0;
  uint64_t count = 1;
};

class PartitionVerifier {
 public:
  PartitionVerifier(StoreState& state, LogPosition start, Lsn last_lsn, KeyPartition partition)
      : state_(state), start_(start), last_lsn_(last_lsn), partition_(partition) {}
  PartitionVerifier(const PartitionVerifier&) = delete;
  ~PartitionVerifier() {
    state_.context.retire(std::move(history_));
    state_.context.retire(std::make_shared<decltype(final_lsns_)>(std::move(final_lsns_)));
  }

  Task<Status> verify_entries(uint64_t last_index) {
    CO_RETURN_IF_ERROR(co_await state_.host.replay_log(
        start_.index + 1, last_index, std::bind_front(&PartitionVerifier::index_batch, this)));
    if (!has_evidence_) co_return {};
    co_return co_await state_.host.replay_log(
        start_.index + 1, last_index, std::bind_front(&PartitionVerifier::verify_batch, this));
  }

  [[nodiscard]] bool exceeds_memory() const {
    return partition_.count < kMaxPartitionCount &&
           byte_count_ > state_.context.options.write_buffer_bytes / kWriteBufferDivisor;
  }

 private:
  template <typename Visitor>
  Task<Status> visit_pieces(const Buffer& pieces, Visitor visit) {
    size_t piece_count = 0;
    for (PieceReader reader(pieces); !reader.is_at_end();) {
      Piece piece;
      CO_RETURN_IF_ERROR(reader.read(piece));
      if (piece.lsn > last_lsn_) break;
      if (is_barrier(piece.kind)) {
        CO_ASSIGN_OR_RETURN(const Barrier barrier, parse_barrier(piece));
        if (barrier.is_copy())
          copy_directories_.insert({barrier.source, barrier.key.relation.directory});
        visit(piece);
      } else if (!is_dependent(piece.key) && partition_.contains(piece.key)) {
        visit(piece);
      }
      if (++piece_count % kPiecesPerYield == 0) co_await yield_to_io(state_.context.runtime);
    }
    if (!exceeds_memory()) co_return {};
    co_return make_error(ErrorCode::kOverloaded, "a partition has byte_count={}", byte_count_);
  }

  Task<Status> index_batch(LogPosition /*to*/, Buffer pieces) {
    co_return co_await visit_pieces(pieces, [this](const Piece& piece) {
      if (is_barrier(piece.kind)) return;
      const bool is_evidence = has_image_evidence(piece);
      has_evidence_ |= is_evidence;
      if ((is_evidence || is_base(piece.kind)) &&
          final_lsns_.try_emplace(piece.key, is_evidence ? piece.lsn : Lsn{}).second) {
        byte_count_ += kEntryOverheadBytes;
      }
    });
  }

  [[nodiscard]] Lsn get_final_lsn(const PageKey& key) const {
    if (copy_directories_.contains(key.relation.directory)) return kMaxLsn;
    const auto entry = final_lsns_.find(key);
    return entry != final_lsns_.end() ? entry->second : Lsn{};
  }

  Task<Status> verify_batch(LogPosition /*to*/, Buffer pieces) {
    const auto final_pieces = std::make_shared<MemoryLayer>(start_);
    std::vector<PendingVersion> versions;
    CO_RETURN_IF_ERROR(co_await visit_pieces(pieces, [&](const Piece& piece) {
      if (is_barrier(piece.kind)) return history_->add_barrier(*parse_barrier(piece));
      const Lsn final_lsn = get_final_lsn(piece.key);
      if (piece.lsn > final_lsn) return;
      if (piece.lsn < final_lsn) byte_count_ += kEntryOverheadBytes + piece.payload.size();
      (piece.lsn < final_lsn ? history_ : final_pieces)
          ->add_piece(piece, compute_key_hash(piece.key));
      if (has_image_evidence(piece)) versions.push_back(make_pending_version(piece));
    }));
    for (size_t index = 0; index < versions.size(); index += kChecksPerRound) {
      const auto round =
          std::span(versions).subspan(index, std::min(kChecksPerRound, versions.size() - index));
      CO_RETURN_IF_ERROR(co_await state_.read_layers<void>(
          [&](const LayerSet& layers) { return verify_round(layers, final_pieces, round); }));
    }
    co_return {};
  }

  Task<Status> verify_round(LayerSet layers, std::shared_ptr<MemoryLayer> final_pieces,
                            std::span<const PendingVersion> versions) {
    CO_RETURN_IF_ERROR(check_position());
    layers.memory_layers.push_back({history_, Lsn{}});
    layers.memory_layers.push_back({std::move(final_pieces), Lsn{}});
    std::vector<VersionCheck> checks;
    for (const PendingVersion& version : versions) {
      auto check = co_await gather_version_check(state_, layers, version.key, version.lsn);
      if (check) {
        checks.push_back(std::move(*check));
      } else if (!state_.get_verifier().is_unverifiable(check.error())) {
        co_return Failure(check.error());
      }
    }
    // The store's active layer would otherwise repeat pieces of history_.
    CO_RETURN_IF_ERROR(check_position());
    co_await run_version_checks(state_, std::move(checks), &layers, /*is_ingested=*/false);
    co_return {};
  }

  [[nodiscard]] Status check_position() const {
    if (state_.get_position() == start_) return {};
    return make_error(ErrorCode::kUnavailable, "the shard has moved from position={} to {}", start_,
                      state_.get_position());
  }

  StoreState& state_;
  const LogPosition start_;
  const Lsn last_lsn_;
  const KeyPartition partition_;
  absl::btree_map<PageKey, Lsn> final_lsns_;  // 0 for a final piece that is no evidence.
  std::shared_ptr<MemoryLayer> history_ = std::make_shared<MemoryLayer>(start_);
  size_t byte_count_ = 0;
  bool has_evidence_ = false;
  absl::flat_hash_set<DirectoryId> copy_directories_;  // Sources and destinations.
};

}  // namespace

Task<Status> verify_log_evidence(StoreState& state, uint64_t last_index, Lsn last_lsn) {
  const LogPosition start = state.get_position();
  if (!kVerifiesReplay || start.index >= last_index) co_return {};
  for (std::vector<KeyPartition> partitions(1); !partitions.empty();) {
    const KeyPartition partition = partitions.back();
    partitions.pop_back();
    PartitionVerifier verifier(state, start, last_lsn, partition);
    const Status status = co_await verifier.verify_entries(last_index);
    if (status) continue;
    if (!verifier.exceeds_memory()) co_return status;
    partitions.push_back({partition.index, 2 * partition.count});
    partitions.push_back({partition.index + partition.count, 2 * partition.count});
  }
  co_return {};
}

}  // namespace pagestore::storage
