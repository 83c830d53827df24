#include "cli/mount_lease.h"

#include <absl/strings/ascii.h>
#include <sys/utsname.h>

#include "base/log.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// Above the duration of a controller's failover.
constexpr Duration kGrantTimeout = 5s;
constexpr int kRefreshesPerLease = 4;

std::string make_holder_prefix() {
  utsname system{};
  ::uname(&system);
  return fmt::format("mount:{}:", system.nodename);
}

}  // namespace

std::string make_lease_holder(const mount::OverlayDirectory& directory) {
  const std::string name = make_holder_prefix() + directory.get_path().string();
  const std::string suffix = fmt::format("#{:08x}", compute_crc32c(to_bytes(name)));
  std::string holder = name.substr(0, kMaxLeaseHolderBytes - suffix.size());
  std::ranges::replace_if(holder, std::not_fn(absl::ascii_isprint), '_');
  return holder == name ? holder : holder + suffix;
}

void remove_local_lease_record(const ReleaseHeldLeaseRequest& request) {
  const std::string prefix = make_holder_prefix();
  if (!request.holder.starts_with(prefix)) return;
  const std::filesystem::path path = request.holder.substr(prefix.size());
  if (std::error_code error; !std::filesystem::is_directory(path, error)) return;
  const auto directory = mount::OverlayDirectory::lock(path);
  if (!directory) return;
  const auto description = directory->read_description().value_or(std::nullopt);
  if (description && description->lsn == request.lsn &&
      DatabaseId{description->database.database_id} == request.database_id) {
    directory->remove_lease_expiry();
  }
}

Task<Status> MountLease::acquire_lease() {
  std::optional<Status> status;
  Signal reply_signal(runtime_);
  TaskGroup request_task;
  request_task.spawn(store_result(request_and_record_lease(), status, reply_signal));
  if (!status) co_await reply_signal.wait_until(runtime_.get_time() + kGrantTimeout);
  const uint64_t expiry_unix_time_ms = directory_.read_lease_expiry();
  const bool is_delayed = !status || (!*status && is_transient(status->error().code));
  if (is_delayed && runtime_.get_unix_time_ms() < expiry_unix_time_ms) {
    log_warning("mounted_with_earlier_lease", {{"expiry_unix_time_ms", expiry_unix_time_ms}});
  } else {
    while (!status) co_await reply_signal.wait();
    CO_RETURN_IF_ERROR(*status);
  }
  refresh_task_.spawn(refresh_record());
  co_return {};
}

Task<> MountLease::stop_renewal() {
  refresh_task_.cancel_all();
  return reader_.stop_lease_renewal();
}

Task<Status> MountLease::request_and_record_lease() {
  const uint64_t expiry_unix_time_ms = runtime_.get_unix_time_ms() + duration_ / 1ms;
  CO_RETURN_IF_ERROR(co_await reader_.request_lease());
  const mount::FileOwnerScope scope(owner_);
  // A failure only makes the next mount wait for a controller.
  std::ignore = directory_.store_lease_expiry(expiry_unix_time_ms);
  co_return {};
}

Task<> MountLease::refresh_record() {
  while (true) {
    co_await sleep_for(runtime_, duration_ / kRefreshesPerLease);
    std::ignore = co_await request_and_record_lease();
  }
}

}  // namespace pagestore
