// Sends each input to the server of `wal serve`, as the bytes of one connection. The lowest bit of
// the first byte selects password or peer authentication; only the latter lets commands through.
#include <sys/socket.h>

#include "base/log.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_writer.h"
#include "protocol/log_wait_messages.h"
#include "wal_server/wal_server.h"

namespace pagestore::fuzz {
namespace {

// Two servers of one database, whose scripted log has one record.
class ServerFixture {
 public:
  ServerFixture() {
    set_log_level(LogLevel::kError);
    postgres::WalWriter writer;
    entry_.start_cursor = writer.get_cursor();
    entry_.position.index = 1;
    entry_.position.lsn = writer.append_record(
        {.resource_manager = postgres::kXlogId, .info = kNoopInfo, .main_data = to_bytes("data")});
    entry_.body =
        AppendEntry{.content = WalChunk{entry_.start_cursor.end_lsn, writer.take_chunk()}};
    status_ = {.commit_position = entry_.position,
               .cursor = writer.get_cursor(),
               .map = make_initial_map(1, 8).value(),
               .first_index = 1};

    log_endpoint_->handle_request<GetLogStatusRequest>(
        tasks_, [this](const auto& /*request*/, const auto& /*channel*/) { return get_status(); });
    log_endpoint_->handle_request<AwaitLogRequest>(
        tasks_, [this](const auto& request, const auto& /*channel*/) {
          return read_entries(request.first_index);
        });
    const WorkerLocation leader{"log", 0, log_endpoint_->listen("127.0.0.1:0").value()};
    database_.emplace(
        *runtime_, *endpoint_,
        DatabaseRoute{.database_id = DatabaseId{1},
                      .map = status_.map,
                      .log = {.epoch = 1, .leader_name = "log", .members = {{leader}}}},
        [this](DatabaseRoute::Version /*version*/) { return get_route(); }, 30s);
    start_server(addresses_[0], {.identity = ::geteuid()});
    start_server(addresses_[1],
                 {.identity = wal_server::ScramVerifier::derive_keys("password").value()});
  }

  void send_input(ByteSpan input) {
    const Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
    const auto& [address, address_size] = addresses_.at(input[0] % 2);
    CHECK(::connect(socket.get_number(), &address, address_size) == 0);
    CHECK(::send(socket.get_number(), input.data() + 1, input.size() - 1, 0) >= 0);
    ::shutdown(socket.get_number(), SHUT_WR);
    CHECK(runtime_->run_task(wait_until_closed(socket.get_number())));
  }

 private:
  static constexpr uint8_t kNoopInfo = 0x20;

  struct UnixAddress {
    sockaddr address{.sa_family = AF_UNIX};
    socklen_t size = sizeof(sockaddr);
  };

  void start_server(UnixAddress& address, wal_server::AccessPolicy access) {
    Descriptor listener(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
    // Without a path, the kernel selects an unused abstract address.
    CHECK(::bind(listener.get_number(), &address.address, sizeof(sa_family_t)) == 0 &&
          ::getsockname(listener.get_number(), &address.address, &address.size) == 0 &&
          ::listen(listener.get_number(), 1) == 0);
    tasks_.spawn(wal_server::serve_wal(*runtime_, *database_, std::move(listener),
                                       {.access = std::move(access)}));
  }

  // Returns false if the server keeps the connection after the end of its input.
  Task<bool> wait_until_closed(int socket) {
    Bytes output(4 * kKiB);
    while (co_await runtime_->wait_until_readable(socket, 30s)) {
      const ssize_t size = ::recv(socket, output.data(), output.size(), 0);
      if (size == 0 || (size < 0 && errno != EAGAIN)) co_return true;
    }
    co_return false;
  }

  Task<Result<DatabaseRoute>> get_route() { co_return database_->get_route(); }
  Task<Result<LogStatus>> get_status() { co_return status_; }
  Task<Result<std::vector<LogEntry>>> read_entries(uint64_t first_index) {
    co_return first_index == 1 ? std::vector{entry_} : std::vector<LogEntry>();
  }

  const std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::create().value();
  const std::unique_ptr<RpcEndpoint> log_endpoint_ = RpcEndpoint::create(*runtime_);
  const std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::create(*runtime_);
  LogEntry entry_;
  LogStatus status_;
  std::optional<Database> database_;
  std::array<UnixAddress, 2> addresses_;
  TaskGroup tasks_;
};

}  // namespace
}  // namespace pagestore::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static auto* const fixture = new pagestore::fuzz::ServerFixture;
  if (size == 0) return -1;
  fixture->send_input({data, size});
  return 0;
}
