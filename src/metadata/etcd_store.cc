#include "metadata/etcd_store.h"

#include <algorithm>
#include <deque>
#include <set>

#include "base/metrics.h"
#include "metadata/etcd_login.h"
#include "metadata/etcd_messages.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

using etcd::OperationReply;

// With several endpoints, the shorter timeout limits the delay that a paused member causes.
constexpr Duration kSingleEndpointTimeout = 5s;
constexpr Duration kFailoverTimeout = 1500ms;
constexpr Duration kMaxQueueTime = 5s;
constexpr size_t kMaxInlineParseBytes = 16 * kKiB;
// A batch and each transaction in it share etcd's limit of 128 operations.
constexpr size_t kMaxBatchCount = 96;
constexpr size_t kMaxNestedOperationCount = 128 - kMaxBatchCount;
constexpr size_t kMaxNestedBytes = 8 * kKiB;
// One slow reply, such as a page of a long listing, does not delay the other reads.
constexpr size_t kReadSenderCount = 2;
constexpr int kMaxTokenAttemptCount = 3;

struct Operation {
  std::string text;
  std::vector<std::string> compared_keys;
  std::vector<std::string> written_keys;
  TimePoint deadline;  // For leaving the queue.
  Promise<Result<OperationReply>> promise;

  [[nodiscard]] bool can_nest() const {
    return std::max(compared_keys.size(), written_keys.size()) <= kMaxNestedOperationCount &&
           text.size() <= kMaxNestedBytes;
  }
};

// etcd evaluates all conditions of a request before its first write, so a transaction can join a
// batch only if no earlier one writes a key that it uses.
class Batch {
 public:
  [[nodiscard]] bool can_add(const Operation& operation) const {
    if (operations_.empty()) return true;
    const auto is_written = [&](const std::string& key) { return written_keys_.contains(key); };
    return operations_.size() < kMaxBatchCount && operations_.front().can_nest() &&
           operation.can_nest() && std::ranges::none_of(operation.compared_keys, is_written) &&
           std::ranges::none_of(operation.written_keys, is_written);
  }
  void add(Operation operation) {
    written_keys_.insert(operation.written_keys.begin(), operation.written_keys.end());
    operations_.push_back(std::move(operation));
  }
  [[nodiscard]] std::vector<Operation>& get_operations() { return operations_; }

