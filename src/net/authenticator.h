// Authenticates the connections of one event loop, and ends those whose token has become invalid.
#pragma once

#include <deque>

#include "net/client_quota.h"
#include "net/handshake.h"
#include "runtime/synchronization.h"

namespace pagestore {

class TcpConnection;

// A server closes a connection that has no valid token after this long, and the oldest of those
// when there are more than this many.
constexpr Duration kHandshakeTimeout = 5s;
constexpr size_t kMaxPendingHandshakeCount = 1024;

class Authenticator {
 public:
  Authenticator(JobRunner& jobs, CredentialsPtr credentials)
      : jobs_(jobs), credentials_(std::move(credentials)) {}

  [[nodiscard]] bool is_node() const { return credentials_->is_node(); }
  // Establishes or fails an outgoing connection.
  void start_client(const std::shared_ptr<TcpConnection>& connection, std::string host);
  // Establishes an accepted connection and calls on_success, or closes it.
  void start_server(const std::shared_ptr<TcpConnection>& connection, Callback on_success);
  // Ends an established, accepted connection when its token becomes invalid.
  void watch_token(const std::shared_ptr<TcpConnection>& connection);

 private:
  struct PendingHandshake {
    std::weak_ptr<Handshake> handshake;
    TimePoint deadline;
  };

  Status admit_peer(TcpConnection& connection, const Identity& identity);
  void cancel_overdue_handshakes();
  void schedule_check();
  void check_tokens(const TokenVerifier& verifier);

  JobRunner& jobs_;
  const CredentialsPtr credentials_;
  std::deque<PendingHandshake> pending_handshakes_;  // Oldest first.
  std::vector<std::weak_ptr<TcpConnection>> accepted_connections_;
  std::shared_ptr<ClientQuota::WorkerUsage> usage_ = std::make_shared<ClientQuota::WorkerUsage>();
  bool is_check_scheduled_ = false;
  TimePoint next_warning_time_ = TimePoint::min();
};

}  // namespace pagestore
