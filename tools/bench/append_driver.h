#pragma once

#include <deque>

#include "client/client.h"
#include "net/system_runtime.h"
#include "tools/bench/append_pipeline.h"
#include "tools/bench/recorder.h"

namespace pagestore::bench {

// An acknowledged append, with what its response has told the client.
struct AcknowledgedAppend {
  generator::Append append;  // Without its chunk.
  RequestTimes times;
  size_t byte_count = 0;  // 0 for the preload, and for an append that has only probes.
  bool is_late = false;   // It had not been generated when it was due.
  CommitProof commit_proof;
  std::optional<ShardMap> map;  // Present if it has changed.
};

// Creates one database and appends its log on schedule. Used on the writers' event loop only.
class AppendDriver {
 public:
  using Listener = std::function<void(AcknowledgedAppend)>;

  // The references must outlive the driver. on_acknowledged is called in the order of the log.
  AppendDriver(Runtime& runtime, Client& client, const DatabaseSpec& spec, AppendPipeline& pipeline,
               Listener on_acknowledged)
      : runtime_(runtime),
        client_(client),
        spec_(spec),
        pipeline_(pipeline),
        on_acknowledged_(std::move(on_acknowledged)) {}

  Task<Status> create_database(std::string name);
  // Reports only its last append. Adds to preloaded_bytes.
  Task<Status> append_preload(std::atomic<uint64_t>& preloaded_bytes);
  // Returns when no append is outstanding.
  Task<Status> append_load(MeasurementWindow window);

 private:
  struct PendingAppend {
    std::optional<Future<Result<Lsn>>> response;  // Empty if the chunk is.
    AcknowledgedAppend report;
  };

  Task<PlannedAppend> wait_for_append();
  Task<> send_append(TimePoint scheduled_time);
  Task<> receive_acknowledgements();
  void report_acknowledgement(AcknowledgedAppend report);

  Runtime& runtime_;
  Client& client_;
  const DatabaseSpec& spec_;
  AppendPipeline& pipeline_;
  Listener on_acknowledged_;
  std::unique_ptr<Database> database_;
  std::unique_ptr<Writer> writer_;
  std::deque<PendingAppend> pending_appends_;
  Status writer_status_;
  uint64_t unacknowledged_bytes_ = 0;
  decltype(ShardMap::version) reported_map_version_{};
  TaskGroup receiver_task_;
};

}  // namespace pagestore::bench
