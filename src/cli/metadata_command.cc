// metadata recover.
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <future>
#include <nlohmann/json.hpp>

#include "base/absolute_path.h"
#include "base/quote.h"
#include "cli/client_command.h"
#include "cli/print_text.h"
#include "cli/text_table.h"
#include "controller/databases/database_lifecycle.h"
#include "metadata/etcd_store.h"
#include "metadata/node_registration.h"
#include "metadata/position_file.h"
#include "metadata/records.h"
#include "net/file_handle.h"
#include "net/system_runtime.h"
#include "node/detached_process.h"
#include "node/local_credentials.h"
#include "node/local_etcd.h"
#include "object_store/store_location.h"
#include "recovery/metadata_recovery.h"

namespace pagestore {
namespace {

// As long as LocalCluster::start waits for the nodes.
constexpr Duration kLocalTimeout = 90s;
// Database IDs then stay below 2^53, which JSON readers keep exactly.
constexpr uint64_t kMaxGeneration = 9000;

Status print_report(const GlobalOptions& options, const recovery::RecoveryReport& report,
                    bool uses_archives) {
  Json databases = Json::array();
  size_t failure_count = 0;
  for (const recovery::RecoveredDatabase& database : report.databases) {
    const auto& [lsn, commit_time, has_failed] = database.archive_outcome;
    failure_count += has_failed;
    databases.push_back({{"name", database.name},
                         {"id", static_cast<uint64_t>(database.database_id)},
                         {"shard_count", database.shard_count},
                         {"log_copy_count", database.log_copy_count},
                         {"archive_lsn", lsn ? to_string(*lsn) : ""},
                         {"last_commit_time", commit_time ? to_string(*commit_time) : ""},
                         {"warning", database.warning}});
  }
  Json omitted_databases = Json::array();
  for (const auto& [database_id, warning, is_abandoned, may_be_deleted] :
       report.omitted_databases) {
    failure_count += uses_archives && !is_abandoned && !may_be_deleted;
    omitted_databases.push_back({{"id", static_cast<uint64_t>(database_id)}, {"warning", warning}});
  }
  std::string table =
      uses_archives
          ? format_table(databases, {"name", "id", "archive_lsn", "last_commit_time", "warning"})
          : format_table(databases, {"name", "id", "shard_count", "log_copy_count", "warning"});
  if (!omitted_databases.empty()) {
    table +=
        fmt::format("\nomitted database_count={}, whose objects remain\n{}",
                    omitted_databases.size(), format_table(omitted_databases, {"id", "warning"}));
  }
  options.print_result({{"generation", report.generation},
                        {"databases", databases},
                        {"omitted_databases", omitted_databases}},
                       fmt::format("recovered database_count={} in generation={}\n{}",
                                   databases.size(), report.generation, table));
  if (failure_count == 0) return {};
  return make_error(
      ErrorCode::kNotFound,
      "database_count={} cannot be recovered from the archive under their names; the others serve",
      failure_count);
}

// Returns the generation after the highest one that a log worker of layout has used. If a
// position is unreadable, the other voters of each log have its generation.
Task<uint64_t> find_unused_generation(Disk& disk, ClusterLayout layout) {
  uint64_t term = 0;
  for (const LocalNode& node : layout.nodes) {
    if (node.role != to_string(NodeRole::kLogServer)) continue;
    const std::string directory = layout.get_data_directory(node);
    const auto worker_count = co_await load_worker_count(disk, directory);
    for (uint32_t index = 0; worker_count && index < worker_count->value_or(0); ++index) {
      const auto saved = co_await load_position_file(disk, get_worker_directory(directory, index));
      if (saved && *saved) term = std::max(term, (*saved)->term);
    }
  }
  co_return (term / kGenerationSpan) + 1;
}

void kill_controllers(const std::string& directory) {
  const auto layout = ClusterLayout::load(make_absolute_path(directory));
  if (!layout) return;
  for (const LocalNode& node : layout->nodes) {
    const auto process = DetachedProcess::find_running(layout->get_pid_path(node));
    if (process && node.role == to_string(NodeRole::kController)) process->send_signal(SIGKILL);
  }
}

// Returns the cause of the failed recovery: that of a timeout is usually a node's failed start.
Error cancel_start(const std::string& directory, std::future<Status>& start, const Error& error) {
  const bool is_timeout = error.code == ErrorCode::kTimeout;
  // The start fails as soon as one of its nodes exits, and then kills the others.
  while (!is_timeout && start.wait_for(100ms) != std::future_status::ready) {
    kill_controllers(directory);
  }
  const Status status = start.get();
  return is_timeout && !status ? status.error() : error;
}

// For a recovery that has failed with cause before it has fenced the former etcd.
Failure restore_former_etcd(LocalEtcd& etcd, const Error& cause) {
  if (!etcd.has_retired_directories()) return Failure(cause);
  const Status status = etcd.restore_directories();
  return wrap_error(
      cause, "{}; {}", cause.message,
      status ? "etcd is left unchanged, and the cluster is stopped" : status.error().message);
}

// In a directory store, the nodes could not write to the directories that root creates. So root
// takes the effective IDs of the user that has written the backups.
Status switch_to_store_owner(const std::string& location) {
  struct stat attributes{};
  if (::geteuid() != 0 || is_store_url(location) ||
      ::stat((location + "/metadata").c_str(), &attributes) != 0 || attributes.st_uid == 0) {
    return {};
  }
  if (::setegid(attributes.st_gid) == 0 && ::seteuid(attributes.st_uid) == 0) return {};
  return make_io_error("switch to the owner of", location, errno);
}

class RecoverCommand final : public Command {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_option("--etcd", "HOST:PORT,...", etcd_endpoints_,
                         "An empty etcd; with --cluster, that of the local cluster");
    arguments.add_option("--object-store", "LOCATION", object_store_location_,
                         "As given to the nodes");
    arguments.add_option("--lost", "NAME,...", options_.lost_node_names,
                         "Log servers whose disks are gone for good");
    arguments.add_option("--abandon", "ID,...", abandoned_ids_,
                         "Databases that cannot be recovered; their logs are dropped");
    arguments.add_option("--delete", "ID,...", deleted_ids_,
                         "Databases without a readable backup to delete, except the objects that "
                         "their branches share");
    arguments.add_option(
        "--adopt", "ID=NAME", adoption_,
        "Keep a database that has no readable backup, under this name; repeatable");
    arguments.add_check([this] { return add_adoption(adoption_); });
    arguments.add_option("--min-generation", "NUMBER", options_.min_generation,
                         "For a copy of the object store from before an earlier recovery");
    arguments.require_range(0, kMaxGeneration);
    arguments.add_flag("--from-archive", options_.uses_archives,
                       "Confirms that the logs without a majority have stopped for good. Their "
                       "databases continue from the end of their archives");
    arguments.add_flag("--force", is_forced_,
                       "With --cluster: rename etcd's directories, even if it is current");
    arguments.add_duration("--timeout", options_.timeout, "How long to wait for the log servers");
  }

