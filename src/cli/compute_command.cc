#include <nlohmann/json.hpp>

#include "admin/snapshot/restore_time.h"
#include "cli/database_command.h"
#include "cli/orphaned_directories.h"
#include "cli/page_repairs.h"
#include "cli/partial_tablespaces.h"
#include "cli/restore_content.h"
#include "cli/restore_state.h"
#include "cli/stop_signal.h"
#include "compute/compute.h"
#include "net/cluster_binding.h"

namespace pagestore {
namespace {

constexpr double kMaxSizeMib = 8 * kMiB;

class CommandHost final : public compute::ComputeHost {
 public:
  CommandHost(ClientContext& context, Database& database, const compute::ComputeOptions& options)
      : context_(context), database_(database), options_(options) {}

  Task<Result<postgres::ControlState>> read_control(Lsn lsn) override {
    co_return co_await read_control_state(*make_reader(lsn));
  }

  Task<Result<compute::StartupState>> restore_state(const postgres::DataDirectoryWriter& writer,
                                                    Lsn read_lsn,
                                                    postgres::RestorePoint point) override {
    const std::shared_ptr<SnapshotReader> reader = make_reader(read_lsn);
    CO_ASSIGN_OR_RETURN(RestoreContent content,
                        co_await read_restore_content(*reader, postgres::ForkScope::kState));
    // The store keeps these, as it does after PostgreSQL has removed them without a record.
    const auto is_abandoned = [this](const ForkId& fork_id) {
      return abandoned_copies_.contains(fork_id.relation.directory);
    };
    std::erase_if(content.state_forks,
                  [&](const ForkListing& fork) { return is_abandoned(fork.fork_id); });
    CO_ASSIGN_OR_RETURN(auto state, co_await write_state(reader, read_lsn, writer, content, point));
    std::erase_if(state.fork_ids, is_abandoned);
    co_return state;
  }

  Task<Result<compute::StartupState>> restore_standby(const postgres::DataDirectoryWriter& writer,
                                                      compute::RecoveryStart start) override {
    const Lsn end_lsn = start.log_end.end_lsn;
    const std::shared_ptr<SnapshotReader> reader = make_reader(start.base_lsn);
    CO_ASSIGN_OR_RETURN(const auto last_state, co_await read_control_state(*make_reader(end_lsn)));
    if (start.base_lsn < last_state.consistent_lsn) {
      co_return make_error(ErrorCode::kUnavailable,
                           "a replica needs a checkpoint after the end of the base backup; start "
                           "the primary, or run CHECKPOINT on it");
    }
    CO_ASSIGN_OR_RETURN(RestoreContent content,
                        co_await read_restore_content(*reader, postgres::ForkScope::kState));
    // A standby needs at least the limits of its primary.
    auto& limits = content.state.parameters.limits;
    std::ranges::transform(limits, last_state.parameters.limits, limits.begin(), std::ranges::max);
    CO_ASSIGN_OR_RETURN(auto state, co_await write_state(reader, start.base_lsn, writer, content,
                                                         {start.base_lsn, start.log_end.timeline}));
    state.control_file =
        make_standby_control_file(content.state.get_backup_control_content(), start.checkpoint,
                                  content.state.parameters, start.checkpoint_lsn, end_lsn);
    co_return state;
  }

  Task<Result<compute::StartupChanges>> read_startup_changes(Lsn lsn) override {
    const std::shared_ptr<SnapshotReader> reader = make_reader(lsn);
    CO_ASSIGN_OR_RETURN(const RestoreContent content,
                        co_await read_restore_content(*reader, postgres::ForkScope::kState));
    CO_ASSIGN_OR_RETURN(const uint64_t first_id, co_await read_first_unfinished_id(
                                                     *reader, content.state, content.state_forks));
    compute::StartupChanges changes{{first_id, get_unused_transaction_id(content.state)}};
    CO_ASSIGN_OR_RETURN(changes.last_end_time, co_await find_latest_recent_time(*reader, first_id));
    unchecked_keys_.clear();
    ClassCatalogs catalogs;
    CO_ASSIGN_OR_RETURN(changes.page_repairs,
                        co_await read_page_repairs(*reader, content, RepairScope::kLog,
                                                   &unchecked_keys_, catalogs));
    CO_ASSIGN_OR_RETURN(changes.prepared_ids,
                        co_await read_prepared_ids(*reader, content.state, content.state_forks));
    // A skipped page of pg_class can name any relation.
    if (!unchecked_keys_.empty()) catalogs.clear();
    CO_ASSIGN_OR_RETURN(OrphanedDirectories directories,
                        co_await read_orphaned_directories(*reader, content, catalogs));
    changes.orphaned_directories = std::move(directories.of_dropped_databases);
    abandoned_copies_ = std::move(directories.abandoned_copies);
    for (const DirectoryId& directory : abandoned_copies_) catalogs.erase(directory);
    for (const DirectoryId& directory : changes.orphaned_directories) catalogs.erase(directory);
    CO_ASSIGN_OR_RETURN(changes.missing_init_forks,
                        co_await read_missing_init_forks(*reader, catalogs));
    CO_ASSIGN_OR_RETURN(
        changes.aborted_relations,
        co_await read_aborted_relations(*reader, content, catalogs, changes.prepared_ids));
    co_return changes;
  }

