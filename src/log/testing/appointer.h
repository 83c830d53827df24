#pragma once

#include "log/testing/log_cluster.h"

namespace pagestore::log_testing {

// The part of a controller that logs need: it appoints leaders and replaces members.
class Appointer {
 public:
  explicit Appointer(LogCluster& cluster) : cluster_(cluster) {}

  Task<> run() {
    while (true) {
      co_await ping_servers();
      for (const auto& [database_id, published] : std::map(cluster_.routes)) {
        DatabaseRoute route = published;
        update_members(route);
        update_leader(route);
        if (encode(route) != encode(published))
          std::ignore = co_await cluster_.publish_route(route);
      }
      co_await sleep_for(cluster_.runtime, 40ms);
    }
  }

  // Per round and database, without any failure.
  double reappointment_probability = 0;
  double replacement_probability = 0;
  size_t completed_replacement_count = 0;

 private:
  struct LiveServer {
    NodeIdentity identity;
    PingRequest::Response ping;
  };

  Task<> ping_servers() {
    UpdateRoutesRequest update;
    for (const auto& [database_id, route] : cluster_.routes) update.routes.push_back(route);
    std::vector<Future<Result<PingRequest::Response>>> pings;
    for (const LogServer& server : cluster_.servers) {
      std::ignore = cluster_.endpoint->call(server.get_address(), update, 1s);
      pings.push_back(cluster_.endpoint->call(server.get_address(), PingRequest{}, 100ms));
    }
    live_servers_.clear();
    for (size_t index = 0; index < pings.size(); ++index) {
      const Result<PingRequest::Response> ping = co_await pings[index];
      const NodeIdentity& identity = cluster_.servers[index].identity;
      if (ping && ping->incarnation == identity.incarnation) {
        live_servers_[identity.name] = {identity, *ping};
      }
    }
  }

  [[nodiscard]] LogActivity get_activity(const DatabaseRoute& route) const {
    const auto leader = live_servers_.find(route.log.leader_name);
    if (leader == live_servers_.end() ||
        leader->second.identity.incarnation != route.log.leader_incarnation) {
      return {.needs_new_leader = true};
    }
    for (const LogActivity& activity : leader->second.ping.logs) {
      if (activity.database_id == route.database_id && activity.epoch == route.log.epoch) {
        return activity;
      }
    }
    return {};
  }

  void update_members(DatabaseRoute& route) {
    LogPlacement& log = route.log;
    const LogActivity activity = get_activity(route);
    if (activity.has_desired_members && activity.route_revision >= route.revision) {
      completed_replacement_count += log.leaving_members.size();
      log.leaving_members.clear();
      log.is_created = true;
    }
    for (LogMember& member : log.members) {
      const auto server = live_servers_.find(member.location.node_name);
      if (server == live_servers_.end() || server->second.identity.disk_uuid == member.disk_uuid) {
        continue;
      }
      member.is_disk_lost = true;
      if (!log.is_created) continue;
      log.leaving_members.push_back(member);
      member = {member.location, server->second.identity.disk_uuid};
    }
    RandomSource& random = cluster_.simulator.get_random_source();
    if (!log.is_created || !log.leaving_members.empty() ||
        !random.draw_boolean(replacement_probability)) {
      return;
    }
    const LogServer& candidate = random.draw_element(cluster_.servers);
    if (route.find_log_member(candidate.identity.name) != nullptr) return;
    log.leaving_members.push_back(
        std::exchange(random.draw_element(log.members), candidate.get_member()));
  }

  void update_leader(DatabaseRoute& route) {
    RandomSource& random = cluster_.simulator.get_random_source();
    if (!get_activity(route).needs_new_leader && !random.draw_boolean(reappointment_probability)) {
      return;
    }
    const LogMember& member = random.draw_element(route.log.members);
    const auto server = live_servers_.find(member.location.node_name);
    if (server != live_servers_.end()) LogCluster::appoint_leader(route, server->second.identity);
  }

  LogCluster& cluster_;
  std::map<std::string, LiveServer> live_servers_;
};

}  // namespace pagestore::log_testing
