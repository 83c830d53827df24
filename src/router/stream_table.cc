#include "router/stream_table.h"

namespace pagestore {
namespace {

constexpr Duration kCursorIdleInterval = 30s;

}  // namespace

void StreamTable::subscribe(const SubscribeRequest& request, const SideChannelPtr& channel,
                            LogHead head, uint64_t subscription_number) {
  Database& database = databases_[request.database_id];
  database.subscription_number = subscription_number;
  if (!database.streams) {
    database.streams = std::make_unique<DatabaseStreams>(StreamContext{
        loop_.get_side_scheduler(), StreamLog(loop_, source_, request.database_id, head), options_,
        catch_up_limits_, request.database_id, request.stripe_size_pages});
  }
  database.streams->subscribe(request, channel, senders_.add_channel(channel, *request.server_id),
                              std::move(head));
}

void StreamTable::update_streams(DatabaseId database_id,
                                 absl::FunctionRef<void(DatabaseStreams&)> update) {
  const auto entry = databases_.find(database_id);
  if (entry == databases_.end()) return;
  DatabaseStreams& streams = *entry->second.streams;
  update(streams);
  if (streams.is_unused()) {
    on_removal_(database_id, entry->second.subscription_number);
    databases_.erase(entry);
  } else if (streams.has_live_cursor()) {
    active_database_ids_.insert(database_id);
    if (release_task_.get_task_count() == 0) release_task_.spawn(release_idle_cursors());
  }
}

Task<> StreamTable::release_idle_cursors() {
  while (!active_database_ids_.empty()) {
    co_await sleep_for(loop_.get_side_scheduler(), kCursorIdleInterval);
    absl::erase_if(active_database_ids_, [this](DatabaseId database_id) {
      const auto entry = databases_.find(database_id);
      return entry == databases_.end() || entry->second.streams->release_idle_cursor();
    });
  }
}

}  // namespace pagestore