  void report_ready(Lsn start_lsn, std::string connection_string,
                    const compute::ComputeOptions& options) override {
    print_result({{"lsn", to_string(start_lsn)}, {"connection_string", connection_string}},
                 fmt::format("PostgreSQL is running on {}, from {}\nConnect with: {}",
                             options_.mount_point, start_lsn, connection_string),
                 options);
  }

  void report_standby(const compute::ComputeOptions& options) override {
    print_result({{"lsn", nullptr}, {"connection_string", nullptr}},
                 "The standby is waiting for its takeover", options);
  }

  [[nodiscard]] bool should_stop() const override { return is_stop_requested(); }

 private:
  void print_result(Json result, const std::string& text,
                    const compute::ComputeOptions& options) const {
    result["mount_point"] = options_.mount_point;
    result["http_port"] = options.http_port ? Json(*options.http_port) : Json();
    result["listen_port"] = options.listen_port ? Json(*options.listen_port) : Json();
    context_.options.print_result(
        result, options.listen_port
                    ? fmt::format("{}\nListening on port {}", text, *options.listen_port)
                    : text);
  }

  Task<Result<compute::StartupState>> write_state(std::shared_ptr<SnapshotReader> reader,
                                                  Lsn read_lsn,
                                                  const postgres::DataDirectoryWriter& writer,
                                                  const RestoreContent& content,
                                                  postgres::RestorePoint point) {
    compute::StartupState state{.lsn = read_lsn, .unchecked_keys = unchecked_keys_};
    CO_ASSIGN_OR_RETURN(state.fork_ids, co_await database_.list_fork_ids(
                                            read_lsn, postgres::ForkScope::kRelations));
    CO_RETURN_IF_ERROR(co_await check_no_partial_tablespace(*reader, content, state.fork_ids));
    std::vector<postgres::SlruSegment> deferred_segments;
    CO_ASSIGN_OR_RETURN(state.control_file,
                        co_await write_restore_content(*reader, writer, content, point,
                                                       options_.owner.user_id, &deferred_segments));
    for (const postgres::SlruSegment& segment : deferred_segments) {
      state.deferred_files.push_back({segment.get_path(), segment.page_count * kPageSize,
                                      [reader, control = content.state, segment] {
                                        return read_slru_segment(*reader, control, segment);
                                      }});
    }
    if (content.checksums)
      state.set_checksum = std::bind_front(&ChecksumOptions::set_checksums, *content.checksums);
    co_return state;
  }

  // Retention never passes the end of the log, so a start does not wait for a controller.
  [[nodiscard]] std::shared_ptr<SnapshotReader> make_reader(Lsn lsn) const {
    return std::make_shared<SnapshotReader>(
        context_, database_, lsn, SnapshotReader::Lease::kNone,
        SnapshotDurations{.read_timeout = options_.store_timeout});
  }

