#include "metadata/etcd_login.h"

#include <absl/strings/strip.h>

#include "base/environment.h"
#include "base/quote.h"
#include "metadata/etcd_messages.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

constexpr Duration kRefusalInterval = 1s;
constexpr Duration kPollInterval = 10ms;

Result<std::string> read_password(const std::string& path) {
  const Result<std::string> text = read_credential_file(path);
  if (!text) {
    return make_error(ErrorCode::kInvalidArgument, "PAGESTORE_ETCD_PASSWORD_FILE: {}",
                      text.error().message);
  }
  const auto content = absl::StripPrefix(*text, "\xEF\xBB\xBF");
  const auto line = content.substr(0, content.find_first_of("\r\n"));
  if (!line.empty()) return std::string(line);
  return make_error(ErrorCode::kInvalidArgument,
                    "the first line of PAGESTORE_ETCD_PASSWORD_FILE={} is empty", path);
}

}  // namespace

Result<std::shared_ptr<EtcdLogin>> EtcdLogin::open_from_environment(
    const std::vector<std::string>& urls) {
  const std::string user_name = get_environment_variable("PAGESTORE_ETCD_USER");
  const std::string path = get_environment_variable("PAGESTORE_ETCD_PASSWORD_FILE");
  if (user_name.empty() && path.empty()) return nullptr;
  if (user_name.empty() || path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "PAGESTORE_ETCD_USER and PAGESTORE_ETCD_PASSWORD_FILE must be set together");
  }
  static std::mutex mutex;
  static std::map<std::vector<std::string>, std::weak_ptr<EtcdLogin>> logins_by_urls;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<EtcdLogin> login = logins_by_urls[urls].lock();
  if (login != nullptr) return login;
  RETURN_IF_ERROR(read_password(path));
  logins_by_urls[urls] = login = std::make_shared<EtcdLogin>(user_name, path);
  return login;
}

Task<Result<std::string>> EtcdLogin::get_token(Scheduler& scheduler, HttpClient& client,
                                               std::string url, HttpRequest request) {
  for (const TimePoint deadline = scheduler.get_time() + request.timeout;;
       co_await sleep_for(scheduler, kPollInterval)) {
    const std::scoped_lock lock(mutex_);
    if (token_) co_return *token_;
    const TimePoint now = scheduler.get_time();
    if (now >= min_login_time_) {
      // Another caller takes over if this one is cancelled.
      min_login_time_ = now + request.timeout;
      refusal_.reset();
      break;
    }
    if (refusal_) co_return Failure(*refusal_);
    if (now >= deadline) co_return make_error(ErrorCode::kTimeout, "the login has timed out");
  }
  const Result<std::string> password =
      co_await run_offloaded(scheduler, [path = password_path_] { return read_password(path); });
  Result<std::string> token;
  bool is_refused = true;
  if (password) {
    request.url = url + "/v3/auth/authenticate";
    request.body = Buffer::copy_from(to_bytes(etcd::encode_login(user_name_, *password)));
    const Result<HttpResponse> response = co_await client.send(std::move(request));
    token = response ? etcd::decode_login(*response) : Failure(response.error());
    is_refused = response && !token && token.error().code == ErrorCode::kInvalidArgument;
  } else {
    token = Failure(password.error());
  }
  const std::scoped_lock lock(mutex_);
  min_login_time_ = scheduler.get_time() + (is_refused ? kRefusalInterval : 0s);
  if (token) co_return token_.emplace(std::move(*token));
  Error error = wrap_error(token.error(), "login of user={}: {}", quote_text(user_name_),
                           token.error().message)
                    .value();
  if (is_refused) {
    error.code = ErrorCode::kUnavailable;
    refusal_ = error;
  }
  co_return Failure(std::move(error));
}

void EtcdLogin::discard_token(const std::string& token) {
  const std::scoped_lock lock(mutex_);
  if (token_ == token) token_.reset();
}

}  // namespace pagestore
