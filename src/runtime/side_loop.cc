#include "runtime/side_loop.h"

#include <absl/cleanup/cleanup.h>

namespace pagestore {

void SideLoop::post_to_side(Callback callback) {
  if (*is_stopped_) return;
  unsent_callbacks_.push_back(std::move(callback));
  if (unsent_callbacks_.size() > 1) return;
  owner_.post([this, is_stopped = is_stopped_] {
    if (*is_stopped) return;
    send_to_side([callbacks = std::exchange(unsent_callbacks_, {})]() mutable {
      for (Callback& next : callbacks) std::exchange(next, nullptr)();
    });
  });
}

void SideLoop::post_to_owner(Callback callback) {
  if (*is_stopped_) return;
  send_to_owner([is_stopped = is_stopped_, callback = std::move(callback)]() mutable {
    if (!*is_stopped) callback();
  });
}

void SideLoop::stop() {
  if (*is_stopped_) return;
  stop_side();
  *is_stopped_ = true;
  unsent_callbacks_.clear();
  served_calls_.clear();
}

Task<> SideLoop::run_on_owner(absl::AnyInvocable<Task<>()> start_work) {
  const uint64_t call_id = ++last_call_id_;
  const Promise<bool>& completion =
      pending_calls_.try_emplace(call_id, get_side_scheduler()).first->second;
  post_to_owner([this, call_id, start_work = std::move(start_work)]() mutable {
    served_calls_[call_id].spawn(serve_call(call_id, std::move(start_work)));
  });
  const absl::Cleanup end_call = [this, call_id] {
    pending_calls_.erase(call_id);
    post_to_owner([this, call_id] { served_calls_.erase(call_id); });
  };
  co_await completion.get_future();
}

Task<> SideLoop::serve_call(uint64_t call_id, absl::AnyInvocable<Task<>()> start_work) {
  co_await start_work();
  post_to_side([this, call_id] {
    if (const auto call = pending_calls_.find(call_id); call != pending_calls_.end()) {
      call->second.set_value(true);
    }
  });
}

}  // namespace pagestore