  Status check_usage(const GlobalOptions& options) override {
    for (const std::string& id : abandoned_ids_) {
      RETURN_IF_ERROR(parse_argument(id, options_.abandoned_database_ids.emplace_back()));
    }
    for (const std::string& id : deleted_ids_) {
      RETURN_IF_ERROR(parse_argument(id, options_.deleted_database_ids.emplace_back()));
    }
    if (etcd_endpoints_.empty() == object_store_location_.empty() &&
        (!etcd_endpoints_.empty() || !options.cluster_directory.empty())) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "give both --etcd and --object-store, or neither and --cluster DIR");
  }

  Status run(const GlobalOptions& options) override {
    ASSIGN_OR_RETURN(credentials_, load_node_credentials(options, etcd_endpoints_));
    is_local_ = etcd_endpoints_.empty();
    ASSIGN_OR_RETURN(const auto report, is_local_ ? recover_local_cluster(options.cluster_directory)
                                                  : recover_remote_cluster());
    return print_report(options, report, options_.uses_archives);
  }

 private:
  Status add_adoption(const std::string& text) {
    const size_t separator_index = text.find('=');
    if (separator_index == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "--adopt {} is not ID=NAME", quote_text(text));
    }
    uint64_t id = 0;
    RETURN_IF_ERROR(parse_argument(text.substr(0, separator_index), id));
    const std::string name = text.substr(separator_index + 1);
    RETURN_IF_ERROR(validate_database_name(name));
    if (options_.adopted_names.emplace(DatabaseId{id}, name).second) return {};
    return make_error(ErrorCode::kInvalidArgument, "--adopt names database_id={} twice", id);
  }

  template <typename T>
  T run_step(Task<T> (*step)(Runtime&, MetadataStore&, ObjectStore&,
                             recovery::RecoveryOptions)) const {
    ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(credentials_));
    ASSIGN_OR_RETURN(const auto store, open_etcd_store(*runtime, etcd_endpoints_));
    // The next step reads etcd's password file again.
    const absl::Cleanup restore_ids = [user_id = ::geteuid(), group_id = ::getegid()] {
      if (::geteuid() != user_id) CHECK(::seteuid(user_id) == 0);
      if (::getegid() != group_id) CHECK(::setegid(group_id) == 0);
    };
    // The nodes of a local cluster are started by this process, and so have its user.
    if (!is_local_) RETURN_IF_ERROR(switch_to_store_owner(object_store_location_));
    ASSIGN_OR_RETURN(const auto object_store, open_object_store(*runtime, object_store_location_));
    return runtime->run_task(step(*runtime, *store, *object_store, options_));
  }

  [[nodiscard]] Result<recovery::RecoveryReport> recover_remote_cluster() const {
    RETURN_IF_ERROR(run_step(recovery::begin_recovery));
    print_text(stderr, "etcd is ready; start every node that is not running\n");
    RETURN_IF_ERROR(run_step(recovery::validate_recovery));
    print_text(stderr, "every database can be recovered; nodes now refuse the former etcd\n");
    return run_step(recovery::finish_recovery);
  }

  Status start_local_etcd(const std::string& directory) {
    ASSIGN_OR_RETURN(ClusterLayout layout, ClusterLayout::load(make_absolute_path(directory)));
    for (const LocalNode& node : layout.nodes) {
      if (node.role == kEtcdRole) RETURN_IF_ERROR(LocalCluster(directory).start_node(node.name));
    }
    // A start can change the ports.
    ASSIGN_OR_RETURN(layout, ClusterLayout::load(layout.directory));
    ASSIGN_OR_RETURN(credentials_, load_local_credentials(layout));
    etcd_endpoints_ = layout.list_addresses(kEtcdRole);
    object_store_location_ = layout.get_object_store_location();
    return {};
  }

  Status raise_min_generation(const ClusterLayout& layout) {
    ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(credentials_));
    const uint64_t generation =
        runtime->run_task(find_unused_generation(runtime->get_disk(), layout));
    options_.min_generation = std::max(options_.min_generation, generation);
    return {};
  }

  // Leaves only etcd running.
  Status begin_local_recovery(const std::string& directory, LocalEtcd& etcd) {
    if (is_forced_ || etcd.has_lost_quorum()) RETURN_IF_ERROR(etcd.retire_directories());
    RETURN_IF_ERROR(start_local_etcd(directory));
    Status status = run_step(recovery::begin_recovery);
    if (!status && status.error().code == ErrorCode::kFenced && !etcd.has_retired_directories()) {
      RETURN_IF_ERROR(etcd.retire_directories());
      RETURN_IF_ERROR(start_local_etcd(directory));
      status = run_step(recovery::begin_recovery);
    }
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(LocalCluster(directory).stop());
    return start_local_etcd(directory);
  }

  Result<recovery::RecoveryReport> recover_local_cluster(const std::string& directory) {
    ASSIGN_OR_RETURN(const auto layout, ClusterLayout::load(make_absolute_path(directory)));
    options_.timeout = std::min(options_.timeout, kLocalTimeout);
    RETURN_IF_ERROR(raise_min_generation(layout));
    LocalEtcd etcd(layout);
    if (const Status status = begin_local_recovery(directory, etcd); !status) {
      return restore_former_etcd(etcd, status.error());
    }
    // The nodes become ready only after the recovery has finished.
    std::future<Status> start =
        std::async(std::launch::async, [&] { return LocalCluster(directory).start(); });
    if (const Status status = run_step(recovery::validate_recovery); !status) {
      return restore_former_etcd(etcd, cancel_start(directory, start, status.error()));
    }
    Result<recovery::RecoveryReport> report = run_step(recovery::finish_recovery);
    if (!report) return Failure(cancel_start(directory, start, report.error()));
    RETURN_IF_ERROR(start.get());
    return report;
  }

  std::vector<std::string> etcd_endpoints_;
  std::string object_store_location_;
  CredentialsPtr credentials_;  // Of a node.
  std::vector<std::string> abandoned_ids_;
  std::vector<std::string> deleted_ids_;
  std::string adoption_;  // The last value of --adopt.
  bool is_forced_ = false;
  bool is_local_ = false;
  recovery::RecoveryOptions options_;
};

const CommandRegistration<RecoverCommand> kRecoverRegistration(
    "metadata recover", "Rebuild a lost or outdated etcd from the object store and the journals");

}  // namespace
}  // namespace pagestore
