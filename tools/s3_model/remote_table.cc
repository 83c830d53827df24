#include "tools/s3_model/remote_table.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/codec.h"
#include "base/parse_number.h"
#include "net/http_client.h"
#include "tools/s3_model/blocking_http.h"

namespace pagestore::s3_model {
namespace {

// These response headers hold the size of an object, and the ErrorCode of a failure.
constexpr const char* kSizeHeader = "object-size";
constexpr const char* kErrorHeader = "error-code";

uint64_t parse_or_zero(std::string_view text) { return parse_number<uint64_t>(text).value_or(0); }

class RemoteTable final : public ObjectTable {
 public:
  explicit RemoteTable(std::unique_ptr<BlockingHttpClient> client) : client_(std::move(client)) {}

  Status put_object(const std::string& key, std::string content,
                    uint64_t listed_byte_count) override {
    RETURN_IF_ERROR(
        call_method("put", key, fmt::format("count={}", listed_byte_count), std::move(content)));
    return {};
  }

  Result<ObjectRange> get_range(const std::string& key, uint64_t offset,
                                uint64_t byte_count) override {
    return call_method("get", key, fmt::format("offset={}&count={}", offset, byte_count));
  }

  Status remove_object(const std::string& key) override {
    RETURN_IF_ERROR(call_method("remove", key, ""));
    return {};
  }

  Result<std::vector<ObjectEntry>> list_objects(const std::string& prefix,
                                                const std::string& start_key,
                                                size_t max_count) override {
    ASSIGN_OR_RETURN(const ObjectRange response,
                     call_method("list", prefix, fmt::format("count={}", max_count), start_key));
    return decode<std::vector<ObjectEntry>>(Buffer::copy_from(to_bytes(response.content)));
  }

  Status put_part(const std::string& key, const std::string& upload_id, uint32_t part_number,
                  std::string content) override {
    const std::string query =
        fmt::format("upload={}&part={}", percent_encode(upload_id), part_number);
    RETURN_IF_ERROR(call_method("put_part", key, query, std::move(content)));
    return {};
  }

  Result<uint64_t> finish_upload(const std::string& key, const std::string& upload_id,
                                 const std::vector<uint32_t>& part_numbers) override {
    ASSIGN_OR_RETURN(const ObjectRange response,
                     call_method("finish_upload", key, "upload=" + percent_encode(upload_id),
                                 absl::StrJoin(part_numbers, ",")));
    return response.object_byte_count;
  }

 private:
  Result<ObjectRange> call_method(std::string_view method, const std::string& key,
                                  const std::string& query, std::string body = "") {
    const std::string target =
        fmt::format("/_backend/{}?key={}&{}", method, percent_encode(key), query);
    ASSIGN_OR_RETURN(HttpServerResponse response, client_->post_request(target, std::move(body)));
    if (response.status != 200) {
      const auto code = static_cast<ErrorCode>(parse_or_zero(response.headers[kErrorHeader]));
      return Failure(Error{code, std::move(response.body)});
    }
    return ObjectRange{std::move(response.body), parse_or_zero(response.headers[kSizeHeader])};
  }

  const std::unique_ptr<BlockingHttpClient> client_;
};

Result<ObjectRange> run_method(ObjectTable& table, HttpServerRequest request) {
  const std::string& method = request.segments.back();
  const std::string& key = request.query["key"];
  const std::string& upload_id = request.query["upload"];
  const uint64_t count = parse_or_zero(request.query["count"]);
  if (method == "get") return table.get_range(key, parse_or_zero(request.query["offset"]), count);
  ObjectRange response;
  if (method == "put") {
    RETURN_IF_ERROR(table.put_object(key, std::move(request.body), count));
  } else if (method == "remove") {
    RETURN_IF_ERROR(table.remove_object(key));
  } else if (method == "list") {
    ASSIGN_OR_RETURN(const auto entries, table.list_objects(key, request.body, count));
    response.content = to_text(encode(entries));
  } else if (method == "put_part") {
    RETURN_IF_ERROR(table.put_part(key, upload_id, parse_or_zero(request.query["part"]),
                                   std::move(request.body)));
  } else if (method == "finish_upload") {
    std::vector<uint32_t> part_numbers;
    for (const absl::string_view text : absl::StrSplit(request.body, ',', absl::SkipEmpty())) {
      part_numbers.push_back(parse_or_zero({text.data(), text.size()}));
    }
    ASSIGN_OR_RETURN(response.object_byte_count, table.finish_upload(key, upload_id, part_numbers));
  } else {
    return make_error(ErrorCode::kInvalidArgument, "method={} is unknown", method);
  }
  return response;
}

}  // namespace

Result<std::unique_ptr<ObjectTable>> make_remote_table(const std::string& address) {
  ASSIGN_OR_RETURN(auto client, BlockingHttpClient::create(address));
  return std::make_unique<RemoteTable>(std::move(client));
}

HttpServerResponse serve_table_request(ObjectTable& table, HttpServerRequest request) {
  Result<ObjectRange> result = run_method(table, std::move(request));
  if (!result) {
    return {.status = 500,
            .body = result.error().message,
            .headers = {{kErrorHeader, std::to_string(static_cast<int>(result.error().code))}}};
  }
  return {.body = std::move(result->content),
          .headers = {{kSizeHeader, std::to_string(result->object_byte_count)}}};
}

}  // namespace pagestore::s3_model
