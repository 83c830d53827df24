#pragma once

#include <vector>

#include "runtime/network.h"
#include "security/credentials.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming): declared by Boost.
}

namespace pagestore {

class Authenticator;
class JobRunner;
class TcpConnection;
struct DetachedConnection;

// Connections and listeners must be destroyed before the network.
class TcpNetwork final : public Network {
 public:
  // Without credentials it uses plaintext, and refuses addresses other than loopback.
  TcpNetwork(boost::asio::io_context& context, JobRunner& jobs, CredentialsPtr credentials);
  ~TcpNetwork() override;

  Result<std::unique_ptr<Listener>> listen(const Address& address,
                                           AcceptHandler on_accept) override;
  std::shared_ptr<Connection> connect(const Address& address) override;
  // Continues a connection that another network with the same credentials has accepted.
  [[nodiscard]] std::shared_ptr<Connection> attach(DetachedConnection& detached);

  // Writes the frames that connections have queued. Returns false if there were none.
  bool flush_connections();
  // Resumes reading on the connections that have delivered all their frames. It belongs after the
  // flush: its system calls then delay no reply, and receive buffers are more often free for reuse.
  void start_reads();

 private:
  friend class TcpConnection;
  class Acceptor;

  using Connections = std::vector<std::shared_ptr<TcpConnection>>;

  // Lets other threads write those of candidates for which that repays the hand-off.
  void start_parallel_writes(const Connections& candidates);
  void start_job_if_large(Connections connections);

  boost::asio::io_context& context_;
  JobRunner& jobs_;
  Scheduler& scheduler_;
  std::unique_ptr<Authenticator> authenticator_;  // nullptr for plaintext.
  std::vector<std::shared_ptr<TcpConnection>> unflushed_connections_;
  std::vector<std::shared_ptr<TcpConnection>> flushing_connections_;
  std::vector<std::shared_ptr<TcpConnection>> connections_to_read_;
};

}  // namespace pagestore
