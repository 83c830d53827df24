#include "storage/newest/run_markers.h"

#include "base/parse_number.h"
#include "metadata/metadata_store.h"

namespace pagestore::storage {
namespace {

constexpr std::string_view kMarkerPrefix = "pagestore/cache-markers/";
constexpr uint64_t kSeriesLength = uint64_t{1} << 24;
// Limits the writes to etcd. A restart discards the files of this last interval.
constexpr Duration kUpdateInterval = 5s;
constexpr Duration kListRetryInterval = 1s;

}  // namespace

Task<RunMarkers::ConfirmedIds> RunMarkers::list_markers() {
  ConfirmedIds markers;
  if (metadata_store_ == nullptr) co_return markers;
  Result<Snapshot> snapshot;
  while (true) {
    snapshot = co_await metadata_store_->list(std::string(kMarkerPrefix));
    if (snapshot) break;
    co_await sleep_for(scheduler_, kListRetryInterval);
  }
  for (const KeyValue& entry : snapshot->entries) {
    const uint64_t file_id = parse_number<uint64_t>(entry.value).value_or(0);
    markers.emplace(file_id / kSeriesLength, file_id);
  }
  co_return markers;
}

bool RunMarkers::adopt_file_id(uint64_t file_id, const ConfirmedIds& markers) {
  const auto marker = markers.find(file_id / kSeriesLength);
  if (marker == markers.end() || marker->second < file_id) return false;
  const auto [series_id, last_id] = *marker;
  ++series_.try_emplace(series_id, Series{0, last_id, last_id}).first->second.file_count;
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
  if (metadata_store_ == nullptr) return;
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
  const uint64_t file_id = series.file_count == 0 ? 0 : series.last_file_id;
  if (file_id != 0 && file_id == series.confirmed_file_id) co_return {};
  Transaction transaction{.writes = {{.key = fmt::format("{}{}", kMarkerPrefix, series_id)}}};
  if (file_id != 0) transaction.writes.front().value = std::to_string(file_id);
  series.confirmed_file_id = 0;  // A failed transaction can take effect.
  CO_RETURN_IF_ERROR(co_await metadata_store_->commit(std::move(transaction)));
  series.confirmed_file_id = file_id;
  if (file_id == 0 && series.file_count == 0) series_.erase(series_id);
  co_return {};
}

}  // namespace pagestore::storage
