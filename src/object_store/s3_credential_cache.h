#pragma once

#include "object_store/s3_credential_source.h"
#include "runtime/synchronization.h"

namespace pagestore {

// One store's current credentials. It asks the source again after half of their remaining lifetime,
// or after a second if they have no expiry time, and keeps them while the source fails. Only a call
// starts a refresh, so an idle store makes no request.
class S3CredentialCache {
 public:
  S3CredentialCache(Scheduler& scheduler, HttpClient& client, S3CredentialOptions options)
      : scheduler_(scheduler),
        client_(client),
        source_(std::move(options.source)),
        credentials_(std::move(options.constant_credentials)) {}

  // Waits for the source only if the credentials are missing or expired. Fails with kUnavailable or
  // kInvalidArgument, and the reason kS3Refusal.
  Task<Status> ensure_valid_credentials();
  [[nodiscard]] const S3Credentials& get_credentials() const { return credentials_; }
  // Returns true if other credentials are available than those that the server has refused.
  Task<bool> replace_refused_credentials(S3Credentials refused_credentials);

 private:
  [[nodiscard]] bool has_valid_credentials() const;
  // Joins a running refresh.
  Task<> wait_for_refresh();
  Task<> refresh_credentials();

  Scheduler& scheduler_;
  HttpClient& client_;
  const S3CredentialSource source_;
  S3Credentials credentials_;
  Status last_status_;
  TimePoint refresh_time_;
  TimePoint min_request_time_;
  TimePoint min_warning_time_;
  Signal refresh_signal_{scheduler_};
  TaskGroup refresh_task_;
};

}  // namespace pagestore
