#pragma once

#include "net/rpc.h"
#include "protocol/log_messages.h"
#include "protocol/route.h"

namespace pagestore {

// To a log worker, or to the controller, which asks every log worker.
struct GetWriterStatusRequest {
  static constexpr uint16_t kType = 130;
  struct Response {
    // A connection that has carried a request of a writer of the database is still open.
    bool is_connected = false;
  };

  DatabaseId database_id = DatabaseId::kNone;
};

constexpr Duration kWriterAnnouncementInterval = 250ms;

// To the leader. Marks the connection as a writer's, and changes nothing in the log.
struct AnnounceWriterRequest {
  static constexpr uint16_t kType = 131;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
};

// Like OpenWriterRequest. The same entry marks the writer as open, which later leaders inherit. The
// mark ends when the writer reports its close, its last connection closes, or another writer opens.
struct OpenMarkedWriterRequest {
  static constexpr uint16_t kType = 133;
  using Response = OpenWriterRequest::Response;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t replaced_epoch = 0;
};

// Like AnnounceWriterRequest, from a writer of OpenMarkedWriterRequest.
struct AnnounceMarkedWriterRequest {
  static constexpr uint16_t kType = 134;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t writer_epoch = 0;
};

// To the leader. Answered when the log's committed state has no mark of that writer.
struct CloseMarkedWriterRequest {
  static constexpr uint16_t kType = 135;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t writer_epoch = 0;
};

// Like AnnounceWriterRequest, from a follower whose source has sent a record that the log lacks.
// The leader keeps the order in which such followers started, in memory.
struct AnnounceFollowerRequest {
  static constexpr uint16_t kType = 132;
  struct Response {
    bool has_successor = false;  // One that started later has announced itself.
  };

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t follower_id = 0;  // Random.
  uint64_t uptime_ms = 0;
};

// Like AnnounceWriterRequest, from a compute whose PostgreSQL server may be running.
struct AnnounceComputeRequest {
  static constexpr uint16_t kType = 139;
  struct Response {
    uint64_t active_writer_epoch = 0;  // As in WalPosition.
    // These two are from the leader's memory of open connections with recent requests.
    bool has_other_writer = false;        // One that is not a compute, such as a follower.
    bool has_predecessor = false;         // A compute with a lower writer epoch; any for epoch 0.
    bool exceeds_size_limit = false;      // As in the leader's route.
    Since<8, uint64_t> exited_server_id;  // The last that a request has reported, or 0.
    Since<9, bool> has_standby;           // One has sent a WatchWriterRequest recently.
    // For at least this long, no request has arrived that confirms a writer with a lower epoch.
    Since<9, uint64_t> predecessor_silence_ms;
  };

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t writer_epoch = 0;  // 0 before the compute has opened a writer.
  // Of the sender's compute::ServerRecord, once all processes of that server have exited; else 0.
  Since<8, uint64_t> exited_server_id;
};

}  // namespace pagestore
