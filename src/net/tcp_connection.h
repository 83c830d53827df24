#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>

#include "net/byte_stream.h"
#include "net/client_quota.h"
#include "net/frame_format.h"
#include "net/frame_writer.h"
#include "net/tcp_network.h"
#include "net/tls_session.h"

namespace pagestore {

// Call before connect or listen. Where BBR is the default, it spreads each message over timers;
// see journal/leader-thread.md.
void disable_pacing(int descriptor);

// Sets the options of a listening or connected socket. Accepted sockets inherit them, except for
// close-on-exec.
void configure_socket(int descriptor);

// An established connection between two event loops. Any thread may hold and destroy it.
struct DetachedConnection {
  DetachedConnection() = default;
  DetachedConnection(const DetachedConnection&) = delete;
  ~DetachedConnection();

  int descriptor = -1;
  boost::asio::ip::tcp protocol = boost::asio::ip::tcp::v4();
  std::unique_ptr<TlsSession> tls;
  Identity peer_identity;
  FrameParser parser;
  FrameWriter writer;
};

// Outlives the user's handle while asynchronous operations refer to it.
class TcpConnection final : public Connection,
                            public ByteStream,
                            public std::enable_shared_from_this<TcpConnection> {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;
  using DetachHandler = absl::AnyInvocable<void(std::unique_ptr<DetachedConnection>)>;

  explicit TcpConnection(TcpNetwork& network);
  ~TcpConnection() override;

  // Returns a reference whose last copy closes the connection.
  [[nodiscard]] std::shared_ptr<Connection> create_handle();
  // Tries the endpoints of host in order, and uses the first that accepts. An attempt starts when
  // an earlier one fails, or 250 ms after the previous one, which continues.
  void connect(std::string host, std::deque<Endpoint> endpoints);
  void adopt_socket(boost::asio::ip::tcp::socket socket);
  [[nodiscard]] boost::asio::ip::tcp::socket& get_socket() { return socket_; }
  // quota is nullptr for a node.
  void set_peer(Identity identity, std::unique_ptr<ClientQuota> quota);
  // Starts the exchange of frames. tls is nullptr for plaintext.
  void establish(std::unique_ptr<TlsSession> tls);
  // For a node's connection without parallel writes. Calls no handler any more, and on_detached
  // from the event loop once no read is in progress. This object is closed then.
  void detach(DetachHandler on_detached);
  // Continues a detached connection. A failure that its former loop has seen occurs again.
  void attach(DetachedConnection& detached);
  // Calls on_close from the event loop.
  void fail(Error error);
  // As fail, and tells the peer.
  void refuse(Error error);
  // Fails a client's connection if the peer has stopped sending within a frame that counts towards
  // its quota, or has stopped reading while exceeds_reply_limit.
  void fail_if_stalled();
  // Called by the network for each connection that has requested it.
  void run_scheduled_flush();
  void start_read();

  [[nodiscard]] bool can_write_in_parallel() const;
  // These three replace run_scheduled_flush. The second may run on any thread.
  void start_parallel_write();
  void run_parallel_write();
  void finish_parallel_write();

  void start(Handlers handlers) override;
  void send(Frame frame) override;
  void flush() override;
  [[nodiscard]] size_t get_queued_bytes() const override {
    return writer_.get_queued_bytes() + parallel_bytes_;
  }
  void allow_parallel_writes() override { allows_parallel_writes_ = true; }
  [[nodiscard]] bool is_outgoing() const { return is_outgoing_; }
  void set_reading_paused(bool is_paused) override;
  void close() override;
  [[nodiscard]] const Identity& get_peer_identity() const override { return peer_identity_; }
  [[nodiscard]] bool has_received_within(Duration duration) override;
  [[nodiscard]] bool is_draining_backlog(Duration duration) override;
  [[nodiscard]] bool is_send_stalled() override;
  [[nodiscard]] size_t get_incomplete_frame_bytes() const override {
    return parser_.get_incomplete_frame_bytes();
  }
  [[nodiscard]] bool exceeds_reply_limit() const override {
    return quota_ != nullptr && quota_->exceeds_reply_limit();
  }

 private:
  struct ConnectAttempts;

  void start_connect_attempt();
  void finish_connect_attempt(boost::asio::ip::tcp::socket& socket,
                              boost::system::error_code error);
  [[nodiscard]] bool allows_large_receive_buffers() const {
    return quota_ == nullptr || quota_->allows_large_receive_buffers();
  }
  void finish_detach();
  void schedule_flush();
  void write_frames();
  void close_socket();
  void wait_until_writable();
  void schedule_delivery();
  Result<std::optional<Frame>> take_frame();
  void deliver_frames();
  [[nodiscard]] MutableByteSpan prepare_read();
  void commit_read(size_t byte_count);
  // Returns false if there are none. The next start_read reports the end of the stream.
  bool read_available_bytes();
  // Returns the time until which deliver_frames may call read_available_bytes.
  [[nodiscard]] std::optional<TimePoint> compute_read_deadline() const;

  TcpNetwork& network_;
  boost::asio::ip::tcp::socket socket_;
  std::unique_ptr<ConnectAttempts> attempts_;  // Until the result of connect is known.
  std::shared_ptr<Handlers> handlers_;
  DetachHandler on_detached_;
  TimePoint read_start_time_;
  std::unique_ptr<TlsSession> tls_;
  Identity peer_identity_ = get_trusted_identity();
  std::unique_ptr<ClientQuota> quota_;
  FrameParser parser_;
  FrameWriter writer_;
  // While it exists, another thread owns it and tls_, and the socket must stay open.
  std::unique_ptr<FrameWriter> parallel_writer_;
  size_t parallel_bytes_ = 0;
  bool is_outgoing_ = false;
  bool allows_parallel_writes_ = false;
  std::optional<Error> failure_;
  bool is_established_ = false;
  bool is_closed_ = false;
  bool is_reading_ = false;
  bool is_reading_paused_ = false;
  bool is_flush_scheduled_ = false;
  bool is_write_blocked_ = false;
};

}  // namespace pagestore
