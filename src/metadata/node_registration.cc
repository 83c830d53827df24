#include "metadata/node_registration.h"

#include <algorithm>
#include <cctype>

#include "base/log.h"
#include "base/quote.h"
#include "metadata/backup.h"
#include "metadata/cluster_version.h"
#include "metadata/generation_objects.h"
#include "metadata/lost_disks.h"
#include "metadata/record_file.h"
#include "metadata/recovery_records.h"
#include "metadata/store_identity.h"
#include "metadata/store_marker.h"
#include "object_store/s3_store.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

constexpr size_t kMaxIdentifierLength = 63;
constexpr const char* kIdentityFileName = "/identity";
// How long a restart waits for an object store that does not answer.
constexpr Duration kRestartStoreTimeout = 1s;

// The content of the file "identity" in a data directory.
struct DiskIdentity {
  static constexpr Format kFormat{"PSID", 1};

  std::string cluster_uuid;
  std::string disk_uuid;
  std::string node_name;
  NodeRole role = NodeRole::kController;
  uint32_t worker_count = 0;
};

std::string generate_uuid(Runtime& runtime) {
  const uint64_t high = runtime.get_random();
  return fmt::format("{:016x}{:016x}", high, runtime.get_random());
}

Task<Result<std::optional<DiskIdentity>>> load_identity(Disk& disk,
                                                        const std::string& data_directory) {
  return load_record_file<DiskIdentity>(disk, data_directory + kIdentityFileName);
}

Status check_identity(const DiskIdentity& identity, const NodeRegistration& registration,
                      const std::string& cluster_uuid) {
  if (identity.node_name != registration.name || identity.role != registration.role ||
      identity.worker_count != registration.worker_addresses.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "data directory {} belongs to {} '{}' with {} workers, not to {} '{}' with "
                      "{} workers",
                      registration.data_directory, identity.role, identity.node_name,
                      identity.worker_count, registration.role, registration.name,
                      registration.worker_addresses.size());
  }
  if (identity.cluster_uuid != cluster_uuid) {
    return make_error(ErrorCode::kInvalidArgument,
                      "data directory {} belongs to cluster_uuid={}, but etcd has cluster_uuid={}: "
                      "it is another cluster's etcd, or it has lost its data; check --etcd, or run "
                      "`pagestore metadata recover`",
                      registration.data_directory, identity.cluster_uuid,
                      cluster_uuid.empty() ? "none" : cluster_uuid);
  }
  return {};
}

// Returns an empty record if etcd has no cluster and may_create is false.
Task<Result<Stored<ClusterRecord>>> load_cluster(Runtime& runtime, MetadataStore& store,
                                                 ObjectStore* object_store, bool may_create) {
  CO_ASSIGN_OR_RETURN(auto cluster, co_await load_record<ClusterRecord>(store, kClusterKey));
  if (cluster.revision != 0 || !may_create) co_return cluster;
  // After the read above, because an empty etcd can replace this one at any time.
  if (object_store != nullptr)
    CO_RETURN_IF_ERROR(co_await check_cluster_backup(store, *object_store));
  cluster.record.uuid = generate_uuid(runtime);
  CO_ASSIGN_OR_RETURN(cluster.revision,
                      co_await store.commit(
                          {{{kClusterKey, 0}},
                           {{kClusterKey, encode_record(cluster.record)},
                            {kVersionKey, encode_record(VersionRecord{get_program_version()})}}}));
  co_return cluster;
}

// `node remove` frees a name for every role.
Task<Status> check_name_is_free(MetadataStore& store, NodeRecord previous, NodeRole role) {
  CO_ASSIGN_OR_RETURN(const auto server,
                      co_await load_record<ServerRecord>(store, make_server_key(previous.name)));
  const Failure refusal =
      make_error(ErrorCode::kInvalidArgument, "node name '{}' belongs to a {}, not a {}",
                 previous.name, previous.role, role);
  if (!server.record.is_lost || !server.record.is_draining ||
      server.record.node.incarnation != previous.incarnation) {
    co_return refusal;
  }
  CO_ASSIGN_OR_RETURN(const auto databases,
                      co_await load_records<DatabaseRecord>(store, kDatabasePrefix));
  for (const auto& [database, revision] : databases) {
    if (!database.is_deleted &&
        std::ranges::count(database.list_workers(), previous.name, &WorkerId::node_name) != 0) {
      co_return refusal;
    }
  }
  co_return {};
}

