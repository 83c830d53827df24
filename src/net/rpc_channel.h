// The implementation of RpcChannel. Internal to this directory.
#pragma once

#include <absl/container/btree_map.h>

#include "net/byte_stream.h"
#include "net/frame_format.h"
#include "net/rpc.h"
#include "net/version_tracker.h"

namespace pagestore {

// A channel stops reading while it has this many unanswered requests, and from the arrival of a
// request while this many bytes are queued for the peer until they have drained.
constexpr size_t kMaxRequestsInFlight = 16384;
constexpr size_t kMaxQueuedReplyBytes = 8 * kMiB;
// The same while the connection exceeds_reply_limit. It has room for a few single pages.
constexpr size_t kGuaranteedReplyBytes = 32 * kKiB;
// It also stops while a client's unanswered requests and their expected replies have this size.
constexpr size_t kMaxHeldRequestBytes = 128 * kMiB;

class ConnectionChannel final : public RpcChannel,
                                public std::enable_shared_from_this<ConnectionChannel> {
 public:
  // Not called after the channel has closed.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void dispatch_frame(const std::shared_ptr<ConnectionChannel>& channel, Frame frame) = 0;
    virtual void remove_channel(const ConnectionChannel& channel) = 0;
    // A request has succeeded in this cluster.
    virtual void bind_to_cluster(std::string cluster_uuid) = 0;
  };

  // peer_address is empty for an accepted connection.
  ConnectionChannel(Scheduler& scheduler, Owner& owner, std::shared_ptr<VersionTracker> versions,
                    uint64_t id, Address peer_address, bool is_shared);

  void start(std::shared_ptr<Connection> connection);
  // Continues on connection. The caller takes the handlers off the returned one at once.
  std::shared_ptr<Connection> replace_connection(std::shared_ptr<Connection> connection);
  [[nodiscard]] const VersionTracker& get_versions() const { return *versions_; }
  // These begin and end a request that dispatch_frame delivered.
  void begin_request(size_t held_bytes);
  void send_reply(uint64_t request_id, uint32_t version, size_t held_bytes,
                  Result<SplitBuffer> reply);
  // Returns kOverloaded if the worker has no room for the reply to a read.
  Status check_reply_limit(size_t reply_bytes) const;
  void send_notification(uint16_t type, uint32_t version, SplitBuffer payload) override;
  // Sends a BindClusterRequest.
  void send_binding(const std::string& expected_uuid);
  // The cluster that the peer expects, if that is not the owner's; otherwise empty.
  void set_foreign_cluster_uuid(std::string uuid) { foreign_cluster_uuid_ = std::move(uuid); }
  [[nodiscard]] const std::string& get_foreign_cluster_uuid() const {
    return foreign_cluster_uuid_;
  }
  // Requires an open channel.
  [[nodiscard]] const Identity& get_peer_identity() const {
    return connection_->get_peer_identity();
  }
  [[nodiscard]] const Address& get_peer_address() const { return peer_address_; }
  [[nodiscard]] bool is_shared() const { return is_shared_; }
  // Returns nullptr if the channel is closed.
  [[nodiscard]] Connection* get_connection() const { return connection_.get(); }

  [[nodiscard]] uint32_t get_version() const override { return versions_->get_request_version(); }
  [[nodiscard]] uint64_t get_id() const override { return id_; }
  [[nodiscard]] bool is_closed() const override { return connection_ == nullptr; }
  [[nodiscard]] uint64_t get_received_frame_count() const override { return received_frame_count_; }
  void close() override { close_with_reason("the connection was closed locally"); }
  Future<bool> wait_until_closed() override;
  Future<bool> wait_until_drained() override;
  void flush() override;
  void allow_parallel_writes() override;
  [[nodiscard]] size_t get_queued_bytes() const override;
  void set_reading_paused(bool is_paused) override;
  void send_request(uint16_t type, uint32_t version, SplitBuffer payload, Duration timeout,
                    ReplyHandler on_reply) override;

 private:
  struct PendingCall {
    ReplyHandler on_reply;
    TimerId timer_id = TimerId::kNone;
    Duration timeout{};
    uint64_t received_frame_count = 0;  // When the request was sent.
    uint16_t type = 0;
  };

  Scheduler& get_scheduler() override { return scheduler_; }

  void handle_frame(Frame frame);
  void complete_call(Frame frame);
  void expire_call(uint64_t request_id);
  void handle_drain();
  void update_reading_state();
  void close_with_reason(const std::string& reason, ErrorCode cause = ErrorCode::kUnavailable);
  [[nodiscard]] Failure make_closed_error() const;

  Scheduler& scheduler_;
  Owner& owner_;
  const std::shared_ptr<VersionTracker> versions_;
  const uint64_t id_;
  const Address peer_address_;
  const bool is_shared_;
  std::shared_ptr<Connection> connection_;
  ByteStream* stream_ = nullptr;  // connection_, unless that is simulated.
  Error close_error_;
  absl::btree_map<uint64_t, PendingCall> pending_calls_;
  // Random, so that a frame of another connection matches no pending call.
  uint64_t last_request_id_ = scheduler_.get_random() >> 2;
  std::string foreign_cluster_uuid_;
  std::string unreported_cluster_uuid_;  // The peer's, until a request has succeeded.
  uint64_t received_frame_count_ = 0;
  TimePoint backlog_time_ = TimePoint::min();  // When an expired call last found one.
  size_t unanswered_request_count_ = 0;
  size_t held_request_bytes_ = 0;
  bool has_sent_binding_ = false;
  bool is_paused_by_user_ = false;
  bool is_reply_queue_full_ = false;
  Signal closed_signal_;
  Signal drained_signal_;
};

}  // namespace pagestore
