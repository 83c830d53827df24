#include "sdk/library_settings.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "base/fork_guard.h"

namespace pagestore {

namespace {

// At the first use of a client, another thread could already be within fork().
[[gnu::constructor]] void prepare_library_for_fork() { enable_fork_guards(); }

}  // namespace

void redirect_initial_logger() {
  const ForkGuard guard;
  static std::once_flag flag;
  std::call_once(flag, [] {
    if (!spdlog::default_logger_raw()->name().empty()) return;
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "pagestore", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  });
}

}  // namespace pagestore
