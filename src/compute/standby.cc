#include "compute/standby.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "compute/metrics.h"
#include "compute/startup/move_in.h"
#include "protocol/standby_messages.h"

namespace pagestore::compute {
namespace {

constexpr Duration kMoveInPollInterval = 1s;

class Standby {
 public:
  explicit Standby(const ComputeContext& context)
      : context_(context), database_(context.database) {}

  // Returns nullopt if the log has a writer.
  Task<Result<std::optional<Takeover>>> try_takeover(const std::function<void()>& on_watch) {
    const DatabaseId database_id = database_.get_route().database_id;
    CO_ASSIGN_OR_RETURN(const auto watch,
                        co_await database_.call_leader(WatchWriterRequest{database_id}));
    if (std::exchange(watched_epoch_, watch.writer_epoch) != watch.writer_epoch)
      log_info("standby_waiting", {{"writer_epoch", watch.writer_epoch}});
    get_metrics().is_standby.Set(1);
    on_watch();
    if (!watch.is_vacant) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database_.get_wal_position());
    CO_ASSIGN_OR_RETURN(const ComputeFiles files, co_await database_.get_compute_files());
    // The last writer has then been a follower of a source, which may return.
    if (get_move_in(context_, files, position, position.cursor) == MoveIn::kPending) {
      if (std::exchange(source_epoch_, watch.writer_epoch) != watch.writer_epoch) {
        log_warning("standby_awaits_move_in",
                    {{"remedy", "start the database's first compute without --standby"}});
      }
      co_await sleep_for(context_.runtime, kMoveInPollInterval);
      co_return std::nullopt;
    }
    CO_ASSIGN_OR_RETURN(auto response, co_await database_.call_leader(
                                           TakeOverRequest{database_id, watch.writer_epoch}));
    if (!response.is_opened) co_return std::nullopt;
    log_info("standby_took_over", {{"writer_epoch", response.writer_epoch}});
    get_metrics().takeovers.Increment();
    co_return Takeover{database_.make_writer(std::move(response)), position};
  }

 private:
  const ComputeContext& context_;
  Database& database_;
  std::optional<uint64_t> watched_epoch_;
  std::optional<uint64_t> source_epoch_;
};

}  // namespace

Task<Result<Takeover>> wait_for_takeover(const ComputeContext& context,
                                         std::function<void()> on_watch) {
  if (const uint32_t version = context.client.get_cluster_version();
      version < kFirstVersionWithStandbys) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "--standby needs version {}, but the cluster's active version is {}",
                         kFirstVersionWithStandbys, version);
  }
  const absl::Cleanup reset_gauge = [] { get_metrics().is_standby.Set(0); };
  for (Standby standby(context);; co_await sleep_for(context.runtime, kWriterWatchInterval)) {
    auto takeover = co_await standby.try_takeover(on_watch);
    if (takeover && *takeover) co_return std::move(**takeover);
    if (takeover) continue;
    get_metrics().is_standby.Set(0);
    Error& error = takeover.error();
    // A recovery has replaced the database, so no later attempt succeeds.
    if (error.code == ErrorCode::kFenced) error.code = ErrorCode::kConflict;
    if (!is_transient(error.code)) co_return Failure(std::move(error));
    log_warning("standby_cannot_reach_log", {{"error", error}});
  }
}

}  // namespace pagestore::compute
