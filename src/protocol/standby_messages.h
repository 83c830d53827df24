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

}  // namespace pagestore