  ClientContext& context_;
  Database& database_;
  const compute::ComputeOptions& options_;
  // Both are those of the last read_startup_changes.
  std::set<PageKey> unchecked_keys_;
  std::set<DirectoryId> abandoned_copies_;
};

class ComputeCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_required_option("--cache-directory", "DIR", options_.cache_directory,
                                  "Holds the cache and the local data; its content is disposable");
    arguments.add_required_option("--cache-mib", "N", options_.cache_mib, "Size of the page cache");
    arguments.require_range(1, kMaxSizeMib);
    arguments.add_required_option("--mount-point", "DIR", options_.mount_point,
                                  "A new or empty directory, which becomes the data directory");
    arguments.add_option("--owner", "USER", owner_name_,
                         "The owner of the files, who runs PostgreSQL; needs root, for whom the "
                         "default is postgres");
    arguments.add_option("--bin-directory", "DIR", options_.bin_directory,
                         "Has postgres of the database's major version; by default `pg_config "
                         "--bindir`, or the directory of the distribution's package");
    arguments.add_option("--local-data-mib", "N", options_.local_data_mib,
                         "Quota of unlogged and temporary data, in addition to the cache");
    arguments.require_range(1, kMaxSizeMib);
    arguments.add_duration("--store-timeout", options_.store_timeout,
                           "How long a read waits for the cluster, and how long PostgreSQL runs "
                           "without an answer from the log");
    arguments.require_range(1, 30);
    arguments.add_flag("--standby", options_.is_standby,
                       "Fence no running writer: wait until it has stopped or its lease has "
                       "expired, take over, and wait again after any failure");
    arguments.add_option("--writer-lease", "SECONDS", writer_lease_seconds_,
                         "How long PostgreSQL answers without an answer from the log; the default "
                         "is 2 if the database has a standby, and otherwise --store-timeout");
    arguments.require_range(1, 30);
    arguments.add_option("--idle-timeout", "SECONDS", idle_timeout_seconds_,
                         "Stop PostgreSQL after this time without a connection; exit unless "
                         "--listen is given");
    arguments.require_range(1, 1e6);
    arguments.add_option("--listen", "HOST:PORT", options_.listen_address,
                         "Relay the connections of this address to PostgreSQL, hold them while it "
                         "does not run, and start it for them");
    arguments.add_option("--listen-descriptor", "N", options_.listen_descriptor,
                         "The same for an inherited socket, which is 3 with a systemd socket unit");
    arguments.require_minimum(3);
    arguments.add_flag("--read-only", options_.is_read_only,
                       "Run a hot standby that follows the log, and fence no writer");
    arguments.add_option("--source-directory", "DIR", options_.source_directory,
                         "The data directory of the stopped source, which the first compute of an "
                         "import needs");
    arguments.add_flag("--replace-writer", options_.replaces_other_writer,
                       "Fence a running follower or `wal append` of the database, and accept the "
                       "loss of the source's data that the log lacks");
    arguments.add_option("--feedback-user", "ROLE", options_.feedback_user,
                         "The role whose local replication connection applies the standbys' "
                         "hot_standby_feedback (default postgres)");
    arguments.add_option("--http-port", "PORT", options_.http_port,
                         "Serve /health and /metrics on this port; 0 selects a free one");
    arguments.add_option("--http-host", "HOST", options_.http_host,
                         "The address of --http-port (default 127.0.0.1)");
    arguments.add_trailing_arguments("POSTGRES_OPTION", options_.postgres_options,
                                     "Options of postgres, after --");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (options_.is_read_only && options_.replaces_other_writer)
      return make_error(ErrorCode::kInvalidArgument, "--read-only excludes --replace-writer");
    if (options_.source_directory && (options_.is_read_only || options_.replaces_other_writer)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--source-directory excludes --read-only and --replace-writer");
    }
    if (options_.is_standby &&
        (options_.is_read_only || options_.replaces_other_writer || options_.source_directory)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--standby excludes --read-only, --replace-writer and --source-directory");
    }
    if (options_.is_standby && (idle_timeout_seconds_ || options_.has_listener())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--standby excludes --idle-timeout, --listen and --listen-descriptor");
    }
    if (options_.listen_descriptor && (options_.listen_address || options_.replaces_other_writer)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--listen-descriptor excludes --listen and --replace-writer");
    }
    if (idle_timeout_seconds_) options_.idle_timeout = std::chrono::seconds(*idle_timeout_seconds_);
    if (writer_lease_seconds_) {
      options_.writer_lease = std::chrono::seconds(*writer_lease_seconds_);
      if (options_.is_read_only || options_.writer_lease > options_.store_timeout) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "--writer-lease excludes --read-only, and must not exceed --store-timeout");
      }
    }
    if (!owner_name_ && ::geteuid() == 0) owner_name_ = "postgres";
    ASSIGN_OR_RETURN(options_.owner, fuse::FileOwner::find(owner_name_));
    if (options_.owner.user_id != 0) return ClientCommand::check_usage(options);
    return make_error(ErrorCode::kInvalidArgument,
                      "PostgreSQL does not run as root; name another user with --owner");
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    install_stop_handlers();
    options_.cluster_uuid = get_cluster_uuid(context.endpoint);
    CommandHost host(context, database, options_);
    co_return co_await compute::run_compute(
        {context.system_runtime, context.client, database, host, options_});
  }

 private:
  compute::ComputeOptions options_;
  std::optional<std::string> owner_name_;
  std::optional<uint32_t> writer_lease_seconds_;
  std::optional<uint32_t> idle_timeout_seconds_;
};

const CommandRegistration<ComputeCommand> kRegistration(
    "compute",
    "Run PostgreSQL on the newest state of a database, with only a cache on this machine");

}  // namespace
}  // namespace pagestore
