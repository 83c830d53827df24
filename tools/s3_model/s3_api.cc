#include "tools/s3_model/s3_api.h"

#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <algorithm>
#include <pugixml.hpp>
#include <random>
#include <sstream>

#include "base/parse_number.h"

namespace pagestore::s3_model {
namespace {

constexpr size_t kMaxKeysPerRequest = 1000;
constexpr uint32_t kMaxPartNumber = 10'000;
constexpr const char* kCopySourceHeader = "x-amz-copy-source";
// Clients only pass the ETag of a part back.
constexpr const char* kEtag = "\"0\"";
constexpr char kUploadIdSeparator = ' ';

using XmlFields = std::initializer_list<std::pair<const char*, std::string>>;

pugi::xml_node append_element(pugi::xml_node parent, const char* name, XmlFields fields = {}) {
  pugi::xml_node element = parent.append_child(name);
  for (const auto& [field, text] : fields) element.append_child(field).text() = text.c_str();
  return element;
}

HttpServerResponse make_xml_response(const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return {.content_type = "application/xml", .body = std::move(text).str()};
}

HttpServerResponse make_xml_response(const char* root_name, XmlFields fields) {
  pugi::xml_document document;
  append_element(document, root_name, fields);
  return make_xml_response(document);
}

std::string join_segments(const HttpServerRequest& request, size_t first_index) {
  return absl::StrJoin(request.segments.begin() + first_index, request.segments.end(), "/");
}

// Each unfinished upload has an empty object, outside all buckets.
std::string make_upload_key(const std::string& key, const std::string& upload_id = "") {
  return "_uploads/" + key + (upload_id.empty() ? "" : kUploadIdSeparator + upload_id);
}

std::string format_time(const ObjectEntry& entry) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(entry.unix_time_ms),
                          absl::UTCTimeZone());
}

// A request that depends on one of these must not seem to succeed.
bool has_unsupported_feature(const HttpServerRequest& request) {
  return request.query.contains("delimiter") || request.query.contains("versionId") ||
         request.headers.contains("x-amz-copy-source-range") ||
         std::ranges::any_of(request.headers,
                             [](const auto& header) { return header.first.starts_with("if-"); });
}

Operation find_operation(const HttpServerRequest& request, bool has_key) {
  const std::string& method = request.method;
  const bool is_copy = request.headers.contains(kCopySourceHeader);
  if (has_unsupported_feature(request)) return Operation::kUnsupported;
  if (!has_key) {
    if (method == "GET" && request.query.contains("list-type")) return Operation::kList;
    if (method == "GET" && request.query.contains("uploads")) return Operation::kListUploads;
    if (method == "POST" && request.query.contains("delete")) return Operation::kDeleteBatch;
  } else if (request.query.contains("uploadId")) {
    if (method == "PUT" && !is_copy) return Operation::kPutPart;
    if (method == "POST") return Operation::kCompleteUpload;
    if (method == "DELETE") return Operation::kAbortUpload;
  } else {
    if (method == "GET") return Operation::kGet;
    if (method == "HEAD") return Operation::kHead;
    if (method == "PUT") return is_copy ? Operation::kCopy : Operation::kPut;
    if (method == "DELETE") return Operation::kDelete;
    if (method == "POST" && request.query.contains("uploads")) return Operation::kCreateUpload;
  }
  return Operation::kUnsupported;
}

// Like S3, ignores a malformed header Range.
Result<HttpServerResponse> get_object(ObjectTable& table, const std::string& key,
                                      std::string_view range_text) {
  std::optional<uint64_t> first;
  std::optional<uint64_t> last;
  constexpr std::string_view kUnit = "bytes=";
  if (const size_t dash = range_text.find('-'); range_text.starts_with(kUnit) && dash != -1UL) {
    first = parse_number<uint64_t>(range_text.substr(kUnit.size(), dash - kUnit.size()));
    last = parse_number<uint64_t>(range_text.substr(dash + 1));
  }
  if (!first && last) {  // The last bytes of the object.
    ASSIGN_OR_RETURN(const ObjectRange empty_range, table.get_range(key, 0, 0));
    first = empty_range.object_byte_count - std::min(*last, empty_range.object_byte_count);
    last.reset();
  }
  if (!first || (last && *last < *first)) {
    ASSIGN_OR_RETURN(ObjectRange object, table.get_range(key, 0, UINT64_MAX));
    return HttpServerResponse{.body = std::move(object.content)};
  }
  const uint64_t byte_count = std::min(last.value_or(UINT64_MAX) - *first, UINT64_MAX - 1) + 1;
  ASSIGN_OR_RETURN(ObjectRange range, table.get_range(key, *first, byte_count));
  if (range.content.empty()) return make_s3_error(416, "InvalidRange", std::string(range_text));
  const std::string content_range = fmt::format(
      "bytes {}-{}/{}", *first, *first + range.content.size() - 1, range.object_byte_count);
  return HttpServerResponse{.status = 206,
                            .body = std::move(range.content),
                            .headers = {{"Content-Range", content_range}}};
}

