#include "node/termination.h"

#include <csignal>
#include <mutex>
#include <thread>

#include "base/log.h"
#include "metadata/records.h"
#include "protocol/admin_messages.h"

namespace pagestore {
namespace {

// Below TimeoutStopSec of the systemd unit.
constexpr Duration kMaxStopDuration = 25s;
constexpr Duration kControllerTimeout = 5s;
// Leaves time to ask the standby of a controller that hangs.
constexpr Duration kRequestTimeout = 3s;
constexpr Duration kRetryInterval = 100ms;
// Lets the new routes reach the workers and the clients while this server still answers.
constexpr Duration kRoutePropagationDelay = 200ms;

struct TerminationHandler {
  std::mutex mutex;
  std::function<void()> function;
};

TerminationHandler& get_termination_handler() {
  static TerminationHandler handler;
  return handler;
}

bool call_termination_handler() {
  TerminationHandler& handler = get_termination_handler();
  const std::lock_guard lock(handler.mutex);
  if (handler.function) handler.function();
  return handler.function != nullptr;
}

// Returns false if the active controller has answered that the hand-over is pending.
Task<Result<bool>> request_hand_over(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& store,
                                     std::string node_name) {
  CO_ASSIGN_OR_RETURN(const auto term, co_await load_record<TermRecord>(store, kTermKey));
  CO_ASSIGN_OR_RETURN(const auto controller, co_await load_record<NodeRecord>(
                                                 store, make_node_key(term.record.node_name)));
  if (controller.record.worker_addresses.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "no controller has been active");
  }
  const Address& address = controller.record.worker_addresses.front();
  const ChangeServerRequest request{std::move(node_name), ServerAction::kHandOver};
  const TimePoint deadline = runtime.get_time() + kRequestTimeout;
  const auto response = co_await endpoint.call(address, request, kRequestTimeout);
  if (response) co_return true;
  if (response.error().code == ErrorCode::kTimeout && runtime.get_time() >= deadline) {
    co_return make_error(ErrorCode::kUnavailable, "{}", response.error().message);
  }
  if (response.error().code != ErrorCode::kTimeout) co_return Failure(response.error());
  log_info("hand_over_pending", {{"reason", response.error().message}});
  co_return false;
}

[[noreturn]] void exit_without_hand_over(const Error& error) {
  log_warning("hand_over_failed", {{"error", error}});
  std::_Exit(0);
}

}  // namespace

void exit_on_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::thread([signals] {
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    log_info("node_exiting", {{"signal", signal_number}});
    if (signal_number == SIGTERM && call_termination_handler()) {
      const timespec timeout{.tv_sec = kMaxStopDuration / 1s};
      sigtimedwait(&signals, nullptr, &timeout);
    }
    std::_Exit(0);
  }).detach();
}

void set_termination_handler(std::function<void()> handler) {
  const std::lock_guard lock(get_termination_handler().mutex);
  get_termination_handler().function = std::move(handler);
}

Task<> hand_over_or_exit(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& store,
                         std::string node_name) {
  Timer reply_timer(runtime);
  const auto on_timeout = [] {
    exit_without_hand_over({ErrorCode::kTimeout, "no reply from etcd or an active controller"});
  };
  reply_timer.start(kControllerTimeout, on_timeout);
  while (true) {
    const Result<bool> is_complete =
        co_await request_hand_over(runtime, endpoint, store, node_name);
    if (is_complete.has_value()) {
      if (*is_complete) break;
      reply_timer.start(kControllerTimeout, on_timeout);
    } else if (is_transient(is_complete.error().code)) {
      co_await sleep_for(runtime, kRetryInterval);  // A standby may be taking over.
    } else {
      exit_without_hand_over(is_complete.error());
    }
  }
  reply_timer.cancel();
  log_info("leadership_handed_over");
  co_await sleep_for(runtime, kRoutePropagationDelay);
}

}  // namespace pagestore
