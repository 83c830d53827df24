#pragma once

#include "log/replica.h"
#include "log/replication/peer_link.h"

namespace pagestore {

// What a stream needs from its leader.
class StreamOwner {
 public:
  virtual ~StreamOwner() = default;
  // A follower's match index, recovery or confirmation has changed.
  virtual void on_follower_progress() = 0;
  virtual void on_newer_epoch() = 0;
  // Each item carries the current round, so that its reply confirms the leadership as of then.
  [[nodiscard]] virtual uint64_t get_confirmation_round() const = 0;
};

// A leader's replication of one log to one follower: a handshake, then pipelined entries. Holds no
// entries, so a slow follower costs no memory.
class FollowerStream : public std::enable_shared_from_this<FollowerStream> {
 public:
  FollowerStream(StreamOwner& owner, ReplicaPtr replica, uint64_t epoch, LogMember member,
                 std::shared_ptr<PeerLink> link);

  // Ends the stream; the owner is not called again.
  void close();
  // Starts over with a handshake.
  void restart();
  // Queues the stream at its link if it has something to send.
  void schedule();
  // The same, and the link sends its queue before this returns.
  void send_now();
  // The follower has a recovering replica with instance_id.
  void handle_handshake_request(InstanceId instance_id);

  [[nodiscard]] const LogMember& get_member() const { return member_; }
  [[nodiscard]] PeerLink& get_link() const { return *link_; }
  // As of the last reply.
  [[nodiscard]] bool has_journal_space() const { return has_journal_space_ && !is_recovering_; }
  // The follower has synced this index. 0 while it is recovering.
  [[nodiscard]] uint64_t get_counted_index() const { return is_recovering_ ? 0 : match_index_; }
  // The same, and its durable end covers the index.
  [[nodiscard]] uint64_t get_durable_index() const { return is_recovering_ ? 0 : durable_index_; }
  [[nodiscard]] uint64_t get_confirmed_round() const { return confirmed_round_; }
  // The follower is answering, and is at most about one window behind.
  [[nodiscard]] bool is_caught_up() const;

  // For the link.

  // Replies to items of earlier generations must be dropped.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }
  [[nodiscard]] uint64_t get_sent_round() const { return sent_round_; }
  // Sends the commit index if it has been deferred since period_number.
  void end_deferral(uint64_t period_number);
  // Returns true if the stream still has something to send.
  bool leave_queue();
  // Returns nothing if the next entry is not in memory; the link then calls load_item.
  [[nodiscard]] std::optional<ReplicateRequest::Item> take_item(size_t max_bytes);
  Task<std::optional<ReplicateRequest::Item>> load_item(size_t max_bytes);
  void handle_reply(const ReplicateRequest::Reply& reply, uint64_t last_index, uint64_t round);

 private:
  enum class Phase : uint8_t {
    kNeedsHandshake,
    kAwaitingHandshake,
    kNoReplica,  // Until the follower asks for a handshake.
    kStreaming,
    kLoading,
    kClosed,
  };

  [[nodiscard]] bool has_work() const;
  [[nodiscard]] bool has_unsent_indexes() const;
  // Returns true if the caller has to put the stream into the link's queue.
  bool join_queue();
  [[nodiscard]] bool should_request_durable_end() const;
  [[nodiscard]] ReplicateRequest::Item make_item(std::vector<StoredEntry> entries);
  void complete_handshake(const ReplicateRequest::Reply& reply);

  StreamOwner& owner_;
  ReplicaPtr replica_;
  uint64_t epoch_;
  LogMember member_;
  std::shared_ptr<PeerLink> link_;

  Phase phase_ = Phase::kNeedsHandshake;
  uint64_t generation_ = 0;
  bool is_queued_ = false;
  bool is_handshake_requested_ = false;  // Since the last handshake was sent.
  bool is_item_due_ = false;  // The follower must be told its recovery index, even without entries.

  InstanceId instance_id_ = InstanceId::kNone;
  bool is_recovering_ = true;
  bool has_journal_space_ = false;
  bool accepts_late_commit_index_ = false;
  std::optional<uint64_t> deferral_period_number_;  // See PeerLinks::defer_stream.
  uint64_t recovery_index_ = 0;
  uint64_t match_index_ = 0;
  uint64_t durable_index_ = 0;
  uint64_t confirmed_round_ = 0;

  uint64_t sent_index_ = 0;
  uint64_t requested_durable_index_ = 0;
  uint64_t sent_commit_index_ = 0;
  uint64_t sent_archived_index_ = 0;
  uint64_t sent_round_ = 0;
};

}  // namespace pagestore
