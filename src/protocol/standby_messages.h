// The requests with which a standby compute replaces a writer. All go to the log's leader, and need
// version 9.
#pragma once

#include "protocol/log_messages.h"

namespace pagestore {

constexpr uint32_t kFirstVersionWithStandbys = 9;
constexpr Duration kWriterWatchInterval = 100ms;

// Is answered only by a leader that has a majority.
struct WatchWriterRequest {
  static constexpr uint16_t kType = 425;
  struct Response {
    uint64_t writer_epoch = 0;
    bool is_vacant = false;  // A TakeOverRequest for writer_epoch would succeed now.
  };

  DatabaseId database_id = DatabaseId::kNone;
};

// Like OpenWriterRequest, but opens a writer only if the one with replaced_epoch has reported its
// server's exit, or if its lease has expired.
struct TakeOverRequest {
  static constexpr uint16_t kType = 426;
  using Response = OpenWriterRequest::Response;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t replaced_epoch = 0;
};

// The pages that a writer has cached in one range of keys. It is only a hint.
struct CachedPageList {
  static constexpr size_t kMaxRunCount = 4096;
  static constexpr size_t kMaxPageCount = 16384;
  struct Run {
    PageKey first_key;
    uint32_t page_count = 0;
  };

  uint64_t id = 0;  // Differs from that of the previous list.
  PageKey first_key;
  std::optional<PageKey> next_key;  // Where the next list starts; absent in the last.
  std::vector<Run> runs;            // In ascending order.
};

// The leader keeps only the last list, in memory.
struct ShareCachedPagesRequest {
  static constexpr uint16_t kType = 427;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  CachedPageList list;
};

// Returns the last list, unless it has known_id.
struct GetCachedPagesRequest {
  static constexpr uint16_t kType = 428;
  struct Response {
    std::optional<CachedPageList> list;
  };

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t known_id = 0;
};

}  // namespace pagestore
