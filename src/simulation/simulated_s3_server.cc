#include "simulation/simulated_s3_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <pugixml.hpp>

#include "object_store/s3_messages.h"

namespace pagestore {
namespace {

using Objects = std::map<std::string, Buffer>;
using Query = std::map<std::string, std::string>;

constexpr int kOk = 200;
constexpr size_t kMaxPageKeyCount = 1000;

HttpResponse make_response(int status_code, std::string_view body = "") {
  return {status_code, Buffer::copy_from(to_bytes(body))};
}

std::optional<std::string> find_header(const HttpRequest& request, std::string_view prefix) {
  for (const std::string& header : request.headers) {
    if (header.starts_with(prefix)) return header.substr(prefix.size());
  }
  return std::nullopt;
}

// Keys have no other character that is encoded.
Query parse_query(const std::string& text) {
  const std::string decoded = absl::StrReplaceAll(text, {{"%2F", "/"}});
  return absl::StrSplit(decoded, absl::ByAnyChar("&="));
}

HttpResponse list_objects(const Objects& objects, Query query) {
  const std::string& prefix = query["prefix"];
  const std::string start_key = std::max(query["continuation-token"], query["start-after"]);
  auto object = start_key < prefix ? objects.lower_bound(prefix) : objects.upper_bound(start_key);
  std::string body = "<ListBucketResult>";
  for (size_t count = 0; object != objects.end() && object->first.starts_with(prefix); ++object) {
    if (count++ == kMaxPageKeyCount) {
      body += fmt::format(
          "<IsTruncated>true</IsTruncated><NextContinuationToken>{}</NextContinuationToken>",
          std::prev(object)->first);
      break;
    }
    body += fmt::format("<Contents><Key>{}</Key><Size>{}</Size></Contents>", object->first,
                        object->second.size());
  }
  return make_response(kOk, body + "</ListBucketResult>");
}

HttpResponse remove_objects(Objects& objects, const Buffer& body) {
  pugi::xml_document document;
  CHECK(document.load_buffer(body.data(), body.size()));
  for (const pugi::xml_node object : document.child("Delete").children("Object")) {
    objects.erase(object.child_value("Key"));
  }
  return make_response(kOk, "<DeleteResult/>");
}

HttpResponse read_range(const Buffer& content, const std::string& range) {
  const std::pair<std::string, std::string> offsets = absl::StrSplit(range, '-');
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  CHECK(absl::SimpleAtoi(offsets.first, &first_offset) &&
        absl::SimpleAtoi(offsets.second, &last_offset));
  if (first_offset >= content.size()) return make_response(kRangeNotSatisfiable);
  return {
      kPartialContent,
      content.get_slice(first_offset, std::min(last_offset + 1, content.size()) - first_offset)};
}

}  // namespace

bool is_s3_write_or_listing(const HttpRequest& request) {
  return request.method == "PUT" || request.method == "POST" ||
         request.url.find("list-type=") != std::string::npos;
}

HttpResponse execute_s3_request(Objects& objects, const HttpRequest& request) {
  const std::string target = request.url.substr(std::string_view(kSimulatedBucketUrl).size());
  CHECK(!target.ends_with(kCreateUploadQuery), "url={}", request.url);
  if (target.ends_with("&uploads=")) return make_response(kOk, "<ListMultipartUploadsResult/>");
  if (request.method == "POST") return remove_objects(objects, request.body);
  if (target.starts_with('?')) return list_objects(objects, parse_query(target.substr(1)));
  const std::string key = target.substr(1);
  const auto source = find_header(request, std::string(kCopySourceHeader) + "/pages/");
  if (request.method == "DELETE") {
    objects.erase(key);
    return make_response(kOk);
  }
  if (request.method == "PUT" && !source) {
    objects[key] = request.body;
    return make_response(kOk);
  }
  const auto object = objects.find(source.value_or(key));
  if (object == objects.end()) {
    return make_response(kNotFound, "<Error><Code>NoSuchKey</Code></Error>");
  }
  if (source) {
    objects[key] = object->second;
    return make_response(kOk, "<CopyObjectResult></CopyObjectResult>");
  }
  const auto range = find_header(request, "Range: bytes=");
  return range ? read_range(object->second, *range) : HttpResponse{kOk, object->second};
}

}  // namespace pagestore
