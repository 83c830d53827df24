#include "tools/bench/wal_export.h"

#include "base/blocking_file.h"
#include "postgres/wal_files.h"
#include "tools/bench/append_pipeline.h"
#include "tools/bench/clock.h"

namespace pagestore::bench {
namespace {

// Writes consecutive chunks of the stream that starts at postgres::make_initial_cursor().
class SegmentWriter {
 public:
  explicit SegmentWriter(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Status write_chunk(const WalChunk& chunk) {
    Lsn lsn = chunk.start_lsn;
    for (ByteSpan bytes = chunk.bytes; !bytes.empty();) {
      const size_t offset = lsn.value % cursor_.segment_size;
      if (offset == 0) {
        const auto name =
            postgres::get_segment_file_name(cursor_.timeline, lsn, cursor_.segment_size);
        ASSIGN_OR_RETURN(file_, BlockingFile::open(directory_ / name, O_WRONLY | O_CREAT | O_EXCL));
        RETURN_IF_ERROR(file_->set_size(cursor_.segment_size));
      }
      const size_t byte_count = std::min(bytes.size(), cursor_.segment_size - offset);
      RETURN_IF_ERROR(file_->write_at(offset, bytes.first(byte_count)));
      bytes = bytes.subspan(byte_count);
      lsn = lsn + byte_count;
    }
    return {};
  }

 private:
  std::filesystem::path directory_;
  postgres::WalCursor cursor_ = postgres::make_initial_cursor();
  std::optional<BlockingFile> file_;
};

Status create_empty_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory.string(),
                      error.message());
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory));
  if (names.empty()) return {};
  return make_error(ErrorCode::kAlreadyExists, "directory {} is not empty", directory.string());
}

}  // namespace

Result<WalExport> export_wal(const Workload& workload, const std::filesystem::path& directory) {
  const DatabaseSpec database = list_databases(workload).front();
  RETURN_IF_ERROR(generator::validate_options(database.compute));
  RETURN_IF_ERROR(create_empty_directory(directory));
  AppendPipeline pipeline(workload, database);
  std::vector<BackgroundJob> jobs;
  pipeline.add_jobs(jobs);
  pipeline.start_jobs();
  const BackgroundPool pool(std::move(jobs), database.compute.partition_count + 1, 1ms);

  SegmentWriter writer(directory);
  WalExport result{.start_lsn = postgres::make_initial_cursor().end_lsn};
  TimePoint preload_end_time;
  for (uint64_t tick_count = 0; tick_count <= pipeline.get_last_tick();) {
    const std::optional<PlannedAppend> planned = pipeline.take_append();
    if (!planned) {
      std::this_thread::sleep_for(1ms);
      continue;
    }
    RETURN_IF_ERROR(writer.write_chunk(planned->append.chunk));
    result.end_lsn = planned->append.end_lsn;
    if (planned->is_preload) {
      result.preload_end_lsn = result.end_lsn;
      preload_end_time = get_current_time();
    } else {
      result.record_count += planned->append.record_count;
      ++tick_count;
    }
  }
  result.elapsed_seconds = to_seconds(get_current_time() - preload_end_time);
  RETURN_IF_ERROR(BlockingFile::open(directory / postgres::get_end_marker_name(result.end_lsn),
                                     O_WRONLY | O_CREAT));
  return result;
}

}  // namespace pagestore::bench
