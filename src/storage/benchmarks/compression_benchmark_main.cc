// Encodes the layers of existing manifests again with each codec, and measures their size and the
// CPU time of encoding them and of decoding single blocks, as a point read does.
#include <CLI/CLI.hpp>
#include <ctime>

#include "base/blocking_file.h"
#include "storage/format/layer_encoder.h"

namespace pagestore::storage {
namespace {

struct Measurement {
  double stored_bytes = 0;
  double index_bytes = 0;
  double block_count = 0;
  double encode_seconds = 0;
  double decode_seconds = 0;
};

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

IndexBlock read_index(const Buffer& file, const BlockReference& block) {
  return IndexBlock::decode(file.get_slice(block.offset, block.byte_count)).value();
}

std::vector<Buffer> list_data_blocks(const Buffer& file, const BlockReference& root_block) {
  std::vector<Buffer> blocks;
  for (const IndexBlock root = read_index(file, root_block);
       const auto& leaf : root.unpack_entries()) {
    for (const IndexBlock index = read_index(file, leaf.block);
         const IndexEntry& entry : index.unpack_entries()) {
      blocks.push_back(file.get_slice(entry.block.offset, entry.block.byte_count));
    }
  }
  return blocks;
}

void measure_codec(std::span<const KeyedPiece> items, const StorageOptions& options,
                   Measurement& measurement) {
  LayerEncoder encoder(options);
  std::vector<FileChunk> chunks;
  const double start_seconds = get_cpu_seconds();
  for (size_t index = 0; index <= items.size(); ++index) {
    index < items.size() ? encoder.add_piece(items[index]) : encoder.finish({});
    if (index % 4096 != 0 && index < items.size()) continue;
    std::ranges::move(encoder.take_chunks(), std::back_inserter(chunks));
  }
  measurement.encode_seconds += get_cpu_seconds() - start_seconds;
  Bytes file;
  for (const FileChunk& chunk : chunks) file.append(chunk.bytes);
  measurement.stored_bytes += file.size();
  measurement.index_bytes += file.size();
  const auto blocks = list_data_blocks(std::move(file), chunks.back().completed_file->root);
  const double decode_start_seconds = get_cpu_seconds();
  for (const Buffer& block : blocks) {
    std::ignore = compute_crc32c(block);
    CHECK(decompress_blocks(block));
    measurement.index_bytes -= block.size();
  }
  measurement.decode_seconds += get_cpu_seconds() - decode_start_seconds;
  measurement.block_count += blocks.size();
}

class CompressionBenchmark {
 public:
  explicit CompressionBenchmark(size_t block_bytes) {
    options_.target_block_bytes = block_bytes;
    options_.max_block_bytes = std::max(options_.max_block_bytes, block_bytes);
    options_.target_file_bytes = 2 * kGiB;
  }

  Status add_manifest(const std::string& object_directory, const std::string& path) {
    ASSIGN_OR_RETURN(Bytes bytes, read_whole_file(path));
    ASSIGN_OR_RETURN(const Manifest manifest, decode_manifest(std::move(bytes)));
    for (const LayerInfo& layer : manifest.layers) {
      for (const FileInfo& info : layer.files) {
        ASSIGN_OR_RETURN(Bytes file, read_whole_file(object_directory + "/" + info.name));
        add_file(std::move(file), info.root);
      }
    }
    return {};
  }

  void print_report() const {
    fmt::print("input_mb={:.1f} piece_count={} page_payload_mb={:.1f} other_payload_mb={:.1f}\n",
               input_bytes_ / 1e6, piece_count_, payload_bytes_[1] / 1e6, payload_bytes_[0] / 1e6);
    for (size_t index = 0; index < measurements_.size(); ++index) {
      const Measurement& result = measurements_[index];
      fmt::print(
          "codec={} stored_mb={:.1f} index_mb={:.1f} bytes_per_piece={:.1f} encode_seconds={:.2f} "
          "decode_us_per_block={:.2f}\n",
          std::array{"none", "lz4", "zstd"}[index], result.stored_bytes / 1e6,
          result.index_bytes / 1e6, result.stored_bytes / piece_count_, result.encode_seconds,
          result.decode_seconds * 1e6 / result.block_count);
    }
  }

 private:
  void add_file(const Buffer& file, const BlockReference& root) {
    std::vector<Buffer> blocks = list_data_blocks(file, root);
    std::vector<KeyedPiece> items;
    for (Buffer& block : blocks) {
      block = decompress_blocks(block).value();
      DataBlockReader reader(block);
      for (KeyedPiece item; reader.read(item);) {
        items.push_back(item);
        payload_bytes_[is_base(item.piece.kind) ? 1 : 0] += item.piece.payload.size();
      }
    }
    input_bytes_ += file.size();
    piece_count_ += items.size();
    for (size_t index = 0; index < measurements_.size(); ++index) {
      options_.layer_compression = static_cast<Compression>(index);
      measure_codec(items, options_, measurements_[index]);
    }
  }

  StorageOptions options_;
  uint64_t input_bytes_ = 0;
  uint64_t piece_count_ = 0;
  std::array<uint64_t, 2> payload_bytes_{};  // Of deltas and of bases.
  std::array<Measurement, 3> measurements_;  // By Compression.
};

}  // namespace
}  // namespace pagestore::storage

int main(int argument_count, char** arguments) {
  std::string object_directory;
  std::vector<std::string> manifest_paths;
  size_t block_bytes = pagestore::StorageOptions().target_block_bytes;
  CLI::App parser("Compares the codecs on the layers of a directory object store");
  parser.add_option("--object-directory", object_directory)->required();
  parser.add_option("--block-bytes", block_bytes)->capture_default_str();
  parser.add_option("manifests", manifest_paths, "Paths of manifest objects")->required();
  CLI11_PARSE(parser, argument_count, arguments);
  pagestore::storage::CompressionBenchmark benchmark(block_bytes);
  for (const std::string& path : manifest_paths) {
    if (const pagestore::Status status = benchmark.add_manifest(object_directory, path); !status) {
      fmt::print(stderr, "{}\n", status.error());
      return 1;
    }
  }
  benchmark.print_report();
  return 0;
}
