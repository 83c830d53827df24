#include "controller/placement/log_balancer.h"

#include "base/log.h"
#include "controller/placement/placement_repair.h"
#include "metadata/node_registration.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr std::chrono::seconds kSampleInterval = 5s;
constexpr Duration kMoveCooldown = 2min;
// An election interrupts the log, so a move must lower its source's rate by this fraction.
constexpr double kMinGain = 0.1;
constexpr size_t kMaxReplacementCount = 256;
constexpr Duration kReplacementCooldown = 1s;

}  // namespace

LogBalancer::LogBalancer(const TermContext& context, const MoveAdmission& admission)
    : context_(context), admission_(admission) {
  tasks_.spawn(run_rounds());
}

Task<Result<EmptyResponse>> LogBalancer::set_writer_zone(SetWriterZoneRequest request) {
  if (get_active_version() < 9) {
    co_return make_error(ErrorCode::kUnavailable, "a writer's zone needs active_version=9");
  }
  CO_RETURN_IF_ERROR(validate_identifier("zone", request.zone));
  CO_RETURN_IF_ERROR(co_await context_.writer.update_database(
      request.database_id, [zone = request.zone](auto& edit) -> Status {
        edit.record.log.writer_zone = zone;
        return {};
      }));
  co_return EmptyResponse{};
}

void LogBalancer::record_commit_lsn(DatabaseId database_id, Lsn commit_lsn) {
  LogRate& rate = rates_.try_emplace(database_id, LogRate{commit_lsn}).first->second;
  rate.commit_lsn = std::max(rate.commit_lsn, commit_lsn);
}

Task<> LogBalancer::run_rounds() {
  const ControllerOptions& options = context_.options;
  while (true) {
    co_await sleep_for(context_.runtime, kSampleInterval);
    WorkerRates workers = sample_rates();
    std::vector<WorkerRate*> sources;
    for (auto& [id, worker] : workers) {
      if (worker.bytes_per_second >= options.min_balanced_log_bytes_per_second) {
        sources.push_back(&worker);
      }
    }
    std::ranges::sort(sources, std::greater(), &WorkerRate::bytes_per_second);
    std::vector<Task<Status>> moves;
    for (WorkerRate* source : sources) {
      if (moves.size() == options.max_load_operation_count) break;
      if (const auto move = find_move(*source, workers)) moves.push_back(plan_move(*move, workers));
    }
    for (const auto& [id, rate] : rates_) {
      if (moves.size() >= options.max_rebalance_move_count) break;
      if (const auto move = find_zone_move(id, workers)) moves.push_back(plan_move(*move, workers));
    }
    std::ignore = co_await wait_for_all(context_.runtime, std::move(moves));
  }
}

Task<Status> LogBalancer::plan_move(const Move& move, WorkerRates& workers) {
  LogRate& rate = rates_.at(move.database_id);
  workers.at(*context_.find_log_leader(move.database_id)).bytes_per_second -= rate.bytes_per_second;
  workers[move.target].bytes_per_second += rate.bytes_per_second;
  rate.next_move_time = context_.runtime.get_time() + kMoveCooldown;
  return run_move(move);
}

LogBalancer::WorkerRates LogBalancer::sample_rates() {
  absl::erase_if(rates_, [this](const auto& entry) {
    return entry.second.commit_lsn == entry.second.sampled_lsn ||
           context_.catalog.find_database(entry.first) == nullptr;
  });
  WorkerRates workers;
  for (auto& [id, rate] : rates_) {
    const uint64_t sample = (rate.commit_lsn - std::exchange(rate.sampled_lsn, rate.commit_lsn)) /
                            kSampleInterval.count();
    rate.bytes_per_second = std::min(sample, std::exchange(rate.last_bytes_per_second, sample));
    if (const Result<WorkerId> leader = context_.find_log_leader(id)) {
      WorkerRate& worker = workers[*leader];
      worker.bytes_per_second += rate.bytes_per_second;
      worker.led_ids.push_back(id);
    }
  }
  return workers;
}

bool LogBalancer::can_lead(const LogRecord& log, const LogMemberRecord& member) const {
  const std::string& name = member.worker.node_name;
  // A member that has just joined or returned may still be catching up.
  return log.leaving_members.empty() && !member.is_disk_lost && !log.is_leader(member.worker) &&
         context_.placer.accepts_replicas(name) &&
         context_.monitor.has_current_journal(member.worker) &&
         context_.monitor.get_uptime(name) >= 2 * kSampleInterval;
}

