#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>

#include "log/log_source.h"
#include "net/rpc_handlers.h"
#include "protocol/shared_stream_messages.h"
#include "router/stream_table.h"

namespace pagestore {

// Answers protocol/stream_messages.h for the log replicas of one worker. It runs on the worker's
// commit loop, and only posts events to the stream loop, which routes the entries and owns the
// subscribers' connections. See journal/stream-loop.md.
//
// Destroy it before source, and do not let source call it afterwards. That stops stream_loop.
class StreamServer : public LogObserver {
 public:
  StreamServer(Scheduler& scheduler, SideLoop& stream_loop, RpcEndpoint& endpoint,
               LogSource& source, StreamOptions options = {});
  ~StreamServer() override { stream_loop_.stop(); }

  void on_append(DatabaseId database_id, const LogEntryPtr& entry) override;
  void on_unretained_append(DatabaseId database_id, const LogEntry& entry) override;
  void on_commit(DatabaseId database_id, const std::vector<LogEntryPtr>& entries) override;
  void on_trim(DatabaseId database_id) override { watches_.check_tails(database_id); }
  bool needs_entries(DatabaseId database_id) override;
  void on_remove(DatabaseId database_id) override;

 private:
  Task<Result<SubscribeRequest::Response>> subscribe(SubscribeRequest request,
                                                     RpcChannelPtr channel);
  void unsubscribe(const Unsubscribe& request, const RpcChannelPtr& channel);
  void apply_progress(const StreamProgress& report, const RpcChannelPtr& channel);
  void set_shared_state(const SharedStreamState& state, const RpcChannelPtr& channel);
  Task<Result<WatchLogsRequest::Response>> watch_logs(WatchLogsRequest request,
                                                      RpcChannelPtr channel);
  Task<Result<uint64_t>> get_commit_index(ProbeStreamRequest request, RpcChannelPtr channel);
  // Returns the databases whose streams and credits are to forget channel when it closes.
  absl::btree_set<DatabaseId>& attach_channel(const RpcChannelPtr& channel);
  Task<> wait_for_delegated_commit(DatabaseId database_id, uint64_t index);
  Task<> remove_channel_on_close(RpcChannelPtr channel);

  // Runs update on the stream loop if the database has subscribers. update holds entry_bytes.
  template <typename Update>
  void post_update(DatabaseId database_id, Update update, size_t entry_bytes = 0);
  void post_commit(DatabaseId database_id, std::vector<LogEntryPtr> entries);
  // Returns false if the database has no subscribers, or if the stream loop is so far behind that
  // it is to skip the event. Its subscribers then catch up once it has handled its backlog.
  [[nodiscard]] bool accept_event(DatabaseId database_id);
  void resume_skipped_databases();
  void forget_database(DatabaseId database_id, uint64_t subscription_number);
  [[nodiscard]] LogHead get_head(DatabaseId database_id) const;

  Scheduler& scheduler_;
  SideLoop& stream_loop_;
  RpcHandlers handlers_;
  LogSource& source_;
  const StreamOptions options_;
  ChannelMover channels_{scheduler_, stream_loop_};
  StreamTable table_;                      // Of the stream loop.
  std::atomic<size_t> backlog_bytes_ = 0;  // Posted, and not handled yet.

  uint64_t last_subscription_number_ = 0;
  // The last subscription of each database that is in table_, or on its way there.
  absl::flat_hash_map<DatabaseId, uint64_t> subscription_numbers_;
  absl::btree_set<DatabaseId> skipped_database_ids_;
  absl::btree_map<uint64_t, absl::btree_set<DatabaseId>> database_ids_by_channel_;
  LogWatches watches_{source_, options_.tail_limits};
  TaskGroup tasks_;
};

}  // namespace pagestore
