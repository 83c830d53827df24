// Lets a command finish in order after SIGINT or SIGTERM.
#pragma once

namespace pagestore {

// A second signal has its default effect.
void install_stop_handlers();

// Returns true once a signal has arrived.
[[nodiscard]] bool is_stop_requested();

// SIGHUP then no longer ends the process.
void install_reload_handler();

// Returns true if SIGHUP has arrived since the previous call.
[[nodiscard]] bool take_reload_request();

}  // namespace pagestore
