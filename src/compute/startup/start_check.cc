#include "compute/startup/start_check.h"

#include "base/parse_number.h"
#include "compute/archive_mode.h"
#include "compute/files/mounted_directory.h"
#include "compute/files/path_rules.h"
#include "compute/postgres_command.h"
#include "compute/startup/hba_check.h"
#include "compute/startup/listener_check.h"
#include "compute/startup/move_in.h"
#include "compute/wal/received_wal.h"
#include "postgres/state/detached_configuration.h"
#include "postgres/state/restored_settings.h"
#include "postgres/version_layouts.h"

namespace pagestore::compute {
namespace {

Result<std::string> read_setting(const ChildProcess& process, const fuse::FileOwner& owner) {
  Result<std::string> output = process.wait_for_output();
  if (output) return output;
  return make_error(ErrorCode::kInvalidArgument, "PostgreSQL cannot start as user_id={}: {}",
                    owner.user_id, output.error().message);
}

// PostgreSQL checks these only after it has begun to start.
Status check_state_settings(const postgres::SettingValues& values, const ComputeFiles& saved,
                            size_t prepared_count) {
  const auto slot_count = static_cast<size_t>(std::ranges::count_if(
      saved.files, [](const auto& file) { return file.path.starts_with(kSlotDirectory); }));
  const std::string& wal_level = values.at("wal_level");
  if (wal_level == "minimal" || (slot_count > 0 && wal_level != "logical")) {
    return make_error(ErrorCode::kInvalidArgument, "wal_level={} is too low: {}", wal_level,
                      slot_count > 0 ? "the database has a logical replication slot"
                                     : "the log needs replica or logical");
  }
  for (const auto& [name, used_count] : {std::pair("max_replication_slots", slot_count),
                                         std::pair("max_prepared_transactions", prepared_count)}) {
    if (parse_number<size_t>(values.at(name)).value_or(0) >= used_count) continue;
    return make_error(ErrorCode::kInvalidArgument, "{}={} is too low: the database has {}", name,
                      values.at(name), used_count);
  }
  return {};
}

// The source's applications would otherwise continue with other settings and access rules.
Status check_source_configuration(const std::filesystem::path& config_file,
                                  const std::string& mount_point) {
  // The paths are compared as text, because this thread serves the mount.
  const auto default_file = std::filesystem::absolute(mount_point) / "postgresql.conf";
  if (config_file.lexically_normal() != default_file.lexically_normal()) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the import has no postgresql.conf of its source, which had another config_file "
      "than that of its data directory, as on Debian. Give every compute and replica the source's "
      "files with `-- -c config_file=FILE`, or FILE=/dev/null for the defaults");
}

}  // namespace

Task<Result<CheckedStart>> check_database_and_program(const ComputeContext& context) {
  Database& database = context.database;
  const fuse::FileOwner& owner = context.options.owner;
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
  if (position.cursor.end_lsn == Lsn{} || position.pending_backup) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "database '{}' has no consistent PostgreSQL cluster; create it with "
                         "--initdb, or import a base backup and append its WAL",
                         database.get_route().name);
  }
  CO_ASSIGN_OR_RETURN(
      const std::string program,
      find_postgres_program(context.options.bin_directory, position.cursor.major_version));
  std::vector<std::string> command = make_postgres_command(program, context.options);
  command.insert(command.end(), {"-c", "config_file=/dev/null"});
  CO_ASSIGN_OR_RETURN(const ChildProcess option_check, start_setting_query(command, "port", owner));
  CO_RETURN_IF_ERROR(co_await context.host.read_control(position.cursor.end_lsn));
  CO_RETURN_IF_ERROR(read_setting(option_check, owner));
  if (context.options.is_read_only) co_return CheckedStart{program, false};
  CO_ASSIGN_OR_RETURN(const auto writers, co_await database.announce_compute(0));
  // open_first_writer refuses a connected follower.
  if (writers.has_other_writer) co_return CheckedStart{program, true};
  CO_ASSIGN_OR_RETURN(const ComputeFiles files, co_await database.get_compute_files());
  if (get_move_in(context, files, position, position.cursor) != MoveIn::kPending)
    co_return CheckedStart{program, writers.has_predecessor};
  CO_RETURN_IF_ERROR(co_await check_source_directory(context, position.cursor));
  co_return CheckedStart{program, true};
}

