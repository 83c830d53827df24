// Runs: the immutable units of the newest-version cache. Performs no I/O, and is thread-safe.
#pragma once

#include <memory>
#include <vector>

#include "base/compression.h"
#include "protocol/route.h"
#include "storage/format/layer_format.h"

namespace pagestore::storage {

struct StripeId {
  DatabaseId database_id = DatabaseId::kNone;
  LayerKey first_key;

  [[nodiscard]] LayerKey get_key(uint32_t page_index) const {
    return {first_key.prefix, first_key.directory, first_key.page + page_index};
  }
  [[nodiscard]] LayerKey get_last_key(uint32_t stripe_size_pages) const {
    const BlockNumber first_block = first_key.get_page_key().block;
    return get_key(std::min(stripe_size_pages, kSizeBlock - first_block) - 1);
  }
  [[nodiscard]] uint32_t get_page_index(const LayerKey& key) const {
    return static_cast<uint32_t>(key.page - first_key.page);
  }
  friend auto operator<=>(const StripeId&, const StripeId&) = default;
};

[[nodiscard]] inline StripeId make_stripe_id(DatabaseId database_id, LayerKey key,
                                             uint32_t stripe_size_pages) {
  key.page -= key.get_page_key().block % stripe_size_pages;
  return {database_id, key};
}

// A run has each page's pieces in (start_lsn, end_lsn], from the last base among them onwards. No
// barrier in that interval covers a page of the stripe.
//
// A base run has start_lsn 0. It has only the pages with a base that no barrier up to end_lsn
// hides.
struct RunHeader {
  StripeId stripe_id;
  Lsn start_lsn;
  Lsn end_lsn;
  uint64_t repair_hash = 0;  // compute_repair_hash of the layers from which it derives.

  [[nodiscard]] bool is_base_run() const { return start_lsn == Lsn{}; }
};

// The pieces of whole pages, encoded as in a data block of a layer. Only a file compresses them.
struct RunBlock {
  uint32_t first_page_index = 0;
  uint32_t end_offset = 0;
  uint32_t crc = 0;
};

struct PageBitmap {
  std::vector<uint64_t> words;

  [[nodiscard]] bool contains(uint32_t index) const {
    return index / 64 < words.size() && (words[index / 64] >> index % 64 & 1) != 0;
  }
  void insert(uint32_t index) {
    if (index / 64 >= words.size()) words.resize(index / 64 + 1);
    words[index / 64] |= uint64_t{1} << index % 64;
  }
};

struct Run {
  RunHeader header;
  uint64_t file_id = 0;  // 0 for a pending run, whose blocks are in `bytes`.
  std::vector<RunBlock> blocks;
  PageBitmap pages;
  PageBitmap pages_with_base;
  Buffer bytes;

  [[nodiscard]] bool is_pending() const { return file_id == 0; }
  [[nodiscard]] size_t get_block_bytes() const {
    return blocks.empty() ? 0 : blocks.back().end_offset;
  }
  // Returns its memory without `bytes`.
  [[nodiscard]] size_t get_index_bytes() const;
  // Returns the blocks that can have the pages from first_index to last_index.
  [[nodiscard]] std::span<const RunBlock> find_blocks(uint32_t first_index,
                                                      uint32_t last_index) const;
  // selected_blocks is a nonempty part of `blocks`, here and below.
  [[nodiscard]] BlockExtent get_extent(std::span<const RunBlock> selected_blocks) const;
  [[nodiscard]] Buffer get_pending_bytes(std::span<const RunBlock> selected_blocks) const {
    const BlockExtent extent = get_extent(selected_blocks);
    return bytes.get_slice(extent.offset, extent.byte_count);
  }
  // Returns the input of a DataBlockReader, or kCorruption if `stored` fails a CRC.
  Result<Buffer> decode_blocks(std::span<const RunBlock> selected_blocks,
                               const Buffer& stored) const;
};

using RunPtr = std::shared_ptr<const Run>;

// A longer chain is replaced by an image if its base is at hand.
constexpr size_t kMaxChainBytes = 10 * kKiB;

// Estimates the encoded size of pieces.
[[nodiscard]] size_t count_chain_bytes(std::span<const Piece> pieces);

class RunBuilder {
 public:
  // Builds a pending run if file_id is 0.
  RunBuilder(const RunHeader& header, uint64_t file_id) : run_{header, file_id} {}

  [[nodiscard]] const RunHeader& get_header() const { return run_.header; }
  [[nodiscard]] size_t get_byte_count() const {
    return taken_bytes_ + output_.size() + open_block_.size();
  }
  // Pages are added in ascending order. pieces ascend in LSN, and only the first can be a base.
  void add_chain(uint32_t page_index, std::span<const Piece> pieces);
  // Returns the next bytes of the file: a multiple of kDirectIoAlignment. They are complete after
  // finish_run.
  [[nodiscard]] Buffer take_file_bytes();
  [[nodiscard]] RunPtr finish_run();

 private:
  void finish_block();

  Run run_;
  DataBlockWriter writer_;
  Bytes open_block_;
  Bytes output_;
  size_t taken_bytes_ = 0;
  Bytes image_payload_;
};

// A run file ends with its index and the size of that. Given at least the last 4 bytes of a file,
// returns how many of its last bytes decode_run_index needs.
[[nodiscard]] size_t get_run_trailer_bytes(ByteSpan file_end);
Result<RunPtr> decode_run_index(const Buffer& file_end);

// The chains of consecutive pages of one stripe, gathered from runs.
class ChainTable {
 public:
  ChainTable(uint32_t first_index, uint32_t page_count)
      : first_index_(first_index), page_count_(page_count) {}

  // `stored` has selected_blocks of run, which precedes the runs that have been added.
  Status add_older_blocks(const Run& run, std::span<const RunBlock> selected_blocks,
                          const Buffer& stored);
  // Returns the pages whose chains have more than byte_count bytes, and their base in older_runs.
  // From now on, older blocks extend only those.
  [[nodiscard]] std::vector<uint32_t> select_long_chains(size_t byte_count,
                                                         std::span<const RunPtr> older_runs);
  // Also frees them.
  void write_chains(RunBuilder& builder);

 private:
  uint32_t first_index_;
  uint32_t page_count_;
  PageBitmap finished_chains_;
  std::vector<std::vector<Piece>> chains_;  // Allocated by the first add_older_blocks.
  std::vector<Buffer> buffers_;
};

// Returns the header of the union of adjacent runs, which are given oldest first.
[[nodiscard]] RunHeader merge_headers(std::span<const RunPtr> runs);
// Returns an upper bound of the page indexes of runs, exclusive.
[[nodiscard]] uint32_t get_end_page_index(std::span<const RunPtr> runs);
Result<RunPtr> merge_pending_runs(std::span<const RunPtr> runs);

}  // namespace pagestore::storage
