#include "sdk/library_settings.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <mutex>

namespace pagestore {

void redirect_initial_logger() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    if (!spdlog::default_logger_raw()->name().empty()) return;
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "pagestore", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  });
}

}  // namespace pagestore
