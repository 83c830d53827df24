#include "metadata/store_marker.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "metadata/store_identity.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

constexpr uint64_t kClusterSeriesId = 0;
// The scan of a directory can miss both a removed marker and its successor.
constexpr int kListingAttemptCount = 3;
// A check that has just read an earlier marker from etcd then needs no listing.
constexpr Duration kRemovalDelay = 500ms;
constexpr size_t kMaxTransactionWriteCount = 64;
// Its value is the marker that the last claim has announced to replace.
constexpr const char* kClaimKey = "pagestore/marker-claim";

std::string make_series_prefix(uint64_t series_id) {
  return series_id == kClusterSeriesId ? "metadata/markers/"
                                       : fmt::format("metadata/worker-markers/{:016x}/", series_id);
}

std::string make_worker_marker_key(const WorkerMarker& marker) {
  return fmt::format("{}/{:016x}-{:016x}", kStoreMarkerKey, marker.series_id,
                     marker.marker.sequence);
}

// The direct successor of required proves nothing: an outdated copy gets it from an advance that is
// in progress when the copy replaces the store.
bool has_reached_marker(const std::vector<StoreMarker>& markers, const StoreMarker& required) {
  return required.sequence == 0 || std::ranges::count(markers, required) != 0 ||
         (!markers.empty() && markers.back().sequence > required.sequence + 1);
}

Task<Status> find_marker(ObjectStore& object_store, std::string identity_name, uint64_t series_id,
                         StoreMarker required) {
  if (required.sequence == 0) co_return co_await check_store_identity(object_store, identity_name);
  // No other cluster's store has this random name.
  const std::string name = make_marker_name(series_id, required);
  const Result<Buffer> content = co_await object_store.get(name);
  if (content) co_return {};
  if (content.error().code != ErrorCode::kNotFound) co_return Failure(content.error());
  for (int attempt = 0; attempt < kListingAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(const auto markers, co_await list_markers(object_store, series_id));
    CO_RETURN_IF_ERROR(co_await check_store_identity(object_store, identity_name));
    if (has_reached_marker(markers, required)) co_return {};
  }
  co_return make_outdated_store_error(ErrorCode::kFenced, "object=" + name);
}

// The revision is that of the cluster's marker.
Task<Result<Stored<RequiredMarkers>>> load_stored_markers(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const Snapshot snapshot, co_await store.list(kStoreMarkerKey));
  Stored<RequiredMarkers> markers;
  for (const KeyValue& entry : snapshot.entries) {
    if (entry.key == kStoreMarkerKey) {
      CO_ASSIGN_OR_RETURN(const auto stored, decode_record<StoreMarker>(entry));
      markers.record.cluster_marker = stored.record;
      markers.revision = stored.revision;
    } else {
      CO_ASSIGN_OR_RETURN(const auto stored, decode_record<WorkerMarker>(entry));
      markers.record.worker_markers.push_back(stored.record);
    }
  }
  co_return markers;
}

Task<Status> record_cluster_marker(MetadataStore& store, Stored<RequiredMarkers> replaced,
                                   StoreMarker marker) {
  Transaction transaction{{{kStoreMarkerKey, replaced.revision}},
                          {{kStoreMarkerKey, encode_record(marker)}}};
  for (const WorkerMarker& worker_marker : replaced.record.worker_markers) {
    if (transaction.writes.size() == kMaxTransactionWriteCount) break;
    transaction.writes.push_back({make_worker_marker_key(worker_marker)});
  }
  CO_RETURN_IF_ERROR(co_await store.commit(std::move(transaction)));
  co_return {};
}

}  // namespace

std::string make_marker_name(uint64_t series_id, const StoreMarker& marker) {
  return fmt::format("{}{:016x}-{:016x}", make_series_prefix(series_id), marker.sequence,
                     marker.random_id);
}

Task<Result<std::vector<StoreMarker>>> list_markers(ObjectStore& object_store, uint64_t series_id) {
  const std::string prefix = make_series_prefix(series_id);
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(prefix));
  std::vector<StoreMarker> markers;
  for (const ObjectInfo& object : objects) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(object.name.substr(prefix.size()), '-');
    StoreMarker marker;
    if (absl::SimpleHexAtoi(parts.first, &marker.sequence) &&
        absl::SimpleHexAtoi(parts.second, &marker.random_id) &&
        make_marker_name(series_id, marker) == object.name) {
      markers.push_back(marker);
    }
  }
  co_return markers;
}

