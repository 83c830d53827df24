#include "net/side_channel.h"

#include <list>

#include "net/rpc_channel.h"

namespace pagestore {
namespace {

// The side loop stops reading while the owner has not acknowledged this much.
constexpr size_t kMaxUnacknowledgedBytes = kMiB;
constexpr size_t kAcknowledgementIntervalBytes = kMaxUnacknowledgedBytes / 4;

size_t count_frame_bytes(const Frame& frame) {
  return sizeof(WireHeader) + frame.get_payload_bytes();
}

}  // namespace

// What the owner's channel has in place of its connection.
class ChannelMover::ForwardedConnection final
    : public Connection,
      public std::enable_shared_from_this<ForwardedConnection> {
 public:
  ForwardedConnection(ChannelMover& mover, uint64_t id, const Connection& replaced)
      : mover_(mover),
        id_(id),
        peer_identity_(replaced.get_peer_identity()),
        queued_bytes_(replaced.get_queued_bytes()) {}

  void start(Handlers handlers) override {
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
  }

  void send(Frame frame) override {
    if (handlers_ == nullptr) return;
    queued_bytes_ += count_frame_bytes(frame);
    mover_.post_to_side_channel(id_, [frame = std::move(frame)](SideChannel& channel) mutable {
      channel.undrained_owner_bytes_ += count_frame_bytes(frame);
      channel.send_frame(std::move(frame));
    });
  }

  void flush() override {}
  [[nodiscard]] size_t get_queued_bytes() const override { return queued_bytes_; }

  void set_reading_paused(bool is_paused) override {
    if (!std::exchange(is_paused_, is_paused) || is_paused || handlers_ == nullptr) return;
    mover_.owner_.post([self = shared_from_this()] { self->deliver_frames(); });
  }

  void close() override {
    if (std::exchange(handlers_, nullptr) == nullptr) return;
    mover_.post_to_side_channel(id_, [](SideChannel& channel) {
      channel.close();
      channel.mover_.side_channels_.erase(channel.id_);
    });
    mover_.owner_connections_.erase(id_);
  }

  [[nodiscard]] const Identity& get_peer_identity() const override { return peer_identity_; }

  void receive_frame(Frame frame) {
    received_frames_.push_back(std::move(frame));
    deliver_frames();
  }

  void handle_drain(size_t byte_count) {
    queued_bytes_ -= byte_count;
    const std::shared_ptr<Handlers> handlers = handlers_;
    if (queued_bytes_ == 0 && handlers->on_drain) handlers->on_drain();
  }

  void handle_close(const Error& cause) {
    const std::shared_ptr<Handlers> handlers = handlers_;
    close();
    handlers->on_close(cause);
  }

 private:
  void deliver_frames() {
    const std::shared_ptr<Handlers> handlers = handlers_;  // A handler may close the connection.
    while (handlers_ != nullptr && !is_paused_ && !received_frames_.empty()) {
      Frame frame = std::move(received_frames_.front());
      received_frames_.pop_front();
      delivered_bytes_ += count_frame_bytes(frame);
      handlers->on_frame(std::move(frame));
    }
    if (handlers_ == nullptr || delivered_bytes_ < kAcknowledgementIntervalBytes) return;
    mover_.post_to_side_channel(
        id_, [byte_count = std::exchange(delivered_bytes_, 0)](SideChannel& channel) {
          channel.acknowledge_frames(byte_count);
        });
  }

  ChannelMover& mover_;  // Exists while handlers_ is set.
  const uint64_t id_;
  const Identity peer_identity_;
  std::shared_ptr<Handlers> handlers_;
  size_t queued_bytes_;
  std::list<Frame> received_frames_;
  size_t delivered_bytes_ = 0;  // Since the last acknowledgement.
  bool is_paused_ = false;
};

template <typename Action>
void ChannelMover::post_to_side_channel(uint64_t channel_id, Action action) {
  loop_.post_to_side([this, channel_id, action = std::move(action)]() mutable {
    if (const SideChannelPtr channel = find_side_channel(channel_id)) action(*channel);
  });
}

template <typename Action>
void ChannelMover::post_to_owner_channel(uint64_t channel_id, Action action) {
  loop_.post_to_owner([this, channel_id, action = std::move(action)]() mutable {
    const auto entry = owner_connections_.find(channel_id);
    if (entry != owner_connections_.end()) action(*std::shared_ptr(entry->second));
  });
}

ChannelMover::~ChannelMover() {
  for (const auto& [id, connection] : std::exchange(owner_connections_, {})) {
    connection->handle_close({ErrorCode::kUnavailable, "the side loop has stopped"});
  }
}

void ChannelMover::move_channel(RpcChannel& channel) {
  const uint64_t id = channel.get_id();
  if (owner_connections_.contains(id)) return;
  auto& owner_channel = dynamic_cast<ConnectionChannel&>(channel);
  CHECK(is_node_channel(channel) && owner_channel.get_peer_address().empty(), "channel_id={}", id);
  const auto forwarded =
      std::make_shared<ForwardedConnection>(*this, id, *owner_channel.get_connection());
  owner_connections_.emplace(id, forwarded);
  loop_.post_to_side([this, id, versions = owner_channel.get_versions(),
                      queued_bytes = forwarded->get_queued_bytes()] {
    side_channels_.emplace(id, std::make_shared<SideChannel>(*this, id, versions, queued_bytes));
  });
  loop_.move_connection(owner_channel.replace_connection(forwarded),
                        [this, id](std::shared_ptr<Connection> connection) {
                          if (const SideChannelPtr side = find_side_channel(id)) {
                            side->attach(std::move(connection));
                          }
                        });
}

SideChannelPtr ChannelMover::find_side_channel(uint64_t channel_id) const {
  const auto entry = side_channels_.find(channel_id);
  return entry != side_channels_.end() ? entry->second : nullptr;
}

SideChannel::SideChannel(ChannelMover& mover, uint64_t id, VersionTracker versions,
                         size_t queued_bytes)
    : mover_(mover),
      id_(id),
      versions_(versions),
      undrained_owner_bytes_(queued_bytes),
      drained_signal_(mover.loop_.get_side_scheduler()) {}

void SideChannel::attach(std::shared_ptr<Connection> connection) {
  connection_ = std::move(connection);
  // Only a loop with a thread of its own has the time for large writes.
  if (&mover_.loop_.get_side_scheduler() == &mover_.owner_) connection_->allow_parallel_writes();
  connection_->start({.on_frame = [this](Frame frame) { forward_frame(std::move(frame)); },
                      .on_close =
                          [this](const Error& cause) {
                            close();
                            mover_.post_to_owner_channel(
                                id_, [cause](auto& owner) { owner.handle_close(cause); });
                          },
                      .on_drain = [this] { handle_drain(); }});
  for (Frame& frame : std::exchange(unsent_frames_, {})) connection_->send(std::move(frame));
  unsent_bytes_ = 0;
  if (get_queued_bytes() == 0) handle_drain();
}

void SideChannel::send_frame(Frame frame) {
  if (connection_ != nullptr) return connection_->send(std::move(frame));
  if (is_closed_) return;
  unsent_bytes_ += count_frame_bytes(frame);
  unsent_frames_.push_back(std::move(frame));
}

size_t SideChannel::get_queued_bytes() const {
  return connection_ != nullptr ? connection_->get_queued_bytes() : unsent_bytes_;
}

Future<bool> SideChannel::wait_until_drained() {
  return get_queued_bytes() == 0 ? make_ready_future(true) : drained_signal_.wait();
}

void SideChannel::forward_frame(Frame frame) {
  // The connection reuses its receive buffer without synchronization.
  frame.payload = Buffer::copy_from(frame.payload);
  unacknowledged_bytes_ += count_frame_bytes(frame);
  connection_->set_reading_paused(unacknowledged_bytes_ >= kMaxUnacknowledgedBytes);
  mover_.post_to_owner_channel(id_, [frame = std::move(frame)](auto& owner) mutable {
    owner.receive_frame(std::move(frame));
  });
}

void SideChannel::acknowledge_frames(size_t byte_count) {
  unacknowledged_bytes_ -= byte_count;
  if (connection_ == nullptr) return;
  connection_->set_reading_paused(unacknowledged_bytes_ >= kMaxUnacknowledgedBytes);
}

void SideChannel::handle_drain() {
  drained_signal_.notify_all();
  if (undrained_owner_bytes_ == 0) return;
  mover_.post_to_owner_channel(id_, [byte_count = std::exchange(undrained_owner_bytes_, 0)](
                                        auto& owner) { owner.handle_drain(byte_count); });
}

void SideChannel::close() {
  is_closed_ = true;
  if (const auto connection = std::exchange(connection_, nullptr)) connection->close();
  unsent_frames_.clear();
  unsent_bytes_ = 0;
  drained_signal_.notify_all();
}

}  // namespace pagestore
