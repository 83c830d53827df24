#include "cli/stop_signal.h"

#include <atomic>
#include <csignal>

namespace pagestore {
namespace {

std::atomic<bool> has_received_signal = false;
std::atomic<bool> has_reload_request = false;

}  // namespace

void install_stop_handlers() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { has_received_signal = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);
}

bool is_stop_requested() { return has_received_signal; }

void install_reload_handler() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { has_reload_request = true; };
  action.sa_flags = SA_RESTART;
  sigaction(SIGHUP, &action, nullptr);
}

bool take_reload_request() { return has_reload_request.exchange(false); }

}  // namespace pagestore
