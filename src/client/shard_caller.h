#pragma once

#include <absl/container/node_hash_map.h>

#include <map>

#include "client/call_context.h"
#include "client/congestion_meter.h"
#include "client/read_sharing.h"
#include "protocol/shard_messages.h"

namespace pagestore {

class ShardCall;

// What the reads of one database have learned about the replicas of its shards.
class ShardCaller {
 public:
  // For a single request that has no other deadline. Covers two waits for replay.
  static constexpr Duration kCallTimeout = 2 * kMaxReplayWait + 1s;

  struct Replica {
    [[nodiscard]] bool is_lagging(TimePoint now) const { return now < lagging_end_time; }
    [[nodiscard]] bool declines_hedge(Lsn lsn, TimePoint now) const {
      return now < hedge_resume_time && lsn >= declined_lsn;
    }
    void record_refusal(Error error, TimePoint now);
    void record_trial(TimePoint now);
    void record_declined_hedge(Lsn lowest_lsn, TimePoint now);
    // Another replica has answered first, although it was asked later.
    void record_lost_race(TimePoint now);
    // Another replica had the LSN for which this one waited in vain.
    void record_missed_lsn(TimePoint now);

    Address address;
    // Set while the server is up but does not serve the shard. One read at a time then tries it.
    std::optional<Error> refusal;
    TimePoint next_trial_time;
    Duration trial_interval{};
    // Until then, no read at or above declined_lsn is hedged to it.
    TimePoint hedge_resume_time = TimePoint::min();
    Lsn declined_lsn;
    // Until then, reads start at another replica.
    TimePoint lagging_end_time = TimePoint::min();
    Duration lagging_duration{};
    size_t lost_race_count = 0;  // Consecutive ones.
  };

  // The reads that no replica can take, by deadline. Only the first looks for one, and wakes the
  // next when it leaves.
  using BlockedCalls = std::multimap<TimePoint, ShardCall*>;

  explicit ShardCaller(CallContext& context) : context_(context) {}

  [[nodiscard]] CallContext& get_context() const { return context_; }
  [[nodiscard]] ReadSharing& get_sharing() { return sharing_; }
  // The result lives as long as this object.
  [[nodiscard]] CongestionMeter& get_congestion(const std::string& node_name) {
    return congestion_meters_[node_name];
  }
  // Returns nullptr if nothing is recorded. Both results are valid until the next get_replica.
  [[nodiscard]] Replica* find_replica(ShardId shard_id, const Address& address);
  [[nodiscard]] Replica& get_replica(ShardId shard_id, const Address& address);
  // Shared, because a suspended call may be destroyed after its database.
  [[nodiscard]] std::shared_ptr<BlockedCalls> get_blocked_calls(ShardId shard_id) {
    return shards_[shard_id].blocked_calls;
  }
  // Returns true for one of every few blocked calls that resume, which then lets the loop poll.
  [[nodiscard]] bool count_resumed_call();
  // Refreshes the route periodically while reads avoid a replica.
  void count_diverted_call(TimePoint now);

 private:
  struct Shard {
    std::vector<Replica> replicas;
    std::shared_ptr<BlockedCalls> blocked_calls = std::make_shared<BlockedCalls>();
  };

  CallContext& context_;
  absl::node_hash_map<ShardId, Shard> shards_;
  ReadSharing sharing_;
  absl::node_hash_map<std::string, CongestionMeter> congestion_meters_;
  uint64_t resumed_call_count_ = 0;
  TimePoint last_refresh_time_ = TimePoint::min();
};

}  // namespace pagestore