// The server record knows only the current disk of a name. So the registration that replaces a
// lost disk records it, and that disk can then not displace its replacement.
Task<Status> exclude_lost_disks(MetadataStore& store, NodeRecord node, Transaction& transaction) {
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kLostDiskPrefix + node.disk_uuid));
  if (marker) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "disk_uuid={} of {} was marked as lost, and another disk has replaced it; "
                         "empty this data directory, and start it under another name",
                         node.disk_uuid, node.name);
  }
  const std::string key = make_server_key(node.name);
  CO_ASSIGN_OR_RETURN(const auto server, co_await load_record<ServerRecord>(store, key));
  transaction.conditions.push_back({key, server.revision});
  if (server.record.is_lost && server.record.node.disk_uuid != node.disk_uuid) {
    transaction.writes.push_back({kLostDiskPrefix + server.record.node.disk_uuid, node.name});
  }
  co_return {};
}

// A copied configuration or data directory must not displace a working node.
Task<Status> check_predecessor_is_down(const NodeRegistration& registration, NodeRecord previous,
                                       std::string cluster_uuid) {
  const std::vector<Address>& addresses = previous.worker_addresses;
  // This process has taken over such an address, and would only probe itself.
  const bool shares_address =
      std::ranges::find_first_of(addresses, registration.worker_addresses) != addresses.end();
  if (!registration.is_node_running || addresses.empty() || shares_address ||
      !co_await registration.is_node_running(previous, cluster_uuid)) {
    co_return {};
  }
  co_return make_duplicate_name_error(previous);
}

