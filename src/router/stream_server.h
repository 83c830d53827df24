#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>

#include "log/log_source.h"
#include "net/rpc_handlers.h"
#include "router/database_streams.h"

namespace pagestore {

// Answers protocol/stream_messages.h for the log replicas of one worker. Destroy it before source,
// and do not let source call it afterwards.
class StreamServer : public LogObserver {
 public:
  StreamServer(Scheduler& scheduler, RpcEndpoint& endpoint, LogSource& source,
               StreamOptions options = {});

  void on_append(DatabaseId database_id, const LogEntryPtr& entry) override;
  void on_unretained_append(DatabaseId database_id, const LogEntry& entry) override;
  void on_commit(DatabaseId database_id, const std::vector<LogEntryPtr>& entries) override;
  void on_trim(DatabaseId database_id) override { watches_.check_tails(database_id); }
  bool needs_entries(DatabaseId database_id) override;
  void on_remove(DatabaseId database_id) override;

 private:
  Task<Result<SubscribeRequest::Response>> subscribe(SubscribeRequest request,
                                                     RpcChannelPtr channel);
  Task<Result<WatchLogsRequest::Response>> watch_logs(WatchLogsRequest request,
                                                      RpcChannelPtr channel);
  Task<Result<uint64_t>> get_commit_index(ProbeStreamRequest request, RpcChannelPtr channel);
  // The database's streams and credits then forget channel when it closes.
  void attach_channel(DatabaseId database_id, const RpcChannelPtr& channel);
  Task<> wait_for_delegated_commit(DatabaseId database_id, uint64_t index);
  Task<> remove_channel_on_close(RpcChannelPtr channel);
  Task<> release_idle_cursors();
  [[nodiscard]] DatabaseStreams* find_streams(DatabaseId database_id);

  Scheduler& scheduler_;
  RpcHandlers handlers_;
  LogSource& source_;
  const StreamOptions options_;
  CatchUpLimits catch_up_limits_{scheduler_, options_};
  absl::btree_map<DatabaseId, std::unique_ptr<DatabaseStreams>> databases_;
  absl::btree_map<uint64_t, absl::btree_set<DatabaseId>> database_ids_by_channel_;
  absl::btree_set<DatabaseId> active_database_ids_;  // Those that may have a live cursor.
  LogWatches watches_{source_, options_.tail_limits};
  TaskGroup release_task_;
  TaskGroup tasks_;
};

}  // namespace pagestore
