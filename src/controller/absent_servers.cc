#include "controller/absent_servers.h"

namespace pagestore {

void AbsentServers::on_health_change(const std::string& node_name, ServerHealth health) {
  const auto& databases = context_.catalog.get_databases();
  if (health == ServerHealth::kUp) {
    last_ids_.erase(node_name);
  } else {
    last_ids_.try_emplace(node_name,
                          databases.empty() ? DatabaseId::kNone : databases.rbegin()->first);
  }
}

bool AbsentServers::is_absent(const std::string& node_name) const {
  const CatalogServer* const server = context_.catalog.find_server(node_name);
  return last_ids_.contains(node_name) && server != nullptr && !server->record.is_lost &&
         server->record.node.role == NodeRole::kLogServer;
}

std::vector<std::string> AbsentServers::list_node_names(DatabaseId database_id) const {
  std::vector<std::string> node_names;
  for (const auto& [node_name, last_id] : last_ids_) {
    if (database_id <= last_id && is_absent(node_name)) node_names.push_back(node_name);
  }
  return node_names;
}

Task<> AbsentServers::wait_for_return(std::vector<std::string> node_names) const {
  while (!node_names.empty()) {
    co_await sleep_for(context_.runtime, context_.options.deletion_grace_period / 4);
    std::erase_if(node_names, [this](const std::string& name) { return !is_absent(name); });
  }
}

}  // namespace pagestore
