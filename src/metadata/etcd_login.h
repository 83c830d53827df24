// Authentication with etcd by user and password.
#pragma once

#include "net/http_client.h"
#include "runtime/task.h"

namespace pagestore {

// The token of one user for one etcd cluster. All stores of a process share it, because each login
// costs etcd a bcrypt hash and a log entry. Safe for concurrent use.
class EtcdLogin {
 public:
  // Returns null if neither PAGESTORE_ETCD_USER nor PAGESTORE_ETCD_PASSWORD_FILE is set, and fails
  // if only one is, or if the file is unreadable or empty.
  static Result<std::shared_ptr<EtcdLogin>> open_from_environment(
      const std::vector<std::string>& urls);

  EtcdLogin(std::string user_name, std::string password_path)
      : user_name_(std::move(user_name)), password_path_(std::move(password_path)) {}

  // Without a token, reads the password file and logs in at url, or waits for another thread's
  // login. request has the timeout and the TLS files. The token is empty while etcd's
  // authentication is disabled. A refused password is kUnavailable, and is tried again after a
  // second.
  Task<Result<std::string>> get_token(Scheduler& scheduler, HttpClient& client, std::string url,
                                      HttpRequest request);
  // Has no effect if token has been replaced.
  void discard_token(const std::string& token);

 private:
  const std::string user_name_;
  const std::string password_path_;
  std::mutex mutex_;
  std::optional<std::string> token_;
  std::optional<Error> refusal_;  // Of the last login, unless another is running.
  TimePoint min_login_time_;
};

}  // namespace pagestore
