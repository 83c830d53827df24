#include "compute/startup/move_in.h"

#include "client/source_record.h"
#include "protocol/own_timeline.h"

namespace pagestore::compute {
namespace {

namespace fs = std::filesystem;

Status check_control_file(const postgres::ControlFile& source, const postgres::WalCursor& log_end,
                          const postgres::Checkpoint& last_checkpoint) {
  if (source.system_identifier != log_end.system_identifier) {
    return make_error(ErrorCode::kConflict, "it has system_identifier={}, and the database has {}",
                      source.system_identifier, log_end.system_identifier);
  }
  if (!source.is_shut_down) {
    return make_error(ErrorCode::kConflict,
                      "its pg_control is not that of a primary that has shut down cleanly");
  }
  if (source.checkpoint_lsn >= log_end.end_lsn) {
    return make_error(ErrorCode::kConflict,
                      "the log ends at lsn={} without that server's shutdown checkpoint at lsn={}, "
                      "so it can lack commits; append the source's pg_wal with `wal append`",
                      log_end.end_lsn, source.checkpoint_lsn);
  }
  // Two histories can have a shutdown checkpoint at one LSN.
  const auto get_identity = [](const postgres::Checkpoint& checkpoint) {
    return std::tuple(checkpoint.redo_lsn, checkpoint.timeline, checkpoint.unix_time,
                      checkpoint.next_transaction_id);
  };
  if (source.checkpoint_lsn == log_end.last_record_lsn &&
      get_identity(source.checkpoint) == get_identity(last_checkpoint)) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "its shutdown checkpoint at lsn={} on timeline={} is not the log's last record, "
      "at lsn={} on timeline={}, so it is outdated or of another history",
      source.checkpoint_lsn, source.checkpoint.timeline, log_end.last_record_lsn, log_end.timeline);
}

}  // namespace

MoveIn get_move_in(const ComputeContext& context, const ComputeFiles& files,
                   const WalPosition& position, uint32_t timeline) {
  const DatabaseRoute& route = context.database.get_route();
  if (is_own_timeline(context.options.cluster_uuid, route.database_id, timeline))
    return MoveIn::kNone;
  const SourceState source = route.import_state->source;
  if (source == SourceState::kPresent || has_source_mark(files, position.active_writer_epoch))
    return MoveIn::kPending;
  // Every compute since release 0.4.0 has saved its server record.
  return source == SourceState::kUnrecorded && files.version == 0 ? MoveIn::kUndecided
                                                                  : MoveIn::kNone;
}

Task<Status> check_source_directory(const ComputeContext& context, postgres::WalCursor log_end) {
  if (context.options.replaces_other_writer) co_return {};
  const std::string name = context.database.get_route().name;
  if (!context.options.source_directory) {
    co_return make_error(
        ErrorCode::kConflict,
        "database '{}' follows a source, which can have commits after the log's end at lsn={}. "
        "Shut "
        "the source down cleanly, and pass its data directory as --source-directory. If the source "
        "is lost, pass --replace-writer. For a copy, use a branch",
        name, log_end.end_lsn);
  }
  const fs::path directory = *context.options.source_directory;
  CO_ASSIGN_OR_RETURN(const auto checkpoint,
                      co_await context.host.read_checkpoint(log_end.end_lsn));
  const Status status = co_await run_offloaded(context.runtime, [=]() -> Status {
    ASSIGN_OR_RETURN(const Bytes content, read_whole_file(directory / postgres::kControlFilePath));
    ASSIGN_OR_RETURN(const postgres::ControlFile source, postgres::parse_control_file(content));
    return check_control_file(source, log_end, checkpoint);
  });
  if (status) co_return {};
  co_return wrap_error(status.error(), "database '{}' cannot replace --source-directory={}: {}",
                       name, directory.string(), status.error().message);
}

}  // namespace pagestore::compute
