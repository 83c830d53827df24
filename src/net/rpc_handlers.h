#pragma once

#include "net/rpc.h"

namespace pagestore {

// Registers handlers as RpcEndpoint does, and removes them when it is destroyed. It is a member of
// the object that the handlers use, and the endpoint outlives it.
class RpcHandlers {
 public:
  explicit RpcHandlers(RpcEndpoint& endpoint) : endpoint_(endpoint) {}
  RpcHandlers(const RpcHandlers&) = delete;
  ~RpcHandlers() {
    for (const uint16_t type : types_) endpoint_.remove_handler(type);
  }

  template <typename Request, typename Handler>
  void handle_request(TaskGroup& tasks, Handler handler) {
    types_.push_back(Request::kType);
    endpoint_.handle_request<Request>(tasks, std::move(handler));
  }

  template <typename Notification, typename Handler>
  void handle_notification(Handler handler) {
    types_.push_back(Notification::kType);
    endpoint_.handle_notification<Notification>(std::move(handler));
  }

 private:
  RpcEndpoint& endpoint_;
  std::vector<uint16_t> types_;
};

}  // namespace pagestore
