#pragma once

#include "net/encoded_call.h"
#include "protocol/link_messages.h"

namespace pagestore {

// A channel to address through a log worker. Closes if either of the two connections fails.
class RelayChannel final : public RpcChannel, public std::enable_shared_from_this<RelayChannel> {
 public:
  // Owns channel, which leads to the log worker. Pending calls keep both alive.
  RelayChannel(Scheduler& scheduler, RpcChannelPtr channel, Address address)
      : scheduler_(scheduler), channel_(std::move(channel)), address_(std::move(address)) {}
  ~RelayChannel() override { channel_->close(); }

  [[nodiscard]] uint32_t get_version() const override { return channel_->get_version(); }
  [[nodiscard]] uint64_t get_id() const override { return channel_->get_id(); }
  [[nodiscard]] bool is_closed() const override { return channel_->is_closed(); }
  [[nodiscard]] uint64_t get_received_frame_count() const override { return reply_count_; }
  void close() override { channel_->close(); }
  Future<bool> wait_until_closed() override { return channel_->wait_until_closed(); }
  Future<bool> wait_until_drained() override { return channel_->wait_until_drained(); }
  void flush() override { channel_->flush(); }
  void allow_parallel_writes() override { channel_->allow_parallel_writes(); }
  [[nodiscard]] size_t get_queued_bytes() const override { return channel_->get_queued_bytes(); }
  void set_reading_paused(bool is_paused) override { channel_->set_reading_paused(is_paused); }

 private:
  Scheduler& get_scheduler() override { return scheduler_; }

  void send_request(uint16_t type, uint32_t version, SplitBuffer payload, Duration timeout,
                    ReplyHandler on_reply) override {
    Bytes bytes;
    payload.other_parts.insert(payload.other_parts.begin(), std::move(payload.first_part));
    for (const Buffer& part : payload.other_parts) {
      bytes.append(part);
    }
    send_encoded_request(
        *channel_, RelayRequest::kType,
        {encode(RelayRequest{address_, type, {std::move(bytes), version}}, version), version},
        timeout,
        [self = shared_from_this(), on_reply = std::move(on_reply)](
            const Result<VersionedBuffer>& reply) mutable { on_reply(self->unwrap_reply(reply)); });
  }

  // The handler of a notification also accepts it as a request.
  void send_notification(uint16_t type, uint32_t version, SplitBuffer payload) override {
    send_request(type, version, std::move(payload), 1s,
                 [](const Result<VersionedBuffer>& /*reply*/) {});
  }

  Result<VersionedBuffer> unwrap_reply(const Result<VersionedBuffer>& reply) {
    if (!reply) {
      const bool is_timeout = reply.error().code == ErrorCode::kTimeout;
      if (!is_timeout) close();
      return make_error(is_timeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
                        "the request relayed to address={} failed: {}", address_, reply.error());
    }
    ++reply_count_;
    ASSIGN_OR_RETURN(RelayRequest::Response response,
                     decode_content<RelayRequest::Response>(*reply));
    if (response.error) return Failure(std::move(*response.error));
    return std::move(response.payload);
  }

  Scheduler& scheduler_;
  const RpcChannelPtr channel_;
  const Address address_;
  uint64_t reply_count_ = 0;
};

}  // namespace pagestore
