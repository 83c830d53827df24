#include "net/authenticator.h"

#include "base/log.h"
#include "base/metrics.h"
#include "net/tcp_connection.h"

namespace pagestore {
namespace {

Counter& refused_connections_counter =
    get_counter("refused_connections_total", "Connections that failed their handshake");

constexpr Duration kCheckInterval = 1s;
constexpr Duration kMinWarningInterval = 10s;

}  // namespace

void Authenticator::start_client(const std::shared_ptr<TcpConnection>& connection,
                                 std::string host) {
  auto on_completion = [connection, is_node = is_node()](Result<std::unique_ptr<TlsSession>> tls) {
    if (tls) return connection->establish(std::move(*tls));
    // To a node, a peer with wrong credentials is like one that is down.
    connection->fail({is_node ? ErrorCode::kUnavailable : tls.error().code, tls.error().message});
  };
  std::make_shared<Handshake>(jobs_, credentials_, connection->get_socket(),
                              std::move(on_completion))
      ->start_client(std::move(host));
}

void Authenticator::start_server(const std::shared_ptr<TcpConnection>& connection,
                                 Callback on_success) {
  boost::system::error_code error;
  const auto peer = connection->get_socket().remote_endpoint(error).address();
  auto on_completion = [this, connection, peer, on_success = std::move(on_success)](
                           Result<std::unique_ptr<TlsSession>> tls) mutable {
    if (tls) {
      connection->establish(std::move(*tls));
      watch_token(connection);
      return on_success();
    }
    connection->close();
    refused_connections_counter.Increment();
    const TimePoint now = jobs_.get_scheduler().get_time();
    // A peer that merely disconnects gives kUnavailable.
    if (tls.error().code == ErrorCode::kUnavailable || now < next_warning_time_) return;
    next_warning_time_ = now + kMinWarningInterval;
    log_warning("connection_refused", {{"peer", peer.to_string()}, {"error", tls.error()}});
  };
  const auto handshake = std::make_shared<Handshake>(jobs_, credentials_, connection->get_socket(),
                                                     std::move(on_completion));
  pending_handshakes_.push_back({handshake, jobs_.get_scheduler().get_time() + kHandshakeTimeout});
  handshake->start_server(
      [this, connection](const Identity& identity) { return admit_peer(*connection, identity); });
  if (pending_handshakes_.size() > kMaxPendingHandshakeCount) cancel_overdue_handshakes();
  schedule_check();
}

void Authenticator::watch_token(const std::shared_ptr<TcpConnection>& connection) {
  accepted_connections_.push_back(connection);
  schedule_check();
}

Status Authenticator::admit_peer(TcpConnection& connection, const Identity& identity) {
  std::unique_ptr<ClientQuota> quota;
  if (!identity.scopes.contains(Scope::kNode)) {
    ASSIGN_OR_RETURN(quota, ClientQuota::acquire(usage_, identity));
  }
  connection.set_peer(identity, std::move(quota));
  return {};
}

void Authenticator::cancel_overdue_handshakes() {
  std::erase_if(pending_handshakes_,
                [](const PendingHandshake& entry) { return entry.handshake.expired(); });
  const TimePoint now = jobs_.get_scheduler().get_time();
  while (pending_handshakes_.size() > kMaxPendingHandshakeCount ||
         (!pending_handshakes_.empty() && pending_handshakes_.front().deadline <= now)) {
    pending_handshakes_.front().handshake.lock()->cancel();
    pending_handshakes_.pop_front();
  }
}

// The runtime discards its timers and completions before it destroys this object.
void Authenticator::schedule_check() {
  if (std::exchange(is_check_scheduled_, true)) return;
  jobs_.get_scheduler().start_timer(kCheckInterval, [this] {
    cancel_overdue_handshakes();
    for (const std::weak_ptr<TcpConnection>& reference : accepted_connections_) {
      if (const auto connection = reference.lock()) connection->fail_if_stalled();
    }
    const auto set = std::make_shared<std::shared_ptr<const CredentialSet>>();
    jobs_.run_job(
        ThreadPool::get_handshake_pool(), [this, set] { *set = credentials_->get_current_set(); },
        [this, set] {
          is_check_scheduled_ = false;
          check_tokens((*set)->verifier);
          if (!pending_handshakes_.empty() || !accepted_connections_.empty()) schedule_check();
        });
  });
}

void Authenticator::check_tokens(const TokenVerifier& verifier) {
  const uint64_t unix_seconds = get_unix_seconds();
  std::erase_if(accepted_connections_, [&](const std::weak_ptr<TcpConnection>& reference) {
    const std::shared_ptr<TcpConnection> connection = reference.lock();
    if (connection == nullptr) return true;
    const Status status = verifier.check_validity(connection->get_peer_identity(), unix_seconds);
    // The peer connects again, with a newer token if it has one.
    if (!status) connection->refuse({ErrorCode::kUnavailable, status.error().message});
    return !status;
  });
}

}  // namespace pagestore
