#include "sdk/writer_announcer.h"

#include <absl/cleanup/cleanup.h>

#include <mutex>

#include "base/log.h"
#include "client/database.h"
#include "client/route_fetcher.h"
#include "net/cluster_binding.h"
#include "net/system_runtime.h"
#include "protocol/writer_messages.h"

namespace pagestore {
namespace {

constexpr Duration kAnnouncementTimeout = 30s;
constexpr Duration kCloseTimeout = 1s;

// A static writer is destroyed after exit() has released the state of OpenSSL.
std::atomic<bool> is_exiting = false;

Task<> announce_until_failure(Runtime& runtime, Database& database, const AnnouncedWriter& writer) {
  while (true) {
    co_await sleep_for(runtime, kWriterAnnouncementInterval);
    if (*writer.has_failed) break;
    std::ignore = co_await database.announce_writer(writer.marked_epoch);
  }
}

Task<> stop_after(SystemRuntime& runtime, Task<> task) {
  co_await task;
  runtime.stop();
}

Task<> close_after_failure(Runtime& runtime, Database& database, const AnnouncedWriter& writer) {
  co_await announce_until_failure(runtime, database, writer);
  co_await database.close_writer(writer.marked_epoch);
}

Task<> wait_for_close_timeout(Runtime& runtime) { co_await sleep_for(runtime, kCloseTimeout); }

void run_announcer(const std::stop_token& stop_token, const AnnouncedWriter& writer) {
  const absl::Cleanup release_state = release_openssl_thread_state;
  const auto created_runtime = SystemRuntime::create(writer.credentials);
  if (!created_runtime) {
    return log_warning("writer_unannounced", {{"error", created_runtime.error()}});
  }
  SystemRuntime& runtime = **created_runtime;
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(runtime);
  bind_to_cluster(*endpoint, writer.cluster_uuid);
  RouteFetcher fetcher(runtime, *endpoint, writer.seed_addresses);
  const auto fetch_route = [&](DatabaseRoute::Version known_version) {
    return fetcher.fetch_route({writer.route.name, writer.route.database_id}, known_version);
  };
  Database database(runtime, *endpoint, writer.route, fetch_route, kAnnouncementTimeout);
  TaskGroup tasks;
  tasks.spawn(stop_after(runtime, close_after_failure(runtime, database, writer)));
  const auto close_writer = [&] {
    tasks.cancel_all();
    tasks.spawn(stop_after(runtime, database.close_writer(is_exiting ? 0 : writer.marked_epoch)));
    tasks.spawn(stop_after(runtime, wait_for_close_timeout(runtime)));
  };
  const std::stop_callback stop_loop(stop_token,
                                     [&] { runtime.post_from_any_thread(close_writer); });
  runtime.run();
}

}  // namespace

std::jthread start_writer_announcer(AnnouncedWriter writer) {
  static std::once_flag registration;
  std::call_once(registration, [] { std::atexit([] { is_exiting = true; }); });
  return std::jthread(run_announcer, std::move(writer));
}

}  // namespace pagestore
