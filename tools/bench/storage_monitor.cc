#include "tools/bench/storage_monitor.h"

#include <sstream>

#include "net/http_client.h"
#include "tools/bench/blocking_client.h"

namespace pagestore::bench {
namespace {

Task<Result<HttpResponse>> fetch_url(HttpClient& client, std::string url) {
  co_return co_await client.send({.url = std::move(url), .timeout = 500ms});
}

Result<std::string> fetch_metrics(const std::string& url) {
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(nullptr));
  ASSIGN_OR_RETURN(const auto client, HttpClient::create(*runtime));
  ASSIGN_OR_RETURN(const HttpResponse response, run_task(*runtime, {}, fetch_url(*client, url)));
  return std::string(response.body.begin(), response.body.end());
}

}  // namespace

void StorageMonitor::sample_nodes(const std::vector<LocalNodeStatus>& nodes) {
  std::map<pid_t, std::string> texts;
  for (const LocalNodeStatus& node : nodes) {
    if (node.role != role_ || node.pid == 0) continue;
    texts[node.pid] = fetch_metrics(node.metrics_url).value_or("");
  }
  add_sample(texts);
}

void StorageMonitor::add_sample(const std::map<pid_t, std::string>& texts) {
  for (const auto& [process_id, text] : texts) {
    const auto [entry, is_new] = previous_counters_.try_emplace(process_id);
    const bool has_start_values = has_sample_ && (is_new || !entry->second.empty());
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      std::string name;
      double value = 0;
      if (!line.starts_with(prefix_)) continue;
      if (!(std::istringstream(line.substr(prefix_.size())) >> name >> value)) continue;
      const double previous_value = std::exchange(entry->second[name], value);
      if (has_start_values) increases_[name] += value - previous_value;
    }
  }
  has_sample_ = true;
}

}  // namespace pagestore::bench
