#pragma once

#include <map>

#include "controller/term_context.h"

namespace pagestore {

// Knows the log servers that cannot learn of a deletion. One that is only paused or cut off can
// still upload the log of a deleted database, also if it has since been replaced there. Shard
// servers do not count, because one need never return or be marked lost.
class AbsentServers {
 public:
  explicit AbsentServers(const TermContext& context) : context_(context) {}

  void on_health_change(const std::string& node_name, ServerHealth health);

  // Returns the servers that are neither up nor marked lost, and that can have had the database.
  [[nodiscard]] std::vector<std::string> list_node_names(DatabaseId database_id) const;
  // Returns when each of node_names has been up or marked lost.
  Task<> wait_for_return(std::vector<std::string> node_names) const;

 private:
  [[nodiscard]] bool is_absent(const std::string& node_name) const;

  const TermContext& context_;
  // The highest ID in the catalog when the absence was noticed. So a server that never returns
  // delays no deletion of a later database.
  std::map<std::string, DatabaseId> last_ids_;
};

}  // namespace pagestore
