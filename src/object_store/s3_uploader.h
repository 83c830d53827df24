// The requests that carry the content of an upload.
#pragma once

#include "object_store/object_store.h"
#include "object_store/s3_client.h"

namespace pagestore {

// Sends a CRC-32C with each body. The server refuses a body that differs, which is then sent again.
class S3Uploader {
 public:
  S3Uploader(Runtime& runtime, S3Client& client, const S3Address& address)
      : runtime_(runtime), client_(client), address_(address) {}

  Task<Status> upload_buffer(std::string name, Buffer content);
  // A large file goes in concurrent parts, since one connection carries only about 90 MB/s.
  Task<Status> upload_file(std::string name, UploadSource source);
  // Removes the parts that interrupted uploads have left under prefix.
  Task<Status> abort_uploads(std::string prefix);

 private:
  struct Part {
    uint32_t crc = 0;
    std::string etag;
  };

  Task<Result<HttpResponse>> send_body(HttpRequest request, uint32_t crc, uint64_t byte_count);
  // request has a body_path and its range.
  Task<Result<Part>> send_file_range(HttpRequest request, uint32_t crc);
  Task<Status> upload_parts(std::string url, UploadSource source, File& file, uint64_t byte_count);
  Task<Status> abort_listed_uploads(std::string prefix, std::string query);
  Task<Status> abort_upload(std::string url, std::string upload_id);

  Runtime& runtime_;
  S3Client& client_;
  const S3Address& address_;
  TaskGroup abort_tasks_;
};

}  // namespace pagestore
