#pragma once

#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "protocol/log_entry.h"
#include "storage/format/layer_key.h"
#include "storage/version/barrier_set.h"
#include "storage/version/chain.h"
#include "storage/version/fsm_update_log.h"

namespace pagestore::storage {

// The pieces of a range of log positions, and images at any LSN. Payloads never move or change, so
// other threads may read those of a Chain. Once frozen, the layer is immutable, except for the
// outcomes of its FSM entries.
class MemoryLayer {
 public:
  class Cursor;
  class PieceList;

  explicit MemoryLayer(const LogPosition& start) : start_(start), end_index_(start.index) {}

  // key_hash is compute_key_hash of the key, here and below.
  void prefetch_key(uint64_t key_hash) const {
    const Table& table = tables_[get_table_index(key_hash)];
    __builtin_prefetch(table.slots.get() + (key_hash & table.mask), 1);
    __builtin_prefetch(table.slots.get() + ((key_hash + 1) & table.mask), 1);
  }
  // The next memory access of add_piece. It reads what prefetch_key has loaded.
  void prefetch_index(const PageKey& key, uint64_t key_hash) const;
  // The LSNs of one key do not decrease. Returns the number of the key's deltas since its last base
  // piece in this layer.
  uint32_t add_piece(const Piece& piece, uint64_t key_hash);
  // Adds the unresolved entry of a piece that has_fsm_entry, and returns the cell of its outcome.
  OutcomeCell& add_fsm_entry(const Piece& piece, uint32_t stripe_size_pages) {
    return fsm_updates_.add_entry(get_slot_group(piece.key, stripe_size_pages), piece.key.block,
                                  piece.lsn);
  }
  // entry resolves one of a stored layer.
  void add_late_fsm_entry(const PageKey& group, const FsmEntry& entry) {
    fsm_updates_.add_late_entry(group, entry);
    include_lsn(entry.lsn);
  }
  void add_barrier(const Barrier& barrier);
  // value is the sealed state of key at lsn.
  void add_image(const PageKey& key, Lsn lsn, ValuePtr value);
  void set_end_index(uint64_t index) { end_index_ = index; }
  void freeze() { is_frozen_ = true; }

  // Returns true if key has a piece above after_lsn.
  [[nodiscard]] bool has_newer_piece(const PageKey& key, uint64_t key_hash, Lsn after_lsn) const;
  // Returns the first piece of key above lsn.
  [[nodiscard]] std::optional<Piece> find_next_piece(const PageKey& key, uint64_t key_hash,
                                                     Lsn lsn) const;
  // Returns the pieces of key up to lsn, without visiting them.
  [[nodiscard]] PieceList get_pieces(const PageKey& key, Lsn lsn) const;
  // Returns the LSN of the last image of key up to lsn, or 0.
  [[nodiscard]] Lsn find_image_lsn(const PageKey& key, Lsn lsn) const;
  // Returns the LSN of the last piece or image of key up to lsn, or 0.
  [[nodiscard]] Lsn find_last_lsn(const PageKey& key, Lsn lsn) const;
  // Adds to chain the versions of key in (max(chain.after_lsn, covered_lsn), lsn].
  void collect_versions(const PageKey& key, uint64_t key_hash, Lsn covered_lsn, Lsn lsn,
                        Chain& chain) const;

  [[nodiscard]] const LogPosition& get_start() const { return start_; }
  [[nodiscard]] uint64_t get_end_index() const { return end_index_; }
  [[nodiscard]] Lsn get_min_lsn() const { return min_lsn_; }
  [[nodiscard]] Lsn get_max_lsn() const { return max_lsn_; }
  [[nodiscard]] bool is_frozen() const { return is_frozen_; }
  [[nodiscard]] size_t get_byte_count() const {
    return byte_count_ + fsm_updates_.get_byte_count();
  }
  [[nodiscard]] const FsmUpdateLog& get_fsm_updates() const { return fsm_updates_; }
  [[nodiscard]] const BarrierSet& get_barriers() const { return barriers_; }
  [[nodiscard]] const std::vector<PageKey>& get_size_keys() const { return size_keys_; }

 private:
  static constexpr size_t kTableCount = 256;
  // A key's index is an array that doubles up to this length, and then a series of such blocks.
  static constexpr size_t kBlockLength = 256;

  // Followed by the payload.
  struct Entry {
    PageDigests digests;
    uint32_t payload_bytes;
    PieceKind kind;
    bool has_digests;
    uint16_t checksum;  // Also of the key and the LSN.
  };
  struct Reference {
    Lsn lsn;
    // The address of the entry, plus the number of its further cache lines up to kMaxLineTag.
    const uint8_t* tagged_address;

    void prefetch_entry() const;
    // Ends the process if the piece is damaged. The next one ingests it again from the log.
    [[nodiscard]] Piece get_piece(const PageKey& key) const;
  };
  struct FreeBlock {
    FreeBlock* next;
  };
  struct Image {
    Lsn lsn;
    ValuePtr value;
  };
  // Exists for the keys with an image or more than one block. Both vectors ascend in LSN.
  struct History {
    std::vector<const Reference*> blocks;  // Those before Slot::last_block.
    std::vector<Image> images;
  };
  // Two fit in a cache line.
  struct alignas(32) Slot {
    uint64_t directory = 0;  // As in LayerKey.
    uint64_t page = 0;
    Reference* last_block = nullptr;
    uint64_t delta_count : 29 = 0;
    uint64_t history_number : 24 = 0;  // Index into histories_ plus one.
    uint64_t fork : 2 = 0;
    uint64_t last_block_length : 9 = 0;

