#include "net/rpc.h"

#include <absl/container/flat_hash_map.h>

#include <map>

#include "net/rpc_channel.h"

namespace pagestore {

namespace {

// Answers one request, with kUnavailable if its handler is cancelled.
class PendingReply {
 public:
  PendingReply(std::shared_ptr<ConnectionChannel> channel, uint64_t request_id)
      : channel_(std::move(channel)), request_id_(request_id) {}
  PendingReply(PendingReply&&) noexcept = default;
  ~PendingReply() {
    if (channel_ != nullptr) (*this)(make_error(ErrorCode::kUnavailable, "request was cancelled"));
  }

  void operator()(Result<Buffer> reply) {
    std::exchange(channel_, nullptr)->send_reply(request_id_, std::move(reply));
  }

 private:
  std::shared_ptr<ConnectionChannel> channel_;
  uint64_t request_id_;
};

class Endpoint final : public RpcEndpoint, private ConnectionChannel::Owner {
 public:
  explicit Endpoint(Runtime& runtime) : runtime_(runtime) {}

  ~Endpoint() override {
    listeners_.clear();
    while (!channels_.empty()) channels_.begin()->second->close();
  }

  Result<Address> listen(const Address& address) override {
    ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener,
                     runtime_.get_network().listen(address, [this](auto connection) {
                       add_channel(std::move(connection), {}, false);
                     }));
    return listeners_.emplace_back(std::move(listener))->get_address();
  }

  RpcChannelPtr get_channel(const Address& address) override {
    RpcChannelPtr& channel = shared_channels_[address];
    if (channel == nullptr) {
      channel = add_channel(runtime_.get_network().connect(address), address, true);
    }
    return channel;
  }

  RpcChannelPtr open_channel(const Address& address) override {
    return add_channel(runtime_.get_network().connect(address), address, false);
  }

  void remove_handler(uint16_t type) override { handlers_.erase(type); }

 private:
  void set_handler(uint16_t type, FrameHandler handler) override {
    CHECK(type != kReplyFrameType && type != kErrorFrameType, "type={}", type);
    handlers_[type] = std::make_shared<FrameHandler>(std::move(handler));
  }

  RpcChannelPtr add_channel(std::shared_ptr<Connection> connection, const Address& address,
                            bool is_shared) {
    ConnectionChannel::Owner& owner = *this;
    const uint64_t id = ++last_channel_id_;
    auto channel = std::make_shared<ConnectionChannel>(runtime_, owner, id, address, is_shared);
    channel->start(std::move(connection));
    channels_.emplace(id, channel);
    return channel;
  }

  void dispatch_frame(const std::shared_ptr<ConnectionChannel>& channel, Frame frame) override {
    Responder respond = [](const Result<Buffer>& /*reply*/) {};
    if (frame.request_id != 0) respond = PendingReply(channel, frame.request_id);
    const auto entry = handlers_.find(frame.type);
    if (entry == handlers_.end()) {
      return respond(make_error(ErrorCode::kUnavailable, "no handler: type={}", frame.type));
    }
    const std::shared_ptr<FrameHandler> handler = entry->second;  // It may remove itself.
    (*handler)(frame.payload, channel, std::move(respond));
  }

  void remove_channel(const ConnectionChannel& channel) override {
    if (channel.is_shared()) shared_channels_.erase(channel.get_peer_address());
    channels_.erase(channel.get_id());
  }

  Runtime& runtime_;
  absl::flat_hash_map<uint16_t, std::shared_ptr<FrameHandler>> handlers_;
  std::map<uint64_t, RpcChannelPtr> channels_;
  absl::flat_hash_map<Address, RpcChannelPtr> shared_channels_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  uint64_t last_channel_id_ = 0;
};

}  // namespace

std::unique_ptr<RpcEndpoint> RpcEndpoint::create(Runtime& runtime) {
  return std::make_unique<Endpoint>(runtime);
}

}  // namespace pagestore
