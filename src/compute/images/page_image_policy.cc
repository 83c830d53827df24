#include "compute/images/page_image_policy.h"

#include "base/log.h"
#include "client/retention_lease.h"
#include "compute/files/path_rules.h"
#include "compute/images/process_title.h"
#include "compute/postgres_command.h"
#include "postgres/state/configuration_line.h"
#include "wal_server/log_reader.h"

namespace pagestore::compute {
namespace {

constexpr uint64_t kCheckpointsPerEvidenceInterval = 20;
constexpr Duration kFirstPollInterval = 500ms;
constexpr Duration kMaxPollInterval = kRetentionLeaseDuration / 2;
// Two polls that are further apart can miss a lease.
constexpr Duration kMaxPollDistance = kRetentionLeaseDuration * 3 / 4;

}  // namespace

bool sets_page_images(std::string_view settings) {
  return std::ranges::count(postgres::parse_configuration_lines(settings), "full_page_writes",
                            &postgres::ConfigurationLine::name) != 0;
}

// A client can have connected to `wal serve` while no compute was running.
PageImagePolicy::PageImagePolicy(const ComputeContext& context, const ServerWal& wal,
                                 SavedFiles& saved_files,
                                 const MutableContent::LossHandler& on_failure)
    : context_(context),
      wal_(wal),
      saved_files_(saved_files),
      on_failure_(on_failure),
      clients_(wal.get_start_cursor().major_version, /*is_replica=*/false),
      reloaded_(context.runtime),
      save_mutex_(context.runtime, 1) {
  if (saved_files.may_have_stock_clients()) client_lsn_ = wal.get_read_lsn();
  setting_->set_on(client_lsn_.has_value());
  tasks_.spawn(watch_clients());
}

void PageImagePolicy::request_repair() {
  repair_end_checkpoint_count_ = wal_.get_transactions().get_checkpoint_count() + 2;
}

void PageImagePolicy::update_setting() {
  const uint64_t checkpoint_count = wal_.get_transactions().get_checkpoint_count();
  std::string_view cause;
  if (client_lsn_) {
    cause = "stock_client";
  } else if (checkpoint_count < repair_end_checkpoint_count_) {
    cause = "quarantine";
  } else if ((checkpoint_count + 1) % kCheckpointsPerEvidenceInterval == 0) {
    cause = "evidence";
  }
  if (!setting_->set_on(!cause.empty()) || has_fixed_page_images(context_.options)) return;
  needs_reload_ = true;
  missing_reload_count_ = cause.empty() ? 0 : 2;
  if (cause.empty()) {
    log_info("page_images_disabled");
  } else {
    log_info("page_images_enabled", {{"cause", cause}});
  }
}

bool PageImagePolicy::take_reload_request() {
  update_setting();
  return std::exchange(needs_reload_, false);
}

Task<Status> PageImagePolicy::save_need() {
  const Semaphore::Permit permit = co_await save_mutex_.acquire();
  const Status status = co_await saved_files_.save_stock_clients(client_lsn_.has_value());
  if (!status) on_failure_(status.error());
  co_return status;
}

Task<Status> PageImagePolicy::record_client() {
  client_lsn_ = wal_.get_read_lsn();
  update_setting();
  co_return co_await save_need();
}

// ALTER SYSTEM permits a base backup of a replica, and can be reset before a poll sees its lease.
bool PageImagePolicy::has_stored_setting() const {
  return std::ranges::any_of(saved_files_.get_files(), [](const ComputeFiles::File& file) {
    return file.path == kAutomaticSettingsPath && sets_page_images(file.content);
  });
}

Task<Reply<>> PageImagePolicy::record_open(const Node& node, int flags, pid_t caller_id) {
  if (missing_reload_count_ > 0 && node.path == kPageImageSettingPath &&
      read_process_kind(caller_id) == ProcessKind::kCheckpointer) {
    needs_reload_ = --missing_reload_count_ > 0;
    reloaded_.notify_all();
  }
  const StockClients::Activity activity = clients_.record_open(node, flags, caller_id);
  const bool loads_stored_setting = node.path == kPageImageSettingPath && has_stored_setting();
  if (activity == StockClients::Activity::kNone && !loads_stored_setting) co_return {};
  if (!co_await record_client()) co_return ErrorReply(std::errc::io_error);
  // PostgreSQL forces images until the end of a backup, so the WAL has no range without them.
  if (activity == StockClients::Activity::kBackup) co_return co_await wait_for_images();
  co_return {};
}

// A server that is shutting down does not reload, and waits for the backup.
Task<Reply<>> PageImagePolicy::wait_for_images() {
  const TimePoint deadline = context_.runtime.get_time() + context_.options.store_timeout;
  while (missing_reload_count_ > 0) {
    if (context_.runtime.get_time() >= deadline) {
      log_warning("backup_refused", {{"cause", "the checkpointer has not enabled full_page_writes"},
                                     {"remedy", "repeat the backup after the running checkpoint"}});
      co_return ErrorReply(std::errc::timed_out);
    }
    co_await reloaded_.wait_until(deadline);
  }
  co_return {};
}

// Returns true if no client holds a lease, and the log has released client_lsn_.
Task<Result<bool>> PageImagePolicy::check_clients() {
  Database& database = context_.database;
  CO_ASSIGN_OR_RETURN(const RetentionStatus retention,
                      co_await context_.client.call_controller(
                          GetRetentionRequest{database.get_route().database_id}));
  if (std::ranges::count(retention.leases, kWalServerLeaseHolder,
                         &RetentionStatus::Lease::holder) != 0) {
    CO_RETURN_IF_ERROR(co_await record_client());
    co_return false;
  }
  const std::optional<Lsn> lsn = client_lsn_;
  if (!lsn || *lsn >= retention.retention_lsn) co_return false;
  wal_server::LogReader reader(context_.runtime, database);
  const Result<Bytes> wal = co_await reader.wait_for_wal(*lsn, 1);
  co_return !wal && wal.error().code == ErrorCode::kLsnTooOld && lsn == client_lsn_;
}

// Images end only when the log can no longer serve any client that has ever needed them.
Task<> PageImagePolicy::watch_clients() {
  Scheduler& scheduler = context_.runtime;
  TimePoint previous_poll_time = scheduler.get_time();
  Lsn polled_lsn;
  for (Duration interval = kFirstPollInterval;;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(scheduler, interval);
    const bool has_client = clients_.take_activity() || has_stored_setting();
    if (has_client && !co_await record_client()) co_return;
    // An idle server that has no clients sends no request.
    const bool is_idle = std::exchange(polled_lsn, wal_.get_read_lsn()) == wal_.get_read_lsn();
    if (is_idle && !client_lsn_ && interval == kMaxPollInterval) continue;
    const TimePoint poll_time = scheduler.get_time();
    const Result<bool> has_expired = co_await check_clients();
    if (!has_expired) continue;
    if (scheduler.get_time() - std::exchange(previous_poll_time, poll_time) > kMaxPollDistance) {
      if (client_lsn_) client_lsn_ = wal_.get_read_lsn();
    } else if (*has_expired) {
      client_lsn_.reset();
      if (!co_await save_need()) co_return;
    }
  }
}

}  // namespace pagestore::compute
