#pragma once

#include <set>

#include "controller/backup_writer.h"
#include "controller/term_context.h"
#include "protocol/admin_messages.h"

namespace pagestore {

// The record of a removed server stays, so that a later one of its name has a higher incarnation.
[[nodiscard]] inline bool is_removed(const ServerRecord& server) {
  return server.is_lost && server.is_draining;
}

// Returns false for a removed server that is down and has no replicas.
[[nodiscard]] bool is_listed_server(const CatalogServer& server, const ServerMonitor& monitor);

// Maintains the server records: copies the registrations of nodes, and applies operators' actions.
class ServerRegistry {
 public:
  ServerRegistry(const TermContext& context, ServerMonitor& monitor, BackupWriter& backups)
      : context_(context), monitor_(monitor), backups_(backups) {}

  // Copies every registration that is newer than its server record, if any node has registered
  // since the last successful call.
  Task<Status> adopt_registrations();
  // Returns the revision of kRegistrationKey at that call.
  [[nodiscard]] uint64_t get_registration_revision() const { return registration_revision_; }

  Task<Result<EmptyResponse>> change_server(ChangeServerRequest request);
  [[nodiscard]] std::vector<ServerSummary> list_servers() const;

 private:
  struct PendingStop {
    uint64_t incarnation = 0;
    TimePoint request_time;
    std::optional<TimePoint> hand_over_start_time;
  };

  Status apply_action(ServerRecord& server, ServerAction action) const;
  [[nodiscard]] Status check_removable(const ServerRecord& server) const;
  // These return kTimeout with the reason while their condition does not hold.
  [[nodiscard]] Status check_handed_over(const std::string& node_name) const;
  [[nodiscard]] Status check_ready(const std::string& node_name) const;
  Task<Status> check_logs_recovered(std::string node_name) const;
  Task<Status> check_log_peers_recovered(std::string node_name) const;
  [[nodiscard]] Status check_successors_ready(const std::string& node_name) const;
  void request_missing_leaders(const std::string& node_name) const;
  Task<Status> advance_hand_over(std::string node_name);
  Task<Status> wait_for_condition(ChangeServerRequest request);

  const TermContext& context_;
  ServerMonitor& monitor_;
  BackupWriter& backups_;
  uint64_t registration_revision_ = 0;
  std::map<std::string, PendingStop> pending_stops_;  // By node name. Entries are never erased.
  std::set<std::string> removed_controller_names_;
  Semaphore change_mutex_{context_.runtime, 1};
};

}  // namespace pagestore
