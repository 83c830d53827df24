#include "metadata/etcd_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "net/http_client.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

using nlohmann::json;

constexpr int kKeysPerPage = 2000;
constexpr size_t kMaxInlineParseBytes = 16 * kKiB;
constexpr int kGrpcInvalidArgument = 3;
// With several endpoints, the shorter timeout limits the delay that a paused member causes.
constexpr Duration kSingleEndpointTimeout = 5s;
constexpr Duration kFailoverTimeout = 1500ms;

// The fields of a RangeResponse or a TxnResponse.
struct EtcdReply {
  Snapshot snapshot;
  bool has_more = false;
  bool has_succeeded = false;
};

// The gateway writes 64-bit integers as strings and omits fields that have their default value.
bool read_integer(const json& object, const char* name, uint64_t& value) {
  return absl::SimpleAtoi(object.value(name, "0"), &value);
}

bool read_bytes(const json& object, const char* name, std::string& value) {
  return absl::Base64Unescape(object.value(name, ""), &value);
}

Result<EtcdReply> parse_reply(const HttpResponse& response) try {
  const json document = json::parse(response.body.begin(), response.body.end());
  if (response.status_code != 200) {
    const bool is_permanent = document.value("code", 0) == kGrpcInvalidArgument;
    return make_error(is_permanent ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable, "{}",
                      document.value("message", "no message"));
  }
  EtcdReply reply{.has_more = document.value("more", false),
                  .has_succeeded = document.value("succeeded", false)};
  bool is_valid = read_integer(document.at("header"), "revision", reply.snapshot.revision);
  if (const auto entries = document.find("kvs"); entries != document.end()) {
    for (const json& object : *entries) {
      KeyValue& entry = reply.snapshot.entries.emplace_back();
      is_valid &= read_bytes(object, "key", entry.key) &&
                  read_bytes(object, "value", entry.value) &&
                  read_integer(object, "mod_revision", entry.revision);
    }
  }
  if (!is_valid) return make_error(ErrorCode::kUnavailable, "the reply has a malformed field");
  return reply;
} catch (const json::exception& error) {
  return make_error(ErrorCode::kUnavailable, "http_status={} without a reply of etcd's v3 API: {}",
                    response.status_code, error.what());
}

json make_transaction_request(const Transaction& transaction) {
  json request{{"compare", json::array()}, {"success", json::array()}};
  for (const Transaction::Condition& condition : transaction.conditions) {
    request["compare"].push_back({{"key", absl::Base64Escape(condition.key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(condition.revision)}});
  }
  for (const Transaction::Write& write : transaction.writes) {
    json operation{{"key", absl::Base64Escape(write.key)}};
    if (write.value) operation["value"] = absl::Base64Escape(*write.value);
    request["success"].push_back(
        {{write.value ? "request_put" : "request_delete_range", operation}});
  }
  return request;
}

// Returns the lowest key above all keys that start with prefix, in etcd's notation.
std::string get_prefix_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xFF') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

class EtcdStore final : public MetadataStore {
 public:
  EtcdStore(Runtime& runtime, std::unique_ptr<HttpClient> http, std::vector<std::string> urls)
      : runtime_(runtime), http_(std::move(http)), urls_(std::move(urls)) {}

  Task<Result<std::optional<KeyValue>>> get(std::string key) override {
    const json request{{"key", absl::Base64Escape(key)}};
    CO_ASSIGN_OR_RETURN(EtcdReply reply, co_await read_range(request));
    if (reply.snapshot.entries.empty()) co_return std::nullopt;
    co_return std::move(reply.snapshot.entries.front());
  }

  Task<Result<Snapshot>> list(std::string prefix) override {
    json request{{"key", absl::Base64Escape(prefix.empty() ? std::string{'\0'} : prefix)},
                 {"range_end", absl::Base64Escape(get_prefix_end(prefix))},
                 {"limit", kKeysPerPage}};
    Snapshot snapshot;
    while (true) {
      CO_ASSIGN_OR_RETURN(EtcdReply page, co_await read_range(request));
      // The header of a later page has the store's current revision, not the requested one.
      if (snapshot.revision == 0) snapshot.revision = page.snapshot.revision;
      std::ranges::move(page.snapshot.entries, std::back_inserter(snapshot.entries));
      if (!page.has_more || page.snapshot.entries.empty()) co_return snapshot;
      request["key"] = absl::Base64Escape(snapshot.entries.back().key + '\0');
      request["revision"] = std::to_string(snapshot.revision);
    }
  }

  Task<Result<uint64_t>> commit(Transaction transaction) override {
    CO_ASSIGN_OR_RETURN(const EtcdReply reply,
                        co_await send_request("txn", make_transaction_request(transaction).dump()));
    if (!reply.has_succeeded) {
      co_return make_error(ErrorCode::kConflict, "a condition of the transaction does not hold");
    }
    co_return reply.snapshot.revision;
  }

 private:
  Task<Result<EtcdReply>> read_range(const json& request) {
    for (size_t attempt = 1;; ++attempt) {
      Result<EtcdReply> reply = co_await send_request("range", request.dump());
      if (reply || !is_transient(reply.error().code) || attempt == urls_.size()) co_return reply;
    }
  }

  Task<Result<EtcdReply>> send_request(const char* method, std::string body) {
    const size_t url_index = url_index_;
    Result<HttpResponse> response = co_await http_->send(
        {.method = "POST",
         .url = fmt::format("{}/v3/kv/{}", urls_[url_index], method),
         .headers = {"Content-Type: application/json"},
         .body = Buffer::copy_from(to_bytes(body)),
         .timeout = urls_.size() == 1 ? kSingleEndpointTimeout : kFailoverTimeout});
    Result<EtcdReply> reply;
    if (!response) {
      reply = Failure(std::move(response.error()));
    } else if (response->body.size() <= kMaxInlineParseBytes) {
      reply = parse_reply(*response);
    } else {
      reply = co_await run_offloaded(runtime_, [page = *response] { return parse_reply(page); });
    }
    if (reply) co_return reply;
    if (url_index_ == url_index) url_index_ = (url_index + 1) % urls_.size();
    co_return make_error(reply.error().code, "etcd {}: {}", urls_[url_index],
                         reply.error().message);
  }

  Runtime& runtime_;
  std::unique_ptr<HttpClient> http_;
  std::vector<std::string> urls_;
  size_t url_index_ = 0;
};

}  // namespace

Result<std::unique_ptr<MetadataStore>> open_etcd_store(Runtime& runtime,
                                                       std::vector<std::string> endpoints) {
  if (endpoints.empty())
    return make_error(ErrorCode::kInvalidArgument, "no etcd endpoint is given");
  for (std::string& endpoint : endpoints) {
    if (endpoint.find("://") == std::string::npos) endpoint.insert(0, "http://");
    if (endpoint.ends_with('/')) endpoint.pop_back();
  }
  ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> http, HttpClient::create(runtime));
  return std::make_unique<EtcdStore>(runtime, std::move(http), std::move(endpoints));
}

}  // namespace pagestore
