#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/rpc_handlers.h"
#include "shard/replica_table.h"
#include "shard/serving/read_canceller.h"
#include "shard/serving/read_check.h"
#include "shard/serving/read_latencies.h"
#include "shard/serving/read_scheduler.h"
#include "shard/serving/reply_limiter.h"

namespace pagestore {

// Answers the reads of protocol/shard_messages.h: waits for the LSN, decides ownership, and reads
// the store. Destroy it before replicas.
class ReadService {
 public:
  ReadService(const WorkerContext& context, ShardReplicaTable& replicas,
              const StorageOptions& options);

  // Call periodically. Returns true if the packets to a sampled reader of pages are being lost.
  [[nodiscard]] bool detect_stalled_reply();
  // For the exit of the process: no read that has yet to be counted is answered any more.
  void stop_reads() { is_stopped_ = true; }

 private:
  struct ChannelSample {
    std::weak_ptr<RpcChannel> channel;
    TimePoint start_time;
  };

  void sample_channel(const RpcChannelPtr& channel);

  // Returns kOverloaded if no further request may wait.
  Status check_request_count() const;
  // Waits until check_readable returns a snapshot or a refusal.
  Task<Result<ReadDecision>> admit(const ReadTarget& target, std::span<const PageKey> keys,
                                   bool needs_lease, TimePoint request_deadline);
  template <typename Request>
  Task<Result<typename Request::Response>> read_keys(Request request, RpcChannelPtr channel,
                                                     TimePoint deadline);
  Task<Result<GetPagesRequest::Response>> read_pages(GetPagesRequest request, RpcChannelPtr channel,
                                                     TimePoint deadline);
  // Cancels read when the shard leaves this worker. A read can wait for the manifest for a whole
  // outage, during which the shard can fail back.
  template <typename T>
  Task<Result<T>> run_while_attached(const ReadTarget& target, Task<Result<T>> read);
  Task<Result<RecentLatencies>> get_latencies(GetReadLatenciesRequest request,
                                              RpcChannelPtr channel);
  Task<Result<ListForksRequest::Response>> list_forks(ListForksRequest request,
                                                      RpcChannelPtr channel, TimePoint deadline);

  const WorkerContext& context_;
  ShardReplicaTable& replicas_;
  ReadScheduler scheduler_;
  const bool serves_above_cutover_;
  ReplyLimiter reply_limiter_;
  ReadCanceller canceller_;
  StoreOutageDetector outage_detector_{context_};
  // For FSM reads without a permit. A new one displaces a stalled one, and so never waits.
  ReadCanceller outage_canceller_{context_.runtime, FsmReadLimiter::kMaxOutageRequestCount};
  bool (*is_under_memory_pressure_)();
  bool is_stopped_ = false;
  absl::flat_hash_map<const RpcChannel*, ChannelSample> sampled_channels_;
  ReadLatencies latencies_{context_.runtime};
  RpcHandlers handlers_{context_.endpoint};
  TaskGroup tasks_;
};

}  // namespace pagestore
