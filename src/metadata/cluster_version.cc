#include "metadata/cluster_version.h"

#include "base/log.h"
#include "base/parse_number.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

constexpr std::string_view kVersionPrefix = "metadata/versions/";
// The active controller of every release renews its term more often. Only the refusal of an
// operator's mistake depends on it: the versions of frames and records exclude an earlier program.
constexpr Duration kTermObservationDuration = 2s;

// Returns the condition on which no controller has written since the call.
Task<Result<Transaction::Condition>> observe_term(Scheduler& scheduler, MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const auto term, co_await store.get(kTermKey));
  if (term) co_await sleep_for(scheduler, kTermObservationDuration);
  co_return Transaction::Condition{kTermKey, term ? term->revision : 0};
}

// Excludes the earlier programs, unless another node has done so.
Task<Result<Stored<VersionRecord>>> exclude_stopped_programs(Scheduler& scheduler,
                                                             MetadataStore& store,
                                                             Stored<VersionRecord> stored) {
  CO_ASSIGN_OR_RETURN(const auto has_same_term, co_await observe_term(scheduler, store));
  const VersionRecord record{stored.record.active_version, kMinActiveVersion};
  const Result<uint64_t> revision = co_await store.commit(
      {{{kVersionKey, stored.revision}, has_same_term}, {{kVersionKey, encode_record(record)}}});
  if (!revision && revision.error().code != ErrorCode::kConflict) {
    co_return Failure(revision.error());
  }
  CO_ASSIGN_OR_RETURN(stored, co_await load_record<VersionRecord>(store, kVersionKey));
  if (stored.record.min_program_version >= kMinActiveVersion) co_return stored;
  co_return make_error(ErrorCode::kUnsupportedFormat,
                       "this program has version={}, but the cluster is running with "
                       "active_version={}; stop all of its nodes first, or upgrade them to "
                       "version={} and run `pagestore version activate`",
                       get_program_version(), stored.record.active_version, kMinActiveVersion);
}

}  // namespace

Status check_program_version(const VersionRecord& record, uint32_t program_version) {
  if (program_version < record.min_program_version) {
    return make_error(
        ErrorCode::kUnsupportedFormat,
        "this program has version={}, but the cluster has activated version={}, which "
        "cannot be rolled back; install a release of that version",
        program_version, record.min_program_version);
  }
  if (program_version > record.active_version + 1) {
    return make_error(ErrorCode::kUnsupportedFormat,
                      "this program has version={}, but the cluster has active_version={}; first "
                      "upgrade all nodes to version={}, and run `pagestore version activate`",
                      program_version, record.active_version, record.active_version + 1);
  }
  return {};
}

Task<Status> activate_min_version(Scheduler& scheduler, MetadataStore& store,
                                  ObjectStore* object_store, Stored<VersionRecord> stored) {
  if (stored.record.min_program_version < kMinActiveVersion) {
    CO_ASSIGN_OR_RETURN(stored, co_await exclude_stopped_programs(scheduler, store, stored));
  }
  if (stored.record.active_version >= kMinActiveVersion) co_return {};
  if (object_store != nullptr) {
    CO_RETURN_IF_ERROR(co_await store_version_object(*object_store, kMinActiveVersion));
  }
  stored.record.active_version = kMinActiveVersion;
  CO_RETURN_IF_ERROR(co_await store.commit(
      {{{kVersionKey, stored.revision}}, {{kVersionKey, encode_record(stored.record)}}}));
  log_info("version_activated", {{"active_version", kMinActiveVersion}});
  co_return {};
}

Task<Result<Stored<VersionRecord>>> adopt_version_record(MetadataStore& store) {
  const uint32_t previous_version = get_active_version();
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_record<VersionRecord>(store, kVersionKey));
  const uint32_t version = std::max(stored.record.active_version, kMinActiveVersion);
  CO_RETURN_IF_ERROR(
      check_program_version({version, stored.record.min_program_version}, get_program_version()));
  // Otherwise another node has reported an activation, which the read can precede.
  if (get_active_version() == previous_version) set_active_version(version);
  co_return stored;
}

Task<Result<Transaction::Condition>> adopt_cluster_version(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await adopt_version_record(store));
  co_return Transaction::Condition{kVersionKey, stored.revision};
}

Task<Status> store_version_object(ObjectStore& object_store, uint32_t version) {
  co_return co_await object_store.put(fmt::format("{}{}", kVersionPrefix, version), Buffer());
}

Task<Status> adopt_stored_version(ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(std::string(kVersionPrefix)));
  uint32_t version = kMinActiveVersion;
  for (const ObjectInfo& object : objects) {
    const auto number = parse_number<uint32_t>(object.name.substr(kVersionPrefix.size()));
    version = std::max(version, number.value_or(0));
  }
  CO_RETURN_IF_ERROR(check_program_version({version}, get_program_version()));
  set_active_version(version);
  co_return {};
}

}  // namespace pagestore
