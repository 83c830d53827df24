#include "storage/newest/run_markers.h"

#include "base/parse_number.h"

namespace pagestore::storage {
namespace {

constexpr std::string_view kMarkerPrefix = "cache-markers/";
constexpr uint64_t kSeriesLength = uint64_t{1} << 24;
// Limits the requests to the object store. A restart discards the files of this last interval.
constexpr Duration kUpdateInterval = 5s;
constexpr Duration kListRetryInterval = 1s;

std::string make_marker_name(uint64_t file_id) {
  return fmt::format("{}{}", kMarkerPrefix, file_id);
}

}  // namespace

Task<std::set<uint64_t>> RunMarkers::list_markers() {
  Result<std::vector<ObjectInfo>> objects;
  while (true) {
    objects = co_await object_store_.list_unconfirmed(std::string(kMarkerPrefix));
    if (objects) break;
    co_await sleep_for(scheduler_, kListRetryInterval);
  }
  std::set<uint64_t> markers;
  for (const ObjectInfo& object : *objects) {
    markers.insert(parse_number<uint64_t>(object.name.substr(kMarkerPrefix.size())).value_or(0));
  }
  co_return markers;
}

bool RunMarkers::adopt_file_id(uint64_t file_id, const std::set<uint64_t>& markers) {
  const uint64_t series_id = file_id / kSeriesLength;
  std::set<uint64_t> own_markers(markers.lower_bound(series_id * kSeriesLength),
                                 markers.upper_bound(file_id | (kSeriesLength - 1)));
  if (own_markers.empty() || *own_markers.rbegin() < file_id) return false;
  const uint64_t last_id = *own_markers.rbegin();
  const auto [entry, is_new] =
      series_.try_emplace(series_id, Series{0, last_id, last_id, std::move(own_markers)});
  ++entry->second.file_count;
  return true;
}

uint64_t RunMarkers::allocate_file_id() {
  if (next_file_id_ % kSeriesLength == 0) {
    next_file_id_ = scheduler_.get_random() / kSeriesLength * kSeriesLength + 1;
  }
  Series& series = series_[next_file_id_ / kSeriesLength];
  ++series.file_count;
  series.last_file_id = next_file_id_;
  request_update();
  return next_file_id_++;
}

void RunMarkers::release_file_id(uint64_t file_id) {
  if (--series_.at(file_id / kSeriesLength).file_count == 0) request_update();
}

void RunMarkers::request_update() {
  needs_update_ = true;
  if (!std::exchange(is_updating_, true)) tasks_.spawn(update_markers());
}

Task<> RunMarkers::update_markers() {
  while (needs_update_) {
    co_await sleep_for(scheduler_, kUpdateInterval);
    needs_update_ = false;
    for (auto entry = series_.begin(); entry != series_.end();) {
      const uint64_t series_id = (entry++)->first;
      const Status status = co_await update_series(series_id);
      if (!status) needs_update_ = true;
    }
  }
  is_updating_ = false;
}

Task<Status> RunMarkers::update_series(uint64_t series_id) {
  Series& series = series_.at(series_id);
  if (series.file_count == 0) {
    series.confirmed_file_id = 0;
  } else if (const uint64_t file_id = series.last_file_id; file_id > series.confirmed_file_id) {
    series.markers.insert(file_id);
    CO_RETURN_IF_ERROR(co_await object_store_.put(make_marker_name(file_id), Buffer()));
    series.confirmed_file_id = file_id;
  }
  while (!series.markers.empty() && *series.markers.begin() != series.confirmed_file_id) {
    CO_RETURN_IF_ERROR(co_await object_store_.remove(make_marker_name(*series.markers.begin())));
    series.markers.erase(series.markers.begin());
  }
  if (series.file_count == 0 && series.markers.empty()) series_.erase(series_id);
  co_return {};
}

}  // namespace pagestore::storage
