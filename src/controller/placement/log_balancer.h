#pragma once

#include <set>

#include "controller/placement/move_admission.h"
#include "protocol/zone_messages.h"

namespace pagestore {

// Appoints other members of active logs: to even out the append rates that log workers lead, to
// have each leader in its writer's zone, and to replace leaders with slow disks.
class LogBalancer {
 public:
  LogBalancer(const TermContext& context, const MoveAdmission& admission);

  Task<Result<EmptyResponse>> set_writer_zone(SetWriterZoneRequest request);
  void record_commit_lsn(DatabaseId database_id, Lsn commit_lsn);
  // Starts to replace the leaders whose journals lag while a majority of their log's are current.
  // Returns the names of their servers.
  std::set<std::string> replace_lagging_leaders();

 private:
  struct LogRate {
    Lsn sampled_lsn;
    Lsn commit_lsn;
    uint64_t last_bytes_per_second = 0;
    uint64_t bytes_per_second = 0;  // The lower one of the last two samples.
    TimePoint next_move_time = TimePoint::min();
  };
  struct WorkerRate {
    uint64_t bytes_per_second = 0;
    std::vector<DatabaseId> led_ids;
  };
  using WorkerRates = std::map<WorkerId, WorkerRate>;
  struct Move {
    DatabaseId database_id = DatabaseId::kNone;
    uint64_t epoch = 0;
    WorkerId target;
    const char* reason = "load";
  };

  Task<> run_rounds();
  WorkerRates sample_rates();
  // Returns the move that leaves the lowest rate on the busier one of source and its target.
  [[nodiscard]] std::optional<Move> find_move(const WorkerRate& source,
                                              const WorkerRates& workers) const;
  // Returns a move to the writer's zone that find_move would not undo.
  [[nodiscard]] std::optional<Move> find_zone_move(DatabaseId database_id,
                                                   const WorkerRates& workers) const;
  // Counts the move in workers, and returns its task.
  Task<Status> plan_move(const Move& move, WorkerRates& workers);
  [[nodiscard]] bool can_lead(const LogRecord& log, const LogMemberRecord& member) const;
  Task<Status> run_move(Move move);
  [[nodiscard]] std::optional<WorkerId> choose_current_member(const LogRecord& log) const;
  Task<> replace_leader(Move move);

  const TermContext& context_;
  const MoveAdmission& admission_;
  absl::btree_map<DatabaseId, LogRate> rates_;
  std::set<DatabaseId> replaced_ids_;  // Those with a running replace_leader.
  TaskGroup tasks_;
};

}  // namespace pagestore
