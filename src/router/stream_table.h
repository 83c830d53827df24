#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "router/database_streams.h"

namespace pagestore {

// The streams of all log replicas of one worker. Its methods run on the stream loop.
class StreamTable {
 public:
  // Is told the number of the last subscription of a database that has no subscriber any more.
  using RemovalHandler = absl::AnyInvocable<void(DatabaseId, uint64_t subscription_number)>;

  // The first three arguments outlive the table.
  StreamTable(SideLoop& loop, LogSource& source, const StreamOptions& options,
              RemovalHandler on_removal)
      : loop_(loop), source_(source), options_(options), on_removal_(std::move(on_removal)) {}

  // request.position is at or below the commit position of head.
  void subscribe(const SubscribeRequest& request, const SideChannelPtr& channel, LogHead head,
                 uint64_t subscription_number);
  // Calls update if the database has subscribers.
  void update_streams(DatabaseId database_id, absl::FunctionRef<void(DatabaseStreams&)> update);
  [[nodiscard]] LiveSenderTable& get_senders() { return senders_; }

 private:
  struct Database {
    std::unique_ptr<DatabaseStreams> streams;
    uint64_t subscription_number = 0;
  };

  Task<> release_idle_cursors();

  SideLoop& loop_;
  LogSource& source_;
  const StreamOptions& options_;
  RemovalHandler on_removal_;
  CatchUpLimits catch_up_limits_{loop_.get_side_scheduler(), options_};
  LiveSenderTable senders_{loop_.get_side_scheduler()};
  absl::btree_map<DatabaseId, Database> databases_;
  absl::btree_set<DatabaseId> active_database_ids_;  // Those that may have a live cursor.
  TaskGroup release_task_;
};

}  // namespace pagestore
