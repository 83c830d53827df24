#include "log/journal/journal_replay.h"

namespace pagestore {

void JournalReplay::PartialLog::set_end(const LogPosition& position, size_t damage_count) {
  entries.erase_after(position.index);
  last_position = position;
  preceding_damage_count = damage_count;
}

Status JournalReplay::on_record(const JournalRecord& record, bool is_payload_suspect) {
  ASSIGN_OR_RETURN(ReplicaRecord decoded, decode_replica_record(record.metadata));
  const DatabaseId database_id{record.key};
  if (auto* entry = std::get_if<EntryRecord>(&decoded)) {
    PartialLog& log = logs_[database_id];
    const LogPosition position = entry->summary.get_position();
    if (!entry->is_copy) log.set_end(position, damage_count_);
    log.entries.insert_entry({std::move(*entry), record.location, is_payload_suspect});
  } else if (auto* checkpoint = std::get_if<CheckpointRecord>(&decoded)) {
    PartialLog& log = logs_[database_id];
    log.set_end(checkpoint->last_position, damage_count_);
    log.base = std::move(checkpoint->base);
    log.entries.erase_through(log.base.tail.position.index);
    log.is_incomplete = checkpoint->is_incomplete;
    log.checkpoint_segment = record.location.front().segment_sequence;
  } else {
    logs_.erase(database_id);
    deleted_ids_.insert(database_id);
  }
  return {};
}

std::optional<std::pair<DatabaseId, RecoveredLog>> JournalReplay::take_log() {
  if (logs_.empty()) return std::nullopt;
  auto node = logs_.extract(logs_.begin());
  PartialLog& partial = node.mapped();
  RecoveredLog log{.base = std::move(partial.base),
                   .entries = std::move(partial.entries),
                   .checkpoint_segment = partial.checkpoint_segment};
  LogPosition position = log.base.tail.position;
  while (const auto entry = log.entries.find_entry(position.index + 1)) {
    if (entry->record.summary.previous_epoch != position.epoch) break;
    position = entry->record.summary.get_position();
    if (entry->is_payload_suspect) log.suspect_positions.push_back(position);
  }
  log.last_index = position.index;
  log.is_incomplete = partial.is_incomplete || position != partial.last_position ||
                      partial.preceding_damage_count < damage_count_;
  return std::pair(node.key(), std::move(log));
}

}  // namespace pagestore
