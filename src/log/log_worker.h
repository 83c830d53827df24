#pragma once

#include <memory>

#include "log/log_options.h"
#include "log/log_source.h"
#include "metadata/worker_context.h"
#include "protocol/writer_throttle.h"

namespace pagestore {

// The log replicas of one worker of a log server. Answers protocol/log_messages.h,
// UpdateRoutesRequest and PingRequest. May be destroyed at any time, which is equivalent to a
// crash.
class LogWorker : public LogSource {
 public:
  // Returns at once. The worker recovers its journal and loads its routes in the background, and
  // answers kUnavailable until then. context must outlive it.
  [[nodiscard]] static std::unique_ptr<LogWorker> create(WorkerContext& context,
                                                         LogOptions options);

  // Call before returning to the event loop. The destructor does not call observer.
  virtual void set_observer(LogObserver& observer) = 0;
  // Has no cause unless this worker leads the log.
  [[nodiscard]] virtual WriterThrottle get_writer_throttle(DatabaseId database_id) const = 0;
};

}  // namespace pagestore
