// The start of a connection: the TLS handshake, then the client's token and the server's verdict.
// src/protocol/wire-protocol.md describes the messages.
#pragma once

#include <atomic>
#include <boost/asio/ip/tcp.hpp>

#include "net/frame_format.h"
#include "net/job_runner.h"
#include "net/tls_session.h"
#include "security/credentials.h"

namespace pagestore {

// All that a server reads before it has accepted a token.
constexpr size_t kMaxUnauthenticatedBytes = 8 * kKiB;

// Moves bytes on the event loop, and computes in the handshake pool.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  // Must keep the socket alive.
  using CompletionHandler = absl::AnyInvocable<void(Result<std::unique_ptr<TlsSession>>)>;
  // Decides on the event loop about a peer whose token is valid.
  using AdmissionHandler = absl::AnyInvocable<Status(const Identity&)>;

  Handshake(JobRunner& jobs, CredentialsPtr credentials, Socket& socket,
            CompletionHandler on_completion)
      : jobs_(jobs),
        credentials_(std::move(credentials)),
        socket_(socket),
        on_completion_(std::move(on_completion)) {}

  void start_client(std::string host);
  void start_server(AdmissionHandler admit_peer);
  // Closes the socket unless the handshake has completed. It then fails soon.
  void cancel();
  [[nodiscard]] bool is_pending() const { return !is_cancelled_ && session_ != nullptr; }

 private:
  [[nodiscard]] bool is_server() const { return admit_peer_ != nullptr; }
  void start_read();
  void handle_read(size_t byte_count);
  // Returns true if the input is a complete TLS ClientHello.
  Result<bool> check_client_hello();
  void start_step();
  void finish_step();
  void finish(Status status);

  // These run in the pool. They return true once the peer's frame has arrived.
  Result<bool> run_step();
  Result<bool> receive_frame();
  Status handle_frame();

  JobRunner& jobs_;
  const CredentialsPtr credentials_;
  Socket& socket_;
  CompletionHandler on_completion_;
  AdmissionHandler admit_peer_;
  std::string host_;
  std::atomic<bool> is_cancelled_ = false;
  size_t received_bytes_ = 0;

  // A running step owns the objects below.
  std::unique_ptr<TlsSession> session_ = std::make_unique<TlsSession>();
  std::shared_ptr<const CredentialSet> credential_set_;
  Result<bool> step_result_;
  bool is_tls_established_ = false;
  Bytes frame_;
  Identity peer_identity_;
};

}  // namespace pagestore
