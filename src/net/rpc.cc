#include "net/rpc.h"

#include <absl/container/flat_hash_map.h>

#include <map>

#include "net/client_quota.h"
#include "net/cluster_binding.h"
#include "net/rpc_channel.h"

namespace pagestore {

namespace {

// Answers one request, with kUnavailable if its handler is cancelled.
class PendingReply {
 public:
  PendingReply(std::shared_ptr<ConnectionChannel> channel, const Frame& request, size_t held_bytes,
               bool is_read = false)
      : channel_(std::move(channel)),
        request_id_(request.request_id),
        version_(std::min(request.version, get_program_version())),
        held_bytes_(held_bytes),
        is_read_(is_read) {
    channel_->begin_request(held_bytes_);
  }
  PendingReply(PendingReply&&) noexcept = default;
  ~PendingReply() {
    if (channel_ != nullptr) (*this)(make_error(ErrorCode::kUnavailable, "request was cancelled"));
  }

  void operator()(Result<SplitBuffer> reply) {
    // Any other request has taken effect, which kOverloaded would deny.
    if (is_read_ && reply) {
      const Status status = channel_->check_reply_limit(reply->get_byte_count());
      if (!status) reply = Failure(status.error());
    }
    std::exchange(channel_, nullptr)
        ->send_reply(request_id_, version_, held_bytes_, std::move(reply));
  }

 private:
  std::shared_ptr<ConnectionChannel> channel_;
  uint64_t request_id_;
  uint32_t version_;
  size_t held_bytes_;
  bool is_read_;
};

Duration get_timeout(const Frame& frame) {
  if (frame.timeout_us == 0 || frame.timeout_us > kMaxRequestTimeout / 1us)
    return kMaxRequestTimeout;
  return std::chrono::microseconds(frame.timeout_us);
}

class Endpoint final : public RpcEndpoint, private ConnectionChannel::Owner {
 public:
  Endpoint(Runtime& runtime, Authorizer authorizer) : runtime_(runtime), authorizer_(authorizer) {}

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

  void serve_cluster(std::string cluster_uuid, ErrorCode refusal_code) {
    cluster_uuid_ = std::move(cluster_uuid);
    refusal_code_ = refusal_code;
    versions_->set_node();
  }

  void bind_to_cluster(std::string cluster_uuid) override {
    if (!cluster_uuid_.empty()) return;
    binds_channels_ = true;
    cluster_uuid_ = std::move(cluster_uuid);
    for (const auto& [id, channel] : channels_) bind_channel(*channel);
  }

  [[nodiscard]] const std::string& get_cluster_uuid() const { return cluster_uuid_; }
  [[nodiscard]] uint32_t get_cluster_version() const { return versions_->get_request_version(); }

 private:
  void set_handler(uint16_t type, FrameHandler handler) override {
    CHECK(type < BindClusterRequest::kType, "type={}", type);
    handlers_[type] = std::make_shared<FrameHandler>(std::move(handler));
  }

  RpcChannelPtr add_channel(std::shared_ptr<Connection> connection, const Address& address,
                            bool is_shared) {
    ConnectionChannel::Owner& owner = *this;
    const uint64_t id = ++last_channel_id_;
    auto channel =
        std::make_shared<ConnectionChannel>(runtime_, owner, versions_, id, address, is_shared);
    channel->start(std::move(connection));
    channels_.emplace(id, channel);
    bind_channel(*channel);
    return channel;
  }

  void bind_channel(ConnectionChannel& channel) const {
    if (channel.get_peer_address().empty()) return;
    if (binds_channels_) {
      channel.send_binding(cluster_uuid_);
    } else if (!cluster_uuid_.empty()) {
      channel.send_notification(BindClusterRequest::kType, kFirstRollingVersion,
                                encode_split(BindClusterRequest{cluster_uuid_}));
    }
  }

  Result<Buffer> accept_binding(ConnectionChannel& channel, const Buffer& payload) const {
    if (payload.size() > BindClusterRequest::kMaxPayloadBytes) {
      return make_error(ErrorCode::kInvalidArgument, "request is too large: byte_count={} limit={}",
                        payload.size(), BindClusterRequest::kMaxPayloadBytes);
    }
    ASSIGN_OR_RETURN(BindClusterRequest request, decode<BindClusterRequest>(payload));
    const bool is_foreign = !cluster_uuid_.empty() && request.expected_uuid != cluster_uuid_;
    channel.set_foreign_cluster_uuid(is_foreign ? std::move(request.expected_uuid) : "");
    return encode(cluster_uuid_);
  }

  // A node of another cluster gets a closing frame before any reply, so that it takes this node for
  // unreachable, and no refusal for a fact about its own databases.
  void accept_node(ConnectionChannel& channel, const Buffer& payload) const {
    if (!accept_binding(channel, payload)) return channel.close();
    if (channel.get_foreign_cluster_uuid().empty()) return;
    const Failure refusal =
        make_error(ErrorCode::kUnavailable, "the address belongs to a node with cluster_uuid={}",
                   cluster_uuid_);
    channel.send_notification(kErrorFrameType, kFirstRollingVersion,
                              encode_split(refusal.value(), kFirstRollingVersion));
  }

