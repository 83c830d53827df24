#pragma once

#include "base/fifo_set.h"
#include "controller/term_context.h"

namespace pagestore {

// Brings the routes of workers up to date. For each worker it keeps the set of databases whose
// current route the worker has not acknowledged, and sends them in batches, one at a time.
class RoutePublisher {
 public:
  explicit RoutePublisher(const TermContext& context) : context_(context) {}

  // Sends the route to every worker that database names.
  void publish_route(const DatabaseRecord& database);
  // Sends the current route, or the deletion, to one worker.
  void publish_route_to(const WorkerId& worker, DatabaseId database_id);
  // Sends every route and inventory once, at a bounded rate, because an earlier controller may have
  // omitted some changes.
  Task<> publish_all_routes();
  // Continues with a worker that may have become reachable.
  void resume_worker(const WorkerId& worker);
  // Waits for the next publish_route of the database. Returns false if deadline passes first.
  Task<bool> wait_for_publication(DatabaseId database_id, TimePoint deadline);

 private:
  struct Queue {
    FifoSet<DatabaseId> database_ids;
    bool needs_inventory = false;
    bool is_sending = false;
  };

  UpdateRoutesRequest take_request(const WorkerId& worker, Queue& queue) const;
  Task<> send_routes(WorkerId worker, Queue& queue);

  const TermContext& context_;
  std::map<WorkerId, Queue> queues_;  // Only workers with unacknowledged routes.
  std::map<DatabaseId, Signal> publication_signals_;
  TaskGroup tasks_;
};

}  // namespace pagestore
