#pragma once

#include "client/wal_content.h"
#include "client/writer.h"

namespace pagestore {

// Keeps a bounded amount of appends in flight on one Writer, and remembers the first failure.
class AppendPipeline {
 public:
  AppendPipeline(Scheduler& scheduler, Writer& writer) : writer_(writer), completed_(scheduler) {}

  // Returns once content is sent, or with the failure of an earlier append. Calls on_acknowledged
  // once content is saved; such calls are in the order of the appends.
  Task<Status> append(AppendContent content, Callback on_acknowledged);

  // Returns once every append has been acknowledged or has failed.
  Task<Status> wait_until_idle();

  [[nodiscard]] const Status& get_status() const { return status_; }

 private:
  Task<> await_acknowledgement(Future<Result<Lsn>> future, Callback on_acknowledged);

  Writer& writer_;
  Status status_;
  Signal completed_;
  TaskGroup tasks_;
};

}  // namespace pagestore
