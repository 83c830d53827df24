#include "metadata/worker_marker.h"

#include "base/log.h"
#include "metadata/record_file.h"

namespace pagestore {
namespace {

// Uploads must continue with a full or failing disk, whose data they save.
constexpr Duration kMaxFileWait = 200ms;

}  // namespace

Task<> WorkerMarkerSeries::load_file(std::string identity_name) {
  const auto saved = co_await load_record_file<State>(runtime_.get_disk(), path_);
  if (!saved) log_warning("store_marker_unreadable", {{"error", saved.error()}});
  const State state = saved.value_or(std::nullopt).value_or(State{});
  state_ = state.identity_name == identity_name
               ? state
               : State{std::move(identity_name), {.series_id = runtime_.get_random() | 1}};
  may_be_outdated_ = state_.last.marker.sequence != 0;
}

// Otherwise they would validate every copy until the series has reached them again.
Task<Status> WorkerMarkerSeries::adopt_later_markers() {
  const uint64_t series_id = state_.last.series_id;
  CO_ASSIGN_OR_RETURN(const auto markers, co_await list_markers(object_store_, series_id));
  may_be_outdated_ = false;
  if (markers.empty() || markers.back().sequence <= state_.last.marker.sequence + 1) co_return {};
  state_.last.marker = markers.back();
  state_.previous =
      markers.front().sequence < markers.back().sequence ? markers.front() : StoreMarker{};
  co_return {};
}

Task<Status> WorkerMarkerSeries::advance_marker(absl::AnyInvocable<Future<Status>()> check_store) {
  if (may_be_outdated_) CO_RETURN_IF_ERROR(co_await adopt_later_markers());
  const uint64_t series_id = state_.last.series_id;
  const StoreMarker marker{state_.last.marker.sequence + 1, runtime_.get_random()};
  const std::string name = make_marker_name(series_id, marker);
  CO_RETURN_IF_ERROR(co_await object_store_.put(name, Buffer()));
  Status status = co_await check_store();
  // A marker that has gone to a copy would make this worker refuse the store that has passed.
  if (status) {
    const Result<Buffer> content = co_await object_store_.get(name);
    if (!content) status = Failure(Error{ErrorCode::kUnavailable, content.error().message});
  }
  if (!status) {
    removal_tasks_.spawn(remove_marker(name));
    co_return status;
  }
  if (state_.previous.sequence != 0) {
    removal_tasks_.spawn(remove_marker(make_marker_name(series_id, state_.previous)));
  }
  state_.previous = std::exchange(state_.last.marker, marker);
  if (file_task_.get_task_count() == 0) file_task_.spawn(store_file());
  if (file_task_.get_task_count() != 0) {
    co_await file_signal_.wait_until(runtime_.get_time() + kMaxFileWait);
  }
  co_return {};
}

Task<> WorkerMarkerSeries::store_file() {
  for (WorkerMarker stored; stored != state_.last;) {
    stored = state_.last;
    std::ignore = co_await store_record_file(runtime_.get_disk(), path_, state_);
  }
  file_signal_.notify_all();
}

Task<> WorkerMarkerSeries::remove_marker(std::string name) {
  std::ignore = co_await object_store_.remove(std::move(name));
}

}  // namespace pagestore
