#pragma once

#include "protocol/shard_messages.h"

namespace pagestore {

// Adapts a reply with pages to the client's link. See journal/link-priority.md.
class PageReplyFinisher {
 public:
  // Construct it at the dispatch of the request with target.
  PageReplyFinisher(Scheduler& scheduler, const ReadTarget& target)
      : scheduler_(scheduler),
        start_time_(scheduler.get_time()),
        backlog_duration_(scheduler.get_backlog_duration()),
        prefers_compression_(*target.prefers_compression) {}

  // Compresses the pages if the client prefers that and the loop has the time, and sets the timing.
  void finish_response(GetPagesRequest::Response& response) const;

 private:
  Scheduler& scheduler_;
  const TimePoint start_time_;
  const Duration backlog_duration_;
  const bool prefers_compression_;
};

}  // namespace pagestore
