#include "object_store/s3_uploader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <endian.h>

#include <pugixml.hpp>

#include "base/log.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// The loop is held for the checksum of at most this much.
constexpr size_t kChecksumStepBytes = kMiB;
// Each part is billed as an upload, and so are the two requests around them.
constexpr uint64_t kPartBytes = 32 * kMiB;
constexpr uint64_t kMaxSingleUploadBytes = 2 * kPartBytes;
constexpr size_t kMaxConcurrentPartCount = 8;

std::string encode_crc(uint32_t crc) {
  const uint32_t big_endian_crc = htobe32(crc);
  return absl::Base64Escape({reinterpret_cast<const char*>(&big_endian_crc), sizeof(crc)});
}

// Also extends running_crc, unless that is null.
Task<Result<uint32_t>> compute_range_crc(File& file, uint64_t offset, uint64_t end,
                                         uint32_t* running_crc = nullptr) {
  uint32_t crc = 0;
  for (; offset < end; offset += kChecksumStepBytes) {
    CO_ASSIGN_OR_RETURN(const Buffer chunk,
                        co_await file.read(offset, std::min(kChecksumStepBytes, end - offset)));
    crc = compute_crc32c(chunk, crc);
    if (running_crc != nullptr) *running_crc = compute_crc32c(chunk, *running_crc);
  }
  co_return crc;
}

}  // namespace

Task<Result<HttpResponse>> S3Uploader::send_body(HttpRequest request, uint32_t crc,
                                                 uint64_t byte_count) {
  request.method = "PUT";
  request.headers = {"x-amz-checksum-crc32c: " + encode_crc(crc),
                     "Content-Type: application/octet-stream"};
  return client_.send_request(std::move(request), {IoClass::kFlush, byte_count});
}

Task<Status> S3Uploader::upload_buffer(std::string name, Buffer content) {
  uint32_t crc = 0;
  if (content.size() <= kChecksumStepBytes) {
    crc = compute_crc32c(content);
  } else {
    crc = co_await run_offloaded(runtime_, [content] { return compute_crc32c(content); });
  }
  const HttpRequest request{.url = address_.make_object_url(name),
                            .body = content,
                            .timeout = get_request_timeout(content.size())};
  CO_RETURN_IF_ERROR(co_await send_body(request, crc, content.size()));
  co_return {};
}

Task<Result<S3Uploader::Part>> S3Uploader::send_file_range(HttpRequest request, uint32_t crc) {
  const uint64_t byte_count = request.body_byte_count;
  request.timeout = kLargeRequestTimeout;
  CO_ASSIGN_OR_RETURN(const HttpResponse response,
                      co_await send_body(std::move(request), crc, byte_count));
  co_return Part{crc, get_header(response, "etag")};
}

Task<Status> S3Uploader::upload_file(std::string name, UploadSource source) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                      co_await runtime_.get_disk().open(source.path, {}));
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await file->get_size());
  std::string url = address_.make_object_url(name);
  if (byte_count > kMaxSingleUploadBytes) {
    co_return co_await upload_parts(std::move(url), std::move(source), *file, byte_count);
  }
  CO_ASSIGN_OR_RETURN(const uint32_t crc, co_await compute_range_crc(*file, 0, byte_count));
  CO_RETURN_IF_ERROR(check_source_crc(source, crc));
  CO_RETURN_IF_ERROR(co_await send_file_range(
      {.url = std::move(url), .body_path = source.path, .body_byte_count = byte_count}, crc));
  co_return {};
}

