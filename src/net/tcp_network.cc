#include "net/tcp_network.h"

#include <atomic>
#include <boost/asio/io_context.hpp>

#include "base/log.h"
#include "net/authenticator.h"
#include "net/host_and_port.h"
#include "net/name_resolver.h"
#include "net/tcp_connection.h"
#include "runtime/synchronization.h"

namespace pagestore {

namespace {

// A smaller write does not repay the hand-off to another thread.
constexpr size_t kMinParallelBytes = 40 * kKiB;
// The loop itself writes up to this much to an accepted connection. A thread of the pool can wait
// for a CPU until after the commit that a frame must precede. See journal/early-frames.md.
constexpr size_t kMaxInlineStreamBytes = 60 * kKiB;
// One send costs about as much as writing this many more bytes.
constexpr size_t kSystemCallBytes = 8 * kKiB;
constexpr size_t kBytesPerThread = 72 * kKiB;
constexpr size_t kMaxThreadsPerJob = 4;
using boost::asio::ip::tcp;

constexpr Duration kAcceptRetryDelay = 100ms;

// Connections that one or more threads of the pool write.
struct WriteJob {
  // A thread that starts after the end of the job claims nothing, and so touches no connection.
  void write_unclaimed_connections() {
    for (size_t index = claimed_count++; index < connections.size(); index = claimed_count++) {
      connections[index]->run_parallel_write();
      if (++written_count == connections.size()) written_count.notify_one();
    }
  }

  void wait_until_written() const {
    for (uint32_t count = written_count; count < connections.size(); count = written_count) {
      written_count.wait(count);
    }
  }

  std::vector<TcpConnection*> connections;
  std::atomic<uint32_t> claimed_count = 0;
  std::atomic<uint32_t> written_count = 0;
};

void resolve_and_connect(JobRunner& jobs, const HostAndPort& target,
                         const std::shared_ptr<TcpConnection>& connection) {
  boost::system::error_code error;
  const auto ip_address = boost::asio::ip::make_address(target.host, error);
  if (!error) return connection->connect(target.host, {{ip_address, target.port}});
  resolve_host(jobs, target.host, [connection, target](const HostAddresses& addresses) {
    if (!addresses) return connection->fail(addresses.error());
    std::deque<tcp::endpoint> endpoints;
    for (const auto& address : *addresses) endpoints.emplace_back(address, target.port);
    connection->connect(target.host, std::move(endpoints));
  });
}

}  // namespace

class TcpNetwork::Acceptor : public std::enable_shared_from_this<Acceptor> {
 public:
  class Handle final : public Listener {
   public:
    Handle(std::shared_ptr<Acceptor> acceptor, Address address)
        : acceptor_(std::move(acceptor)), address_(std::move(address)) {}
    ~Handle() override { acceptor_->close(); }
    [[nodiscard]] Address get_address() const override { return address_; }

   private:
    std::shared_ptr<Acceptor> acceptor_;
    Address address_;
  };

  Acceptor(TcpNetwork& network, AcceptHandler on_accept)
      : network_(network),
        acceptor_(network.context_),
        on_accept_(std::move(on_accept)),
        retry_timer_(network.scheduler_) {}

  // Returns the bound port.
  Result<uint16_t> bind(const HostAndPort& target) {
    boost::system::error_code error;
    const auto make_bind_error = [&error] {
      return make_error(ErrorCode::kUnavailable, "{}", error.message());
    };
    const auto results = tcp::resolver(network_.context_)
                             .resolve(target.host, std::to_string(target.port),
                                      tcp::resolver::numeric_service, error);
    if (error) return make_bind_error();
    const Authenticator* authenticator = network_.authenticator_.get();
    if (authenticator == nullptr ? !results.begin()->endpoint().address().is_loopback()
                                 : !authenticator->is_node()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "beyond loopback a node needs TLS and tokens; give --credentials DIR, from "
                        "`pagestore credentials issue`");
    }
    if (acceptor_.open(results.begin()->endpoint().protocol(), error)) return make_bind_error();
    configure_socket(acceptor_.native_handle());
    if (acceptor_.bind(*results.begin(), error) || acceptor_.listen(SOMAXCONN, error)) {
      return make_bind_error();
    }
    return acceptor_.local_endpoint(error).port();
  }

  void start_accept() {
    acceptor_.async_accept(
        [self = shared_from_this()](const boost::system::error_code& error, tcp::socket socket) {
          if (self->acceptor_.is_open()) self->handle_accept(error, std::move(socket));
        });
  }

