#include "tools/bench/floor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>

#include "base/blocking_file.h"
#include "base/page_key.h"
#include "runtime/disk.h"
#include "tools/bench/arrival_schedule.h"
#include "tools/bench/clock.h"
#include "tools/bench/socket.h"

namespace pagestore::bench {
namespace {

constexpr size_t kFileBytes = 256 * kMiB;
constexpr size_t kSmallMessageBytes = 40;
constexpr size_t kReadConnectionCount = 32;
constexpr size_t kCommitConnectionCount = 8;

// A zeroed buffer that is aligned for direct I/O.
class AlignedBuffer {
 public:
  explicit AlignedBuffer(size_t byte_count)
      : blocks_((byte_count + kDirectIoAlignment - 1) / kDirectIoAlignment) {}
  // The length is rounded up to the alignment.
  MutableByteSpan get_bytes() { return {blocks_.front().bytes, blocks_.size() * sizeof(Block)}; }

 private:
  struct alignas(kDirectIoAlignment) Block {
    uint8_t bytes[kDirectIoAlignment];
  };
  std::vector<Block> blocks_;
};

Result<BlockingFile> create_written_file(const std::filesystem::path& directory, int flags) {
  ASSIGN_OR_RETURN(BlockingFile file,
                   BlockingFile::open(directory, O_RDWR | O_TMPFILE | O_DIRECT | flags));
  AlignedBuffer buffer(16 * kMiB);
  const MutableByteSpan bytes = buffer.get_bytes();
  generator::Random random(0, 0);
  for (size_t offset = 0; offset < bytes.size(); offset += 8)
    store(&bytes[offset], random.draw_bits());
  for (size_t offset = 0; offset < kFileBytes; offset += bytes.size()) {
    RETURN_IF_ERROR(file.write_at(offset, bytes));
  }
  return file;
}

// Threads that each answer the requests of one connection, until its client closes it.
class Servers {
 public:
  // Receives the request in buffer, and leaves the reply there.
  using Handler = std::function<Status(MutableByteSpan buffer)>;

  Servers(size_t request_bytes, size_t reply_bytes)
      : request_bytes(request_bytes), reply_bytes(reply_bytes) {}

  // Returns the client's end, which must be closed before this object is destroyed.
  Result<Socket> add_connection(Handler handler) {
    ASSIGN_OR_RETURN(auto sockets, Socket::create_loopback_tcp_pair());
    threads_.emplace_back(&Servers::serve_requests, this, std::move(sockets.second),
                          std::move(handler));
    return std::move(sockets.first);
  }

  const size_t request_bytes;
  const size_t reply_bytes;

 private:
  void serve_requests(Socket socket, Handler handler) const {
    AlignedBuffer buffer(std::max(request_bytes, reply_bytes));
    const MutableByteSpan bytes = buffer.get_bytes();
    while (socket.receive_all(bytes.first(request_bytes)) && handler(bytes) &&
           socket.send_all(bytes.first(reply_bytes))) {
    }
  }

  std::vector<std::jthread> threads_;
};

// Sends each request on the first idle connection, or as soon as there is one.
class FloorClient {
 public:
  FloorClient(const Servers& servers, std::vector<Socket> sockets, bool busy_polls)
      : sockets_(std::move(sockets)),
        polls_(sockets_.size(), {.fd = -1, .events = POLLIN}),
        scheduled_times_(sockets_.size()),
        request_(servers.request_bytes, 1),
        reply_(servers.reply_bytes),
        busy_polls_(busy_polls) {}

  // take_next_time returns seconds from the start, or nullopt at the end.
  Result<Histogram> run_requests(double seconds,
                                 const std::function<std::optional<double>()>& take_next_time) {
    prctl(PR_SET_TIMERSLACK, 1);
    const TimePoint start_time = get_current_time();
    // A device that cannot sustain the rate must not prolong the run without bound.
    const TimePoint deadline = start_time + to_duration(2 * seconds + 1);
    for (auto next = take_next_time(); next && get_current_time() < deadline;) {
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

}  // namespace

Result<Histogram> measure_read_floor(const FloorOptions& options) {
  ASSIGN_OR_RETURN(const BlockingFile file, create_written_file(options.directory, 0));
  Servers servers(kSmallMessageBytes, kPageSize);
  std::vector<Socket> sockets;
  for (size_t index = 0; index < kReadConnectionCount; ++index) {
    auto read_page = [&file, random = generator::Random(0, index)](MutableByteSpan page) mutable {
      return file.read_at(random.draw_below(kFileBytes / kPageSize) * kPageSize, page)
          .map([](size_t) {});
    };
    ASSIGN_OR_RETURN(sockets.emplace_back(), servers.add_connection(read_page));
  }
  ArrivalSchedule schedule(options.requests_per_second, 0, options.seconds,
                           generator::Random(1, 0));
  return FloorClient(servers, std::move(sockets), options.busy_polls)
      .run_requests(options.seconds, [&] { return schedule.take_next_time(); });
}

Result<Histogram> measure_commit_floor(const FloorOptions& options, size_t append_bytes) {
  // With O_DSYNC, each write is a write and an fdatasync in one system call.
  ASSIGN_OR_RETURN(const BlockingFile file, create_written_file(options.directory, O_DSYNC));
  std::atomic<uint64_t> write_count = 0;
  const auto write_durably = [&](MutableByteSpan bytes) {
    return file.write_at(write_count++ % (kFileBytes / bytes.size()) * bytes.size(), bytes);
  };
  Servers followers(append_bytes, kSmallMessageBytes);
  Servers leaders(append_bytes, kSmallMessageBytes);
  std::vector<Socket> sockets;
  for (size_t index = 0; index < kCommitConnectionCount; ++index) {
    const auto follower = std::make_shared<Socket>();
    ASSIGN_OR_RETURN(*follower, followers.add_connection(write_durably));
    const auto forward_request = [follower, append_bytes](MutableByteSpan bytes) -> Status {
      RETURN_IF_ERROR(follower->send_all(bytes.first(append_bytes)));
      return follower->receive_all(bytes.first(kSmallMessageBytes));
    };
    ASSIGN_OR_RETURN(sockets.emplace_back(), leaders.add_connection(forward_request));
  }
  double request_count = 0;
  return FloorClient(leaders, std::move(sockets), options.busy_polls)
      .run_requests(options.seconds, [&] {
        const double seconds = request_count++ / options.requests_per_second;
        return seconds < options.seconds ? std::optional(seconds) : std::nullopt;
      });
}

}  // namespace pagestore::bench
