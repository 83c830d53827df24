#include "log/log_state.h"

#include <algorithm>

#include "base/codec.h"
#include "postgres/backup_recovery.h"

namespace pagestore {

bool is_same_member(const LogMember& left, const LogMember& right) {
  return left.location.worker_index == right.location.worker_index &&
         left.location.node_name == right.location.node_name && left.disk_uuid == right.disk_uuid;
}

const LogMember* find_member(const std::vector<LogMember>& members, const LogMember& member) {
  const auto match = std::ranges::find_if(
      members, [&](const LogMember& candidate) { return is_same_member(candidate, member); });
  return match != members.end() ? &*match : nullptr;
}

bool is_listed(const LogPlacement& placement, const LogMember& member) {
  return find_member(placement.members, member) != nullptr ||
         find_member(placement.leaving_members, member) != nullptr;
}

bool has_same_members(const Voters& left, const Voters& right) {
  return std::ranges::is_permutation(left, right, is_same_member);
}

StateChange make_state_change(const LogState& state, const LogState& previous) {
  StateChange change{state.tail};
  if (state.map != previous.map) change.map = *state.map;
  if (state.voters != previous.voters) change.voters = *state.voters;
  return change;
}

LogState apply_state_change(const StateChange& change, const LogState& previous) {
  return {change.tail, change.map ? std::make_shared<const ShardMap>(*change.map) : previous.map,
          change.voters ? std::make_shared<const Voters>(*change.voters) : previous.voters};
}

Result<ReplicaRecord> decode_replica_record(const Buffer& bytes) {
  const auto has_index_of = [&](const ReplicaRecord& record) {
    return !bytes.empty() && *bytes.data() == record.index();
  };
  const bool is_old_entry = has_index_of(EntryRecordV1{});
  if (!is_old_entry && !has_index_of(CheckpointRecordV1{})) return decode<ReplicaRecord>(bytes);
  Bytes fields;
  append_encoded(fields, LogTail{}.pending_backup);
  append_encoded(fields, LogTail{}.last_timed_record);
  append_encoded(fields, LogTail{}.backup_end_lsn);
  fields.append(ByteSpan(bytes).subspan(1));
  if (is_old_entry) {
    ASSIGN_OR_RETURN(EntryRecord entry, decode<EntryRecord>(std::move(fields)));
    LogTail& tail = entry.summary.change.tail;
    tail.pending_backup = postgres::infer_pending_backup(tail.cursor);
    return entry;
  }
  ASSIGN_OR_RETURN(CheckpointRecord checkpoint, decode<CheckpointRecord>(std::move(fields)));
  LogTail& tail = checkpoint.base.tail;
  tail.pending_backup = postgres::infer_pending_backup(tail.cursor);
  return checkpoint;
}

}  // namespace pagestore
