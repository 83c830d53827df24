#pragma once

#include <deque>
#include <map>

#include "log/log_environment.h"
#include "log/replication/link_meter.h"
#include "log/replication/replication_messages.h"

namespace pagestore {

class FollowerStream;
class PeerLinks;

// Carries the fences and entries of all logs from this worker to one peer. Batches them, bounds the
// unanswered bytes, and after a failure retries with one request at a time.
class PeerLink : public std::enable_shared_from_this<PeerLink> {
 public:
  PeerLink(LogEnvironment& environment, PeerLinks& links, LogMember peer);

  Future<Result<FenceRequest::Vote>> fence(FenceRequest::Item item);

  // Asks stream for an item when the window has room.
  void enqueue(std::shared_ptr<FollowerStream> stream);
  // Sends what is queued, and stream if it is set, before returning instead of after a short delay.
  void send_now(std::shared_ptr<FollowerStream> stream = nullptr);
  // Sends what is queued before the loop polls.
  void send_soon();
  // Ends the delay after a failure.
  void cancel_backoff();

  // False from a failed request until the next answer, unless the peer is briefly slow or
  // overloaded.
  [[nodiscard]] bool is_reachable() const { return is_reachable_; }
  [[nodiscard]] PeerLinks& get_links() const { return links_; }

 private:
  struct SentItem {
    std::shared_ptr<FollowerStream> stream;
    uint64_t generation = 0;
    uint64_t last_index = 0;
    uint64_t confirmation_round = 0;
  };
  struct Batch {
    ReplicateRequest request;
    std::vector<SentItem> sent_items;
    size_t byte_count = 0;

    void add_item(std::shared_ptr<FollowerStream> stream, ReplicateRequest::Item item);
  };
  struct PendingFence {
    FenceRequest::Item item;
    Promise<Result<FenceRequest::Vote>> promise;
  };

  void start_sender();
  Task<> run_sender(std::shared_ptr<PeerLink> self);
  // Returns the limit of unanswered bytes that a limited link imposes, or SIZE_MAX.
  [[nodiscard]] size_t get_link_window_bytes() const;
  [[nodiscard]] size_t get_max_batch_bytes() const;
  [[nodiscard]] bool has_window() const;
  bool send_batch();
  Task<> load_and_send(std::shared_ptr<PeerLink> self, std::shared_ptr<FollowerStream> stream);
  Task<> exchange_batch(std::shared_ptr<PeerLink> self, Batch batch);
  Task<> exchange_fences(std::shared_ptr<PeerLink> self, std::vector<PendingFence> fences);
  void measure_link(const LinkMeter::Exchange& exchange);
  // Returns true if the timeout can be due to load, and not to slow links of this worker.
  bool record_timeout();
  void handle_failure(const Error& error, bool has_received_frames);

  LogEnvironment& environment_;
  PeerLinks& links_;
  LogMember peer_;
  std::deque<std::shared_ptr<FollowerStream>> queue_;
  std::deque<PendingFence> fences_;
  size_t unanswered_bytes_ = 0;
  size_t unanswered_request_count_ = 0;
  size_t load_count_ = 0;
  bool is_catching_up_ = false;  // From a failure until the backlog has been sent.
  bool is_reachable_ = true;
  // Of the latest series of timeouts.
  TimePoint first_timeout_time_ = TimePoint::min();
  TimePoint last_timeout_time_ = TimePoint::min();
  bool has_failed_ = false;  // Unlike !is_reachable_, this includes an overloaded peer.
  bool is_sender_running_ = false;
  bool is_urgent_ = false;
  TimePoint retry_time_;
  Backoff backoff_;
  Signal sender_signal_;
  LinkMeter meter_{environment_.options.link_limit};
};

// The links of one worker. A link exists while something refers to it.
class PeerLinks {
 public:
  explicit PeerLinks(LogEnvironment& environment) : environment_(environment) {}

  [[nodiscard]] std::shared_ptr<PeerLink> get_link(const LogMember& peer);
  // Calls end_deferral of stream with the returned number, at the end of the next period. Until
  // then an entry can carry its commit index. All links share the periods, and so one wake-up.
  uint64_t defer_stream(std::weak_ptr<FollowerStream> stream);

 private:
  void end_period();

  LogEnvironment& environment_;
  uint64_t period_number_ = 0;
  std::vector<std::weak_ptr<FollowerStream>> deferred_streams_;  // In the current period.
  std::vector<std::weak_ptr<FollowerStream>> previous_streams_;
  Timer period_timer_{environment_.runtime};  // Runs unless both lists are empty.
  // By address, node name, worker index and disk UUID.
  std::map<std::tuple<Address, std::string, uint32_t, std::string>, std::weak_ptr<PeerLink>> links_;
};

}  // namespace pagestore
