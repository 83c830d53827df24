#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <functional>
#include <map>

#include "net/rpc_handlers.h"
#include "protocol/shared_stream_messages.h"

namespace pagestore {

// Runs a callback on one event loop, in order. Thread-safe.
using CallbackPoster = std::function<void(Callback)>;

// The end of a shard server's shared connections, one to each log worker that has offered it. It
// has its own event loop, decompresses the frames, and posts them to the workers. It waits for no
// worker. See protocol/shared_stream_messages.h.
class SharedStreamReceiver {
 public:
  // A worker with more unhandled pieces than this gets its frames on its own channel again.
  static constexpr size_t kMaxBacklogBytes = 4 * kMiB;

  // The state of one worker's channel that both loops use.
  struct Sink {
    CallbackPoster post_to_worker;
    // Both are called on the worker's loop. After on_failure, frames may have been lost.
    std::function<void(SharedStreamFrame)> on_frame;
    std::function<void()> on_failure;
    // The receiver adds count_backlog_bytes of each frame, and the worker subtracts it.
    std::atomic<size_t> backlog_bytes = 0;
  };
  [[nodiscard]] static size_t count_backlog_bytes(const StreamFrame& frame);

  // post reaches the loop of scheduler and endpoint, and runs nothing once the receiver is
  // destroyed.
  SharedStreamReceiver(Scheduler& scheduler, RpcEndpoint& endpoint, CallbackPoster post);

  // These three are thread-safe.
  [[nodiscard]] uint64_t get_server_id() const { return server_id_; }
  // token is from the SharedStreamOffer of the log worker at address.
  void add_sink(Address address, uint64_t token, std::shared_ptr<Sink> sink);
  void remove_sink(uint64_t token);

 private:
  struct Stream {
    RpcChannelPtr connection;
    std::shared_ptr<Sink> sink;
    bool is_enabled = false;
  };

  static void set_enabled(uint64_t token, Stream& stream, bool is_enabled);
  void forward_frame(SharedStreamFrame shared, const RpcChannelPtr& connection);
  Task<> monitor_connection(RpcChannelPtr connection);
  Task<> maintain_connection(RpcChannelPtr connection);

  Scheduler& scheduler_;
  RpcEndpoint& endpoint_;
  const CallbackPoster post_;
  const uint64_t server_id_ = scheduler_.get_random() | 1;
  absl::btree_map<uint64_t, Stream> streams_;                       // By token.
  std::map<uint64_t, std::vector<uint64_t>> tokens_by_connection_;  // By channel ID.
  RpcHandlers handlers_{endpoint_};
  TaskGroup tasks_;
};

// How a shard worker and the receiver of its server reach each other.
struct SharedStreamLink {
  SharedStreamReceiver* receiver = nullptr;  // Null in tests of one component.
  CallbackPoster post_to_worker;
};

}  // namespace pagestore
