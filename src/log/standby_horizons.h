// The hot_standby_feedback that one leader has received.
#pragma once

#include <map>

#include "protocol/horizon_messages.h"

namespace pagestore {

class StandbyHorizons {
 public:
  static constexpr size_t kMaxStreamCount = 1024;

  explicit StandbyHorizons(TimePoint start_time) : start_time_(start_time) {}

  Status record_report(const ReportHorizonRequest& request, TimePoint now) {
    remove_expired_reports(now);
    if (reports_.size() == kMaxStreamCount && !reports_.contains(request.stream_id)) {
      return make_error(ErrorCode::kOverloaded, "stream_count={} standbys already send feedback",
                        reports_.size());
    }
    reports_[request.stream_id] = {request.horizon, now};
    return {};
  }

  [[nodiscard]] GetHorizonRequest::Response get_horizon(TimePoint now) {
    remove_expired_reports(now);
    GetHorizonRequest::Response response{.is_complete = now - start_time_ >= kHorizonLifetime};
    for (const auto& [stream_id, report] : reports_)
      response.horizon = response.horizon.get_minimum(report.horizon);
    return response;
  }

 private:
  struct Report {
    Horizon horizon;
    TimePoint time;
  };

  void remove_expired_reports(TimePoint now) {
    std::erase_if(reports_,
                  [now](const auto& item) { return now - item.second.time >= kHorizonLifetime; });
  }

  const TimePoint start_time_;
  std::map<uint64_t, Report> reports_;
};

}  // namespace pagestore
