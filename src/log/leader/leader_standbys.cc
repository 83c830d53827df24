// The leader's answers to standby computes.
#include "log/leader/leader.h"

namespace pagestore {

void Leader::record_writer_request(uint64_t writer_epoch) {
  // No answer confirms any other epoch.
  if (writer_epoch >= std::max<uint64_t>(replica_->get_committed_state().tail.writer_epoch, 1) &&
      writer_epoch <= replica_->get_last_state().tail.writer_epoch) {
    writer_contacts_.record_request(writer_epoch, environment_.runtime.get_time());
  }
}

bool Leader::is_vacant() const {
  const LogState& state = replica_->get_last_state();
  return writer_contacts_.is_vacant(state.tail.writer_epoch, state.compute_files.get(),
                                    environment_.runtime.get_time());
}

Task<Result<WatchWriterRequest::Response>> Leader::watch_vacancy() {
  CO_RETURN_IF_ERROR(co_await get_status());
  writer_contacts_.record_watch(environment_.runtime.get_time());
  co_return WatchWriterRequest::Response{replica_->get_last_state().tail.writer_epoch, is_vacant()};
}

Result<EmptyResponse> Leader::share_cached_pages(CachedPageList list) {
  if (list.runs.size() > CachedPageList::kMaxRunCount) {
    return make_error(ErrorCode::kInvalidArgument, "run_count={} exceeds the limit of {}",
                      list.runs.size(), CachedPageList::kMaxRunCount);
  }
  cached_pages_ = std::make_unique<CachedPageList>(std::move(list));
  return EmptyResponse{};
}

GetCachedPagesRequest::Response Leader::get_cached_pages(uint64_t known_id) const {
  if (!cached_pages_ || cached_pages_->id == known_id) return {};
  return {*cached_pages_};
}

}  // namespace pagestore