Task<Status> check_configuration(const ComputeContext& context,
                                 const CacheDirectory& cache_directory,
                                 std::vector<std::string> command) {
  CO_ASSIGN_OR_RETURN(const CacheFiles files,
                      co_await cache_directory.create_files(context.runtime));
  CO_ASSIGN_OR_RETURN(const LogStatus log_status, co_await context.database.get_log_status());
  const postgres::WalCursor& cursor = log_status.cursor;
  CO_ASSIGN_OR_RETURN(const auto writer,
                      postgres::DataDirectoryWriter::create_private(
                          cache_directory.get_startup_path(), cursor.major_version));
  const postgres::RestorePoint point{cursor.end_lsn, cursor.timeline, std::time(nullptr), true};
  CO_ASSIGN_OR_RETURN(const StartupState state,
                      co_await context.host.restore_state(writer, cursor.end_lsn, point));
  std::error_code error;
  const auto prepared_count = static_cast<size_t>(std::distance(
      std::filesystem::directory_iterator(writer.get_directory() / "pg_twophase", error), {}));
  CO_ASSIGN_OR_RETURN(const bool lacks_main_file,
                      postgres::lacks_main_file_of_source(writer.get_directory()));
  CO_RETURN_IF_ERROR(write_hba_check_directory(writer, state.control_file));
  std::vector<ChildProcess> queries;  // Their destructors block, so the mount must end first.
  ReceivedWal wal(context.runtime, context.database, cursor, cursor.end_lsn);
  CO_ASSIGN_OR_RETURN(const ComputeFiles saved, co_await context.database.get_compute_files());
  // No writer has this epoch, so the log would refuse a save.
  SavedFiles saved_files(context.runtime, context.database, UINT64_MAX, cursor.segment_size, saved);
  MountedDirectory directory(context, files, wal, &saved_files, state,
                             [](const Error& /*error*/) {});
  CO_RETURN_IF_ERROR(co_await directory.mount_files(writer.get_directory(), {}));
  CO_RETURN_IF_ERROR(co_await check_archive_mode(context, command));
  // For the last, PostgreSQL checks combinations of settings and loads shared_preload_libraries.
  std::vector<std::string> names{"port",
                                 "listen_addresses",
                                 "unix_socket_directories",
                                 "hba_file",
                                 "config_file",
                                 "wal_level",
                                 "max_replication_slots",
                                 "max_prepared_transactions",
                                 "shared_memory_size"};
  const std::string_view parser_setting =
      postgres::get_layouts(cursor.major_version).hba_parser_setting;
  if (!parser_setting.empty()) names.emplace(names.begin(), parser_setting);
  for (const std::string& name : names) {
    CO_ASSIGN_OR_RETURN(auto query, start_setting_query(command, name, context.options.owner));
    queries.push_back(std::move(query));
  }
  postgres::SettingValues values;
  for (size_t index = 0; index < names.size(); ++index) {
    while (!queries[index].has_exited()) co_await sleep_for(context.runtime, 1ms);
    CO_ASSIGN_OR_RETURN(values[names[index]], read_setting(queries[index], context.options.owner));
  }
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await context.database.get_wal_position());
  if (lacks_main_file && get_move_in(context, saved, position, cursor) == MoveIn::kPending)
    CO_RETURN_IF_ERROR(
        check_source_configuration(values["config_file"], context.options.mount_point));
  CO_RETURN_IF_ERROR(check_state_settings(values, saved, prepared_count));
  std::vector<std::string> hba_settings{"hba_file=" + values["hba_file"]};
  if (!parser_setting.empty())
    hba_settings.push_back(
        fmt::format("{}={}", parser_setting, values[std::string(parser_setting)]));
  // The file can be on the mount, which this thread serves.
  CO_ASSIGN_OR_RETURN(auto hba_check, start_hba_check(context, command.front(), hba_settings));
  queries.push_back(std::move(hba_check));
  while (!queries.back().has_exited()) co_await sleep_for(context.runtime, 1ms);
  CO_RETURN_IF_ERROR(
      read_hba_check_result(queries.back(), values["hba_file"], context.options.owner));
  const ListenSettings settings{parse_number<uint16_t>(values["port"]).value_or(0),
                                values["listen_addresses"], values["unix_socket_directories"]};
  const bool is_port_of_predecessor =
      !mark_port(context.database.get_route().database_id, cursor.system_identifier, settings.port)
           .is_open();
  co_return check_listeners(settings, is_port_of_predecessor);
}

}  // namespace pagestore::compute