// Records the generation before a node has an incarnation in it, so that no recovery reuses it.
Task<Status> join_recovery(MetadataStore& store, ObjectStore& object_store, TermRecord term) {
  CO_ASSIGN_OR_RETURN(const auto marker, co_await store.get(kRecoveryKey));
  if (!marker) co_return {};
  CO_ASSIGN_OR_RETURN(const auto identity,
                      co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
  CO_RETURN_IF_ERROR(co_await check_store_identity(object_store, identity.record.object_name));
  co_return co_await store_generation(object_store, term.term);
}

// A missing bucket or identity, or an untrusted certificate.
bool is_configuration_error(const Error& error) {
  return error.code == ErrorCode::kNotFound ||
         (error.code == ErrorCode::kInvalidArgument && !is_s3_refusal(error));
}

Task<Status> verify_object_store(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                                 std::string cluster_uuid, bool is_restart) {
  CO_ASSIGN_OR_RETURN(
      const std::string identity_name,
      co_await establish_store_identity(runtime, store, object_store, cluster_uuid));
  if (const Result<Buffer> content = co_await object_store.get(identity_name); !content) {
    // A refusal, as during a key rotation, is an outage for a node that has worked before.
    if (is_restart && !is_configuration_error(content.error())) {
      log_warning("object_store_unavailable", {{"error", content.error()}});
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await check_store_identity(object_store, identity_name));
  }
  CO_RETURN_IF_ERROR(co_await check_cluster_backup(store, object_store));
  CO_ASSIGN_OR_RETURN(const RequiredMarkers markers, co_await load_required_markers(store));
  co_return co_await check_required_markers(object_store, identity_name, markers);
}

// A known node must be able to return during an outage of the object store. Its workers repeat the
// check before they rely on the store.
Task<Status> verify_object_store_if_available(Runtime& runtime, MetadataStore& store,
                                              ObjectStore& object_store, std::string cluster_uuid) {
  const Promise<Status> outcome(runtime);
  Timer timer(runtime);
  timer.start(kRestartStoreTimeout, [outcome] { outcome.set_value({}); });
  TaskGroup verification;
  verification.spawn(forward_result(
      verify_object_store(runtime, store, object_store, cluster_uuid, /*is_restart=*/true),
      outcome));
  const Status status = co_await outcome.get_future();
  const bool is_outage =
      !status && (is_transient(status.error().code) || is_s3_refusal(status.error()));
  co_return is_outage ? Status() : status;
}

// Returns NodeIdentity::store_identity_name.
Task<Result<std::string>> check_object_store(Runtime& runtime, MetadataStore& store,
                                             ObjectStore* object_store, std::string cluster_uuid,
                                             bool is_restart) {
  if (object_store == nullptr) co_return std::string();
  if (is_restart) {
    CO_RETURN_IF_ERROR(
        co_await verify_object_store_if_available(runtime, store, *object_store, cluster_uuid));
  } else {
    CO_RETURN_IF_ERROR(
        co_await verify_object_store(runtime, store, *object_store, cluster_uuid, is_restart));
  }
  CO_ASSIGN_OR_RETURN(const auto stored,
                      co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
  co_return stored.record.object_name;
}

Task<Result<NodeIdentity>> try_register_node(Runtime& runtime, MetadataStore& store,
                                             const NodeRegistration& registration) {
  Disk& disk = runtime.get_disk();
  const std::string key = make_node_key(registration.name);
  const auto worker_count = static_cast<uint32_t>(registration.worker_addresses.size());
  CO_ASSIGN_OR_RETURN(auto identity, co_await load_identity(disk, registration.data_directory));
  CO_ASSIGN_OR_RETURN(const auto cluster,
                      co_await load_cluster(runtime, store, registration.object_store, !identity));
  const std::string& uuid = cluster.record.uuid;
  CO_ASSIGN_OR_RETURN(auto version, co_await adopt_version_record(store));
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  CO_ASSIGN_OR_RETURN(const auto previous, co_await load_record<NodeRecord>(store, key));
  if (previous.revision != 0 && previous.record.role != registration.role) {
    CO_RETURN_IF_ERROR(co_await check_name_is_free(store, previous.record, registration.role));
  }
  if (identity) CO_RETURN_IF_ERROR(check_identity(*identity, registration, uuid));
  if (registration.object_store != nullptr) {
    CO_RETURN_IF_ERROR(co_await join_recovery(store, *registration.object_store, term.record));
  }
  CO_ASSIGN_OR_RETURN(const std::string store_identity_name,
                      co_await check_object_store(runtime, store, registration.object_store, uuid,
                                                  identity || previous.revision != 0));
  // After the checks above, so that a node with a wrong configuration activates nothing.
  if (version.record.active_version < kMinActiveVersion) {
    CO_RETURN_IF_ERROR(
        co_await activate_min_version(runtime, store, registration.object_store, version));
    CO_ASSIGN_OR_RETURN(version, co_await adopt_version_record(store));
  }
  const bool is_new_directory = !identity;
  if (is_new_directory) {
    // Before the directory has the name, so that it stays usable under another one.
    CO_RETURN_IF_ERROR(co_await check_predecessor_is_down(registration, previous.record, uuid));
    identity = {uuid, generate_uuid(runtime), registration.name, registration.role, worker_count};
    CO_RETURN_IF_ERROR(co_await disk.create_directories(registration.data_directory));
    CO_RETURN_IF_ERROR(co_await store_record_file(
        disk, registration.data_directory + kIdentityFileName, *identity));
  }
  for (uint32_t index = 0; index < worker_count; ++index) {
    CO_RETURN_IF_ERROR(
        co_await disk.create_directories(get_worker_directory(registration.data_directory, index)));
  }
  const NodeRecord node{
      .name = registration.name,
      .role = registration.role,
      .zone = registration.zone,
      .disk_uuid = identity->disk_uuid,
      .incarnation =
          std::max(previous.record.incarnation, get_generation_base(term.record.term)) + 1,
      .worker_addresses = registration.worker_addresses,
      .version = get_program_version()};
  Transaction transaction{
      {{key, previous.revision}, {kClusterKey, cluster.revision}, {kVersionKey, version.revision}},
      {{key, encode_record(node)}, {kRegistrationKey, node.name}}};
  if (node.disk_uuid != previous.record.disk_uuid) {
    CO_RETURN_IF_ERROR(co_await exclude_lost_disks(store, node, transaction));
  }
  if (!is_new_directory) {
    CO_RETURN_IF_ERROR(co_await check_predecessor_is_down(registration, previous.record, uuid));
  }
  CO_ASSIGN_OR_RETURN(const uint64_t revision, co_await store.commit(std::move(transaction)));
  co_return NodeIdentity{node.name, node.incarnation,    node.disk_uuid,     worker_count, revision,
                         uuid,      store_identity_name, encode_record(node)};
}

}  // namespace

Status validate_identifier(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxIdentifierLength ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} {} does not consist of 1 to {} letters, digits, '.', '_' or '-'", kind,
                      quote_text(name), kMaxIdentifierLength);
  }
  return {};
}

