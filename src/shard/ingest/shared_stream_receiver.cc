#include "shard/ingest/shared_stream_receiver.h"

#include "base/log.h"
#include "base/metrics.h"
#include "router/frame_transfer.h"

namespace pagestore {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kProbeTimeout = 2s;

Counter& frame_counter = get_counter("shard_shared_frames_total",
                                     "Live frames that arrived on a connection of all workers");

}  // namespace

size_t SharedStreamReceiver::count_backlog_bytes(const StreamFrame& frame) {
  return sizeof(SharedStreamFrame) + count_piece_bytes(frame);
}

SharedStreamReceiver::SharedStreamReceiver(Scheduler& scheduler, RpcEndpoint& endpoint,
                                           CallbackPoster post)
    : scheduler_(scheduler), endpoint_(endpoint), post_(std::move(post)) {
  handlers_.handle_notification<SharedStreamFrame>(
      std::bind_front(&SharedStreamReceiver::forward_frame, this));
}

void SharedStreamReceiver::add_sink(Address address, uint64_t token, std::shared_ptr<Sink> sink) {
  post_([this, address = std::move(address), token, sink = std::move(sink)] {
    const RpcChannelPtr connection = endpoint_.get_channel(address);
    set_enabled(token, streams_[token] = {connection, sink}, true);
    const auto [tokens, is_new] = tokens_by_connection_.try_emplace(connection->get_id());
    tokens->second.push_back(token);
    if (is_new) tasks_.spawn(monitor_connection(connection));
  });
}

void SharedStreamReceiver::remove_sink(uint64_t token) {
  post_([this, token] {
    const auto stream = streams_.extract(token);
    if (!stream) return;
    RpcChannel& connection = *stream.mapped().connection;
    std::vector<uint64_t>& tokens = tokens_by_connection_.at(connection.get_id());
    std::erase(tokens, token);
    if (tokens.empty()) connection.close();
  });
}

void SharedStreamReceiver::set_enabled(uint64_t token, Stream& stream, bool is_enabled) {
  if (std::exchange(stream.is_enabled, is_enabled) != is_enabled) {
    stream.connection->notify(SharedStreamState{token, is_enabled});
  }
}

void SharedStreamReceiver::forward_frame(SharedStreamFrame shared,
                                         const RpcChannelPtr& connection) {
  const auto entry = streams_.find(shared.token);
  if (entry == streams_.end()) return;
  // The connection reuses its receive buffer without synchronization.
  for (StreamFrame::Batch& batch : shared.frame.batches) {
    if (!*batch.is_compressed) batch.pieces = Buffer::copy_from(batch.pieces);
  }
  if (const Status status = decompress_batches(shared.frame); !status) {
    log_error("stream_frame_malformed", {{"error", status.error()}});
    return connection->close();
  }
  frame_counter.Increment();
  const std::shared_ptr<Sink>& sink = entry->second.sink;
  sink->backlog_bytes += count_backlog_bytes(shared.frame);
  if (sink->backlog_bytes > kMaxBacklogBytes) set_enabled(shared.token, entry->second, false);
  sink->post_to_worker(
      [sink, shared = std::move(shared)]() mutable { sink->on_frame(std::move(shared)); });
}

Task<> SharedStreamReceiver::monitor_connection(RpcChannelPtr connection) {
  TaskGroup maintenance_task;
  maintenance_task.spawn(maintain_connection(connection));
  co_await connection->wait_until_closed();
  const auto tokens = tokens_by_connection_.extract(connection->get_id());
  for (const uint64_t token : tokens.mapped()) {
    const std::shared_ptr<Sink> sink = streams_.extract(token).mapped().sink;
    sink->post_to_worker([sink] { sink->on_failure(); });
  }
}

Task<> SharedStreamReceiver::maintain_connection(RpcChannelPtr connection) {
  while (true) {
    const uint64_t frame_count = connection->get_received_frame_count();
    co_await sleep_for(scheduler_, kCheckInterval);
    for (const uint64_t token : tokens_by_connection_.at(connection->get_id())) {
      Stream& stream = streams_.at(token);
      if (stream.sink->backlog_bytes < kMaxBacklogBytes / 4) set_enabled(token, stream, true);
    }
    // The endpoint closes the connection if the probe times out with nothing received.
    if (connection->get_received_frame_count() == frame_count) {
      std::ignore = co_await connection->call(ProbeRequest{}, kProbeTimeout);
    }
  }
}

}  // namespace pagestore
