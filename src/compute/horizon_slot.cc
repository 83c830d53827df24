#include "compute/horizon_slot.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/log.h"
#include "compute/files/path_rules.h"
#include "compute/images/process_title.h"
#include "compute/metrics.h"
#include "compute/postgres_command.h"

namespace pagestore::compute {
namespace {

using wal_source::ReplicationConnection;

constexpr Duration kReadInterval = 1s;
// Each change starts a WAL sender. A lower horizon is applied at once.
constexpr Duration kAdvanceInterval = 5s;
constexpr Duration kMaxHoldDuration = 5s;
constexpr Duration kSenderExitDelay = 100ms;

Status create_slot(ReplicationConnection& connection, Horizon horizon) {
  const std::string name = fmt::format("pagestore_feedback_{}", connection.get_process_id());
  RETURN_IF_ERROR(
      connection.run_command(fmt::format("CREATE_REPLICATION_SLOT {} TEMPORARY PHYSICAL", name)));
  constexpr int kLsnColumn = 2;
  ASSIGN_OR_RETURN(const auto system, connection.run_command("IDENTIFY_SYSTEM", kLsnColumn + 1));
  RETURN_IF_ERROR(connection.run_command(
      fmt::format("START_REPLICATION SLOT {} PHYSICAL {}", name, system[kLsnColumn])));
  connection.send_feedback(horizon.xmin, horizon.catalog_xmin);
  return connection.end_stream();
}

}  // namespace

// A new connection each time: a slot's horizon cannot move back without a gap, and a WAL sender
// leaves a descriptor open for each stream.
HorizonSlot::Holder HorizonSlot::create_holder(const std::string& conninfo, uid_t user_id,
                                               Horizon horizon) {
  // For peer authentication. Unlike seteuid, this changes only the calling thread.
  CHECK(::syscall(SYS_setresuid, -1, user_id, -1) == 0, "user_id={}", user_id);
  auto connection = ReplicationConnection::connect(conninfo);
  if (!connection) return {.status = Failure(connection.error())};
  const pid_t process_id = (*connection)->get_process_id();
  const Status status = create_slot(**connection, horizon);
  return {std::move(*connection), process_id, status};
}

Task<> HorizonSlot::read_horizon() {
  if (context_.client.get_cluster_version() < kFirstVersionWithHorizons) co_return;
  Database& database = context_.database;
  const auto response =
      co_await database.call_leader(GetHorizonRequest{database.get_route().database_id});
  if (!response) co_return;
  horizon_ = response->is_complete ? response->horizon : horizon_.get_minimum(response->horizon);
}

Task<> HorizonSlot::read_first_horizon() {
  co_await read_horizon();
  holds_processes_ = horizon_ != Horizon{};
}

bool HorizonSlot::needs_new_holder() const {
  const bool is_due = context_.runtime.get_time() - replacement_time_ >= kAdvanceInterval;
  if (has_failed_) return is_due;
  return held_horizon_.get_minimum(horizon_) != held_horizon_ ||
         ::kill(holder_.process_id, 0) != 0 || (horizon_ != held_horizon_ && is_due);
}

Task<> HorizonSlot::follow_horizon(MountedDirectory& directory) {
  while (true) {
    if (horizon_ == Horizon{}) {
      holder_ = {};
      held_horizon_ = {};
      has_failed_ = false;
    } else if (needs_new_holder()) {
      co_await replace_holder(directory);
    }
    get_metrics().is_feedback_failing.Set(has_failed_ ? 1 : 0);
    holds_processes_ = false;
    processes_released_.notify_all();
    co_await sleep_for(context_.runtime, kReadInterval);
    co_await read_horizon();
  }
}

Task<> HorizonSlot::replace_holder(MountedDirectory& directory) {
  const std::string conninfo = fmt::format(
      "{} hostaddr='' user={} application_name=pagestore_feedback "
      "options='-c idle_session_timeout=0'",
      format_connection_string(co_await directory.read_server_status()),
      quote_connection_value(context_.options.feedback_user));
  next_holder_ = std::async(std::launch::async, create_holder, conninfo,
                            context_.options.owner.user_id, horizon_);
  while (next_holder_.wait_for(0s) != std::future_status::ready)
    co_await sleep_for(context_.runtime, 1ms);
  Holder holder = next_holder_.get();
  replacement_time_ = context_.runtime.get_time();
  const std::vector<pid_t> sender_ids = std::exchange(unknown_sender_ids_, {});
  const pid_t own_id = holder.process_id;
  const bool had_failed = std::exchange(has_failed_, !holder.status);
  if (holder.status) {
    holder_ = std::move(holder);
    held_horizon_ = horizon_;
  } else if (!had_failed) {
    log_warning("feedback_not_applied",
                {{"error", holder.status.error()},
                 {"remedy",
                  "admit local replication connections of --feedback-user without a password, and "
                  "leave two replication slots and WAL senders free"}});
  }
  // The ID of a sender that has refused the connection is unknown.
  if (own_id == 0) co_await sleep_for(context_.runtime, kSenderExitDelay);
  for (const pid_t sender_id : sender_ids) {
    const Node* node = directory.get_tree().find_node(kSharedRelationMapPath);
    if (sender_id != own_id && node != nullptr && ::kill(sender_id, 0) == 0)
      std::ignore = co_await directory.record_client_open(*node, O_RDONLY, sender_id);
  }
}

Task<bool> HorizonSlot::filter_open(const Node& node, pid_t caller_id) {
  if (node.path != kSharedRelationMapPath) co_return true;
  if (caller_id == holder_.process_id) co_return false;
  if (!holds_processes_ && !next_holder_.valid()) co_return true;
  const ProcessKind kind = read_process_kind(caller_id);
  if (kind == ProcessKind::kWalSenderWithoutDatabase && next_holder_.valid()) {
    unknown_sender_ids_.push_back(caller_id);
    co_return false;
  }
  if (holds_processes_ && kind != ProcessKind::kStartup)
    co_await processes_released_.wait_until(context_.runtime.get_time() + kMaxHoldDuration);
  co_return true;
}

}  // namespace pagestore::compute
