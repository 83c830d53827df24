#include <nlohmann/json.hpp>

#include "cli/append_pipeline.h"
#include "cli/branch_guard.h"
#include "cli/database_command.h"
#include "cli/log_ancestry.h"
#include "cli/progress.h"
#include "cli/validation_report.h"
#include "client/source_record.h"
#include "wal_source/proven_wal_reader.h"

namespace pagestore {
namespace {

using wal_source::ProvenWalReader;
using Chunks = std::vector<postgres::WalChunk>;

// Returns the next chunks, or none at the end. An error follows the chunks before it.
Result<Chunks> read_chunks(ProvenWalReader& reader) {
  // The reader is idle between two calls, while two threads wake each other.
  constexpr size_t kMaxChunkCount = 16;
  Chunks chunks;
  while (chunks.size() < kMaxChunkCount &&
         (chunks.empty() || chunks.back().bytes.size() < 16 * kMiB)) {
    auto chunk = reader.read_chunk();
    if (!chunk && chunks.empty()) return Failure(std::move(chunk.error()));
    if (!chunk || !chunk->has_value()) break;
    chunks.push_back(std::move(**chunk));
  }
  return chunks;
}

Future<Result<Chunks>> start_read(Runtime& runtime, std::shared_ptr<ProvenWalReader> reader) {
  return run_offloaded(runtime, [reader = std::move(reader)] { return read_chunks(*reader); });
}

class WalAppendCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_required_option("--wal-directory", "DIR", directory_,
                                  "A WAL archive or a pg_wal directory");
    arguments.add_option(
        "--until-lsn", "LSN", until_lsn_,
        "Append the records that end at or below LSN, which the source has written to DIR. "
        "The pg_wal of a cleanly stopped primary needs no option");
    arguments.add_flag("--complete-segments", has_complete_segments_,
                       "DIR is an archive: append up to the end of its last segment");
    arguments.add_option("--timeline", "N", timeline_,
                         "Follow the history of this timeline. Needed to leave the log's timeline, "
                         "unless DIR is a server's pg_wal");
    arguments.add_check([this]() -> Status {
      if (!until_lsn_ || !has_complete_segments_) return {};
      return make_error(ErrorCode::kInvalidArgument,
                        "--until-lsn and --complete-segments are mutually exclusive");
    });
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    CO_ASSIGN_OR_RETURN(auto opened_reader, co_await open_reader(database));
    const auto reader = std::make_shared<ProvenWalReader>(std::move(opened_reader));
    Status result = co_await append_new_records(context, database, reader);
    if (result && reader->is_behind_cursor()) {
      result = co_await check_log_ancestry(context, database, *reader);
    }
    if (result) result = co_await wait_for_validation(context.runtime, database);
    if (!result) {
      co_return wrap_error(result.error(), "{}; appended {} records, acknowledged up to {}",
                           result.error().message, record_count_, end_lsn_);
    }
    print_summary(context.options);
    co_return {};
  }

 private:
  // Starts at the present end of the log.
  Task<Result<ProvenWalReader>> open_reader(Database& database) {
    CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
    if (position.is_importing) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "WAL cannot follow the unfinished import of the base backup");
    }
    end_lsn_ = position.cursor.end_lsn;
    co_return ProvenWalReader::open(directory_, position.cursor,
                                    {.until_lsn = until_lsn_,
                                     .has_complete_segments = has_complete_segments_,
                                     .timeline = timeline_,
                                     .pending_backup = position.pending_backup,
                                     .earlier_record = position.last_timed_record});
  }

  // Only a directory with a valid record that the log lacks fences the current writer.
  Task<Status> append_new_records(ClientContext& context, Database& database,
                                  std::shared_ptr<ProvenWalReader> reader) {
    Runtime& runtime = context.runtime;
    Result<Chunks> chunks;
    while (true) {
      chunks = co_await start_read(runtime, reader);
      CO_RETURN_IF_ERROR(chunks);
      if (chunks->empty()) co_return {};
      CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
      if (log.cursor.end_lsn < chunks->back().end_cursor.end_lsn) break;
      CO_ASSIGN_OR_RETURN(*reader, co_await open_reader(database));
    }
    CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
    if (const auto refusal = make_branch_refusal(database, position.cursor);
        refusal && !has_database_id() &&
        postgres::find_timeline(reader->get_history(), position.cursor.end_lsn) ==
            position.cursor.timeline) {
      CO_RETURN_IF_ERROR(co_await check_branch_origin(context.client, database, *refusal));
    }
    CO_ASSIGN_OR_RETURN(const auto writer, co_await database.open_writer());
    if (position.cursor.consistent_lsn != Lsn{})  // No compute runs without a base backup.
      CO_RETURN_IF_ERROR(co_await record_source(context.client, database, writer->get_epoch()));
    if (writer->get_initial_cursor().end_lsn != end_lsn_) {
      CO_ASSIGN_OR_RETURN(*reader, co_await open_reader(database));
      chunks = co_await start_read(runtime, reader);
    }
    co_return co_await append_chunks(runtime, *writer, reader, std::move(chunks));
  }

  // Starts with chunks, which have already been read. Returns a read error only after everything
  // before it has been acknowledged.
  Task<Status> append_chunks(Runtime& runtime, Writer& writer,
                             std::shared_ptr<ProvenWalReader> reader, Result<Chunks> chunks) {
    Lsn progress_lsn = reader->get_start_lsn();
    ProgressReporter progress("Appending", ProgressReporter::Unit::kBytes,
                              std::max(reader->get_end_lsn(), progress_lsn) - progress_lsn);
    AppendPipeline pipeline(runtime, writer);
    while (chunks && !chunks->empty() && pipeline.get_status()) {
      auto next_chunks = start_read(runtime, reader);
      for (const postgres::WalChunk& chunk : *chunks) {
        const auto count_chunk = [&, end_lsn = chunk.end_cursor.end_lsn,
                                  record_count = chunk.record_count] {
          progress.add_completed(end_lsn - std::exchange(progress_lsn, end_lsn));
          record_count_ += record_count;
          end_lsn_ = end_lsn;
        };
        std::ignore = co_await pipeline.append(make_append_content(chunk), count_chunk);
      }
      chunks = co_await next_chunks;
    }
    CO_RETURN_IF_ERROR(co_await pipeline.wait_until_idle());
    CO_RETURN_IF_ERROR(chunks);
    co_return {};
  }

  void print_summary(const GlobalOptions& options) const {
    options.print_result(
        {{"end_lsn", to_string(end_lsn_)}, {"record_count", record_count_}},
        fmt::format("Appended {} records; the log ends at {}", record_count_, end_lsn_));
  }

  std::string directory_;
  std::optional<Lsn> until_lsn_;
  bool has_complete_segments_ = false;
  std::optional<uint32_t> timeline_;

  Lsn end_lsn_;
  uint64_t record_count_ = 0;
};

const CommandRegistration<WalAppendCommand> kRegistration(
    "wal append", "Append PostgreSQL WAL segment files, starting at the end of the log");

}  // namespace
}  // namespace pagestore
