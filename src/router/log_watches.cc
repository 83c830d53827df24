#include "router/log_watches.h"

#include <algorithm>

namespace pagestore {

TailLength LogWatches::measure_tail(DatabaseId database_id, const LogPosition& position) const {
  const LogStatus* status = source_.find_status(database_id);
  if (status == nullptr) return TailLength::kUnknown;
  if (status->commit_position.index < position.index) return TailLength::kUnknown;
  if (position.index < source_.get_trimmed_index(database_id)) return TailLength::kExpiring;
  const LogPosition end = status->commit_position;
  // The LSNs also cover archived entries, but say nothing before the log's first LSN.
  const uint64_t wal_bytes = position.lsn == Lsn{} ? 0 : end.lsn - position.lsn;
  const bool is_short = end.index - position.index <= limits_.max_entry_count &&
                        std::max(wal_bytes, source_.count_journal_bytes(
                                                database_id, position.index)) <= limits_.max_bytes;
  return is_short ? TailLength::kShort : TailLength::kLong;
}

TailLength LogWatches::add_watch(const WatchLogsRequest::Item& item, const RpcChannelPtr& channel) {
  // A follower of version 8 reports its trims like this.
  if (item.shard_id == ShardId::kNone) return TailLength::kUnknown;
  const TailLength length = measure_tail(item.database_id, item.position);
  if (length != TailLength::kShort) return length;
  std::vector<Watch>& watches = watches_[item.database_id];
  std::erase_if(watches, [&](const Watch& watch) {
    return watch.channel->is_closed() ||
           (watch.shard_id == item.shard_id && watch.channel == channel);
  });
  watches.push_back({item.shard_id, item.position, channel});
  return length;
}

void LogWatches::check_tails(DatabaseId database_id) {
  const auto entry = watches_.find(database_id);
  if (entry == watches_.end()) return;
  std::erase_if(entry->second, [&](const Watch& watch) {
    const TailLength length = measure_tail(database_id, watch.position);
    if (length != TailLength::kLong && length != TailLength::kExpiring) return false;
    watch.channel->notify(LongTailNotice{database_id, watch.shard_id});
    return true;
  });
  if (entry->second.empty()) watches_.erase(entry);
}

}  // namespace pagestore
