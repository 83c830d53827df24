#include "metadata/store_marker.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "metadata/store_identity.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

constexpr std::string_view kMarkerPrefix = "metadata/markers/";
// The scan of a directory can miss both a removed marker and its successor.
constexpr int kListingAttemptCount = 3;
// One in this many advances also removes the markers of interrupted ones.
constexpr uint64_t kCleanupPeriod = 64;
// A check that has just read the previous marker from etcd then needs no listing.
constexpr Duration kRemovalDelay = 500ms;

std::string make_marker_name(const StoreMarker& marker) {
  return fmt::format("{}{:016x}-{:016x}", kMarkerPrefix, marker.sequence, marker.random_id);
}

// In ascending order.
Task<Result<std::vector<StoreMarker>>> list_markers(ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(std::string(kMarkerPrefix)));
  std::vector<StoreMarker> markers;
  for (const ObjectInfo& object : objects) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(object.name.substr(kMarkerPrefix.size()), '-');
    StoreMarker marker;
    if (absl::SimpleHexAtoi(parts.first, &marker.sequence) &&
        absl::SimpleHexAtoi(parts.second, &marker.random_id) &&
        make_marker_name(marker) == object.name) {
      markers.push_back(marker);
    }
  }
  co_return markers;
}

Status check_listed_markers(const std::vector<StoreMarker>& markers, const StoreMarker& required) {
  if (std::ranges::count(markers, required) != 0) return {};
  const bool has_later = !markers.empty() && markers.back().sequence > required.sequence;
  // A copy has an earlier marker, and gets the next one from an advance that is in progress when it
  // replaces the store. The current store has an earlier one only after an interrupted advance.
  if (has_later && (markers.front().sequence >= required.sequence ||
                    markers.back().sequence > required.sequence + 1)) {
    return {};
  }
  return make_outdated_store_error(has_later ? ErrorCode::kConflict : ErrorCode::kFenced,
                                   "object=" + make_marker_name(required));
}

Task<Status> find_marker(ObjectStore& object_store, std::string identity_name, StoreMarker required,
                         StoreMarker ignored) {
  if (required.sequence == 0) co_return co_await check_store_identity(object_store, identity_name);
  // No other cluster's store has this random name.
  const Result<Buffer> content = co_await object_store.get(make_marker_name(required));
  if (content) co_return {};
  if (content.error().code != ErrorCode::kNotFound) co_return Failure(content.error());
  Status status;
  for (int attempt = 0; attempt < kListingAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(auto markers, co_await list_markers(object_store));
    CO_RETURN_IF_ERROR(co_await check_store_identity(object_store, identity_name));
    std::erase(markers, ignored);
    status = check_listed_markers(markers, required);
    if (status) break;
  }
  co_return status;
}

// Returns the markers that a successor of recorded replaces, in ascending order.
Task<Result<std::vector<StoreMarker>>> list_predecessors(ObjectStore& object_store,
                                                         StoreMarker recorded) {
  if (recorded.sequence % kCleanupPeriod != 0 &&
      co_await object_store.get(make_marker_name(recorded))) {
    co_return std::vector{recorded};
  }
  CO_ASSIGN_OR_RETURN(auto markers, co_await list_markers(object_store));
  // A scan that concurs with another advance can fail this check too.
  if (recorded.sequence != 0 && !check_listed_markers(markers, recorded)) {
    co_return make_outdated_store_error(ErrorCode::kConflict,
                                        "object=" + make_marker_name(recorded));
  }
  co_return markers;
}

}  // namespace

Task<Result<StoreMarker>> load_store_marker(MetadataStore& store) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_record<StoreMarker>(store, kStoreMarkerKey));
  co_return stored.record;
}

Task<Status> check_store_marker(ObjectStore& object_store, std::string identity_name,
                                StoreMarker marker) {
  return find_marker(object_store, std::move(identity_name), marker, {});
}

Task<Status> advance_store_marker(Runtime& runtime, MetadataStore& store, ObjectStore& object_store,
                                  std::string identity_name) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_record<StoreMarker>(store, kStoreMarkerKey));
  CO_ASSIGN_OR_RETURN(auto unused_markers, co_await list_predecessors(object_store, stored.record));
  // The store is ahead of an etcd that has been recovered or rolled back.
  const uint64_t listed_sequence = unused_markers.empty() ? 0 : unused_markers.back().sequence;
  const StoreMarker marker{std::max(stored.record.sequence, listed_sequence) + 1,
                           runtime.get_random()};
  Status status = co_await object_store.put(make_marker_name(marker), Buffer());
  // An outdated copy that has replaced the store during this call must not become the current one.
  if (status) status = co_await find_marker(object_store, identity_name, stored.record, marker);
  if (status) {
    const Result<uint64_t> revision = co_await store.commit(
        {{{kStoreMarkerKey, stored.revision}}, {{kStoreMarkerKey, encode_record(marker)}}});
    if (!revision) status = Failure(revision.error());
    // After any other failure, the transaction may still take effect.
    if (!revision && revision.error().code != ErrorCode::kConflict) co_return status;
  }
  if (status) {
    co_await sleep_for(runtime, kRemovalDelay);
  } else {
    unused_markers = {marker};
  }
  for (const StoreMarker& unused : unused_markers) {
    std::ignore = co_await object_store.remove(make_marker_name(unused));
  }
  co_return status;
}

}  // namespace pagestore
