#pragma once

#include "protocol/stream_messages.h"
#include "shard/hosted_database.h"
#include "shard/ingest/stream_channels.h"

namespace pagestore {

// Chooses the log replica, the source, from which one shard replica gets its stream. Every log
// replica sends only committed entries, so a wrong choice costs only time.
//
// The leader is preferred, because it learns of commits first. A follower serves a long catch-up,
// and replaces a leader that is unreachable or behind. The leader of a busy log names the
// followers to prefer instead.
class SourceSelector {
 public:
  struct StreamState {
    uint64_t index = 0;  // Of the replica's position.
    bool is_live = false;
    bool has_waiting_reads = false;
  };
  using StateGetter = absl::AnyInvocable<StreamState()>;

  // channels and database outlive the selector.
  SourceSelector(Scheduler& scheduler, StreamChannels& channels, const HostedDatabase& database,
                 StateGetter get_state);

  // Returns nullptr if the log has no member. Valid until the caller next suspends.
  [[nodiscard]] const LogMember* choose_source();
  // Returns SubscribeRequest::accepts_referral for a request to source.
  [[nodiscard]] bool accepts_referral(const LogMember& source);
  // Returns when the stream at address, which may still be requested, should move.
  Task<> wait_for_better_source(Address address);

  // The leader has referred the replica to a follower.
  void record_referral() { phase_ = Phase::kCatchingUp; }
  // address has refused or ended the stream.
  void record_failure(const Address& address);
  // The stream has become live.
  void record_live_stream();
  // The latest frame names this node for the replica's role; empty for the leader.
  void record_delegate(const std::string& node_name);
  // A read is about to wait for the stream.
  void record_waiting_read() { check_signal_.notify_all(); }
  // For a split child, whose stream starts at the source of parent.
  void inherit_state(const SourceSelector& parent);

 private:
  enum class Phase : uint8_t {
    kNormal,
    kCatchingUp,  // From a referral until the stream is live at a follower.
    kReturning,   // Until it is live again, because that follower may itself be behind.
  };
  // Lower ranks are chosen first.
  struct Rank {
    bool is_unreachable = false;
    TimePoint avoidance_end_time;  // The present time if the member is not avoided.
    bool is_not_delegate = false;
    bool is_second_choice = false;

    friend auto operator<=>(const Rank&, const Rank&) = default;
  };

  [[nodiscard]] std::vector<const LogMember*> list_members() const;
  [[nodiscard]] Rank rank_member(const LogMember& member, TimePoint now);
  [[nodiscard]] bool is_usable(const LogMember& member);
  [[nodiscard]] bool should_leave(const Address& address, bool may_leave_usable_source);
  [[nodiscard]] bool is_leader(const Address& address) const;
  [[nodiscard]] bool is_delegate(const Address& address) const;
  void avoid_address(const Address& address, Duration duration);
  // Avoids the members whose commit index is below min_commit_index, except exempt_address. Returns
  // the highest commit index.
  Task<uint64_t> avoid_stalled_members(uint64_t min_commit_index, Address exempt_address);

  Scheduler& scheduler_;
  StreamChannels& channels_;
  const HostedDatabase& database_;
  StateGetter get_state_;
  const bool stays_at_stalled_source_;
  Phase phase_ = Phase::kNormal;
  std::string delegate_name_;
  // Doubles with each move without progress: one large frame can make every source look silent.
  Duration silence_timeout_;
  // Doubles likewise: a slow step of a catch-up takes as long at every source.
  Duration catch_up_timeout_;
  std::optional<uint64_t> last_move_index_;
  absl::btree_map<Address, TimePoint> avoidance_end_times_;
  Signal check_signal_;
};

}  // namespace pagestore
