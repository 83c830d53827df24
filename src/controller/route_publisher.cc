#include "controller/route_publisher.h"

namespace pagestore {
namespace {

constexpr Duration kPushTimeout = 5s;
// Bounds the size of one request, and so the delay that it causes on the worker.
constexpr size_t kShardsPerRequest = 1024;
// The rate of publish_all_routes.
constexpr size_t kDatabasesPerStep = 250;
constexpr Duration kStepInterval = 25ms;

}  // namespace

void RoutePublisher::publish_route(const DatabaseRecord& database) {
  for (const WorkerId& worker : database.list_workers()) {
    publish_route_to(worker, database.id);
  }
  if (const auto entry = publication_signals_.extract(database.id)) entry.mapped().notify_all();
}

Task<bool> RoutePublisher::wait_for_publication(DatabaseId database_id, TimePoint deadline) {
  Signal& signal = publication_signals_.try_emplace(database_id, context_.runtime).first->second;
  co_return co_await signal.wait_until(deadline);
}

void RoutePublisher::publish_route_to(const WorkerId& worker, DatabaseId database_id) {
  if (context_.catalog.get_address(worker).empty()) return;
  queues_[worker].database_ids.push_back(database_id);
  resume_worker(worker);
}

Task<> RoutePublisher::publish_all_routes() {
  for (const auto& [name, server] : context_.catalog.get_servers()) {
    const NodeRecord& node = server.record.node;
    for (uint32_t index = 0; index < node.worker_addresses.size(); ++index) {
      queues_[{node.name, index}].needs_inventory = true;
      resume_worker({node.name, index});
    }
  }
  const Catalog::Databases& databases = context_.catalog.get_databases();
  for (DatabaseId last_id = DatabaseId::kNone;;
       co_await sleep_for(context_.runtime, kStepInterval)) {
    auto entry = databases.upper_bound(last_id);
    for (size_t count = 0; count < kDatabasesPerStep; ++count, ++entry) {
      if (entry == databases.end()) co_return;
      publish_route(entry->second.record);
      last_id = entry->first;
    }
  }
}

void RoutePublisher::resume_worker(const WorkerId& worker) {
  const auto entry = queues_.find(worker);
  if (entry == queues_.end() || entry->second.is_sending) return;
  // Only a ping shows that the address belongs to this worker, and not to a successor on its port.
  if (!context_.monitor.is_reachable(worker)) return;
  entry->second.is_sending = true;
  tasks_.spawn(send_routes(worker, entry->second));
}

UpdateRoutesRequest RoutePublisher::take_request(const WorkerId& worker, Queue& queue) const {
  FifoSet<DatabaseId>& pending = queue.database_ids;
  UpdateRoutesRequest request;
  if (std::exchange(queue.needs_inventory, false)) {
    request.inventory = {context_.writer.get_revision(),
                         context_.catalog.list_database_ids(worker, DatabaseId::kNone, SIZE_MAX)};
  }
  for (size_t shard_count = 0; shard_count < kShardsPerRequest && !pending.empty();) {
    const DatabaseId id = pending.pop_front();
    if (Result<DatabaseRoute> route = context_.catalog.get_route(id)) {
      shard_count += route->map.shards.size();
      request.routes.push_back(std::move(*route));
    } else {
      ++shard_count;
      request.deleted_database_ids.push_back(id);
    }
  }
  return request;
}

Task<> RoutePublisher::send_routes(WorkerId worker, Queue& queue) {
  FifoSet<DatabaseId>& pending = queue.database_ids;
  Backoff backoff(context_.runtime, 10ms, 500ms);
  // A transaction is applied record by record; routes are built only after all of it.
  co_await yield_to_io(context_.runtime);
  while (context_.monitor.is_reachable(worker)) {
    if (pending.empty() && !queue.needs_inventory) {
      queues_.erase(worker);
      co_return;
    }
    const UpdateRoutesRequest request = take_request(worker, queue);
    if (co_await context_.call_worker(worker, request, kPushTimeout)) continue;
    for (const DatabaseRoute& route : request.routes) pending.push_back(route.database_id);
    for (const DatabaseId id : request.deleted_database_ids) pending.push_back(id);
    queue.needs_inventory |= request.inventory.has_value();
    co_await backoff.sleep();
  }
  queue.is_sending = false;
}

}  // namespace pagestore
