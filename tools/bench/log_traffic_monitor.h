// The bytes that the log servers of one database send during the measurement.
#pragma once

#include <map>

#include "protocol/route.h"
#include "protocol/traffic_messages.h"
#include "tools/bench/timeline.h"

namespace pagestore::bench {

using LogTrafficByServer = std::map<std::string, GetLogTrafficRequest::Response>;

class LogTrafficMonitor {
 public:
  void set_servers(std::vector<LogMember> servers) { servers_ = std::move(servers); }
  void add_sample(const ClusterAccess& cluster);

  // Returns the differences between the first and the last sample. Omits a server that has missed
  // either, or has restarted.
  [[nodiscard]] LogTrafficByServer get_increases() const;

 private:
  std::vector<LogMember> servers_;
  std::vector<LogTrafficByServer> samples_;
};

}  // namespace pagestore::bench
