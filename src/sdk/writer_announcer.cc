#include "sdk/writer_announcer.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "client/database.h"
#include "client/route_fetcher.h"
#include "net/cluster_binding.h"
#include "net/system_runtime.h"
#include "protocol/writer_messages.h"

namespace pagestore {
namespace {

constexpr Duration kAnnouncementTimeout = 30s;

Task<> announce_periodically(Runtime& runtime, Database& database) {
  while (true) {
    co_await sleep_for(runtime, kWriterAnnouncementInterval);
    std::ignore = co_await database.announce_writer();
  }
}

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
  tasks.spawn(announce_periodically(runtime, database));
  const std::stop_callback stop_loop(
      stop_token, [&] { runtime.post_from_any_thread([&runtime] { runtime.stop(); }); });
  runtime.run();
}

}  // namespace

std::jthread start_writer_announcer(AnnouncedWriter writer) {
  return std::jthread(run_announcer, std::move(writer));
}

}  // namespace pagestore
