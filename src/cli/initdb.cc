#include "cli/initdb.h"

#include <absl/strings/str_replace.h>
#include <pwd.h>
#include <sys/stat.h>

#include <cstring>
#include <set>
#include <thread>

#include "cli/stop_signal.h"
#include "cli/validation_report.h"
#include "client/wal_content.h"
#include "client/writer.h"
#include "compute/startup/saved_files.h"
#include "node/child_process.h"
#include "wal_source/segment_reader.h"

namespace pagestore {
namespace {

// The others select the directories or the superuser, or create no cluster.
constexpr std::string_view kAllowedOptions[] = {"--auth",
                                                "--auth-host",
                                                "--auth-local",
                                                "--builtin-locale",
                                                "--data-checksums",
                                                "--encoding",
                                                "--icu-locale",
                                                "--icu-rules",
                                                "--lc-collate",
                                                "--lc-ctype",
                                                "--lc-messages",
                                                "--lc-monetary",
                                                "--lc-numeric",
                                                "--lc-time",
                                                "--locale",
                                                "--locale-provider",
                                                "--no-data-checksums",
                                                "--no-locale",
                                                "--pwfile",
                                                "--text-search-config",
                                                "--wal-segsize",
                                                "-A",
                                                "-E",
                                                "-T",
                                                "-k"};

Status check_initdb_option(std::string_view option) {
  if (!option.starts_with('-')) return {};  // The value of the preceding option.
  // -k has no value, so any letter after it would be another option.
  const bool is_short_with_value = !option.starts_with("--") && !option.starts_with("-k");
  const std::string_view name = option.substr(0, is_short_with_value ? 2 : option.find('='));
  if (std::ranges::count(kAllowedOptions, name) != 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "the initdb option {} is not one of {}", name,
                    fmt::join(kAllowedOptions, ", "));
}

bool selects_local_method(std::string_view option) {
  const std::string_view name = option.substr(0, option.find('='));
  return name.starts_with("-A") || name == "--auth" || name == "--auth-local";
}

Status overwrite_file(const std::filesystem::path& path, std::string_view content) {
  ASSIGN_OR_RETURN(const auto file, BlockingFile::open(path, O_WRONLY | O_TRUNC | O_NOFOLLOW));
  return file.write_at(0, to_bytes(content));
}

// Extends peer authentication so that the Unix users in user_ids can connect as the role postgres.
Status map_users_to_superuser(const std::filesystem::path& data_directory,
                              const std::set<uid_t>& user_ids) {
  std::string mappings = "initdb /^(.*)$ \\1\n";
  for (const uid_t user_id : user_ids) {
    if (const passwd* entry = ::getpwuid(user_id))
      mappings += fmt::format("initdb \"{}\" postgres\n", entry->pw_name);
  }
  RETURN_IF_ERROR(overwrite_file(data_directory / "pg_ident.conf", mappings));
  ASSIGN_OR_RETURN(const Bytes rules, read_whole_file(data_directory / "pg_hba.conf"));
  return overwrite_file(
      data_directory / "pg_hba.conf",
      absl::StrReplaceAll(std::string(to_text(rules)), {{" peer\n", " peer map=initdb\n"}}));
}

// PGHOST, PGPORT, PGOPTIONS and the like are meant for the caller's own servers.
std::vector<std::string> make_environment() {
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("PG")) variables.emplace_back(*variable);
  }
  return variables;
}

Status wait_until_ready(const ChildProcess& server, const std::filesystem::path& data_directory) {
  while (!server.has_exited()) {
    if (is_stop_requested()) {
      return make_error(ErrorCode::kUnavailable, "--initdb was interrupted by a signal");
    }
    const Result<Bytes> pid_file = read_whole_file(data_directory / "postmaster.pid");
    if (pid_file && to_text(*pid_file).find("\nready") != std::string_view::npos) return {};
    std::this_thread::sleep_for(5ms);
  }
  RETURN_IF_ERROR(server.wait_for_output());
  return make_error(ErrorCode::kUnavailable, "the temporary server of --initdb was stopped");
}

}  // namespace

void InitdbSource::declare_arguments(ArgumentList& arguments) {
  arguments.add_flag("--initdb", is_selected_, "Import a new PostgreSQL cluster");
  arguments.add_option("--bin-directory", "DIR", bin_directory_,
                       "Has the programs for --initdb, which select the major version; the default "
                       "is `pg_config --bindir`");
  arguments.add_option("--owner", "USER", owner_name_,
                       "The user who runs initdb; needs root, for whom the default is postgres");
  arguments.add_trailing_arguments("INITDB_OPTION", initdb_options_,
                                   "After --: options of initdb, such as --data-checksums");
}

