// redo_speed: turns WAL into pages on one core, with the cluster's components. See README.md.
#include <absl/container/node_hash_map.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <nlohmann/json.hpp>

#include "postgres/free_space_map.h"
#include "router/router.h"
#include "storage/storage_options.h"
#include "storage/version/memory_layer.h"
#include "tools/reference/reference_files.h"
#include "wal_source/segment_reader.h"

namespace pagestore::reference {
namespace {

using storage::MemoryLayer;

// Adds the CPU time of its lifetime to seconds.
class StageTimer {
 public:
  explicit StageTimer(double& seconds) : seconds_(seconds) {}
  StageTimer(const StageTimer&) = delete;
  ~StageTimer() { seconds_ += static_cast<double>(std::clock() - start_time_) / CLOCKS_PER_SEC; }

 private:
  double& seconds_;
  std::clock_t start_time_ = std::clock();
};

class RedoPipeline {
 public:
  Result<postgres::WalCursor> load_base_backup(const std::string& directory) {
    ASSIGN_OR_RETURN(const postgres::WalCursor cursor, import_base_backup(files_, directory));
    for (const ForkId& fork_id : files_.list_forks(postgres::ForkScope::kRelationsAndState)) {
      for (BlockNumber block = 0; block < files_.get_fork_size(fork_id); ++block) {
        const PageKey key = make_page_key(fork_id, block);
        ASSIGN_OR_RETURN(values_[key].page, files_.get_page(key));
        values_[key].is_imported = true;
      }
    }
    router_.set_targets(std::array{HashRange{}});
    return cursor;
  }

  Status replay_wal(wal_source::SegmentReader& reader) {
    while (true) {
      auto layer = std::make_unique<MemoryLayer>(LogPosition{});
      ASSIGN_OR_RETURN(const bool has_more_wal, fill_layer(reader, *layer));
      const StageTimer timer(seconds_["redo"]);
      RETURN_IF_ERROR(replay_layer(*layer));
      layer.reset();
      if (!has_more_wal) return {};
    }
  }

  Status write_forks(const std::string& directory, uint16_t major_version) {
    ASSIGN_OR_RETURN(const auto writer,
                     postgres::DataDirectoryWriter::create(directory, major_version));
    for (const auto& [key, value] : values_) {
      if (value.page) files_.import_page(key, *value.page);
      if (!value.size.exists) continue;
      const BlockNumber block_count = files_.get_fork_size(key.get_fork_id()).value_or(0);
      files_.import_fork_size(key.get_fork_id(), std::max(block_count, value.size.block_count));
    }
    RETURN_IF_ERROR(export_forks(files_, writer));
    return {};
  }

  [[nodiscard]] nlohmann::json make_report() const {
    return {{"record_count", record_count_}, {"cpu_seconds", seconds_}};
  }

 private:
  // Returns false at the end of the WAL.
  Result<bool> fill_layer(wal_source::SegmentReader& reader, MemoryLayer& layer) {
    while (layer.get_byte_count() < options_.flush_threshold_bytes) {
      std::optional<StageTimer> timer(seconds_["read_and_validate"]);
      ASSIGN_OR_RETURN(const auto chunk, reader.read_chunk());
      if (!chunk) return false;
      record_count_ += chunk->record_count;
      timer.emplace(seconds_["route"]);
      RETURN_IF_ERROR(
          router_.add_entry({.start_cursor = chunk->start_cursor,
                             .body = AppendEntry{.content = WalChunk{.bytes = chunk->bytes}}}));
      const Buffer pieces = router_.take_batches().front().pieces;
      timer.emplace(seconds_["insert"]);
      RETURN_IF_ERROR(insert_pieces(pieces, layer));
    }
    return true;
  }

