#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>

#include "net/client_quota.h"
#include "net/frame_format.h"
#include "net/tcp_network.h"
#include "net/tls_session.h"

namespace pagestore {

// Call before connect or listen. Where BBR is the default, it spreads each message over timers;
// see journal/leader-thread.md.
void disable_pacing(int descriptor);

// Sets the options of a listening or connected socket. Accepted sockets inherit them, except for
// close-on-exec.
void configure_socket(int descriptor);

// Outlives the user's handle while asynchronous operations refer to it.
class TcpConnection final : public Connection, public std::enable_shared_from_this<TcpConnection> {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;

  explicit TcpConnection(TcpNetwork& network) : network_(network), socket_(network.context_) {}

  // Returns a reference whose last copy closes the connection.
  [[nodiscard]] std::shared_ptr<Connection> create_handle();
  // Tries the endpoints of host in order.
  void connect(std::string host, std::deque<Endpoint> endpoints);
  void adopt_socket(boost::asio::ip::tcp::socket socket);
  [[nodiscard]] boost::asio::ip::tcp::socket& get_socket() { return socket_; }
  // quota is nullptr for a node.
  void set_peer(Identity identity, std::unique_ptr<ClientQuota> quota);
  // Starts the exchange of frames. tls is nullptr for plaintext.
  void establish(std::unique_ptr<TlsSession> tls);
  // Calls on_close from the event loop.
  void fail(Error error);
  // As fail, and tells the peer.
  void refuse(Error error);
  // Called by the network for each connection that has requested it.
  void run_scheduled_flush();
  void start_read();

  void start(Handlers handlers) override;
  void send(Frame frame) override;
  void flush() override;
  [[nodiscard]] size_t get_queued_bytes() const override { return queued_bytes_; }
  void set_reading_paused(bool is_paused) override;
  void close() override;
  [[nodiscard]] const Identity& get_peer_identity() const override { return peer_identity_; }

 private:
  struct QueuedFrame {
    WireHeader header;
    Buffer payload;
    std::vector<Buffer> other_parts;
  };

  void schedule_flush();
  // Returns the result of one sendmsg call.
  ssize_t write_queued_frames();
  void remove_written_bytes(size_t byte_count);
  void wait_until_writable();
  void schedule_delivery();
  Result<std::optional<Frame>> take_frame();
  void deliver_frames();

  TcpNetwork& network_;
  boost::asio::ip::tcp::socket socket_;
  std::shared_ptr<Handlers> handlers_;
  std::unique_ptr<TlsSession> tls_;
  Identity peer_identity_ = get_trusted_identity();
  std::unique_ptr<ClientQuota> quota_;
  FrameParser parser_;
  std::deque<QueuedFrame> queued_frames_;
  size_t first_frame_written_bytes_ = 0;
  size_t queued_bytes_ = 0;
  std::optional<Error> failure_;
  bool is_established_ = false;
  bool is_closed_ = false;
  bool is_reading_ = false;
  bool is_reading_paused_ = false;
  bool is_flush_scheduled_ = false;
  bool is_write_blocked_ = false;
};

}  // namespace pagestore
