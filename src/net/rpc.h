// Typed requests, responses and notifications over connections.
//
// A request is an aggregate with `static constexpr uint16_t kType` and `using Response = ...`.
// A notification has kType only, and travels in either direction. Both use base/codec.h.
#pragma once

#include <memory>

#include "base/codec.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace pagestore {

// A longer timeout, or none, reaches the handler as this one.
constexpr Duration kMaxRequestTimeout = 24h;
constexpr Duration kMinSilenceDuration = 200ms;

// One end of a connection. Holding a reference does not keep the connection open.
class RpcChannel {
 public:
  virtual ~RpcChannel() = default;

  // Sends request at once; requests on one channel are dispatched in order. Returns the handler's
  // result, kUnavailable if the channel closes first, or kTimeout. The request carries timeout.
  template <typename Request, typename Response = typename Request::Response>
  Future<Result<Response>> call(const Request& request, Duration timeout) {
    const Promise<Result<Response>> promise(get_scheduler());
    const uint32_t version = get_version();
    send_request(Request::kType, version, encode_split(request, version), timeout,
                 [promise](Result<VersionedBuffer> reply) {
                   promise.set_value(reply ? decode_content<Response>(*reply)
                                           : Failure(std::move(reply.error())));
                 });
    return promise.get_future();
  }

  // For a nested request, with the deadline of the request that causes it. Returns kTimeout without
  // sending if deadline has passed.
  template <typename Request>
  auto call(const Request& request, TimePoint deadline) {
    return call(request, deadline - get_scheduler().get_time());
  }

  template <typename Notification>
  void notify(const Notification& notification) {
    const uint32_t version = get_version();
    send_notification(Notification::kType, version, encode_split(notification, version));
  }

  // Returns the version at which requests and notifications are encoded now: the cluster's active
  // version, as far as it is known. A reply has the version of its request.
  [[nodiscard]] virtual uint32_t get_version() const = 0;
  // Returns a number that is unique in this endpoint and increases with the time of creation.
  [[nodiscard]] virtual uint64_t get_id() const = 0;
  [[nodiscard]] virtual bool is_closed() const = 0;
  // Increases with each frame from the peer, and so shows whether it is silent.
  [[nodiscard]] virtual uint64_t get_received_frame_count() const = 0;
  // Fails the pending calls.
  virtual void close() = 0;
  // Becomes ready when the channel is closed, by either side.
  virtual Future<bool> wait_until_closed() = 0;
  // Becomes ready when get_queued_bytes() is zero or the channel is closed.
  virtual Future<bool> wait_until_drained() = 0;
  // These three are as in Connection.
  virtual void flush() = 0;
  virtual void allow_parallel_writes() = 0;
  [[nodiscard]] virtual size_t get_queued_bytes() const = 0;
  virtual void set_reading_paused(bool is_paused) = 0;

 protected:
  using ReplyHandler = absl::AnyInvocable<void(Result<VersionedBuffer>)>;

  virtual Scheduler& get_scheduler() = 0;
  virtual void send_request(uint16_t type, uint32_t version, SplitBuffer payload, Duration timeout,
                            ReplyHandler on_reply) = 0;
  virtual void send_notification(uint16_t type, uint32_t version, SplitBuffer payload) = 0;
};

using RpcChannelPtr = std::shared_ptr<RpcChannel>;

// Decides about a request or notification of a peer that is not a node, and may replace its
// payload. Returns the bytes that the reply may need.
using Authorizer = Result<size_t> (*)(const Identity& peer, Frame& frame);

// The handlers and channels of one worker. Destruction closes the channels.
class RpcEndpoint {
 public:
  // Without an authorizer, the handlers serve nodes only.
  [[nodiscard]] static std::unique_ptr<RpcEndpoint> create(Runtime& runtime,
                                                           Authorizer authorizer = nullptr);
  virtual ~RpcEndpoint() = default;

  // Returns the bound address. A request without a handler is answered with kNotLeader.
  virtual Result<Address> listen(const Address& address) = 0;

