#include "client/retention_lease.h"
#include "compute/role.h"
#include "compute/standby_files.h"
#include "compute/wal/received_wal.h"
#include "wal_server/socket_address.h"
#include "wal_server/wal_server.h"

namespace pagestore::compute {
namespace {

// A written page cannot be evicted before a report of a position at or above its LSN.
constexpr Duration kFeedbackInterval = 20ms;
constexpr uint16_t kSocketPort = 5432;

class ReplicaRole final : public Role {
 public:
  ReplicaRole(const ComputeContext& context, FailureHandler on_failure)
      : context_(context), on_failure_(std::move(on_failure)) {}

  Task<Result<postgres::WalCursor>> attach_to_log(const CacheFiles& /*files*/) override {
    const Status status = co_await lease_last_checkpoint();
    if (status) co_return start_.log_end;
    if (status.error().code != ErrorCode::kLsnTooOld) co_return Failure(status.error());
    co_return make_error(ErrorCode::kUnavailable,
                         "a replica starts at a retained checkpoint, but {}; start the primary, or "
                         "run CHECKPOINT on it",
                         status.error().message);
  }

  Task<Result<StartupState>> restore_state(const postgres::DataDirectoryWriter& writer) override {
    CO_ASSIGN_OR_RETURN(StartupState state,
                        explain_failure(co_await context_.host.restore_standby(writer, start_)));
    CO_RETURN_IF_ERROR(complete_standby_files(writer, start_, state));
    CO_ASSIGN_OR_RETURN(const auto control, postgres::parse_control_file(state.control_file));
    parameters_ = control.parameters;
    postgres::WalCursor cursor = start_.log_end;
    cursor.end_lsn = start_.checkpoint.redo_lsn;
    wal_.emplace(context_.runtime, context_.database, cursor, start_.base_lsn);
    wal_->set_patches(start_.patches);
    co_return state;
  }

  [[nodiscard]] ServerWal& get_wal() override { return *wal_; }

  Task<Result<std::vector<std::string>>> prepare_server() override {
    const std::string socket_name = "pagestore-wal-" + wal_server::generate_nonce();
    CO_ASSIGN_OR_RETURN(
        Descriptor listener,
        wal_server::SocketAddress::make_abstract(socket_name, kSocketPort).open_listener());
    confirmation_time_ = context_.runtime.get_time();
    tasks_.spawn(wal_server::serve_wal(
        context_.runtime, context_.database, std::move(listener),
        {.access = {context_.options.owner.user_id},
         .start_cursor = wal_->get_start_cursor(),
         .feedback_interval = kFeedbackInterval,
         .get_cluster_version = [this] { return context_.client.get_cluster_version(); },
         .on_feedback = std::bind_front(&ReceivedWal::advance_replayed_lsn, &*wal_),
         .on_log_response = [this](TimePoint request_time) { confirmation_time_ = request_time; },
         .on_missing_wal = on_failure_}));
    co_return std::vector<std::string>{
        fmt::format("primary_conninfo=host=@{} port={} user=pagestore", socket_name, kSocketPort),
        "hot_standby=on",
        "allow_in_place_tablespaces=on",
        "primary_slot_name=",
        "wal_receiver_create_temp_slot=off",
        "restore_command=",
        "recovery_target_timeline=current",
        "wal_retrieve_retry_interval=100ms"};
  }

  [[nodiscard]] TimePoint get_confirmation_time() const override { return confirmation_time_; }

  Task<Status> check_server(MountedDirectory& directory) override {
    const auto control = postgres::parse_control_file(co_await directory.read_control_file());
    if (!control) co_return {};  // The loss of the file has been reported.
    wal_->advance_restart_lsn(control->checkpoint.redo_lsn);
    wal_->advance_min_recovery_lsn(control->min_recovery_lsn);
    update_backup_guard(directory.get_tree(), start_, control->checkpoint.redo_lsn);
    // PostgreSQL pauses its recovery for good if a limit of the primary exceeds its own.
    if (std::ranges::equal(control->parameters.limits, parameters_.limits, std::less_equal()))
      co_return {};
    co_return make_error(ErrorCode::kUnavailable,
                         "the primary has raised max_connections or a similar limit");
  }

 private:
  template <typename T>
  Result<T> explain_failure(Result<T> result) const {
    if (result || start_.is_last_checkpoint) return result;
    return explain_earlier_checkpoint(result.error());
  }

  Task<Status> lease_last_checkpoint() {
    Database& database = context_.database;
    CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
    CO_ASSIGN_OR_RETURN(start_,
                        co_await find_recovery_start(context_.runtime, database, status.cursor));
    CO_RETURN_IF_ERROR(explain_failure(
        co_await take_retention_lease(context_.client, database.get_route().database_id,
                                      kReplicaLeaseHolder, start_.base_lsn, start_.base_lsn)));
    co_return {};
  }

  const ComputeContext& context_;
  const FailureHandler on_failure_;
  RecoveryStart start_;
  postgres::ServerParameters parameters_;
  TimePoint confirmation_time_;
  std::optional<ReceivedWal> wal_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Role> make_replica_role(const ComputeContext& context, FailureHandler on_failure) {
  return std::make_unique<ReplicaRole>(context, std::move(on_failure));
}

}  // namespace pagestore::compute
