#include "controller/log_balancer.h"

#include "base/log.h"
#include "controller/placement_repair.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr std::chrono::seconds kSampleInterval = 5s;
constexpr Duration kMoveCooldown = 2min;
// An election interrupts the log, so a move must lower its source's rate by this fraction.
constexpr double kMinGain = 0.1;

}  // namespace

LogBalancer::LogBalancer(const TermContext& context) : context_(context) {
  tasks_.spawn(run_rounds());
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
      const std::optional<Move> move = find_move(*source, workers);
      if (!move) continue;
      const uint64_t moved_rate = rates_.at(move->database_id).bytes_per_second;
      source->bytes_per_second -= moved_rate;
      workers[move->target].bytes_per_second += moved_rate;
      rates_.at(move->database_id).next_move_time = context_.runtime.get_time() + kMoveCooldown;
      moves.push_back(run_move(*move));
    }
    std::ignore = co_await wait_for_all(context_.runtime, std::move(moves));
  }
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

Task<Status> LogBalancer::run_move(Move move) {
  CO_RETURN_IF_ERROR(co_await context_.check_candidate(move.database_id, move.target));
  const LogRate& rate = rates_.at(move.database_id);
  log_info("log_leader_moving", {{"database_id", move.database_id},
                                 {"target", move.target.node_name},
                                 {"bytes_per_second", rate.bytes_per_second}});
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
