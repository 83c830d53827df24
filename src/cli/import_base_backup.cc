#include "cli/import_base_backup.h"

#include "cli/append_pipeline.h"
#include "cli/progress.h"
#include "cli/stop_signal.h"
#include "client/source_record.h"
#include "postgres/state/backup_slru_check.h"
#include "postgres/state/backup_state.h"
#include "postgres/state/tablespace_check.h"
#include "postgres/timestamp.h"
#include "wal_source/backup_wal.h"
#include "wal_source/server_backup.h"
#include "wal_source/wal_receiver.h"

namespace pagestore {
namespace {

constexpr size_t kTargetChunkSize = kMiB;
constexpr size_t kMaxSizesPerChunk = 16384;

Status check_stop_request() {
  if (!is_stop_requested()) return {};
  return make_error(ErrorCode::kUnavailable, "the import was interrupted by a signal");
}

// Returns a chunk without runs at the end of the backup.
template <typename Reader>
Result<ImportChunk> read_page_chunk(Reader& reader, Lsn lsn) {
  ImportChunk chunk{.lsn = lsn};
  for (size_t size = 0; size < kTargetChunkSize;) {
    ASSIGN_OR_RETURN(auto run, reader.read_run((kTargetChunkSize - size) / kPageSize));
    if (!run) break;
    size += run->pages.size();
    chunk.runs.push_back({run->first_key, std::move(run->pages)});
  }
  return chunk;
}

Task<Status> import_sizes(AppendPipeline& pipeline, Lsn lsn,
                          std::span<const postgres::BaseBackupReader::ForkLength> forks) {
  while (!forks.empty()) {
    ImportChunk chunk{.lsn = lsn};
    for (const auto& fork : forks.first(std::min(forks.size(), kMaxSizesPerChunk))) {
      chunk.sizes.push_back({fork.fork_id, fork.block_count});
    }
    forks = forks.subspan(chunk.sizes.size());
    CO_RETURN_IF_ERROR(co_await pipeline.append(std::move(chunk), [] {}));
  }
  co_return {};
}

template <typename Reader>
Task<Status> import_pages(Runtime& runtime, AppendPipeline& pipeline, ProgressReporter& progress,
                          Lsn lsn, std::shared_ptr<Reader> reader) {
  const auto start_read = [&] {
    return run_offloaded(runtime, [reader, lsn] { return read_page_chunk(*reader, lsn); });
  };
  for (auto next_chunk = start_read();;) {
    CO_ASSIGN_OR_RETURN(ImportChunk chunk, co_await next_chunk);
    CO_RETURN_IF_ERROR(check_stop_request());
    if (chunk.runs.empty()) co_return {};
    next_chunk = start_read();
    size_t size = 0;
    for (const ImportChunk::PageRun& run : chunk.runs) size += run.pages.size();
    CO_RETURN_IF_ERROR(co_await pipeline.append(
        std::move(chunk), [&progress, size] { progress.add_completed(size); }));
  }
}

// `restore --time` may refuse a time just after those of pg_control, but none after the import.
Task<> wait_until_time_is_restorable(Runtime& runtime, postgres::ControlFile file) {
  const int64_t update_time = std::max(file.checkpoint.unix_time, file.unix_time);
  constexpr int64_t kMaxWaitMs = postgres::kMaxCheckpointTimeError / 1ms;
  const auto age_ms =
      static_cast<int64_t>(runtime.get_unix_time_ms() - 1000 * static_cast<uint64_t>(update_time));
  co_await sleep_for(runtime, (kMaxWaitMs - std::clamp<int64_t>(age_ms, 0, kMaxWaitMs)) * 1ms);
}

// pg_control is copied last, so it can have a later checkpoint than the backup's start. A standby
// also overwrites the next transaction ID of its checkpoint.
bool has_start_checkpoint(const postgres::BaseBackupReader& reader) {
  const postgres::ControlFile& file = reader.get_control_file();
  return file.checkpoint.redo_lsn == reader.get_label().start_lsn && !file.is_in_archive_recovery;
}

Status check_slru_pages(const postgres::BaseBackupReader& reader,
                        const std::optional<wal_source::BackupWal>& wal) {
  const postgres::ControlFile& control_file = reader.get_control_file();
  const bool has_record = wal && wal->start_checkpoint;
  // Then the validation makes the check; see StoredSlruCheck.
  if (!wal || (!has_record && !has_start_checkpoint(reader))) return {};
  const postgres::Checkpoint checkpoint =
      has_record ? *wal->start_checkpoint : control_file.checkpoint;
  return postgres::check_current_slru_pages(reader.get_directory(), checkpoint, wal->end_checkpoint,
                                            control_file.parameters.tracks_commit_timestamps != 0);
}

// Reads the server's WAL only as far as pg_control does not suffice.
Status check_streamed_slru_pages(const postgres::BaseBackupReader& reader,
                                 const std::string& conninfo) {
  wal_source::BackupWal wal{.end_checkpoint = reader.get_control_file().checkpoint};
  if (!has_start_checkpoint(reader)) {
    ASSIGN_OR_RETURN(wal.start_checkpoint,
                     wal_source::receive_start_checkpoint(conninfo, reader, check_stop_request));
  }
  if (check_slru_pages(reader, wal)) return {};
  ASSIGN_OR_RETURN(wal.end_checkpoint,
                   wal_source::receive_end_checkpoint(conninfo, reader, check_stop_request));
  return check_slru_pages(reader, wal);
}

Task<Status> import_tablespace_check(Runtime& runtime, AppendPipeline& pipeline,
                                     OpenedBackup backup) {
  CO_ASSIGN_OR_RETURN(const auto tablespaces, co_await run_offloaded(runtime, [backup] {
                        return wal_source::check_missing_tablespaces(*backup.reader,
                                                                     backup.has_wal);
                      }));
  for (auto& [key, pages] : postgres::make_tablespace_check_pages(tablespaces)) {
    ImportChunk chunk{.lsn = backup.reader->get_cursor().end_lsn};
    chunk.sizes.push_back({key.get_fork_id(), static_cast<BlockNumber>(pages.size() / kPageSize)});
    chunk.runs.push_back({key, std::move(pages)});
    CO_RETURN_IF_ERROR(co_await pipeline.append(std::move(chunk), [] {}));
  }
  co_return {};
}

}  // namespace

Result<OpenedBackup> open_base_backup(const std::filesystem::path& directory,
                                      bool requires_manifest) {
  ASSIGN_OR_RETURN(auto reader, wal_source::open_backup_directory(directory, check_stop_request));
  ASSIGN_OR_RETURN(const auto wal, wal_source::verify_backup_wal(reader));
  if (wal && !reader.has_manifest()) reader.set_consistent_lsn(wal->end_lsn);
  if (wal) reader.omit_gap_markers();
  RETURN_IF_ERROR(check_slru_pages(reader, wal));
  // Last, so that the error does not suggest --assume-complete for a backup with a known defect.
  if (requires_manifest && !reader.has_manifest()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has no backup_manifest, so a missing or shortened relation file would "
                      "lose rows undetected; put the backup's manifest there, or run pg_basebackup "
                      "without --no-manifest, or use --source. If the tool that has made the "
                      "backup has verified every file, state that with --assume-complete",
                      directory.string());
  }
  return OpenedBackup{std::make_shared<postgres::BaseBackupReader>(std::move(reader)),
                      wal.has_value()};
}