  // Returns the bytes that count towards kMaxHeldRequestBytes.
  Result<size_t> authorize_frame(const Identity& peer, Frame& frame) const {
    RETURN_IF_ERROR(check_request_version(frame.version));
    if (peer.scopes.contains(Scope::kNode)) return 0;
    if (authorizer_ == nullptr) return Failure(check_scope(peer, {Scope::kNode}).error());
    ASSIGN_OR_RETURN(const size_t reply_bytes, authorizer_(peer, frame));
    return frame.payload.size() + reply_bytes;
  }

  void dispatch_frame(const std::shared_ptr<ConnectionChannel>& channel, Frame frame) override {
    const Identity& peer = channel->get_peer_identity();
    // A client's request without an ID would escape the limits on unanswered requests.
    if (frame.request_id == 0 && !peer.scopes.contains(Scope::kNode)) return channel->close();
    if (frame.type == ProbeRequest::kType && frame.request_id != 0) {
      return PendingReply(channel, frame, 0)(encode_split(EmptyResponse{}));
    }
    if (frame.type == BindClusterRequest::kType && frame.request_id != 0) {
      return PendingReply(channel, frame,
                          0)(accept_binding(*channel, frame.payload).map([](Buffer reply) {
        return SplitBuffer{std::move(reply)};
      }));
    }
    if (frame.type == BindClusterRequest::kType) return accept_node(*channel, frame.payload);
    Result<size_t> held_bytes = authorize_frame(peer, frame);
    Responder respond = [](const Result<SplitBuffer>& /*reply*/) {};
    if (frame.request_id != 0) {
      respond = PendingReply(channel, frame, held_bytes.value_or(0),
                             std::ranges::count(kReadFrameTypes, frame.type) > 0);
    }
    if (const std::string& uuid = channel->get_foreign_cluster_uuid(); !uuid.empty()) {
      return respond(make_error(refusal_code_,
                                "the node has cluster_uuid={}, and this client has used "
                                "cluster_uuid={}; restart the client if the cluster was replaced",
                                cluster_uuid_, uuid));
    }
    if (!held_bytes) return respond(Failure(std::move(held_bytes.error())));
    if (peer.scopes.contains(Scope::kNode)) versions_->adopt_stated_version(frame.active_version);
    const auto entry = handlers_.find(frame.type);
    if (entry == handlers_.end()) {
      return respond(make_error(ErrorCode::kNotLeader,
                                "the node is starting or lacks the role for request type={}",
                                frame.type));
    }
    const std::shared_ptr<FrameHandler> handler = entry->second;  // It may remove itself.
    (*handler)(frame, channel, runtime_.get_time() + get_timeout(frame), std::move(respond));
  }

  void remove_channel(const ConnectionChannel& channel) override {
    if (channel.is_shared()) shared_channels_.erase(channel.get_peer_address());
    channels_.erase(channel.get_id());
  }

  Runtime& runtime_;
  const Authorizer authorizer_;
  // A closed channel can outlive the endpoint.
  const std::shared_ptr<VersionTracker> versions_ = std::make_shared<VersionTracker>();
  absl::flat_hash_map<uint16_t, std::shared_ptr<FrameHandler>> handlers_;
  std::map<uint64_t, std::shared_ptr<ConnectionChannel>> channels_;
  absl::flat_hash_map<Address, RpcChannelPtr> shared_channels_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  uint64_t last_channel_id_ = 0;
  std::string cluster_uuid_;
  ErrorCode refusal_code_ = ErrorCode::kUnavailable;
  bool binds_channels_ = false;
};

}  // namespace

std::unique_ptr<RpcEndpoint> RpcEndpoint::create(Runtime& runtime, Authorizer authorizer) {
  return std::make_unique<Endpoint>(runtime, authorizer);
}

void serve_cluster(RpcEndpoint& endpoint, std::string cluster_uuid, ErrorCode refusal_code) {
  dynamic_cast<Endpoint&>(endpoint).serve_cluster(std::move(cluster_uuid), refusal_code);
}

void bind_to_cluster(RpcEndpoint& endpoint, std::string cluster_uuid) {
  dynamic_cast<Endpoint&>(endpoint).bind_to_cluster(std::move(cluster_uuid));
}

uint32_t get_cluster_version(const RpcEndpoint& endpoint) {
  return dynamic_cast<const Endpoint&>(endpoint).get_cluster_version();
}

std::string get_cluster_uuid(const RpcEndpoint& endpoint) {
  return dynamic_cast<const Endpoint&>(endpoint).get_cluster_uuid();
}

}  // namespace pagestore
