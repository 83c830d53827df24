#pragma once

#include "base/fifo_set.h"
#include "controller/term_context.h"

namespace pagestore {

// The idle databases whose failover waits for the return of a server. Most faults end within a
// minute, and moving thousands of idle shards would load etcd and the remaining servers just when
// the active databases need them. See journal/repair-order.md.
class DeferredRepairs {
 public:
  explicit DeferredRepairs(const TermContext& context) : context_(context) {}
  ~DeferredRepairs();

  // Call it after each change of the server's health or record. Returns the databases that no
  // longer wait for that server.
  [[nodiscard]] std::vector<DatabaseId> update_server(const std::string& node_name);
  // Returns false if the idle database has to be examined now.
  [[nodiscard]] bool try_defer(const DatabaseRecord& database);
  // Returns false if the database is not deferred.
  bool erase_database(DatabaseId database_id);

  // Returns when take_due_databases has a result, or kNoDeadline.
  [[nodiscard]] TimePoint get_due_time() const;
  // Returns databases whose server has been down for idle_repair_delay, at a bounded rate.
  [[nodiscard]] std::vector<DatabaseId> take_due_databases();

 private:
  struct DownServer {
    TimePoint due_time;
    FifoSet<DatabaseId> database_ids;
  };

  void update_gauge() const;

  const TermContext& context_;
  std::map<std::string, DownServer> servers_;
  // The sum of the databases of servers_, as of the last update_server.
  size_t affected_count_ = 0;
  TimePoint next_batch_time_ = TimePoint::min();
};

}  // namespace pagestore
