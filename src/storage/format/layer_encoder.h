#pragma once

#include "storage/format/barrier.h"
#include "storage/format/manifest.h"
#include "storage/storage_options.h"

namespace pagestore::storage {

using EncodedIndexes = std::vector<std::pair<BlockReference, std::shared_ptr<const IndexBlock>>>;

// The next bytes of a layer file, a multiple of kDirectIoAlignment in length.
struct FileChunk {
  Buffer bytes;
  uint32_t file_crc = 0;  // Of the file up to the end of bytes.
  // Present in the last chunk of a file, without the name.
  std::optional<FileInfo> completed_file;
  bool is_barrier_file = false;
  bool is_duplicate = false;  // See LayerInfo::duplicate_files.
  // The leaves and the root of this file that were completed since the previous chunk.
  EncodedIndexes indexes;
};

// Turns pieces in the order of key and LSN into layer files. Performs no I/O.
class LayerEncoder {
 public:
  explicit LayerEncoder(const StorageOptions& options)
      : target_block_bytes_(options.target_block_bytes),
        max_block_bytes_(options.max_block_bytes),
        leaf_entry_count_(options.index_leaf_entry_count),
        target_file_bytes_(options.target_file_bytes),
        compression_(options.layer_compression) {}

  void add_piece(const KeyedPiece& item);
  // Completes the last file, and starts a barrier file unless barrier_count is 0.
  void finish(size_t barrier_count);
  // Call barrier_count times after finish. The last call completes the barrier file.
  void add_barrier(const Barrier& barrier);
  // Returns the output since the previous call.
  [[nodiscard]] std::vector<FileChunk> take_chunks();

 private:
  [[nodiscard]] uint32_t get_offset() const { return emitted_bytes_ + output_.size(); }
  // Returns the reference to the bytes from offset to the end of the output.
  [[nodiscard]] BlockReference make_reference(uint32_t offset) const;
  BlockReference append_index(std::span<const IndexEntry> entries,
                              std::span<const FilterItem> filter_items);
  void start_file();
  void finish_block();
  void finish_leaf();
  void finish_file();
  // Includes the output so far in barrier_block_.
  void extend_barrier_block();
  // Appends the padding and emits the last chunk of the file.
  void emit_file(FileInfo file);
  FileChunk& emit_chunk(size_t byte_count);

  size_t target_block_bytes_;
  size_t max_block_bytes_;
  size_t leaf_entry_count_;
  size_t target_file_bytes_;
  Compression compression_;

  std::vector<FileChunk> chunks_;
  Bytes output_;  // The bytes of the current file from emitted_bytes_ onwards.
  uint32_t emitted_bytes_ = 0;
  uint32_t file_crc_ = 0;
  std::optional<DataBlockWriter> block_writer_;  // Of the last of leaf_entries_.
  Bytes block_;                                  // Its output.
  Bytes page_payload_;
  LayerKey previous_key_ = kMaxLayerKey;
  std::vector<IndexEntry> leaf_entries_;
  std::vector<FilterItem> filter_items_;
  std::vector<IndexEntry> root_entries_;
  EncodedIndexes indexes_;
  size_t remaining_barrier_count_ = 0;
  BlockReference barrier_block_;
};

}  // namespace pagestore::storage
