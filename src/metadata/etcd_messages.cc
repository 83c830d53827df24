#include "metadata/etcd_messages.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

namespace pagestore::etcd {
namespace {

using nlohmann::json;

constexpr int kKeysPerPage = 2000;
constexpr int kGrpcInvalidArgument = 3;

// The gateway writes 64-bit integers as strings and omits fields that have their default value.
bool read_integer(const json& object, const char* name, uint64_t& value) {
  return absl::SimpleAtoi(object.value(name, "0"), &value);
}

bool read_bytes(const json& object, const char* name, std::string& value) {
  return absl::Base64Unescape(object.value(name, ""), &value);
}

// Returns false if a field is malformed.
bool read_reply(const json& response, const json& header, OperationReply& reply) {
  reply.has_more = response.value("more", false);
  reply.has_succeeded = response.value("succeeded", false);
  bool is_valid = read_integer(header, "revision", reply.snapshot.revision);
  if (const auto entries = response.find("kvs"); entries != response.end()) {
    for (const json& object : *entries) {
      KeyValue& entry = reply.snapshot.entries.emplace_back();
      is_valid &= read_bytes(object, "key", entry.key) &&
                  read_bytes(object, "value", entry.value) &&
                  read_integer(object, "mod_revision", entry.revision);
    }
  }
  return is_valid;
}

// Returns the lowest key above all keys that start with prefix, in etcd's notation.
std::string get_prefix_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xFF') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

bool has_error_text(const HttpResponse& response, std::string_view text) {
  return response.status_code != 200 && to_text(response.body).find(text) != std::string_view::npos;
}

Failure decode_error(const HttpResponse& response) {
  if (has_error_text(response, "CommonName of client")) {
    return make_error(ErrorCode::kUnavailable,
                      "with authentication, etcd refuses a client certificate that has a common "
                      "name; run `credentials issue` again, or replace etcd-client.crt");
  }
  const json document = json::parse(response.body.begin(), response.body.end());
  const std::string message = document.value("message", "no message");
  if (is_token_refused(response)) {
    return make_error(ErrorCode::kUnavailable,
                      "{}; etcd requires PAGESTORE_ETCD_USER and PAGESTORE_ETCD_PASSWORD_FILE",
                      message);
  }
  const bool is_full = has_error_text(response, "database space exceeded");
  const bool is_permanent = document.value("code", 0) == kGrpcInvalidArgument;
  return make_error(
      is_permanent ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable, "{}{}", message,
      is_full ? "; etcd's quota is full, so run etcdctl compact, defrag and alarm disarm" : "");
}

}  // namespace

std::string encode_get(const std::string& key) {
  return json{{"key", absl::Base64Escape(key)}}.dump();
}

std::string encode_list(const std::string& prefix, const std::string& first_key,
                        uint64_t revision) {
  return json{{"key", absl::Base64Escape(first_key.empty() ? std::string{'\0'} : first_key)},
              {"range_end", absl::Base64Escape(get_prefix_end(prefix))},
              {"revision", std::to_string(revision)},
              {"limit", kKeysPerPage}}
      .dump();
}

std::string encode_transaction(const Transaction& transaction) {
  json request{{"compare", json::array()}, {"success", json::array()}};
  for (const Transaction::Condition& condition : transaction.conditions) {
    json comparison{{"key", absl::Base64Escape(condition.key)},
                    {"target", condition.value ? "VALUE" : "MOD"},
                    {"result", "EQUAL"}};
    if (condition.value) {
      comparison["value"] = absl::Base64Escape(*condition.value);
    } else {
      comparison["mod_revision"] = std::to_string(condition.revision);
    }
    request["compare"].push_back(std::move(comparison));
  }
  for (const Transaction::Write& write : transaction.writes) {
    json operation{{"key", absl::Base64Escape(write.key)}};
    if (write.value) operation["value"] = absl::Base64Escape(*write.value);
    request["success"].push_back(
        {{write.value ? "request_put" : "request_delete_range", operation}});
  }
  return request.dump();
}

std::string encode_batch(const std::vector<std::string>& operations, bool is_write) {
  if (is_write && operations.size() == 1) return operations.front();
  const std::string opening = is_write ? R"({"request_txn":)" : R"({"request_range":)";
  return fmt::format(R"({{"success":[{}{}}}]}})", opening, fmt::join(operations, "}," + opening));
}

Result<std::vector<OperationReply>> decode_batch(const HttpResponse& response,
                                                 size_t operation_count, bool is_write) try {
  if (response.status_code != 200) return decode_error(response);
  const json document = json::parse(response.body.begin(), response.body.end());
  std::vector<OperationReply> replies(operation_count);
  for (size_t index = 0; index < operation_count; ++index) {
    const json& operation =
        is_write && operation_count == 1
            ? document
            : document.at("responses").at(index).at(is_write ? "response_txn" : "response_range");
    if (!read_reply(operation, document.at("header"), replies[index])) {
      return make_error(ErrorCode::kUnavailable, "the reply has a malformed field");
    }
  }
  return replies;
} catch (const json::exception& error) {
  return make_error(ErrorCode::kUnavailable, "http_status={} without a reply of etcd's v3 API: {}",
                    response.status_code, error.what());
}

std::string encode_login(const std::string& user_name, const std::string& password) {
  return json{{"name", user_name}, {"password", password}}.dump(-1, ' ', false,
                                                                json::error_handler_t::replace);
}

Result<std::string> decode_login(const HttpResponse& response) try {
  if (has_error_text(response, "authentication is not enabled")) return "";
  if (response.status_code != 200) return decode_error(response);
  return json::parse(response.body.begin(), response.body.end()).at("token").get<std::string>();
} catch (const json::exception&) {
  // The exception's message can quote the token.
  return make_error(ErrorCode::kUnavailable, "http_status={} without a reply of etcd's v3 API",
                    response.status_code);
}

// The gRPC codes of these errors are not specific. etcd 3.4 and 3.5 word the last one differently.
bool is_token_refused(const HttpResponse& response) {
  return has_error_text(response, "invalid auth token") ||
         has_error_text(response, "user name is empty") ||
         has_error_text(response, "revision in header is old") ||
         has_error_text(response, "revision of auth store is old");
}

}  // namespace pagestore::etcd
