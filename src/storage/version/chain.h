#pragma once

#include <optional>
#include <vector>

#include "storage/format/barrier.h"
#include "storage/value.h"

namespace pagestore::storage {

// The versions that make up one key at one LSN: a base and the deltas above it. Layers contribute
// in any order, and a newer base replaces an older one. At most one of the three bases is set;
// without any, the deltas apply to an empty value.
struct Chain {
  ValuePtr base_value;
  std::optional<Piece> base_piece;
  std::optional<Barrier> barrier;
  // The base reflects every piece up to here.
  Lsn after_lsn;
  // Until finish_chain: the deltas, in any order. Then: base_piece, if any, and the deltas above
  // after_lsn, in ascending order of LSN.
  std::vector<Piece> pieces;
  // Own the payloads that come from layer files. The other payloads belong to in-memory layers.
  std::vector<Buffer> buffers;
  // A delta beyond this count ends the chain as a base would, and sets is_partial: the versions up
  // to after_lsn remain to be gathered.
  size_t max_piece_count = SIZE_MAX;
  bool is_partial = false;
  uint32_t block_read_count = 0;   // Reads of layer files that have gathered it.
  uint32_t device_read_count = 0;  // Those that the kernel's cache has not answered.

  void set_base_value(ValuePtr value, Lsn lsn) {
    reset_base(lsn);
    base_value = std::move(value);
  }
  void set_barrier(const Barrier& newest) {
    reset_base(newest.lsn - 1);
    barrier = newest;
  }
  // Adds a base or a delta, unless it is at or below after_lsn.
  void add_piece(const Piece& piece) {
    if (piece.lsn <= after_lsn) return;
    if (is_base(piece.kind)) {
      reset_base(piece.lsn);
      base_piece = piece;
    } else if (pieces.size() >= max_piece_count && piece.lsn < pieces.back().lsn) [[unlikely]] {
      reset_base(piece.lsn);
      is_partial = true;
    } else {
      pieces.push_back(piece);
    }
  }

 private:
  void reset_base(Lsn lsn) {
    base_value.reset();
    base_piece.reset();
    barrier.reset();
    after_lsn = lsn;
    is_partial = false;
  }
};

// Orders chain.pieces. This is fastest if they were added in descending order of LSN.
void finish_chain(Chain& chain);
// Moves the payloads of a finished chain into one buffer, so that it needs no layer or block.
void detach_payloads(Chain& chain);
// The same if that frees more than half of the bytes of its blocks.
void release_sparse_blocks(Chain& chain);
// Returns the memory of chain.pieces and chain.buffers.
[[nodiscard]] size_t count_owned_bytes(const Chain& chain);

// Returns a copy of the value to which chain.pieces apply, or kCorruption if chain.base_value fails
// its CRC. A copy barrier has been replaced by a base value. Thread-safe.
Result<std::shared_ptr<Value>> make_initial_value(const PageKey& key, const Chain& chain);

// Returns the sealed result of a finished chain of a key that is not dependent. Thread-safe.
Result<ValuePtr> replay_chain(const PageKey& key, const Chain& chain);

// Returns true if the page of the sealed value matches its CRC.
[[nodiscard]] inline bool is_intact(const Value& value) {
  return !value.page || compute_crc32c(*value.page) == value.page_crc;
}

}  // namespace pagestore::storage