Failure make_duplicate_name_error(const NodeRecord& owner) {
  return make_error(ErrorCode::kAlreadyExists,
                    "node name '{}' belongs to a running {} at address={}; give this node another "
                    "name, or stop that one first to replace it",
                    owner.name, owner.role, owner.worker_addresses.front());
}

std::string get_worker_directory(const std::string& data_directory, uint32_t worker_index) {
  return fmt::format("{}/worker-{}", data_directory, worker_index);
}

Task<Result<std::optional<uint32_t>>> load_worker_count(Disk& disk, std::string data_directory) {
  CO_ASSIGN_OR_RETURN(const auto identity, co_await load_identity(disk, data_directory));
  if (!identity) co_return std::nullopt;
  co_return identity->worker_count;
}

Task<Result<NodeIdentity>> register_node(Runtime& runtime, MetadataStore& store,
                                         NodeRegistration registration) {
  CO_RETURN_IF_ERROR(validate_identifier("node name", registration.name));
  if (!registration.zone.empty()) {
    CO_RETURN_IF_ERROR(validate_identifier("zone", registration.zone));
  }
  const auto is_retryable = [](ErrorCode code) {
    return code == ErrorCode::kConflict || is_transient(code);
  };
  TimePoint warning_time = runtime.get_time() + 1s;
  const auto warn = [&](const Error& error) {
    if (runtime.get_time() < warning_time) return;
    log_warning("registration_failed", {{"name", registration.name}, {"error", error}});
    warning_time = runtime.get_time() + 10s;
  };
  Result<NodeIdentity> identity = co_await retry(
      runtime, {10ms, 200ms, kNoDeadline, is_retryable},
      [&] { return try_register_node(runtime, store, registration); }, warn);
  // A log server's workers take part in a recovery.
  if (identity && registration.role != NodeRole::kLogServer)
    co_await wait_until_recovered(runtime, store);
  co_return identity;
}

Task<> maintain_controller_registration(WorkerContext& context) {
  MetadataStore& store = context.metadata_store;
  const std::string key = make_node_key(context.node.name);
  for (;; co_await sleep_for(context.runtime, 500ms)) {
    const auto stored = co_await load_record<NodeRecord>(store, key);
    // A removal leaves no record, or that of an earlier server. Any other is of a later process.
    if (!stored || stored->record.incarnation >= context.node.incarnation ||
        (stored->revision != 0 && stored->record.role == NodeRole::kController)) {
      continue;
    }
    if (stored->revision != 0 &&
        !co_await check_name_is_free(store, stored->record, NodeRole::kController)) {
      continue;
    }
    const auto cluster = co_await load_record<ClusterRecord>(store, kClusterKey);
    if (!cluster || cluster->record.uuid != context.node.cluster_uuid) continue;
    const auto has_same_version = co_await adopt_cluster_version(store);
    if (!has_same_version) continue;
    // The next iteration repeats a failed write.
    std::ignore = co_await store.commit(
        {{{key, stored->revision},
          {kClusterKey, cluster->revision},
          {kRecoveryKey, 0},
          *has_same_version},
         {{key, context.node.encoded_record}, {kRegistrationKey, context.node.name}}});
  }
}

}  // namespace pagestore
