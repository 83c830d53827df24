#include "router/log_watches.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace pagestore {
namespace {

// Covers several reports of a shard. The pin of an active shard does not expire, because its server
// can be down; a sealed shard stops reporting after its last flush.
constexpr Duration kPinDuration = 10min;

}  // namespace

TailLength LogWatches::measure_tail(DatabaseId database_id, const LogPosition& position) const {
  const LogStatus* status = source_.find_status(database_id);
  if (status == nullptr) return TailLength::kUnknown;
  if (status->commit_position.index < position.index) return TailLength::kUnknown;
  const auto pinned = pinned_logs_.find(database_id);
  if (position.index < source_.get_trimmed_index(database_id) ||
      (pinned != pinned_logs_.end() && position.index < pinned->second.expiring_index)) {
    return TailLength::kExpiring;
  }
  const LogPosition end = status->commit_position;
  // The LSNs also cover archived entries, but say nothing before the log's first LSN.
  const uint64_t wal_bytes = position.lsn == Lsn{} ? 0 : end.lsn - position.lsn;
  const bool is_short = end.index - position.index <= limits_.max_entry_count &&
                        std::max(wal_bytes, source_.count_journal_bytes(
                                                database_id, position.index)) <= limits_.max_bytes;
  return is_short ? TailLength::kShort : TailLength::kLong;
}

TailLength LogWatches::add_watch(const WatchLogsRequest::Item& item, const RpcChannelPtr& channel) {
  if (item.shard_id == ShardId::kNone) {
    prepare_trim(item.database_id, item.position.index);
    return TailLength::kUnknown;
  }
  const TailLength length = measure_tail(item.database_id, item.position);
  if (length == TailLength::kUnknown) return length;
  if (length == TailLength::kLong || length == TailLength::kExpiring) {
    add_pin(item.database_id, item.shard_id, item.position.index,
            length == TailLength::kLong ? channel : nullptr);
    return length;
  }
  if (const auto pinned = pinned_logs_.find(item.database_id); pinned != pinned_logs_.end()) {
    pinned->second.pins.erase(item.shard_id);
    if (pinned->second.pins.empty()) pinned_logs_.erase(pinned);
  }
  std::vector<Watch>& watches = watches_[item.database_id];
  std::erase_if(watches, [&](const Watch& watch) {
    return watch.channel->is_closed() ||
           (watch.shard_id == item.shard_id && watch.channel == channel);
  });
  watches.push_back({item.shard_id, item.position, channel});
  return length;
}

void LogWatches::on_commit(DatabaseId database_id) {
  const auto entry = watches_.find(database_id);
  if (entry == watches_.end()) return;
  std::erase_if(entry->second, [&](const Watch& watch) {
    const TailLength length = measure_tail(database_id, watch.position);
    if (length != TailLength::kLong && length != TailLength::kExpiring) return false;
    add_pin(database_id, watch.shard_id, watch.position.index);
    watch.channel->notify(LongTailNotice{database_id, watch.shard_id});
    return true;
  });
  if (entry->second.empty()) watches_.erase(entry);
}

void LogWatches::add_pin(DatabaseId database_id, ShardId shard_id, uint64_t index,
                         RpcChannelPtr channel) {
  pinned_logs_[database_id].pins[shard_id] = {index, scheduler_.get_time() + kPinDuration,
                                              std::move(channel)};
}

bool LogWatches::has_unreported_shard(DatabaseId database_id, const ShardMap& map) const {
  absl::flat_hash_set<ShardId> watched_ids;
  if (const auto entry = watches_.find(database_id); entry != watches_.end()) {
    for (const Watch& watch : entry->second) watched_ids.insert(watch.shard_id);
  }
  const auto& pins = pinned_logs_.at(database_id).pins;
  return std::ranges::any_of(map.shards, [&](const ShardInfo& shard) {
    return shard.state == ShardState::kActive && !watched_ids.contains(shard.id) &&
           !pins.contains(shard.id);
  });
}

uint64_t LogWatches::find_short_tail_start(DatabaseId database_id, uint64_t commit_index) const {
  uint64_t index = commit_index - std::min(commit_index, limits_.max_entry_count);
  while (index < commit_index &&
         source_.count_journal_bytes(database_id, index) > limits_.max_bytes) {
    ++index;
  }
  return index;
}

uint64_t LogWatches::prepare_trim(DatabaseId database_id, uint64_t index) {
  uint64_t& expiring_index = pinned_logs_[database_id].expiring_index;
  expiring_index = std::max(expiring_index, index);
  on_commit(database_id);
  auto& pins = pinned_logs_.at(database_id).pins;
  const LogStatus* status = source_.find_status(database_id);
  std::erase_if(pins, [&](const auto& entry) {
    const ShardInfo* shard = status != nullptr ? status->map.find_shard(entry.first) : nullptr;
    const bool is_active = shard != nullptr && shard->state == ShardState::kActive;
    return !is_active && entry.second.expiry_time <= scheduler_.get_time();
  });
  uint64_t kept_index = index;
  for (auto& [shard_id, pin] : pins) {
    kept_index = std::min(kept_index, pin.index);
    if (pin.channel != nullptr && pin.index < index) {
      std::exchange(pin.channel, nullptr)->notify(LongTailNotice{database_id, shard_id});
    }
  }
  if (status != nullptr && source_.is_appointed(database_id) &&
      has_unreported_shard(database_id, status->map)) {
    return std::min(kept_index, find_short_tail_start(database_id, status->commit_position.index));
  }
  if (pins.empty()) pinned_logs_.erase(database_id);
  return kept_index;
}

}  // namespace pagestore