Task<Result<RequiredMarkers>> load_required_markers(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_stored_markers(store));
  co_return stored.record;
}

Task<Status> check_required_markers(ObjectStore& object_store, std::string identity_name,
                                    RequiredMarkers markers) {
  CO_RETURN_IF_ERROR(
      co_await find_marker(object_store, identity_name, kClusterSeriesId, markers.cluster_marker));
  for (const WorkerMarker& marker : markers.worker_markers) {
    CO_RETURN_IF_ERROR(co_await check_worker_marker(object_store, identity_name, marker));
  }
  co_return {};
}

Task<Status> check_worker_marker(ObjectStore& object_store, std::string identity_name,
                                 WorkerMarker marker) {
  if (marker.marker.sequence == 0) co_return {};
  co_return co_await find_marker(object_store, std::move(identity_name), marker.series_id,
                                 marker.marker);
}

Task<Status> record_worker_marker(MetadataStore& store, std::string identity_name,
                                  WorkerMarker marker) {
  // A recovery, which may continue from an older copy, changes the identity.
  const std::string identity = encode_record(StoreIdentityRecord{std::move(identity_name)});
  CO_RETURN_IF_ERROR(
      co_await store.commit({{{.key = kStoreIdentityKey, .value = identity}},
                             {{make_worker_marker_key(marker), encode_record(marker)}}}));
  co_return {};
}

Task<bool> claim_marker_advance(MetadataStore& store, StoreMarker recorded) {
  if (recorded.sequence == 0) co_return true;
  const auto claim = co_await load_record<StoreMarker>(store, kClaimKey);
  if (!claim) co_return true;
  if (claim->record == recorded) co_return false;
  const std::string value = encode_record(recorded);
  const Result<uint64_t> revision = co_await store.commit(
      {{{kClaimKey, claim->revision}, {.key = kStoreMarkerKey, .value = value}},
       {{kClaimKey, value}}});
  co_return revision || revision.error().code != ErrorCode::kConflict;
}

Task<Result<StoreMarker>> advance_store_marker(Runtime& runtime, MetadataStore& store,
                                               ObjectStore& object_store, std::string identity_name,
                                               WorkerMarker own_marker) {
  CO_ASSIGN_OR_RETURN(auto markers, co_await list_markers(object_store, kClusterSeriesId));
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_stored_markers(store));
  const StoreMarker& recorded = stored.record.cluster_marker;
  // Another advance since the listing fails this check too.
  if (!has_reached_marker(markers, recorded)) {
    co_return make_outdated_store_error(ErrorCode::kConflict,
                                        "object=" + make_marker_name(kClusterSeriesId, recorded));
  }
  // The store is ahead of an etcd that has been recovered or rolled back.
  const bool is_store_ahead = !markers.empty() && std::ranges::count(markers, recorded) == 0;
  const uint64_t last_sequence = (is_store_ahead ? markers.back() : recorded).sequence;
  const StoreMarker marker{last_sequence + 1, runtime.get_random()};
  Status status = co_await object_store.put(make_marker_name(kClusterSeriesId, marker), Buffer());
  // An outdated copy that has replaced the store during this call must not become the current one.
  if (status) status = co_await check_required_markers(object_store, identity_name, stored.record);
  if (status) status = co_await check_worker_marker(object_store, identity_name, own_marker);
  if (status) status = co_await find_marker(object_store, identity_name, kClusterSeriesId, marker);
  if (status) {
    status = co_await record_cluster_marker(store, stored, marker);
    // After any other failure, the transaction may still take effect.
    if (!status && status.error().code != ErrorCode::kConflict) co_return Failure(status.error());
  }
  if (status) {
    std::erase_if(markers, [&](const StoreMarker& old) { return old.sequence >= last_sequence; });
    co_await sleep_for(runtime, kRemovalDelay);
  } else {
    markers = {marker};
  }
  for (const StoreMarker& unused : markers) {
    std::ignore = co_await object_store.remove(make_marker_name(kClusterSeriesId, unused));
  }
  CO_RETURN_IF_ERROR(status);
  co_return marker;
}

}  // namespace pagestore
