// Writes the seed inputs of wal_fuzz and redo_fuzz from real WAL segments: a few records of each
// type and shape, and their block changes with the pages that they apply to.
#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/codec.h"
#include "postgres/block_change.h"
#include "postgres/reference_replayer.h"
#include "postgres/wal_chunker.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_format.h"
#include "postgres/wal_version.h"
#include "tests/fuzz/fuzz_input.h"

namespace pagestore::fuzz {
namespace {

using namespace postgres;
namespace filesystem = std::filesystem;

// Records that agree in this file name probably take the same path through redo.
std::string describe_shape(const WalCursor& cursor, const WalRecord& record) {
  std::string shape =
      get_record_type_name(cursor.major_version, record.resource_manager, record.info);
  std::ranges::replace(shape, '/', '-');
  shape += fmt::format("_{}", std::bit_width(record.main_data.size()));
  constexpr size_t kMaxDescribedBlocks = 7;
  for (const BlockReference& block :
       record.blocks.first(std::min(record.blocks.size(), kMaxDescribedBlocks))) {
    shape += fmt::format("_{}.{}.{:d}{:d}{:d}{}", block.id, std::bit_width(block.data.size()) / 2,
                         block.will_initialize, block.image.bytes.empty(), block.image.is_applied,
                         static_cast<int>(block.image.compression));
  }
  return shape;
}

// Appends the bytes of record, without the page headers within it.
void append_record_bytes(Bytes& output, const WalChunk& chunk, const WalRecord& record) {
  const Lsn chunk_lsn = chunk.start_cursor.end_lsn.value != 0
                            ? chunk.start_cursor.end_lsn
                            : Lsn{load<WalPageHeader>(chunk.bytes.data()).page_lsn};
  const Lsn end_lsn = std::min(record.end_lsn, chunk_lsn + chunk.bytes.size());
  for (Lsn lsn = record.start_lsn; lsn < end_lsn; lsn = lsn + 8) {
    if (lsn.value % kWalPageSize == 0) {
      lsn = lsn + get_wal_page_header_size(lsn, chunk.end_cursor.segment_size);
    }
    output.append(ByteSpan(chunk.bytes).subspan(lsn - chunk_lsn, 8));
  }
}

class SeedWriter {
 public:
  explicit SeedWriter(filesystem::path directory) : directory_(std::move(directory)) {}

  Status add_chunk(const WalChunk& chunk) {
    WalDecoder decoder;
    decoder.start_chunk(chunk.start_cursor, chunk.bytes);
    while (true) {
      ASSIGN_OR_RETURN(const DecodedRecord* decoded, decoder.read_record());
      if (decoded == nullptr) break;
      const std::string shape = describe_shape(decoder.get_cursor(), decoded->record);
      // The 1st, 8th, 64th and so on record of a shape meet pages in different states.
      const uint64_t count = ++shape_counts_[shape];
      if (!std::has_single_bit(count) || std::countr_zero(count) % 3 != 0) continue;
      if (count == 1) RETURN_IF_ERROR(write_record_seed(shape, chunk, decoded->record));
      RETURN_IF_ERROR(write_redo_seeds(fmt::format("{}_{}", shape, count), chunk, *decoded));
    }
    RETURN_IF_ERROR(replayer_.apply_chunk(chunk.start_cursor, chunk.bytes));
    return {};
  }

 private:
  Status write_record_seed(const std::string& name, const WalChunk& chunk,
                           const WalRecord& record) {
    Bytes seed;
    append_fixed(seed,
                 WalInput{.leading_word_count = static_cast<uint16_t>(shape_counts_.size() % 16),
                          .version_index =
                              static_cast<uint16_t>(record.major_version - kOldestMajorVersion)});
    append_record_bytes(seed, chunk, record);
    return write_seed("wal_fuzz", name, seed);
  }

  Status write_redo_seeds(const std::string& name, const WalChunk& chunk,
                          const DecodedRecord& decoded) {
    const WalRecord& record = decoded.record;
    RETURN_IF_ERROR(replayer_.apply_chunk(chunk.start_cursor, chunk.bytes, record.start_lsn));
    for (const BlockEffect& effect : decoded.effects.blocks) {
      const BlockReference& block = record.blocks[effect.block_index];
      // A page that predates the first segment is unknown.
      const Page page = replayer_.get_page(block.key).value_or(Page{});
      Bytes seed;
      append_fixed(seed, RedoInput{block.key.block, static_cast<uint32_t>(block.key.fork), page});
      append_block_change(seed, chunk.end_cursor, record, effect.block_index);
      RETURN_IF_ERROR(write_seed("redo_fuzz", fmt::format("{}_{}", name, block.id), seed));
    }
    return {};
  }

  Status write_seed(std::string_view fuzzer_name, const std::string& name, ByteSpan bytes) {
    const filesystem::path path = directory_ / fuzzer_name / name;
    filesystem::create_directories(path.parent_path());
    if (std::ofstream(path, std::ios::binary) << to_text(bytes) << std::flush) return {};
    return make_error(ErrorCode::kIoError, "cannot write path={}", path.string());
  }

  filesystem::path directory_;
  reference::ReferenceReplayer replayer_;
  std::map<std::string, uint64_t> shape_counts_;
};

Status write_seeds(const std::vector<std::string>& segment_paths, const std::string& directory) {
  SeedWriter writer(directory);
  WalChunker chunker({}, {.target_chunk_size = 32 * kKiB});
  for (const std::string& path : segment_paths) {
    std::ostringstream content;
    content << std::ifstream(path, std::ios::binary).rdbuf();
    chunker.append_bytes(to_bytes(content.view()));
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<WalChunk> chunk, chunker.read_chunk());
      if (!chunk) break;
      RETURN_IF_ERROR(writer.add_chunk(*chunk));
    }
  }
  return {};
}

}  // namespace
}  // namespace pagestore::fuzz

int main(int argument_count, char** arguments) {
  CLI::App app("Writes the seed inputs of the fuzzers from WAL segments.");
  std::string output_directory;
  std::vector<std::string> segment_paths;
  app.add_option("--output", output_directory, "Gets one subdirectory for each fuzzer")->required();
  app.add_option("segments", segment_paths, "Consecutive segment files")
      ->required()
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argument_count, arguments);
  const pagestore::Status status = pagestore::fuzz::write_seeds(segment_paths, output_directory);
  if (!status) fmt::print(stderr, "make_fuzz_seeds: {}\n", status.error());
  return status ? 0 : 1;
}
