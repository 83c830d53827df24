#include "net/http_client.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <curl/curl.h>

#include <atomic>
#include <mutex>

#include "base/machine.h"
#include "base/quote.h"
#include "net/http_transfer.h"
#include "net/system_runtime.h"
#include "net/thread_pool.h"

namespace pagestore {

namespace {

// Runs transfers concurrently with one connection cache. It never ends.
class TransferThread {
 public:
  // Requests on the shared pool, which include those to etcd, have a thread of their own. A
  // connection stays on one of the others, each of which starts with its first transfer.
  static TransferThread& select_thread(const HttpConnection* connection) {
    static const size_t kConnectionThreadCount =
        std::clamp<size_t>(get_core_count() / kCoresPerThread, 1, kMaxConnectionThreadCount);
    static std::array<std::once_flag, kMaxConnectionThreadCount + 1> start_flags;
    static std::array<TransferThread*, kMaxConnectionThreadCount + 1> threads;
    const size_t index =
        connection == nullptr ? 0 : 1 + connection->get_number() % kConnectionThreadCount;
    std::call_once(start_flags[index], [index] { threads[index] = new TransferThread(); });
    return *threads[index];
  }

  void submit(std::unique_ptr<HttpTransfer> transfer) {
    const std::lock_guard lock(mutex_);
    submitted_transfers_.push_back(std::move(transfer));
    curl_multi_wakeup(multi_);
  }

 private:
  static constexpr long kMaxCachedConnectionCount = 256;
  static constexpr size_t kCoresPerThread = 2;
  static constexpr size_t kMaxConnectionThreadCount = 8;
  static constexpr int kMaxPollMs = 1000;

  TransferThread() {
    static std::once_flag initialization_flag;
    std::call_once(initialization_flag, curl_global_init, CURL_GLOBAL_DEFAULT);
    multi_ = curl_multi_init();
    CHECK(multi_ != nullptr);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxCachedConnectionCount);
    start_service_thread("http", ThreadRole::kBlockingIo, [this] { run_transfers(); });
  }

  [[noreturn]] void run_transfers() {
    while (true) {
      start_submitted_transfers();
      int running_count = 0;
      curl_multi_perform(multi_, &running_count);
      int message_count = 0;
      while (const CURLMsg* message = curl_multi_info_read(multi_, &message_count)) {
        const CURLcode code = message->data.result;
        const auto entry = running_transfers_.extract(message->easy_handle);
        curl_multi_remove_handle(multi_, entry.key());
        entry.mapped()->finish(code);
      }
      curl_multi_poll(multi_, nullptr, 0, kMaxPollMs, nullptr);
    }
  }

  void start_submitted_transfers() {
    std::unique_lock lock(mutex_);
    auto transfers = std::exchange(submitted_transfers_, {});
    lock.unlock();
    for (std::unique_ptr<HttpTransfer>& transfer : transfers) {
      CURL* handle = transfer->prepare();
      if (handle == nullptr) continue;
      curl_multi_add_handle(multi_, handle);
      running_transfers_.emplace(handle, std::move(transfer));
    }
  }

  CURLM* multi_ = nullptr;
  std::mutex mutex_;
  std::vector<std::unique_ptr<HttpTransfer>> submitted_transfers_;
  absl::flat_hash_map<CURL*, std::unique_ptr<HttpTransfer>> running_transfers_;
};

class CurlClient final : public HttpClient {
 public:
  explicit CurlClient(SystemRuntime& runtime) : runtime_(runtime) { link_->client = this; }

  ~CurlClient() override {
    const std::lock_guard lock(link_->mutex);
    link_->client = nullptr;
  }

  Future<Result<HttpResponse>> send(HttpRequest request) override {
    const uint64_t transfer_id = ++last_transfer_id_;
    const auto& promise = promises_.try_emplace(transfer_id, runtime_).first->second;
    TransferThread& thread = TransferThread::select_thread(request.connection.get());
    thread.submit(std::make_unique<HttpTransfer>(
        std::move(request), [link = link_] { return link->client == nullptr; },
        [link = link_, transfer_id](Result<HttpResponse> response) {
          post_response(link, transfer_id, std::move(response));
        }));
    return promise.get_future();
  }

 private:
  // Lets the transfer thread find the client for as long as it exists.
  struct Link {
    std::mutex mutex;
    std::atomic<CurlClient*> client;
  };

  static void post_response(const std::shared_ptr<Link>& link, uint64_t transfer_id,
                            Result<HttpResponse> response) {
    const std::lock_guard lock(link->mutex);
    if (link->client == nullptr) return;
    link->client.load()->runtime_.post_from_any_thread(
        [link, transfer_id, response = std::move(response)]() mutable {
          if (CurlClient* client = link->client) {
            client->promises_.extract(transfer_id).mapped().set_value(std::move(response));
          }
        });
  }

  SystemRuntime& runtime_;
  std::shared_ptr<Link> link_ = std::make_shared<Link>();
  absl::flat_hash_map<uint64_t, Promise<Result<HttpResponse>>> promises_;
  uint64_t last_transfer_id_ = 0;
};

Status check_url_has_no_user(std::string_view url) {
  if (url.find('@') == std::string_view::npos) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "a URL must not contain a user or a password; S3 keys belong in "
      "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and the user of etcd in PAGESTORE_ETCD_USER");
}

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::create(Scheduler& scheduler) {
  auto* runtime = dynamic_cast<SystemRuntime*>(&scheduler);
  if (runtime == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "HttpClient requires a SystemRuntime");
  }
  return std::make_unique<CurlClient>(*runtime);
}

Status check_url_has_no_secret(std::string_view url) {
  RETURN_IF_ERROR(check_url_has_no_user(url));
  if (url.find('?') == std::string_view::npos) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a URL must not contain a query, such as the signature of a presigned URL");
}

Status check_http_url(const std::string& url) {
  RETURN_IF_ERROR(check_url_has_no_user(url));
  if (!absl::StartsWithIgnoreCase(url, "http://") && !absl::StartsWithIgnoreCase(url, "https://")) {
    return make_error(ErrorCode::kInvalidArgument, "url={} needs the scheme http or https",
                      quote_text(url));
  }
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parser(curl_url(), curl_url_cleanup);
  const CURLUcode code = curl_url_set(parser.get(), CURLUPART_URL, url.c_str(), 0);
  if (code == CURLUE_OK) return {};
  return make_error(ErrorCode::kInvalidArgument, "url={} is invalid: {}", quote_text(url),
                    curl_url_strerror(code));
}

std::string percent_encode(std::string_view text) {
  if (text.empty()) return {};
  const std::unique_ptr<char, decltype(&curl_free)> encoded(
      curl_easy_escape(nullptr, text.data(), text.size()), curl_free);
  return encoded.get();
}

}  // namespace pagestore
