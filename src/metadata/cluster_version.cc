#include "metadata/cluster_version.h"

#include "base/parse_number.h"

namespace pagestore {
namespace {

constexpr std::string_view kVersionPrefix = "metadata/versions/";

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

Task<Result<Transaction::Condition>> adopt_cluster_version(MetadataStore& store) {
  const uint32_t previous_version = get_active_version();
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_record<VersionRecord>(store, kVersionKey));
  CO_RETURN_IF_ERROR(check_program_version(stored.record, get_program_version()));
  // Otherwise another node has reported an activation, which the read can precede.
  if (get_active_version() == previous_version) set_active_version(stored.record.active_version);
  co_return Transaction::Condition{kVersionKey, stored.revision};
}

Task<Status> store_version_object(ObjectStore& object_store, uint32_t version) {
  if (version == kFirstRollingVersion) co_return {};
  co_return co_await object_store.put(fmt::format("{}{}", kVersionPrefix, version), Buffer());
}

Task<Status> adopt_stored_version(ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(std::string(kVersionPrefix)));
  uint32_t version = kFirstRollingVersion;
  for (const ObjectInfo& object : objects) {
    const auto number = parse_number<uint32_t>(object.name.substr(kVersionPrefix.size()));
    version = std::max(version, number.value_or(0));
  }
  CO_RETURN_IF_ERROR(check_program_version({version}, get_program_version()));
  set_active_version(version);
  co_return {};
}

}  // namespace pagestore