Task<Status> S3Uploader::upload_parts(std::string url, UploadSource source, File& file,
                                      uint64_t byte_count) {
  const HttpRequest creation{
      .method = "POST",
      .url = url + kCreateUploadQuery,
      .headers = {"x-amz-checksum-algorithm: CRC32C", "Content-Type: application/octet-stream"},
      .timeout = kSmallRequestTimeout};
  CO_ASSIGN_OR_RETURN(const HttpResponse response, co_await client_.send_request(creation));
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  const std::string upload_id = document.document_element().child_value("UploadId");
  if (upload_id.empty()) {
    co_return make_error(ErrorCode::kUnavailable, "POST {}: the response has no UploadId",
                         creation.url);
  }
  // Also after a cancellation.
  absl::Cleanup abort = [&] {
    std::ignore = start_task(runtime_, abort_tasks_, abort_upload(url, upload_id));
  };
  const std::string id_parameter = "uploadId=" + percent_encode(upload_id);
  std::vector<Part> parts((byte_count + kPartBytes - 1) / kPartBytes);
  uint32_t file_crc = 0;
  Semaphore crc_mutex(runtime_, 1);  // The parts take it in order.
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto upload_part = [&](size_t index) -> Task<Status> {
    const uint64_t offset = index * kPartBytes;
    const uint64_t end = std::min(offset + kPartBytes, byte_count);
    std::optional<Semaphore::Permit> lock(co_await crc_mutex.acquire());
    CO_ASSIGN_OR_RETURN(const uint32_t crc,
                        co_await compute_range_crc(file, offset, end, &file_crc));
    lock.reset();
    HttpRequest request{.url = fmt::format("{}?partNumber={}&{}", url, index + 1, id_parameter),
                        .body_path = source.path,
                        .body_offset = offset,
                        .body_byte_count = end - offset};
    co_return co_await store_result(send_file_range(std::move(request), crc), parts[index]);
  };
  CO_RETURN_IF_ERROR(
      co_await run_concurrently(runtime_, parts.size(), kMaxConcurrentPartCount, upload_part));
  CO_RETURN_IF_ERROR(check_source_crc(source, file_crc));
  pugi::xml_document completion;
  pugi::xml_node root = completion.append_child("CompleteMultipartUpload");
  for (size_t number = 0; const Part& part : parts) {
    pugi::xml_node node = root.append_child("Part");
    node.append_child("PartNumber").text() = ++number;
    node.append_child("ETag").text() = part.etag.c_str();
    node.append_child("ChecksumCRC32C").text() = encode_crc(part.crc).c_str();
  }
  CO_RETURN_IF_ERROR(co_await client_.send_request({.method = "POST",
                                                    .url = url + "?" + id_parameter,
                                                    .headers = {"Content-Type: application/xml"},
                                                    .body = serialize_xml(completion),
                                                    .timeout = kLargeRequestTimeout}));
  std::move(abort).Cancel();
  co_return {};
}

Task<Status> S3Uploader::abort_upload(std::string url, std::string upload_id) {
  const Result<HttpResponse> response =
      co_await client_.send_request({.method = "DELETE",
                                     .url = url + "?uploadId=" + percent_encode(upload_id),
                                     .timeout = kSmallRequestTimeout});
  // The uploader can have completed or aborted it meanwhile.
  if (response || response.error().code == ErrorCode::kNotFound) co_return {};
  co_return Failure(response.error());
}

// One page has 1,000 uploads, and each is the remainder of a crash.
Task<Status> S3Uploader::abort_listed_uploads(std::string prefix, std::string query) {
  CO_ASSIGN_OR_RETURN(const HttpResponse response,
                      co_await client_.send_request({.url = address_.make_bucket_url(query),
                                                     .timeout = kLargeRequestTimeout}));
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  for (const pugi::xml_node upload : document.document_element().children("Upload")) {
    const std::string key = upload.child_value("Key");
    if (!key.starts_with(address_.key_prefix + prefix)) continue;
    CO_RETURN_IF_ERROR(
        co_await abort_upload(address_.make_object_url(key.substr(address_.key_prefix.size())),
                              upload.child_value("UploadId")));
  }
  co_return {};
}

Task<Status> S3Uploader::abort_uploads(std::string prefix) {
  Status status = co_await abort_listed_uploads(
      prefix, "prefix=" + percent_encode(address_.key_prefix + prefix) + "&uploads=");
  // MinIO takes a prefix for a whole key. Without one, it lists the uploads since its last start.
  // A policy can restrict listings to the cluster's prefix.
  if (status) {
    status = co_await abort_listed_uploads(prefix, "prefix=&uploads=");
    co_return !status && is_s3_refusal(status.error()) ? Status() : status;
  }
  if (!is_s3_refusal(status.error())) co_return status;
  // The objects themselves must be removed under a policy that was written for an earlier release.
  log_warning("s3_upload_abort_refused", {{"prefix", prefix}, {"error", status.error().message}});
  co_return {};
}

}  // namespace pagestore