Task<Status> import_base_backup(Runtime& runtime, Client& client, Database& database,
                                OpenedBackup backup) {
  const postgres::BaseBackupReader& reader = *backup.reader;
  ProgressReporter state_progress("Importing state", ProgressReporter::Unit::kBytes);
  ProgressReporter progress("Importing", ProgressReporter::Unit::kBytes, reader.get_page_bytes());
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Writer> writer, co_await database.open_writer());
  if (backup.has_source)
    CO_RETURN_IF_ERROR(co_await record_source(client, database, writer->get_epoch()));
  AppendPipeline pipeline(runtime, *writer);
  const Lsn lsn = reader.get_cursor().end_lsn;
  const bool is_streamed = reader.is_streaming();
  if (is_streamed) {  // The other files are complete only after the last page.
    CO_RETURN_IF_ERROR(co_await import_pages(runtime, pipeline, progress, lsn, backup.reader));
    CO_RETURN_IF_ERROR(co_await run_offloaded(
        runtime, [backup] { return check_streamed_slru_pages(*backup.reader, backup.conninfo); }));
  }
  const postgres::WalCursor cursor = reader.get_cursor();
  CO_ASSIGN_OR_RETURN(auto opened_state,
                      postgres::BackupStateReader::open(reader, backup.has_source));
  const auto state_reader = std::make_shared<postgres::BackupStateReader>(std::move(opened_state));
  CO_RETURN_IF_ERROR(co_await import_pages(runtime, pipeline, state_progress, lsn, state_reader));
  const auto state_forks = state_reader->list_forks();
  CO_RETURN_IF_ERROR(co_await import_sizes(pipeline, lsn, state_forks));
  CO_RETURN_IF_ERROR(co_await import_sizes(pipeline, lsn, reader.get_forks()));
  CO_RETURN_IF_ERROR(co_await import_pages(runtime, pipeline, progress, lsn, backup.reader));
  // Only a stream, or the manifest of a plain backup, proves that every tablespace is present.
  if (!is_streamed && (reader.has_tablespace_map() || !reader.has_manifest() ||
                       !reader.get_uncopied_tablespace_oids().empty())) {
    CO_RETURN_IF_ERROR(co_await import_tablespace_check(runtime, pipeline, backup));
  }
  CO_RETURN_IF_ERROR(co_await run_offloaded(runtime, [backup, is_streamed]() -> Status {
    if (is_streamed) {
      return wal_source::check_streamed_invalid_pages(backup.conninfo, *backup.reader,
                                                      check_stop_request);
    }
    return wal_source::check_invalid_pages(*backup.reader, backup.has_wal);
  }));
  CO_RETURN_IF_ERROR(co_await pipeline.append(ImportEnd{cursor}, [] {}));
  CO_RETURN_IF_ERROR(co_await pipeline.wait_until_idle());
  co_await wait_until_time_is_restorable(runtime, reader.get_control_file());
  co_return {};
}

Task<Status> import_from_server(Runtime& runtime, Client& client, Database& database,
                                std::string conninfo) {
  wal_source::BackupSlot slot(conninfo, wal_source::make_slot_name(database.get_route().name));
  CO_RETURN_IF_ERROR(slot.create_slot());
  auto reader = co_await run_offloaded(runtime, [conninfo] {
    return wal_source::start_server_backup(conninfo, check_stop_request);
  });
  Status status = reader.map([](const auto& /*value*/) {});
  if (status) {
    status = co_await import_base_backup(
        runtime, client, database,
        {.reader = std::make_shared<postgres::BaseBackupReader>(std::move(*reader)),
         .conninfo = conninfo});
  }
  if (!status) slot.drop_created_slot();
  co_return status;
}

}  // namespace pagestore