 private:
  void handle_accept(const boost::system::error_code& error, tcp::socket socket) {
    if (error) {
      log_warning("accept_failed", {{"error", error.message()}});
      return retry_timer_.start(kAcceptRetryDelay, [this] { start_accept(); });
    }
    start_accept();
    const auto connection = std::make_shared<TcpConnection>(network_);
    connection->adopt_socket(std::move(socket));
    if (network_.authenticator_ == nullptr) {
      connection->establish(nullptr);
      return on_accept_(connection->create_handle());
    }
    network_.authenticator_->start_server(connection, [self = shared_from_this(), connection] {
      std::shared_ptr<Connection> handle = connection->create_handle();
      if (self->acceptor_.is_open()) self->on_accept_(std::move(handle));
    });
  }

  void close() {
    retry_timer_.cancel();
    boost::system::error_code error;
    std::ignore = acceptor_.close(error);
  }

  TcpNetwork& network_;
  tcp::acceptor acceptor_;
  AcceptHandler on_accept_;
  Timer retry_timer_;
};

TcpNetwork::TcpNetwork(boost::asio::io_context& context, JobRunner& jobs,
                       CredentialsPtr credentials)
    : context_(context), jobs_(jobs), scheduler_(jobs.get_scheduler()) {
  if (credentials != nullptr) {
    authenticator_ = std::make_unique<Authenticator>(jobs, std::move(credentials));
  }
}

TcpNetwork::~TcpNetwork() = default;

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const Address& address,
                                                     AcceptHandler on_accept) {
  ASSIGN_OR_RETURN(const HostAndPort target, parse_address(address));
  const auto acceptor = std::make_shared<Acceptor>(*this, std::move(on_accept));
  const Result<uint16_t> port = acceptor->bind(target);
  if (!port) {
    return wrap_error(port.error(), "cannot listen: {}: address={}", port.error().message, address);
  }
  acceptor->start_accept();
  return std::make_unique<Acceptor::Handle>(
      acceptor, fmt::format("{}:{}", address.substr(0, address.rfind(':')), *port));
}

std::shared_ptr<Connection> TcpNetwork::connect(const Address& address) {
  const auto connection = std::make_shared<TcpConnection>(*this);
  if (Result<HostAndPort> target = parse_address(address)) {
    resolve_and_connect(jobs_, *target, connection);
  } else {
    connection->fail(std::move(target.error()));
  }
  return connection->create_handle();
}

std::shared_ptr<Connection> TcpNetwork::attach(DetachedConnection& detached) {
  const auto connection = std::make_shared<TcpConnection>(*this);
  connection->attach(detached);
  if (authenticator_ != nullptr) authenticator_->watch_token(connection);
  return connection->create_handle();
}

// A connection delivers no frames until its job ends. An outgoing one expects replies, such as a
// follower's acknowledgements, so it never shares a job with the many streams to subscribers.
void TcpNetwork::start_parallel_writes(const Connections& candidates) {
  Connections accepted_connections;
  for (const auto& connection : candidates) {
    if (!connection->can_write_in_parallel() || connection->get_queued_bytes() == 0) continue;
    if (connection->is_outgoing()) {
      start_job_if_large({connection});
    } else if (connection->get_queued_bytes() > kMaxInlineStreamBytes) {
      accepted_connections.push_back(connection);
    }
  }
  start_job_if_large(std::move(accepted_connections));
}

void TcpNetwork::start_job_if_large(Connections connections) {
  size_t byte_count = 0;
  for (const auto& connection : connections) {
    byte_count += kSystemCallBytes + connection->get_queued_bytes();
  }
  if (byte_count < kMinParallelBytes) return;
  const auto job = std::make_shared<WriteJob>();
  for (const auto& connection : connections) {
    connection->start_parallel_write();
    job->connections.push_back(connection.get());
  }
  const size_t thread_count =
      std::min({byte_count / kBytesPerThread, connections.size(), kMaxThreadsPerJob});
  jobs_.run_job(
      ThreadPool::get_foreground_pool(),
      [job, thread_count] {
        for (size_t count = 1; count < thread_count; ++count) {
          ThreadPool::get_foreground_pool().submit([job] { job->write_unclaimed_connections(); });
        }
        job->write_unclaimed_connections();
        job->wait_until_written();
      },
      [connections = std::move(connections)] {
        for (const auto& connection : connections) connection->finish_parallel_write();
      });
}

bool TcpNetwork::flush_connections() {
  if (unflushed_connections_.empty()) return false;
  flushing_connections_.swap(unflushed_connections_);
  start_parallel_writes(flushing_connections_);
  for (const auto& connection : flushing_connections_) connection->run_scheduled_flush();
  flushing_connections_.clear();
  return true;
}

void TcpNetwork::start_reads() {
  for (const auto& connection : connections_to_read_) connection->start_read();
  connections_to_read_.clear();
}

}  // namespace pagestore
