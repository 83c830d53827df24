// The S3 operations on a table, without delays. Signatures and checksums are not checked.
#pragma once

#include "http/http_message.h"
#include "tools/s3_model/object_table.h"

namespace pagestore::s3_model {

enum class Operation : uint8_t {
  kGet,
  kHead,
  kList,
  kPut,
  kCopy,
  kDelete,
  kDeleteBatch,
  kCreateUpload,
  kPutPart,
  kCompleteUpload,
  kAbortUpload,
  kListUploads,
  kUnsupported,
};
constexpr std::array<std::string_view, 13> kOperationNames{
    "get",          "head",         "list",          "put",      "copy",
    "delete",       "delete_batch", "create_upload", "put_part", "complete_upload",
    "abort_upload", "list_uploads", "unsupported"};

struct S3Request {
  explicit S3Request(HttpServerRequest request);

  HttpServerRequest http;
  std::string bucket_prefix;  // BUCKET/
  std::string key;            // Without the bucket; the prefix of a listing.
  Operation operation;
};

[[nodiscard]] HttpServerResponse run_operation(ObjectTable& table, S3Request request);
[[nodiscard]] HttpServerResponse make_s3_error(unsigned status, const char* code,
                                               const std::string& message);

}  // namespace pagestore::s3_model
