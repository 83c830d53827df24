#include "controller/route_publisher.h"

namespace pagestore {
namespace {

constexpr Duration kPushTimeout = 5s;
// Bounds the size of one request, and so the delay that it causes on the worker.
constexpr size_t kShardsPerRequest = 1024;

}  // namespace

void RoutePublisher::publish_route(const DatabaseRecord& database, Priority priority) {
  for (const WorkerId& worker : database.list_workers()) {
    publish_route_to(worker, database.id, priority);
  }
}

void RoutePublisher::publish_route_to(const WorkerId& worker, DatabaseId database_id,
                                      Priority priority) {
  if (context_.catalog.get_address(worker).empty()) return;
  queues_[worker].database_ids[static_cast<size_t>(priority)].insert(database_id);
  resume_worker(worker);
}

void RoutePublisher::resume_worker(const WorkerId& worker) {
  const auto entry = queues_.find(worker);
  if (entry == queues_.end() || entry->second.is_sending) return;
  // Only a ping shows that the address belongs to this worker, and not to a successor on its port.
  if (!context_.monitor.is_reachable(worker)) return;
  entry->second.is_sending = true;
  tasks_.spawn(send_routes(worker, entry->second));
}

Task<> RoutePublisher::send_routes(WorkerId worker, Queue& queue) {
  Backoff backoff(context_.runtime, 10ms, 500ms);
  // A transaction is applied record by record; routes are built only after all of it.
  co_await yield_to_io(context_.runtime);
  while (context_.monitor.is_reachable(worker)) {
    const auto pending =
        std::ranges::find_if_not(queue.database_ids, [](const auto& ids) { return ids.empty(); });
    if (pending == queue.database_ids.end()) {
      queues_.erase(worker);
      co_return;
    }
    UpdateRoutesRequest request;
    std::vector<DatabaseId> sent_ids;
    for (size_t shard_count = 0; shard_count < kShardsPerRequest && !pending->empty();) {
      sent_ids.push_back(*pending->begin());
      pending->erase(pending->begin());
      if (Result<DatabaseRoute> route = context_.catalog.get_route(sent_ids.back())) {
        shard_count += route->map.shards.size();
        request.routes.push_back(std::move(*route));
      } else {
        ++shard_count;
        request.deleted_database_ids.push_back(sent_ids.back());
      }
    }
    if (co_await context_.call_worker(worker, request, kPushTimeout)) continue;
    pending->insert(sent_ids.begin(), sent_ids.end());
    co_await backoff.sleep();
  }
  queue.is_sending = false;
}

}  // namespace pagestore