std::optional<LogBalancer::Move> LogBalancer::find_move(const WorkerRate& source,
                                                        const WorkerRates& workers) const {
  std::optional<Move> best_move;
  auto best_rate = static_cast<uint64_t>((1 - kMinGain) * source.bytes_per_second);
  for (const DatabaseId id : source.led_ids) {
    const LogRate& rate = rates_.at(id);
    if (context_.runtime.get_time() < rate.next_move_time) continue;
    const LogRecord& log = context_.catalog.find_database(id)->log;
    for (const LogMemberRecord& member : log.members) {
      const auto target = workers.find(member.worker);
      const uint64_t target_rate = target != workers.end() ? target->second.bytes_per_second : 0;
      const uint64_t peak_rate = std::max(source.bytes_per_second - rate.bytes_per_second,
                                          target_rate + rate.bytes_per_second);
      if (peak_rate > best_rate || !can_lead(log, member)) continue;
      best_rate = peak_rate;
      best_move = {id, log.epoch, member.worker};
    }
  }
  return best_move;
}

std::optional<LogBalancer::Move> LogBalancer::find_zone_move(DatabaseId database_id,
                                                             const WorkerRates& workers) const {
  const LogRate& rate = rates_.at(database_id);
  const LogRecord& log = context_.catalog.find_database(database_id)->log;
  // The rate is 0 until two consecutive samples have had appends.
  if (log.writer_zone->empty() || rate.bytes_per_second == 0 ||
      context_.runtime.get_time() < rate.next_move_time) {
    return std::nullopt;
  }
  const Result<WorkerId> leader = context_.find_log_leader(database_id);
  if (!leader || context_.placer.is_in_writer_zone(log, leader->node_name)) return std::nullopt;
  const uint64_t max_target_rate = std::max(workers.at(*leader).bytes_per_second,
                                            context_.options.min_balanced_log_bytes_per_second - 1);
  for (const LogMemberRecord& member : log.members) {
    const auto target = workers.find(member.worker);
    const uint64_t target_rate = target != workers.end() ? target->second.bytes_per_second : 0;
    const std::string& name = member.worker.node_name;
    if (context_.placer.is_in_writer_zone(log, name) && can_lead(log, member) &&
        admission_.admits_server(name) && target_rate + rate.bytes_per_second <= max_target_rate) {
      return Move{database_id, log.epoch, member.worker, "writer_zone"};
    }
  }
  return std::nullopt;
}

// The members write the same bytes, so they all lag if the log exceeds what a healthy disk writes.
std::optional<WorkerId> LogBalancer::choose_current_member(const LogRecord& log) const {
  size_t current_count = 0;
  std::vector<WorkerId> candidates;
  for (const LogMemberRecord& member : log.members) {
    current_count += !member.is_disk_lost && context_.monitor.has_current_journal(member.worker);
    if (can_lead(log, member)) candidates.push_back(member.worker);
  }
  if (2 * current_count <= log.members.size() || candidates.empty()) return std::nullopt;
  // The moves of one worker's logs are concurrent, so the counts of leaders do not spread them.
  return candidates[context_.runtime.get_random() % candidates.size()];
}

std::set<std::string> LogBalancer::replace_lagging_leaders() {
  std::set<std::string> source_names;
  for (const CatalogServer* server : context_.catalog.get_servers(NodeRole::kLogServer)) {
    const std::string& name = server->record.node.name;
    if (!context_.monitor.has_lagging_journal(name)) continue;
    for (const auto& [id, rate] : rates_) {
      const DatabaseRecord* database = context_.catalog.find_database(id);
      if (database == nullptr || database->log.leader_name != name ||
          replaced_ids_.size() == kMaxReplacementCount || replaced_ids_.contains(id) ||
          !context_.monitor.has_lagging_journal(
              WorkerId{name, database->log.leader_worker_index})) {
        continue;
      }
      if (const std::optional<WorkerId> target = choose_current_member(database->log)) {
        tasks_.spawn(replace_leader({id, database->log.epoch, *target, "slow_disk"}));
        source_names.insert(name);
      }
    }
  }
  return source_names;
}

Task<> LogBalancer::replace_leader(Move move) {
  replaced_ids_.insert(move.database_id);
  rates_.at(move.database_id).next_move_time = context_.runtime.get_time() + kMoveCooldown;
  std::ignore = co_await run_move(move);  // A lasting lag causes another attempt.
  co_await sleep_for(context_.runtime, kReplacementCooldown);
  replaced_ids_.erase(move.database_id);
}

Task<Status> LogBalancer::run_move(Move move) {
  CO_RETURN_IF_ERROR(co_await context_.check_candidate(move.database_id, move.target));
  log_info("log_leader_moving", {{"database_id", move.database_id},
                                 {"target", move.target.node_name},
                                 {"reason", move.reason}});
  co_return co_await context_.writer.update_database(
      move.database_id, [this, move](auto& edit) -> Status {
        LogRecord& log = edit.record.log;
        const auto member = std::ranges::find(log.members, move.target, &LogMemberRecord::worker);
        if (log.epoch == move.epoch && member != log.members.end() && can_lead(log, *member)) {
          appoint_leader(context_, log, *member);
        }
        return {};
      });
}

}  // namespace pagestore
