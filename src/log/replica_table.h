#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "log/journal/journal_end_record.h"
#include "log/leader/leader.h"
#include "metadata/recovery_records.h"

namespace pagestore {

// The replicas and leaders of one worker, kept in accordance with its journal and its routes.
class ReplicaTable {
 public:
  explicit ReplicaTable(LogEnvironment& environment);

  // Replays the journal and reads the routes from etcd, retrying until both succeed.
  Task<> load();

  void update_route(DatabaseRoute route);
  // The controller removes the archive.
  void delete_database(DatabaseId database_id);
  // Looks up in etcd, in the background, each log of this worker that inventory lacks.
  void apply_inventory(const RouteInventory& inventory);

  // Checks etcd's history and saves its position, once for each election. After a restart the
  // promised epoch comes from etcd, which must not have lost it.
  Task<Status> prepare_votes(std::vector<FenceRequest::Item> items);

  // These return nullptr if there is none.
  [[nodiscard]] ReplicaPtr find_member_replica(DatabaseId database_id) const;
  [[nodiscard]] std::shared_ptr<Leader> find_leader(DatabaseId database_id) const;
  // Includes the record that remains of a log that the worker has left.
  [[nodiscard]] ReplicaPtr find_stored_replica(DatabaseId database_id) const;

  [[nodiscard]] std::vector<DatabaseId> get_database_ids() const {
    std::vector<DatabaseId> ids;
    ids.reserve(logs_.size());
    for (const auto& [id, log] : logs_) ids.push_back(id);
    return ids;
  }

  [[nodiscard]] std::vector<LogActivity> collect_activities();
  // Includes the logs that have lacked a replica or a leader for longer than election_timeout, and
  // those whose replica was on a former disk of this worker.
  [[nodiscard]] size_t count_recovering_replicas() const;

 private:
  struct Log {
    ReplicaPtr replica;
    std::shared_ptr<Leader> leader;  // Stays, even if stopped, until the route has a newer epoch.
    uint64_t led_epoch = 0;
    uint64_t revision = 0;
    uint64_t prepared_election_id = 0;
    TimePoint leader_loss_time;  // Meaningful while the route's epoch has no committed entry.
  };
  struct JoiningLog {
    DatabaseRoute route;  // The newest.
    TimePoint start_time;
  };
  enum class RouteOrigin : uint8_t { kStart, kLater };

  Task<> recover_journal(JournalEndRecord known_end);
  [[nodiscard]] std::vector<DatabaseId> list_incomplete_ids() const;
  [[nodiscard]] WorkerInventory make_inventory() const;
  Task<> load_routes();
  Task<> repair_suspect_entries();

  Task<Status> save_etcd_position(std::vector<FenceRequest::Item> items);
  Task<> refresh_route(DatabaseId database_id);
  Task<> join_log(DatabaseId database_id);
  [[nodiscard]] bool is_member(const DatabaseRoute& route) const;
  [[nodiscard]] bool is_appointed(const DatabaseRoute& route) const;
  [[nodiscard]] bool has_timed_out(TimePoint start_time) const;
  void apply_route(DatabaseRoute route, RouteOrigin origin);
  void track_former_disk(const DatabaseRoute& route, RouteOrigin origin);
  Task<> poll_removed_worker_logs();
  // For a route that does not list this worker with its present disk.
  void apply_foreign_route(const DatabaseRoute& route);
  void refuse_appointment(const DatabaseRoute& route);
  ReplicaPtr create_replica(const DatabaseRoute& route, RouteOrigin origin);
  void update_leader(Log& log);
  void stop_leader(Log& log);
  void watch_recovery(DatabaseId database_id);
  Task<> request_handshakes();
  Task<> send_handshake_requests();

  LogEnvironment& environment_;
  PeerLinks links_;
  absl::btree_map<DatabaseId, Log> logs_;
  // The logs whose epoch is being read from etcd.
  absl::btree_map<DatabaseId, JoiningLog> joining_routes_;
  // The logs that still have a former disk of this worker as a member, with their routes'
  // revisions. It omits those of replaced databases.
  absl::btree_map<DatabaseId, uint64_t> former_disk_revisions_;
  // On worker 0, the keys of former_disk_revisions_ whose member's worker no longer exists.
  absl::btree_set<DatabaseId> removed_worker_log_ids_;
  Semaphore join_permits_;
  bool has_journal_damage_ = false;
  bool has_started_in_recovery_ = false;
  // Only during the start. A recovery restores a database whose deletion has reached no backup.
  absl::btree_set<DatabaseId> deleted_ids_;
  std::vector<std::pair<DatabaseId, LogPosition>> suspect_entries_;

  absl::btree_set<DatabaseId> active_ids_;
  // Appointments for which this worker has no replica, or whose epoch it has already led.
  absl::btree_map<DatabaseId, LogActivity> refused_appointments_;
  absl::btree_set<DatabaseId> recovering_ids_;
  bool has_new_recovering_replica_ = false;
  Signal recovery_signal_;
};

}  // namespace pagestore