Status InitdbSource::check_usage() {
  if (!is_selected_) {
    if (bin_directory_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the argument '--bin-directory' needs --initdb");
    }
    if (!owner_name_ && initdb_options_.empty()) return {};
    if (owner_name_) {
      return make_error(ErrorCode::kInvalidArgument, "the argument '--owner' needs --initdb");
    }
    // They are not shown, because they can be the rest of an unquoted --source with its password.
    return make_error(ErrorCode::kInvalidArgument,
                      "an argument after the name needs --initdb; a connection string must be one "
                      "quoted argument");
  }
  for (const std::string& option : initdb_options_) RETURN_IF_ERROR(check_initdb_option(option));
  if (!owner_name_ && ::geteuid() == 0) owner_name_ = "postgres";
  const Result<fuse::FileOwner> owner = fuse::FileOwner::find(owner_name_);
  if (!owner || owner->user_id == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--owner must name a user who can run initdb: {}",
                      owner ? "it refuses root" : owner.error().message);
  }
  owner_ = *owner;
  return {};
}

Result<std::filesystem::path> InitdbSource::create_base_backup() {
  ASSIGN_OR_RETURN(const std::string bin_directory, find_postgres_bin_directory(bin_directory_));
  ASSIGN_OR_RETURN(directory_, wal_source::create_scratch_directory());
  // Only the child processes reach this directory, through their descriptor. So TMPDIR needs no
  // permission for the owner, and its length does not count towards the limit of a socket's path.
  const std::filesystem::path work_directory = *directory_ / "initdb";
  const Descriptor descriptor(::mkdir(work_directory.c_str(), 0700) == 0
                                  ? ::open(work_directory.c_str(), O_DIRECTORY | O_CLOEXEC)
                                  : -1);
  if (!descriptor.is_open() ||
      ::fchown(descriptor.get_number(), owner_.user_id, owner_.group_id) != 0) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", work_directory.string(),
                      std::strerror(errno));
  }
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor.get_number());
  const ChildProcess::Options options{.user = {{owner_.user_id, owner_.group_id}},
                                      .environment = make_environment(),
                                      .inherited_descriptor = descriptor.get_number()};

  std::vector<std::string> initdb{bin_directory + "/initdb", "--pgdata=" + path + "/data",
                                  "--username=postgres",     "--encoding=UTF8",
                                  "--locale=C.UTF-8",        "--no-sync",
                                  "--auth-local=peer",       "--auth-host=scram-sha-256"};
  initdb.insert(initdb.end(), initdb_options_.begin(), initdb_options_.end());
  RETURN_IF_ERROR(run_program(initdb, options));
  if (std::ranges::none_of(initdb_options_, selects_local_method)) {
    RETURN_IF_ERROR(map_users_to_superuser(work_directory / "data", {::geteuid(), owner_.user_id}));
  }

  // The cluster's own pg_hba.conf may require a password.
  ASSIGN_OR_RETURN(const auto hba_file,
                   BlockingFile::open(work_directory / "hba.conf", O_WRONLY | O_CREAT | O_EXCL));
  RETURN_IF_ERROR(hba_file.write_at(0, to_bytes("local replication postgres trust\n")));
  if (::lchown(hba_file.get_path().c_str(), owner_.user_id, owner_.group_id) != 0) {
    return make_error(ErrorCode::kIoError, "cannot change the owner of {}: {}",
                      hba_file.get_path().string(), std::strerror(errno));
  }
  ASSIGN_OR_RETURN(
      const ChildProcess server,
      ChildProcess::start({bin_directory + "/postgres", "-D", path + "/data", "-k", path,
                           "--listen_addresses=", "--hba_file=" + path + "/hba.conf",
                           "--autovacuum=off", "--fsync=off", "--wal_init_zero=off"},
                          options));
  RETURN_IF_ERROR(wait_until_ready(server, work_directory / "data"));
  RETURN_IF_ERROR(run_program(
      {bin_directory + "/pg_basebackup", "--host=" + path, "--username=postgres",
       "--pgdata=" + path + "/backup", "--checkpoint=fast", "--wal-method=fetch", "--no-sync"},
      options));
  return work_directory / "backup";
}

Task<Status> InitdbSource::append_backup_wal(Runtime& runtime, Database& database) const {
  CO_ASSIGN_OR_RETURN(const auto writer, co_await database.open_writer());
  // No copy of this cluster exists, so its first compute needs no full-page images.
  const ComputeFiles files{
      .version = 1,
      .files = {{std::string(compute::kNoStockClientsPath), std::to_string(writer->get_epoch())}}};
  CO_RETURN_IF_ERROR(co_await database.save_compute_files(writer->get_epoch(), files));
  const postgres::WalCursor cursor = writer->get_initial_cursor();
  CO_ASSIGN_OR_RETURN(
      auto reader, wal_source::SegmentReader::open(*directory_ / "initdb/backup/pg_wal", cursor,
                                                   {.chunker = {.until_lsn = cursor.consistent_lsn},
                                                    .timeline = cursor.timeline}));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto chunk, reader.read_chunk());
    if (!chunk) co_return co_await wait_for_validation(runtime, database);
    CO_RETURN_IF_ERROR(co_await writer->append(make_append_content(*chunk)));
  }
}

}  // namespace pagestore