Result<HttpServerResponse> list_objects(ObjectTable& table, S3Request& request) {
  std::map<std::string, std::string>& query = request.http.query;
  const size_t max_count = std::clamp<size_t>(
      parse_number<size_t>(query["max-keys"]).value_or(kMaxKeysPerRequest), 1, kMaxKeysPerRequest);
  const std::string& bucket_prefix = request.bucket_prefix;
  const std::string& token = query["continuation-token"];
  const std::string& start_key = token.empty() ? query["start-after"] : token;
  ASSIGN_OR_RETURN(
      std::vector<ObjectEntry> entries,
      table.list_objects(bucket_prefix + request.key, bucket_prefix + start_key, max_count + 1));
  const bool is_truncated = entries.size() > max_count;
  if (is_truncated) entries.pop_back();
  for (ObjectEntry& entry : entries) entry.key.erase(0, bucket_prefix.size());
  pugi::xml_document document;
  pugi::xml_node listing = append_element(document, "ListBucketResult",
                                          {{"KeyCount", std::to_string(entries.size())},
                                           {"IsTruncated", fmt::to_string(is_truncated)}});
  if (is_truncated) {
    listing.append_child("NextContinuationToken").text() = entries.back().key.c_str();
  }
  for (const ObjectEntry& entry : entries) {
    append_element(listing, "Contents",
                   {{"Key", entry.key},
                    {"LastModified", format_time(entry)},
                    {"Size", std::to_string(entry.byte_count)}});
  }
  return make_xml_response(document);
}

Result<HttpServerResponse> list_uploads(ObjectTable& table, S3Request& request) {
  const std::string prefix = make_upload_key(request.bucket_prefix);
  std::map<std::string, std::string>& query = request.http.query;
  const std::string start_key =
      make_upload_key(request.bucket_prefix + query["key-marker"], query["upload-id-marker"]);
  ASSIGN_OR_RETURN(std::vector<ObjectEntry> entries,
                   table.list_objects(prefix + request.key, start_key, kMaxKeysPerRequest + 1));
  const bool is_truncated = entries.size() > kMaxKeysPerRequest;
  if (is_truncated) entries.pop_back();
  pugi::xml_document document;
  pugi::xml_node listing = append_element(document, "ListMultipartUploadsResult",
                                          {{"IsTruncated", fmt::to_string(is_truncated)}});
  for (const ObjectEntry& entry : entries) {
    const size_t index = entry.key.rfind(kUploadIdSeparator);
    const std::string key = entry.key.substr(prefix.size(), index - prefix.size());
    const std::string id = entry.key.substr(index + 1);
    append_element(listing, "Upload",
                   {{"Key", key}, {"UploadId", id}, {"Initiated", format_time(entry)}});
    if (!is_truncated || &entry != &entries.back()) continue;
    listing.append_child("NextKeyMarker").text() = key.c_str();
    listing.append_child("NextUploadIdMarker").text() = id.c_str();
  }
  return make_xml_response(document);
}

Result<HttpServerResponse> copy_object(ObjectTable& table, const std::string& key,
                                       const std::string& source_path) {
  HttpServerRequest source;
  RETURN_IF_ERROR(
      source.set_target(source_path.starts_with('/') ? source_path : "/" + source_path));
  ASSIGN_OR_RETURN(ObjectRange object, table.get_range(join_segments(source, 0), 0, UINT64_MAX));
  RETURN_IF_ERROR(table.put_object(key, std::move(object.content), object.object_byte_count));
  return make_xml_response("CopyObjectResult", {{"ETag", kEtag}});
}

Result<HttpServerResponse> delete_objects(ObjectTable& table, const S3Request& request) {
  pugi::xml_document input;
  input.load_string(request.http.body.c_str());
  const auto objects = input.child("Delete").children("Object");
  const size_t count = std::distance(objects.begin(), objects.end());
  if (count == 0 || count > kMaxKeysPerRequest) {
    return make_s3_error(400, "MalformedXML",
                         fmt::format("key_count={} is not in 1..{}", count, kMaxKeysPerRequest));
  }
  const bool is_quiet = input.child("Delete").child("Quiet").text().as_bool();
  pugi::xml_document output;
  const pugi::xml_node result = append_element(output, "DeleteResult");
  for (const pugi::xml_node object : objects) {
    RETURN_IF_ERROR(table.remove_object(request.bucket_prefix + object.child_value("Key")));
    if (!is_quiet) append_element(result, "Deleted", {{"Key", object.child_value("Key")}});
  }
  return make_xml_response(output);
}