  // Returns the shared channel to address, and connects if there is no open one. A channel on
  // which a call times out after kMinSilenceDuration or more, with nothing received since that call
  // was sent, is closed.
  [[nodiscard]] virtual RpcChannelPtr get_channel(const Address& address) = 0;
  // Returns a new channel that get_channel does not share. The caller closes it.
  [[nodiscard]] virtual RpcChannelPtr open_channel(const Address& address) = 0;

  template <typename Request>
  auto call(const Address& address, const Request& request, Duration timeout) {
    return get_channel(address)->call(request, timeout);
  }

  template <typename Request>
  auto call(const Address& address, const Request& request, TimePoint deadline) {
    return get_channel(address)->call(request, deadline);
  }

  // handler(Request, RpcChannelPtr) returns Task<Result<Request::Response>>, which is spawned in
  // tasks on arrival and runs on if the channel closes. No frame may be dispatched after handler's
  // object is destroyed: destroy it together with the endpoint, or call remove_handler.
  // A handler with a third parameter of type TimePoint also gets the deadline after which the
  // caller no longer waits. It is at most kMaxRequestTimeout away.
  template <typename Request, typename Handler>
  void handle_request(TaskGroup& tasks, Handler handler) {
    set_handler(Request::kType, [&tasks, handler = std::move(handler)](
                                    const Frame& frame, const RpcChannelPtr& channel,
                                    TimePoint deadline, Responder respond) mutable {
      Result<Request> request = decode<Request>(frame.payload, SIZE_MAX, frame.version);
      if (!request) return respond(Failure(std::move(request.error())));
      if constexpr (std::is_invocable_v<Handler&, Request, const RpcChannelPtr&, TimePoint>) {
        tasks.spawn(send_response<Request>(handler(std::move(*request), channel, deadline),
                                           frame.version, std::move(respond)));
      } else {
        tasks.spawn(send_response<Request>(handler(std::move(*request), channel), frame.version,
                                           std::move(respond)));
      }
    });
  }

  // handler(Notification, const RpcChannelPtr&) returns void. A malformed one closes the channel.
  template <typename Notification, typename Handler>
  void handle_notification(Handler handler) {
    set_handler(Notification::kType, [handler = std::move(handler)](
                                         const Frame& frame, const RpcChannelPtr& channel,
                                         TimePoint /*deadline*/, Responder /*respond*/) mutable {
      Result<Notification> notification =
          decode<Notification>(frame.payload, SIZE_MAX, frame.version);
      if (!notification) return channel->close();
      handler(std::move(*notification), channel);
    });
  }

  virtual void remove_handler(uint16_t type) = 0;

 protected:
  // Sends the reply if the frame was a request and its channel is still open.
  using Responder = absl::AnyInvocable<void(Result<SplitBuffer>)>;
  using FrameHandler =
      absl::AnyInvocable<void(const Frame&, const RpcChannelPtr&, TimePoint, Responder)>;

  virtual void set_handler(uint16_t type, FrameHandler handler) = 0;

 private:
  // With Request::kSharesReplyBuffers, the reply refers to its large fields until it is written.
  // They must not pin much more memory than their size.
  template <typename Request, typename Response>
  static Task<> send_response(Task<Result<Response>> task, uint32_t version, Responder respond) {
    Result<Response> response = co_await task;
    if (!response) {
      respond(Failure(std::move(response.error())));
    } else if constexpr (requires { requires Request::kSharesReplyBuffers; }) {
      respond(encode_split(*response, version));
    } else {
      respond(SplitBuffer{encode(*response, version)});
    }
  }
};

// The response of a request that returns nothing.
struct EmptyResponse {};

// Every endpoint answers it at once, for any peer. The reply distinguishes a slow request from a
// silent server.
struct ProbeRequest {
  static constexpr uint16_t kType = 0xFFFC;
  using Response = EmptyResponse;
};

}  // namespace pagestore
