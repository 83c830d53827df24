// The files of a compute that the WAL does not record. They are part of the state of its log.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

constexpr size_t kMaxComputeFileBytes = kMiB;  // Of an encoded ComputeFiles.

struct ComputeFiles {
  struct File {
    std::string path;  // Relative to the data directory.
    std::string content;

    friend bool operator==(const File&, const File&) = default;
  };

  uint64_t version = 0;
  std::vector<File> files;
  std::optional<uint64_t> first_needed_index;  // The log releases no entry from here on.
};

// Leader only. Includes every save that was acknowledged before the request was sent.
struct GetComputeFilesRequest {
  static constexpr uint16_t kType = 421;
  using Response = ComputeFiles;

  DatabaseId database_id = DatabaseId::kNone;
};

// Leader only. Replaces the files unless their version is already as high, and succeeds when that
// is committed. Returns kFenced unless writer_epoch is the last.
struct SaveComputeFilesRequest {
  static constexpr uint16_t kType = 422;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t writer_epoch = 0;
  ComputeFiles files;
};

}  // namespace pagestore
