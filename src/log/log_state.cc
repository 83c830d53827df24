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
  if (state.compute_files != previous.compute_files) *change.compute_files = *state.compute_files;
  return change;
}

LogState apply_state_change(const StateChange& change, const LogState& previous) {
  const std::optional<ComputeFiles>& files = *change.compute_files;
  return {change.tail, change.map ? std::make_shared<const ShardMap>(*change.map) : previous.map,
          change.voters ? std::make_shared<const Voters>(*change.voters) : previous.voters,
          files ? std::make_shared<const ComputeFiles>(*files) : previous.compute_files};
}

Result<ReplicaRecord> decode_replica_record(const Buffer& bytes) {
  const auto has_index_of = [&](const ReplicaRecord& record) {
    return !bytes.empty() && *bytes.data() == record.index();
  };
  const bool is_version_1 = has_index_of(EntryRecordV1{}) || has_index_of(CheckpointRecordV1{});
  const bool is_version_2 = has_index_of(EntryRecordV2{}) || has_index_of(CheckpointRecordV2{});
  if (!is_version_1 && !is_version_2) return decode_tagged<ReplicaRecord>(bytes);

  ByteReader reader(ByteSpan(bytes).subspan(1), SIZE_MAX, 2);
  LogTail prefix;
  if (is_version_2) {
    codec_internal::read_value(reader, bytes, prefix.pending_backup);
    codec_internal::read_value(reader, bytes, prefix.last_timed_record);
  }
  Bytes fields;
  append_encoded(fields, prefix.pending_backup, 2);
  append_encoded(fields, prefix.last_timed_record, 2);
  append_encoded(fields, prefix.backup_end_lsn);
  fields.append(reader.get_remaining());  // Empty if reader has failed, so decode fails too.
  const auto upgrade_tail = [&](LogTail& tail) {
    if (is_version_1) tail.pending_backup = postgres::infer_pending_backup(tail.cursor);
  };
  if (has_index_of(EntryRecordV1{}) || has_index_of(EntryRecordV2{})) {
    ASSIGN_OR_RETURN(EntryRecord entry, decode_tagged<EntryRecord>(std::move(fields)));
    upgrade_tail(entry.summary.change.tail);
    return entry;
  }
  ASSIGN_OR_RETURN(CheckpointRecord checkpoint, decode_tagged<CheckpointRecord>(std::move(fields)));
  upgrade_tail(checkpoint.base.tail);
  return checkpoint;
}

}  // namespace pagestore
