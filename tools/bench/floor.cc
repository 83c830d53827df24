#include "tools/bench/floor.h"

#include <poll.h>
#include <sys/prctl.h>

#include <algorithm>
#include <functional>

#include "base/page_key.h"
#include "tools/bench/arrival_schedule.h"
#include "tools/bench/clock.h"
#include "tools/bench/floor_server.h"

namespace pagestore::bench {
namespace {

constexpr size_t kReadConnectionCount = 32;
constexpr size_t kCommitConnectionCount = 8;

Result<std::vector<Socket>> open_connections(const FloorOptions& options,
                                             const FloorProtocol& protocol, size_t default_count) {
  const size_t count = options.connection_count != 0 ? options.connection_count : default_count;
  std::vector<Socket> sockets;
  // One exchange keeps the start of the servers' threads out of the measurement.
  std::vector<uint8_t> buffer(std::max(protocol.request_bytes, protocol.reply_bytes));
  while (sockets.size() < count) {
    ASSIGN_OR_RETURN(Socket socket, connect_to_floor_server(options.server_address, protocol));
    RETURN_IF_ERROR(socket.send_all(std::span(buffer).first(protocol.request_bytes)));
    RETURN_IF_ERROR(socket.receive_all(std::span(buffer).first(protocol.reply_bytes)));
    sockets.push_back(std::move(socket));
  }
  return sockets;
}

// Sends each request on the first idle connection, or as soon as there is one.
class FloorClient {
 public:
  FloorClient(const FloorProtocol& protocol, std::vector<Socket> sockets, bool busy_polls)
      : sockets_(std::move(sockets)),
        polls_(sockets_.size(), {.fd = -1, .events = POLLIN}),
        scheduled_times_(sockets_.size()),
        request_(protocol.request_bytes, 1),
        reply_(protocol.reply_bytes),
        busy_polls_(busy_polls) {}

  // take_next_time returns seconds from the start, or nullopt at the end.
  Result<Histogram> run_requests(const FloorOptions& options,
                                 const std::function<std::optional<double>()>& take_next_time) {
    prctl(PR_SET_TIMERSLACK, 1);
    const TimePoint start_time = get_current_time();
    // A device that cannot sustain the rate must not prolong the run without bound.
    const TimePoint deadline = start_time + to_duration(2 * options.seconds + 1);
    for (auto next = take_next_time(); next && get_current_time() < deadline;) {
      if (options.stop_token.stop_requested()) break;
      const TimePoint scheduled_time = start_time + to_duration(*next);
      const Duration delay = scheduled_time - get_current_time();
      const size_t index = std::ranges::find(polls_, -1, &pollfd::fd) - polls_.begin();
      if (index < polls_.size() && delay <= Duration::zero()) {
        RETURN_IF_ERROR(sockets_[index].send_all(request_));
        polls_[index].fd = sockets_[index].get_descriptor();
        scheduled_times_[index] = scheduled_time;
        next = take_next_time();
      }
      RETURN_IF_ERROR(receive_replies(index < polls_.size() ? delay : 1ms));
    }
    while (std::ranges::any_of(polls_, [](const pollfd& entry) { return entry.fd >= 0; })) {
      RETURN_IF_ERROR(receive_replies(1ms));
    }
    return latencies_;
  }

 private:
  Status receive_replies(Duration max_wait) {
    const timespec timeout{0, busy_polls_ ? 0 : std::clamp<Duration>(max_wait, 0s, 100ms).count()};
    if (ppoll(polls_.data(), polls_.size(), &timeout, nullptr) <= 0) return {};
    for (size_t index = 0; index < polls_.size(); ++index) {
      if (polls_[index].revents == 0) continue;
      RETURN_IF_ERROR(sockets_[index].receive_all(reply_));
      latencies_.add_value(to_microseconds(get_current_time() - scheduled_times_[index]));
      polls_[index].fd = -1;
    }
    return {};
  }

  std::vector<Socket> sockets_;
  std::vector<pollfd> polls_;  // The descriptor of an idle connection is -1.
  std::vector<TimePoint> scheduled_times_;
  std::vector<uint8_t> request_;
  std::vector<uint8_t> reply_;
  bool busy_polls_;
  Histogram latencies_;
};

Result<Histogram> measure_page_replies(const FloorOptions& options, FloorOperation operation,
                                       size_t connection_count) {
  const FloorProtocol protocol{.operation = operation, .reply_bytes = kPageSize};
  ASSIGN_OR_RETURN(auto sockets, open_connections(options, protocol, connection_count));
  ArrivalSchedule schedule({{{0, options.requests_per_second}}}, 0, options.seconds,
                           generator::Random(1, 0));
  return FloorClient(protocol, std::move(sockets), options.busy_polls).run_requests(options, [&] {
    return schedule.take_next_time();
  });
}

}  // namespace

Result<Histogram> measure_read_floor(const FloorOptions& options) {
  return measure_page_replies(options, FloorOperation::kRead, kReadConnectionCount);
}

Result<Histogram> measure_cached_read_floor(const FloorOptions& options) {
  // Each connection has one request at a time, and a core of the server.
  constexpr double kRequestsPerConnection = 10'000;
  constexpr double kMaxConnectionCount = 4;
  return measure_page_replies(options, FloorOperation::kPolledReply,
                              std::min(kMaxConnectionCount, std::ceil(options.requests_per_second /
                                                                      kRequestsPerConnection)));
}

Result<Histogram> measure_commit_floor(const FloorOptions& options, size_t append_bytes) {
  const FloorProtocol protocol{FloorOperation::kWrite, static_cast<uint32_t>(append_bytes)};
  ASSIGN_OR_RETURN(auto sockets, open_connections(options, protocol, kCommitConnectionCount));
  double request_count = 0;
  return FloorClient(protocol, std::move(sockets), options.busy_polls).run_requests(options, [&] {
    const double seconds = request_count++ / options.requests_per_second;
    return seconds < options.seconds ? std::optional(seconds) : std::nullopt;
  });
}

Result<double> measure_reply_rate(const FloorOptions& options, uint32_t reply_bytes) {
  constexpr size_t kWindowBytes = 2 * kMiB;
  constexpr size_t kMaxBatchSize = 128;
  const FloorProtocol protocol{.reply_bytes = reply_bytes};
  ASSIGN_OR_RETURN(const auto sockets, open_connections(options, protocol, 1));
  const Socket& socket = sockets.front();
  const size_t batch_size = std::clamp<size_t>(kWindowBytes / reply_bytes, 1, kMaxBatchSize);
  const std::vector<uint8_t> requests(batch_size * protocol.request_bytes);
  std::vector<uint8_t> replies(batch_size * reply_bytes);
  const TimePoint start_time = get_current_time();
  size_t reply_count = 0;
  RETURN_IF_ERROR(socket.send_all(requests));  // Two batches are outstanding.
  for (; get_current_time() < start_time + to_duration(options.seconds);
       reply_count += batch_size) {
    RETURN_IF_ERROR(socket.send_all(requests));
    RETURN_IF_ERROR(socket.receive_all(replies));
  }
  return reply_count / to_seconds(get_current_time() - start_time);
}

}  // namespace pagestore::bench
