#pragma once

#include "client/call.h"
#include "client/shard_caller.h"

namespace pagestore {

struct ReadDeadlines {
  TimePoint call;
  // Until when replicas wait for the read's LSN. Time without a reachable replica postpones it.
  TimePoint replay;
};

// Sends one read to the replicas of one shard. Replay is deterministic, so the first answer is
// used. Returns a replica's error if no other can answer, and kWrongShard if the shard is split
// meanwhile. README.md has the rules.
class ShardCall final : public Call {
 public:
  // target is that of the request, and is changed for each attempt. key is its only key, or null.
  ShardCall(ShardCaller& caller, ReadTarget& target, const PageKey* key, ReadDeadlines& deadlines)
      : Call(caller.get_context().runtime),
        caller_(caller),
        context_(caller.get_context()),
        target_(target),
        key_(key),
        deadlines_(deadlines) {}
  ~ShardCall() override { leave_queue(); }

 private:
  enum class Purpose : uint8_t {
    kRead,
    // The preferred replica has only just fallen silent, or shares its reads, so a cold one
    // declines.
    kEarlyFailover,
    // Another replica is working on the read or is overloaded, so a cold one declines, and none
    // waits for replay.
    kHedge,
    // Another replica has used up the wait for replay.
    kLastResort,
  };
  enum class Outcome : uint8_t { kPending, kRepeatable, kFailed };

  // The last one at its address.
  struct Attempt {
    Address address;
    RpcChannelPtr channel;
    TimePoint send_time;
    Purpose purpose = Purpose::kRead;
    Outcome outcome = Outcome::kPending;
    bool has_missed_lsn = false;
    CongestionMeter* congestion = nullptr;  // Null until the route places the shard there.
  };

  Result<Step> plan_step(TimePoint now) override;
  bool accept_response(size_t attempt_index) override;
  void handle_failure(size_t attempt_index, Error error) override;
  void record_timing(size_t attempt_index, const ReadTiming& timing) override;

  Status check_shard() const;
  // Returns a pending attempt at a reachable server, or nullptr.
  [[nodiscard]] const Attempt* poll_attempts(TimePoint now);
  [[nodiscard]] Step wait_for_attempt(TimePoint send_time, TimePoint now);
  // Returns the secondary at which the read starts, or nullptr.
  [[nodiscard]] const Address* find_sharing_secondary(TimePoint now);
  // placement is null for a child that the route does not place yet.
  [[nodiscard]] bool belongs_to_secondary(const ShardPlacement* placement,
                                          const RouteCache::AddressList& addresses, TimePoint now);
  [[nodiscard]] CongestionMeter* find_congestion(const Address& address);
  [[nodiscard]] Purpose choose_purpose(TimePoint now) const;
  [[nodiscard]] const Address* select_replica(Purpose purpose, TimePoint now);
  [[nodiscard]] Step start_attempt(const Address& address, Purpose purpose, TimePoint now);
  [[nodiscard]] Step wait_in_queue(TimePoint now);
  void leave_queue();
  [[nodiscard]] Failure make_deadline_error() const;

  ShardCaller& caller_;
  CallContext& context_;
  ReadTarget& target_;
  const PageKey* key_;
  ReadDeadlines& deadlines_;
  absl::InlinedVector<Attempt, 2> attempts_;
  std::optional<Error> error_;  // A replica's answer to this read.
  std::optional<TimePoint> start_time_;
  TimePoint next_hedge_time_;
  uint64_t rotation_ = 0;                             // Of the order of the replicas.
  std::shared_ptr<ShardCaller::BlockedCalls> queue_;  // Null unless the call is blocked.
  ShardCaller::BlockedCalls::iterator queue_entry_;
  TimePoint last_blocked_time_;
};

}  // namespace pagestore