  Status insert_pieces(ByteSpan bytes, MemoryLayer& layer) {
    constexpr size_t kPrefetchDistance = 12;
    parsed_pieces_.clear();
    for (PieceReader reader(bytes); !reader.is_at_end();) {
      auto& [piece, key_hash] = parsed_pieces_.emplace_back();
      RETURN_IF_ERROR(reader.read(piece));
      if (is_barrier(piece.kind)) {
        return make_error(ErrorCode::kInvalidWal, "{} at lsn={} is not supported", piece.kind,
                          piece.lsn);
      }
      key_hash = storage::compute_key_hash(piece.key);
    }
    for (size_t index = 0; index < parsed_pieces_.size(); ++index) {
      layer.prefetch_key(
          parsed_pieces_[std::min(index + kPrefetchDistance, parsed_pieces_.size() - 1)].second);
      layer.add_piece(parsed_pieces_[index].first, parsed_pieces_[index].second);
    }
    return {};
  }

  // Replays every changed page, as a flush would if it wrote an image of each.
  Status replay_layer(MemoryLayer& layer) {
    layer.freeze();
    MemoryLayer::Cursor cursor(layer, kDefaultStripeSizePages);
    std::vector<Piece> pieces;
    std::vector<Buffer> buffers;
    for (storage::KeyedPiece item; cursor.read(item, buffers);) {
      if (item.piece.kind == PieceKind::kFsmCandidate) continue;
      if (!pieces.empty() &&
          (pieces.front().key != item.piece.key || pieces.size() == options_.image_delta_count)) {
        RETURN_IF_ERROR(replay_page(pieces));
        pieces.clear();
      }
      pieces.push_back(item.piece);
    }
    return pieces.empty() ? Status() : replay_page(pieces);
  }

  Status replay_page(std::span<const Piece> pieces) {
    const PageKey& key = pieces.front().key;
    Value& value = values_[key];
    RETURN_IF_ERROR(apply_pieces(pieces, value));
    seal_value(value);
    if (const auto update = std::exchange(value.fsm_update, std::nullopt)) {
      Value& leaf = values_[{key.relation, Fork::kFsm, postgres::get_fsm_leaf_block(key.block)}];
      postgres::set_fsm_leaf_slot(leaf.page ? *leaf.page : leaf.page.emplace(), key.block,
                                  update->value);
    }
    return {};
  }

  const StorageOptions options_;
  ReferenceReplayer files_;  // Only reads and writes the relation files.
  Router router_{kDefaultStripeSizePages};
  absl::node_hash_map<PageKey, Value> values_;
  std::vector<std::pair<Piece, uint64_t>> parsed_pieces_;  // With their key hashes.
  size_t record_count_ = 0;
  std::map<std::string, double> seconds_;
};

struct Arguments {
  std::string base_backup_directory;
  std::string wal_directory;
  std::string lsn;
  std::string output_directory;
};

Result<nlohmann::json> run_pipeline(const Arguments& arguments) {
  RedoPipeline pipeline;
  ASSIGN_OR_RETURN(const Lsn lsn, arguments.lsn.empty() ? kMaxLsn : parse_lsn(arguments.lsn));
  ASSIGN_OR_RETURN(const auto cursor, pipeline.load_base_backup(arguments.base_backup_directory));
  ASSIGN_OR_RETURN(auto reader, wal_source::SegmentReader::open(arguments.wal_directory, cursor,
                                                                {.chunker = {.until_lsn = lsn}}));
  RETURN_IF_ERROR(pipeline.replay_wal(reader));
  if (!arguments.output_directory.empty()) {
    RETURN_IF_ERROR(pipeline.write_forks(arguments.output_directory, cursor.major_version));
  }
  return pipeline.make_report();
}

}  // namespace
}  // namespace pagestore::reference

int main(int argc, char** argv) {
  pagestore::reference::Arguments arguments;
  CLI::App app("Measures the CPU time of each stage from WAL files to pages, on one core.");
  app.add_option("--base-backup", arguments.base_backup_directory, "Plain-format pg_basebackup")
      ->required();
  app.add_option("--wal-directory", arguments.wal_directory, "WAL segment files")->required();
  app.add_option("--lsn", arguments.lsn, "Apply records that end at or below it (default: all)");
  app.add_option("--output-directory", arguments.output_directory,
                 "New directory for the relation files");
  CLI11_PARSE(app, argc, argv);
  const auto report = pagestore::reference::run_pipeline(arguments);
  if (!report) {
    fmt::print(stderr, "redo_speed: {}\n", report.error());
    return 1;
  }
  fmt::print("{}\n", report->dump());
  return 0;
}
