#include "compute/startup/move_in.h"

#include "client/source_record.h"
#include "protocol/own_timeline.h"

namespace pagestore::compute {
namespace {

namespace fs = std::filesystem;

Result<postgres::ControlFile> read_source_control_file(const fs::path& directory) {
  ASSIGN_OR_RETURN(const Bytes content, read_whole_file(directory / postgres::kControlFilePath));
  return postgres::parse_control_file(content);
}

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

// A table has an empty init fork. init_page is the first page of any other relation's.
Status check_main_fork(const fs::path& path, const std::optional<Buffer>& init_page) {
  const auto initial_value =
      init_page ? postgres::find_sequence_value(load<Page>(init_page->data())) : std::nullopt;
  if (init_page && !initial_value) return {};  // An index has only the rows of its table.
  ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.get_size());
  if (!initial_value && size == 0) return {};
  if (initial_value && size == kPageSize) {
    ASSIGN_OR_RETURN(const Bytes page, read_whole_file(file));
    if (page.size() == kPageSize &&
        postgres::find_sequence_value(load<Page>(page.data())) == initial_value) {
      return {};
    }
  }
  return make_error(
      ErrorCode::kConflict,
      "{} has the data of an unlogged {}, which is not in the WAL. On the source, make "
      "it logged with SET LOGGED, or empty it with TRUNCATE ... RESTART IDENTITY; or "
      "pass --replace-writer to lose that data",
      path.string(), initial_value ? "sequence" : "table");
}

Task<Status> check_no_unlogged_data(const ComputeContext& context, fs::path directory,
                                    postgres::WalCursor log_end) {
  Database& database = context.database;
  CO_ASSIGN_OR_RETURN(auto fork_ids, co_await database.list_fork_ids(
                                         log_end.end_lsn, postgres::ForkScope::kRelations));
  std::erase_if(fork_ids, [](const ForkId& fork_id) { return fork_id.fork != Fork::kInit; });
  for (const ForkId& fork_id : fork_ids) {
    CO_ASSIGN_OR_RETURN(const ForkSize size, co_await database.get_size(fork_id, log_end.end_lsn));
    if (!size.exists) continue;
    std::optional<Buffer> init_page;
    if (size.block_count != 0) {
      CO_ASSIGN_OR_RETURN(PageData page,
                          co_await database.get_page(make_page_key(fork_id, 0), log_end.end_lsn));
      init_page = std::move(page.bytes);
    }
    const fs::path path = directory / postgres::get_segment_path({{fork_id.relation, Fork::kMain}},
                                                                 log_end.major_version);
    CO_RETURN_IF_ERROR(
        co_await run_offloaded(context.runtime, std::bind_front(check_main_fork, path, init_page)));
  }
  co_return {};
}

}  // namespace

MoveIn get_move_in(const ComputeContext& context, const ComputeFiles& files,
                   const WalPosition& position, const postgres::WalCursor& log_end) {
  const DatabaseRoute& route = context.database.get_route();
  if (is_own_timeline(context.options.cluster_uuid, route.database_id, log_end.timeline))
    return MoveIn::kNone;
  const SourceState source = route.import_state->source;
  if (source == SourceState::kPresent || has_source_mark(files, position.active_writer_epoch) ||
      (shows_source_in_log(route) && log_end.end_lsn > route.branch_lsn)) {
    return MoveIn::kPending;
  }
  // Every compute since release 0.4.0 has saved its server record.
  if (source != SourceState::kUnrecorded || files.version != 0) return MoveIn::kNone;
  // The option states that there is a source, unless it remains from a move-in before a recovery.
  return context.options.source_directory && !follows_unused_timeline(log_end.timeline)
             ? MoveIn::kPending
             : MoveIn::kUndecided;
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
  CO_ASSIGN_OR_RETURN(const auto control, co_await context.host.read_control(log_end.end_lsn));
  Status status = co_await run_offloaded(context.runtime, [=]() -> Status {
    ASSIGN_OR_RETURN(const postgres::ControlFile source, read_source_control_file(directory));
    return check_control_file(source, log_end, control.checkpoint);
  });
  if (status) status = co_await check_no_unlogged_data(context, directory, log_end);
  if (status) co_return {};
  co_return wrap_error(status.error(), "database '{}' cannot replace --source-directory={}: {}",
                       name, directory.string(), status.error().message);
}

Task<Status> check_source_is_unchanged(const ComputeContext& context, Lsn checkpoint_lsn) {
  if (!context.options.source_directory) {
    if (context.options.replaces_other_writer) co_return {};
    co_return make_error(
        ErrorCode::kConflict,
        "database '{}' follows a source, which can have run since an unfinished start of a compute "
        "at lsn={}. Pass its data directory as --source-directory again. If the source is lost, "
        "pass --replace-writer",
        context.database.get_route().name, checkpoint_lsn);
  }
  const fs::path directory = *context.options.source_directory;
  CO_ASSIGN_OR_RETURN(const postgres::ControlFile source,
                      co_await run_offloaded(context.runtime,
                                             std::bind_front(read_source_control_file, directory)));
  if (source.is_shut_down && source.checkpoint_lsn == checkpoint_lsn) co_return {};
  co_return make_error(
      ErrorCode::kConflict,
      "database '{}' cannot replace --source-directory={}: that server has run since its shutdown "
      "checkpoint at lsn={}, where an unfinished start of a compute has left its timeline. Import "
      "it again, or pass --replace-writer instead to lose its later commits",
      context.database.get_route().name, directory.string(), checkpoint_lsn);
}

}  // namespace pagestore::compute