Result<HttpServerResponse> complete_upload(ObjectTable& table, const std::string& key,
                                           const HttpServerRequest& request) {
  pugi::xml_document input;
  input.load_string(request.body.c_str());
  std::vector<uint32_t> numbers;
  for (const pugi::xml_node part : input.child("CompleteMultipartUpload").children("Part")) {
    numbers.push_back(part.child("PartNumber").text().as_uint());
  }
  if (numbers.empty() ||
      std::ranges::adjacent_find(numbers, std::greater_equal()) != numbers.end()) {
    return make_s3_error(400, "InvalidPartOrder", "the part numbers are absent or not ascending");
  }
  RETURN_IF_ERROR(table.finish_upload(key, request.query.at("uploadId"), numbers));
  RETURN_IF_ERROR(table.remove_object(make_upload_key(key, request.query.at("uploadId"))));
  return make_xml_response("CompleteMultipartUploadResult", {{"ETag", kEtag}});
}

Result<HttpServerResponse> dispatch_operation(ObjectTable& table, S3Request& request) {
  HttpServerRequest& http = request.http;
  const std::string key = request.bucket_prefix + request.key;
  const uint64_t body_bytes = http.body.size();
  if (const auto upload_id = http.query.find("uploadId"); upload_id != http.query.end()) {
    const Result<ObjectRange> upload =
        table.get_range(make_upload_key(key, upload_id->second), 0, 0);
    if (!upload && upload.error().code == ErrorCode::kNotFound) {
      return make_s3_error(404, "NoSuchUpload", upload_id->second);
    }
  }
  switch (request.operation) {
    case Operation::kGet:
      return get_object(table, key, http.get_header("range"));
    case Operation::kHead: {
      ASSIGN_OR_RETURN(const ObjectRange range, table.get_range(key, 0, 0));
      return HttpServerResponse{
          .headers = {{"Content-Length", std::to_string(range.object_byte_count)}}};
    }
    case Operation::kList:
      return list_objects(table, request);
    case Operation::kPut:
      RETURN_IF_ERROR(table.put_object(key, std::move(http.body), body_bytes));
      return HttpServerResponse{.headers = {{"ETag", kEtag}}};
    case Operation::kCopy:
      return copy_object(table, key, http.get_header(kCopySourceHeader));
    case Operation::kDelete:
      RETURN_IF_ERROR(table.remove_object(key));
      return HttpServerResponse{.status = 204};
    case Operation::kDeleteBatch:
      return delete_objects(table, request);
    case Operation::kCreateUpload: {
      std::random_device random;
      const std::string id = fmt::format("{:08x}{:08x}", random(), random());
      RETURN_IF_ERROR(table.put_object(make_upload_key(key, id), "", 0));
      return make_xml_response("InitiateMultipartUploadResult", {{"UploadId", id}});
    }
    case Operation::kPutPart: {
      const uint32_t number = parse_number<uint32_t>(http.query["partNumber"]).value_or(0);
      if (number == 0 || number > kMaxPartNumber) {
        return make_error(ErrorCode::kInvalidArgument, "partNumber is not in 1..{}",
                          kMaxPartNumber);
      }
      RETURN_IF_ERROR(table.put_part(key, http.query["uploadId"], number, std::move(http.body)));
      return HttpServerResponse{.headers = {{"ETag", kEtag}}};
    }
    case Operation::kCompleteUpload:
      return complete_upload(table, key, http);
    case Operation::kAbortUpload:
      RETURN_IF_ERROR(table.finish_upload(key, http.query["uploadId"], {}));
      RETURN_IF_ERROR(table.remove_object(make_upload_key(key, http.query["uploadId"])));
      return HttpServerResponse{.status = 204};
    case Operation::kListUploads:
      return list_uploads(table, request);
    case Operation::kUnsupported:
      break;
  }
  return make_s3_error(501, "NotImplemented", http.method + " " + http.target);
}

}  // namespace

S3Request::S3Request(HttpServerRequest request)
    : http(std::move(request)),
      bucket_prefix(http.segments.front() + "/"),
      key(join_segments(http, 1)),
      operation(find_operation(http, !key.empty())) {
  if (operation == Operation::kList || operation == Operation::kListUploads)
    key = http.query["prefix"];
}

HttpServerResponse run_operation(ObjectTable& table, S3Request request) {
  Result<HttpServerResponse> response = dispatch_operation(table, request);
  if (response) return std::move(*response);
  const std::string& message = response.error().message;
  switch (response.error().code) {
    case ErrorCode::kNotFound:
      return make_s3_error(404, "NoSuchKey", message);
    case ErrorCode::kInvalidArgument:
      return make_s3_error(400, "InvalidRequest", message);
    default:
      return make_s3_error(500, "InternalError", message);
  }
}

HttpServerResponse make_s3_error(unsigned status, const char* code, const std::string& message) {
  HttpServerResponse response = make_xml_response("Error", {{"Code", code}, {"Message", message}});
  response.status = status;
  return response;
}

}  // namespace pagestore::s3_model
