#include "object_store/s3_credential_cache.h"

#include "base/error_reason.h"
#include "base/log.h"

namespace pagestore {
namespace {

constexpr Duration kMinRequestInterval = 1s;
constexpr std::chrono::milliseconds kMaxRefreshInterval = 1h;
constexpr Duration kWarningInterval = 1min;

}  // namespace

bool S3CredentialCache::has_valid_credentials() const {
  return !credentials_.access_key_id.empty() &&
         scheduler_.get_unix_time_ms() < credentials_.expiry_unix_ms.value_or(UINT64_MAX);
}

Task<Status> S3CredentialCache::ensure_valid_credentials() {
  if (!source_) co_return {};
  if (has_valid_credentials()) {
    if (scheduler_.get_time() >= refresh_time_ && refresh_task_.get_task_count() == 0) {
      refresh_task_.spawn(refresh_credentials());
    }
    co_return {};
  }
  // The server decides about credentials that the source returns although they have expired here.
  if (scheduler_.get_time() >= min_request_time_) co_await wait_for_refresh();
  co_return last_status_;
}

Task<bool> S3CredentialCache::replace_refused_credentials(S3Credentials refused_credentials) {
  if (source_ && credentials_ == refused_credentials) co_await wait_for_refresh();
  co_return credentials_ != refused_credentials;
}

Task<> S3CredentialCache::wait_for_refresh() {
  if (refresh_task_.get_task_count() == 0) refresh_task_.spawn(refresh_credentials());
  if (refresh_task_.get_task_count() != 0) co_await refresh_signal_.wait();
}

Task<> S3CredentialCache::refresh_credentials() {
  if (const Duration delay = min_request_time_ - scheduler_.get_time(); delay > 0s) {
    co_await sleep_for(scheduler_, delay);
  }
  Result<S3Credentials> credentials = co_await source_(scheduler_, client_);
  const TimePoint now = scheduler_.get_time();
  refresh_time_ = min_request_time_ = now + kMinRequestInterval;
  if (credentials) {
    credentials_ = std::move(*credentials);
    last_status_ = {};
    const uint64_t now_ms = scheduler_.get_unix_time_ms();
    const std::chrono::milliseconds lifetime(
        std::max(credentials_.expiry_unix_ms.value_or(0), now_ms) - now_ms);
    refresh_time_ = std::max(refresh_time_, now + std::min(lifetime / 2, kMaxRefreshInterval));
  } else {
    // The kNotFound of a missing file must not pass for that of an object.
    const Error& error = credentials.error();
    last_status_ =
        make_error(is_transient(error.code) ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                   ErrorReason::kS3Refusal, "cannot obtain S3 credentials: {}", error.message);
    if (now >= min_warning_time_) {
      min_warning_time_ = now + kWarningInterval;
      log_warning("s3_credentials_refresh_failed", {{"error", error.message}});
    }
  }
  refresh_signal_.notify_all();
}

}  // namespace pagestore
