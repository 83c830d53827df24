#include "metadata/store_identity.h"

#include "base/zero_buffer.h"
#include "metadata/backup.h"

namespace pagestore {
namespace {

Failure make_wrong_store_error(std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the object store is not this cluster's: {}; all nodes must share one store, "
                    "so check --object-store and that its file system is mounted",
                    cause);
}

// Called after this cluster's identity object is written, so that of two new clusters on one store
// at least one sees the other.
Task<Status> check_store_is_unused(MetadataStore& store, ObjectStore& object_store,
                                   std::string cluster_uuid) {
  CO_ASSIGN_OR_RETURN(const auto identities, co_await object_store.list(kIdentityPrefix));
  for (const ObjectInfo& object : identities) {
    if (object.name.starts_with(kIdentityPrefix + cluster_uuid)) continue;
    co_return make_wrong_store_error(
        fmt::format("it has object={}, and etcd has cluster_uuid={}", object.name, cluster_uuid));
  }
  // Controllers that write version 1 of the term record store no backups.
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  if (term.record.term_id == 0) co_return {};
  CO_ASSIGN_OR_RETURN(const Snapshot databases, co_await store.list(kDatabasePrefix));
  if (databases.entries.empty()) co_return {};
  co_return make_wrong_store_error(
      fmt::format("it has no backup of the metadata, and etcd has database_count={}",
                  databases.entries.size()));
}

// A cluster of release 0.1.0 has no identity object, but its controller has stored a backup.
Task<Status> check_store_is_eligible(MetadataStore& store, ObjectStore& object_store,
                                     std::string cluster_uuid) {
  const Result<ClusterBackup> backup = co_await load_cluster_backup(object_store);
  if (!backup && backup.error().code == ErrorCode::kNotFound) {
    co_return co_await check_store_is_unused(store, object_store, std::move(cluster_uuid));
  }
  CO_RETURN_IF_ERROR(backup);
  if (backup->cluster_uuid == cluster_uuid) co_return {};
  co_return make_wrong_store_error(
      fmt::format("it has a backup of cluster_uuid={}, and etcd has cluster_uuid={}",
                  backup->cluster_uuid, cluster_uuid));
}

Task<Status> propose_store_identity(Runtime& runtime, MetadataStore& store,
                                    ObjectStore& object_store, std::string cluster_uuid) {
  CO_RETURN_IF_ERROR(co_await check_store_is_eligible(store, object_store, cluster_uuid));
  CO_ASSIGN_OR_RETURN(const StoreIdentityRecord record,
                      co_await write_store_identity(runtime, object_store, cluster_uuid));
  Status status = co_await check_store_is_eligible(store, object_store, cluster_uuid);
  if (status) {
    const Result<uint64_t> revision = co_await store.commit(
        {{{kStoreIdentityKey, 0}}, {{kStoreIdentityKey, encode_record(record)}}});
    if (revision) co_return {};
    status = Failure(revision.error());
    // After any other failure, the transaction may still take effect.
    if (revision.error().code != ErrorCode::kConflict) co_return status;
  }
  std::ignore = co_await object_store.remove(record.object_name);
  co_return status;
}

}  // namespace

Failure make_outdated_store_error(ErrorCode code, std::string_view missing_content) {
  return make_error(code,
                    "the object store may be an outdated copy of this cluster's: it lacks {}; all "
                    "nodes must share one store, so check --object-store, or continue from this "
                    "copy with `metadata recover --force` in a local cluster, and otherwise with "
                    "`metadata recover` into an empty etcd",
                    missing_content);
}

Task<Result<StoreIdentityRecord>> write_store_identity(Runtime& runtime, ObjectStore& object_store,
                                                       std::string cluster_uuid) {
  StoreIdentityRecord record{
      fmt::format("{}{}-{:016x}", kIdentityPrefix, cluster_uuid, runtime.get_random())};
  CO_RETURN_IF_ERROR(co_await object_store.put(record.object_name, Buffer()));
  co_return record;
}

Task<Result<std::string>> establish_store_identity(Runtime& runtime, MetadataStore& store,
                                                   ObjectStore& object_store,
                                                   std::string cluster_uuid) {
  CO_ASSIGN_OR_RETURN(auto stored,
                      co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
  if (stored.revision != 0) co_return stored.record.object_name;
  const Status proposal =
      co_await propose_store_identity(runtime, store, object_store, std::move(cluster_uuid));
  // The proposal of another node may have been accepted meanwhile.
  CO_ASSIGN_OR_RETURN(stored, co_await load_record<StoreIdentityRecord>(store, kStoreIdentityKey));
  if (stored.revision != 0) co_return stored.record.object_name;
  CO_RETURN_IF_ERROR(proposal);
  co_return make_error(ErrorCode::kUnavailable, "etcd has lost key={}", kStoreIdentityKey);
}

Task<Status> check_store_identity(ObjectStore& object_store, std::string object_name) {
  const Result<Buffer> content = co_await object_store.get(object_name);
  if (content) co_return {};
  if (content.error().code != ErrorCode::kNotFound) co_return Failure(content.error());
  co_return make_wrong_store_error(fmt::format("it lacks object={}", object_name));
}

Task<Status> probe_store_upload(ObjectStore& object_store, std::string prober_name) {
  constexpr size_t kProbeBytes = 32 * kKiB;  // Needs packets of the full size.
  const std::string name = "metadata/upload-probe-" + prober_name;
  const Status status = co_await object_store.put(name, make_zero_buffer(kProbeBytes));
  if (!status) co_return is_store_full(status.error()) ? Status() : status;
  const Result<Buffer> content = co_await object_store.get(name);
  CO_RETURN_IF_ERROR(co_await object_store.remove(name));
  // A delayed removal by an earlier probe can have deleted the object.
  if (!content && content.error().code != ErrorCode::kNotFound) co_return Failure(content.error());
  co_return {};
}

}  // namespace pagestore