 private:
  std::vector<Operation> operations_;
  std::set<std::string> written_keys_;
};

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(Runtime& runtime, std::unique_ptr<HttpClient> http, std::vector<std::string> urls,
            CredentialsPtr credentials, std::shared_ptr<EtcdLogin> login)
      : runtime_(runtime),
        http_(std::move(http)),
        urls_(std::move(urls)),
        credentials_(std::move(credentials)),
        login_(std::move(login)) {}

  Task<Result<std::optional<KeyValue>>> get(std::string key) override {
    CO_ASSIGN_OR_RETURN(OperationReply reply, co_await enqueue(reads_, etcd::encode_get(key)));
    if (reply.snapshot.entries.empty()) co_return std::nullopt;
    co_return std::move(reply.snapshot.entries.front());
  }

  Task<Result<Snapshot>> list(std::string prefix) override {
    Snapshot snapshot;
    for (std::string first_key = prefix;; first_key = snapshot.entries.back().key + '\0') {
      CO_ASSIGN_OR_RETURN(
          OperationReply page,
          co_await enqueue(reads_, etcd::encode_list(prefix, first_key, snapshot.revision)));
      // The header of a later page has the store's current revision, not the requested one.
      if (snapshot.revision == 0) snapshot.revision = page.snapshot.revision;
      std::ranges::move(page.snapshot.entries, std::back_inserter(snapshot.entries));
      if (!page.has_more || page.snapshot.entries.empty()) co_return snapshot;
    }
  }

  Task<Result<uint64_t>> commit(Transaction transaction) override {
    CO_ASSIGN_OR_RETURN(
        const OperationReply reply,
        co_await enqueue(writes_, etcd::encode_transaction(transaction), transaction));
    if (!reply.has_succeeded) {
      co_return make_error(ErrorCode::kConflict, "a condition of the transaction does not hold");
    }
    co_return reply.snapshot.revision;
  }

 private:
  struct Queue {
    bool is_write = false;
    size_t free_sender_count = 0;
    std::deque<Operation> operations;
  };

  // Changed files take effect in a later request, because they are read on the thread pool.
  TlsFiles get_tls_files() {
    if (!credentials_) return {};
    if (const TimePoint now = runtime_.get_time(); now >= next_reload_time_) {
      next_reload_time_ = now + 1s;
      runtime_.offload(
          [credentials = credentials_] { std::ignore = credentials->get_current_set(); }, [] {});
    }
    return credentials_->get_etcd_files();
  }

  Future<Result<OperationReply>> enqueue(Queue& queue, std::string text,
                                         const Transaction& transaction = {}) {
    Operation operation{.text = std::move(text),
                        .deadline = runtime_.get_time() + kMaxQueueTime,
                        .promise = Promise<Result<OperationReply>>(runtime_)};
    for (const auto& condition : transaction.conditions)
      operation.compared_keys.push_back(condition.key);
    for (const auto& write : transaction.writes) operation.written_keys.push_back(write.key);
    Future<Result<OperationReply>> future = operation.promise.get_future();
    queue.operations.push_back(std::move(operation));
    if (queue.free_sender_count > 0) tasks_.spawn(run_sender(queue));
    return future;
  }

  Batch take_batch(Queue& queue) {
    Batch batch;
    for (; !queue.operations.empty(); queue.operations.pop_front()) {
      Operation& operation = queue.operations.front();
      if (operation.promise.is_abandoned()) continue;
      if (operation.deadline < runtime_.get_time()) {
        operation.promise.set_value(make_error(ErrorCode::kTimeout,
                                               "etcd {} is too slow: queued_request_count={}",
                                               urls_[url_index_], queue.operations.size()));
      } else if (batch.can_add(operation)) {
        batch.add(std::move(operation));
      } else {
        break;
      }
    }
    return batch;
  }

  Task<> run_sender(Queue& queue) {
    --queue.free_sender_count;
    co_await yield_to_io(runtime_);  // The other calls of this loop iteration join the batch.
    for (Batch batch = take_batch(queue); !batch.get_operations().empty();
         batch = take_batch(queue)) {
      std::vector<Operation>& operations = batch.get_operations();
      std::vector<std::string> texts;
      texts.reserve(operations.size());
      for (Operation& operation : operations) texts.push_back(std::move(operation.text));
      auto replies = co_await send_batch(texts, queue.is_write);
      for (size_t attempt = 1; !queue.is_write && !replies && attempt < urls_.size(); ++attempt) {
        replies = co_await send_batch(texts, queue.is_write);
      }
      for (size_t index = 0; index < operations.size(); ++index) {
        operations[index].promise.set_value(
            replies ? Result<OperationReply>(std::move((*replies)[index]))
                    : Failure(replies.error()));
      }
    }
    ++queue.free_sender_count;
  }

  Task<Result<HttpResponse>> send_transaction(std::string url, std::string body) {
    HttpRequest request{.method = "POST",
                        .url = url + "/v3/kv/txn",
                        .headers = {"Content-Type: application/json"},
                        .body = Buffer::copy_from(to_bytes(body)),
                        .timeout = urls_.size() == 1 ? kSingleEndpointTimeout : kFailoverTimeout,
                        .tls = get_tls_files()};
    if (!login_) co_return co_await http_->send(std::move(request));
    for (int attempt = 1;; ++attempt) {
      CO_ASSIGN_OR_RETURN(const std::string token,
                          co_await login_->get_token(runtime_, *http_, url, request));
      HttpRequest authorized_request = request;
      if (!token.empty()) authorized_request.headers.push_back("Authorization: " + token);
      Result<HttpResponse> response = co_await http_->send(std::move(authorized_request));
      const bool is_refused = response && etcd::is_token_refused(*response);
      // A token names a log index, for which an etcd that has been restored waits without a reply.
      if (is_refused || (!response && response.error().code == ErrorCode::kTimeout)) {
        login_->discard_token(token);
      }
      // The first transmission of a repetition may have committed.
      if (!is_refused || response->is_repetition || attempt == kMaxTokenAttemptCount)
        co_return response;
    }
  }

  Task<Result<std::vector<OperationReply>>> send_batch(const std::vector<std::string>& texts,
                                                       bool is_write) {
    const size_t url_index = url_index_;
    request_counter_.Increment();
    Result<HttpResponse> response =
        co_await send_transaction(urls_[url_index], etcd::encode_batch(texts, is_write));
    const auto decode_replies = [response, count = texts.size(), is_write] {
      return response ? etcd::decode_batch(*response, count, is_write) : Failure(response.error());
    };
    Result<std::vector<OperationReply>> replies;
    if (response && response->body.size() > kMaxInlineParseBytes) {
      replies = co_await run_offloaded(runtime_, decode_replies);
    } else {
      replies = decode_replies();
    }
    // The first transmission may have committed, and so have falsified its own condition.
    if (replies && is_write && response->is_repetition &&
        !std::ranges::all_of(*replies, &OperationReply::has_succeeded)) {
      replies = make_error(ErrorCode::kUnavailable,
                           "the connection closed before the reply to a transaction");
    }
    if (replies) co_return replies;
    if (url_index_ == url_index) url_index_ = (url_index + 1) % urls_.size();
    co_return wrap_error(replies.error(), "etcd {}: {}", urls_[url_index], replies.error().message);
  }

  Runtime& runtime_;
  std::unique_ptr<HttpClient> http_;
  std::vector<std::string> urls_;
  const CredentialsPtr credentials_;        // Null for plaintext.
  const std::shared_ptr<EtcdLogin> login_;  // Null without a user.
  TimePoint next_reload_time_;
  size_t url_index_ = 0;
  Counter& request_counter_ = get_counter("etcd_requests_total", "HTTP requests to etcd");
  Queue reads_{.is_write = false, .free_sender_count = kReadSenderCount};
  Queue writes_{.is_write = true, .free_sender_count = 1};
  TaskGroup tasks_;
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> open_etcd_store(SystemRuntime& runtime,
                                                       std::vector<std::string> endpoints) {
  if (endpoints.empty())
    return make_error(ErrorCode::kInvalidArgument, "no etcd endpoint is given");
  const CredentialsPtr& credentials = runtime.get_credentials();
  for (std::string& endpoint : endpoints) {
    RETURN_IF_ERROR(check_url_has_no_secret(endpoint));
    if (endpoint.find("://") == std::string::npos)
      endpoint.insert(0, credentials ? "https://" : "http://");
    if (endpoint.ends_with('/')) endpoint.pop_back();
  }
  ASSIGN_OR_RETURN(auto login, EtcdLogin::open_from_environment(endpoints));
  ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> http, HttpClient::create(runtime));
  return std::make_unique<EtcdStore>(runtime, std::move(http), std::move(endpoints), credentials,
                                     std::move(login));
}

}  // namespace pagestore