    [[nodiscard]] bool is_used() const { return last_block != nullptr || history_number != 0; }
    [[nodiscard]] PageKey get_key() const { return LayerKey{fork, directory, page}.get_page_key(); }
  };
  // The pieces and the images of one key, oldest first. Valid until the layer next changes.
  struct Versions {
    std::span<const Reference* const> blocks;
    const Reference* last_block = nullptr;
    size_t piece_count = 0;
    std::span<const Image> images;

    [[nodiscard]] const Reference& get_reference(size_t index) const {
      const size_t block_index = index / kBlockLength;
      return (block_index < blocks.size() ? blocks[block_index] : last_block)[index % kBlockLength];
    }
    // Returns the number of pieces up to lsn. It is fastest for a recent one.
    [[nodiscard]] size_t count_pieces(Lsn lsn) const;
    // Returns the last image up to lsn, or null.
    [[nodiscard]] const Image* find_image(Lsn lsn) const;
  };
  // Linear probing.
  struct Table {
    std::unique_ptr<Slot[]> slots;
    uint32_t mask = 0;
    uint32_t used_count = 0;

    // Returns the slot of key, or the unused one where it belongs. slots is not null.
    [[nodiscard]] Slot& probe(const PageKey& key, uint64_t key_hash) const;
  };

  // The tables' shares of the keys vary by a factor of two, so they do not all grow at once.
  [[nodiscard]] static size_t get_table_index(uint64_t key_hash) {
    const uint64_t fraction = key_hash >> 48;
    return fraction * (4 * 65536 - fraction) / (3 * (uint64_t{1} << 32) / kTableCount);
  }
  [[nodiscard]] Versions get_versions(const Slot& slot) const;
  [[nodiscard]] Versions find_versions(const PageKey& key, uint64_t key_hash) const;
  Slot& find_or_add_slot(const PageKey& key, uint64_t key_hash);
  void grow_table(Table& table);
  History& get_history(Slot& slot);
  // Makes room in slot.last_block, which is full or null.
  void grow_index(Slot& slot);
  Reference* allocate_block(size_t length);
  uint8_t* allocate_bytes(MutableByteSpan& arena, size_t byte_count);
  void include_lsn(Lsn lsn) {
    min_lsn_ = std::min(min_lsn_, lsn);
    max_lsn_ = std::max(max_lsn_, lsn);
  }

  LogPosition start_;
  uint64_t end_index_;
  Lsn min_lsn_ = kMaxLsn;
  Lsn max_lsn_;
  bool is_frozen_ = false;
  size_t byte_count_ = sizeof(MemoryLayer);
  // The free bytes of the last chunks. Separate chunks keep the indexes in few pages of memory.
  MutableByteSpan entry_arena_;
  MutableByteSpan index_arena_;
  std::vector<std::unique_ptr<uint8_t[]>> chunks_;
  // Lists of the arrays that keys have outgrown, by the logarithm of their length.
  std::array<FreeBlock*, std::bit_width(kBlockLength)> free_blocks_{};
  std::vector<History> histories_;
  std::vector<PageKey> size_keys_;
  BarrierSet barriers_;
  FsmUpdateLog fsm_updates_;
  std::array<Table, kTableCount> tables_;
};

// May be used on any thread while the layer exists, even as that receives more pieces.
class MemoryLayer::PieceList {
 public:
  PieceList(const PageKey& key, const Versions& versions);

  // Returns those above after_lsn, oldest first.
  [[nodiscard]] std::vector<Piece> copy_pieces(Lsn after_lsn) const;

 private:
  PageKey key_;
  std::vector<const Reference*> blocks_;
  std::vector<Reference> last_block_;  // A copy, because the layer reuses a short array.
};

// Visits a frozen layer in the order of key and LSN. An image replaces the piece at its LSN.
class MemoryLayer::Cursor {
 public:
  // Sorts the keys, which takes tens of milliseconds.
  Cursor(const MemoryLayer& layer, uint32_t stripe_size_pages);

  // Returns false at the end. Appends the owner of an image's payload to buffers.
  bool read(KeyedPiece& output, std::vector<Buffer>& buffers);
  // Returns true if an image that has been read fails its CRC.
  [[nodiscard]] bool has_corrupt_image() const { return has_corrupt_image_; }

 private:
  bool read_fsm_entry(KeyedPiece& output);
  void load_next_key();
  // Advances the position that is kPrefetchedPieceCount ahead by one piece.
  void prefetch_next_piece();

  const MemoryLayer& layer_;
  std::vector<std::pair<LayerKey, const Slot*>> slots_;
  size_t next_slot_index_ = 0;
  Versions versions_;  // Of the current key, without the images that have been read.
  size_t piece_index_ = 0;
  size_t next_prefetched_slot_index_ = 0;
  Versions prefetched_versions_;
  size_t prefetched_piece_index_ = 0;
  bool has_corrupt_image_ = false;
  // These two descend, and are consumed from the back.
  std::vector<LayerKey> remaining_groups_;
  std::vector<FsmEntry> group_entries_;
  LayerKey group_key_;
  std::vector<Bytes> entry_payloads_;  // Each is filled only up to its first capacity.
};

}  // namespace pagestore::storage
