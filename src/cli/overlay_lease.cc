#include "cli/overlay_lease.h"

#include <absl/strings/ascii.h>
#include <sys/utsname.h>

#include "base/log.h"
#include "metadata/records.h"
#include "net/cluster_binding.h"
#include "protocol/copy_lease.h"
#include "protocol/retention_messages.h"
#include "protocol/usage_messages.h"

namespace pagestore {
namespace {

constexpr uint32_t kFirstVersionWithCopyLeases = 9;

}  // namespace

std::string make_lease_holder(const mount::OverlayDirectory& directory, bool is_temporary) {
  utsname system{};
  ::uname(&system);
  const std::string name = fmt::format("{}{}:{}", is_temporary ? "mount:" : kCopyLeaseHolderPrefix,
                                       system.nodename, directory.get_path().string());
  const std::string suffix = fmt::format("#{:08x}", compute_crc32c(to_bytes(name)));
  std::string holder = name.substr(0, kMaxLeaseHolderBytes - suffix.size());
  std::ranges::replace_if(holder, std::not_fn(absl::ascii_isprint), '_');
  return holder == name ? holder : holder + suffix;
}

Task<Result<Duration>> choose_copy_lease_duration(AdminSession& session, DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(const LimitStatus status,
                      co_await session.client.call_controller(GetLimitsRequest{database_id}));
  // An earlier controller would keep a longer lease after the end of the copy too.
  const bool has_copy_leases = get_cluster_version(session.endpoint) >= kFirstVersionWithCopyLeases;
  uint64_t seconds = has_copy_leases ? kUnlimitedLeaseSeconds : kMinShortenedLeaseSeconds;
  const uint64_t limit = status.limits.max_lease_seconds;
  if (limit != 0) seconds = std::min({seconds, limit, kMaxLeaseSeconds});
  if (seconds != kUnlimitedLeaseSeconds) {
    log_warning(
        "lease_is_limited",
        {{"duration_seconds", seconds},
         {"cause", limit != 0 ? "the database has a lease limit" : "version 9 is not active"},
         {"effect", "an unfinished copy can lose pages if it stays unmounted for longer"}});
  }
  co_return std::chrono::seconds(seconds);
}

Task<Status> shorten_copy_lease(Client& client, const mount::OverlayDirectory& directory,
                                const mount::OverlayDescription& description) {
  const DatabaseId database_id{description.database.database_id};
  const std::string holder = make_lease_holder(directory, /*is_temporary=*/false);
  CO_ASSIGN_OR_RETURN(const RetentionStatus status,
                      co_await client.call_controller(GetRetentionRequest{database_id}));
  const bool has_lease = std::ranges::any_of(status.leases, [&](const auto& lease) {
    return lease.lsn == description.lsn && lease.holder == holder;
  });
  if (!has_lease) co_return {};
  CO_RETURN_IF_ERROR(co_await client.call_controller(
      LeaseLsnRequest{database_id, description.lsn, /*duration_seconds=*/0, holder}));
  co_return {};
}

}  // namespace pagestore
