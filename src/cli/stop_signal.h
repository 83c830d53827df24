// Lets a command finish in order after SIGINT or SIGTERM.
#pragma once

namespace pagestore {

// A second signal has its default effect.
void install_stop_handlers();

// Returns true once a signal has arrived.
[[nodiscard]] bool is_stop_requested();

}  // namespace pagestore
