#include "log/archive/epoch_starts.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "log/replica.h"

namespace pagestore {
namespace {

std::string make_epoch_prefix(DatabaseId database_id) {
  return fmt::format("databases/{}/epochs/", database_id);
}

std::string make_epoch_start_name(DatabaseId database_id, const LogPosition& position) {
  return fmt::format("{}{:016x}-{:016x}", make_epoch_prefix(database_id), position.epoch,
                     position.index);
}

}  // namespace

std::vector<LogPosition> list_idle_epoch_starts(const Replica& replica) {
  const std::vector<LogOutline::EpochEnd> ends = replica.make_outline().epochs;
  const Lsn last_lsn = replica.get_last_state().tail.position.lsn;
  std::vector<LogPosition> starts;
  for (size_t index = 1; index < ends.size(); ++index) {
    const LogPosition previous_end = replica.get_state(ends[index].last_index).tail.position;
    if (previous_end.epoch == 0 || previous_end.lsn != last_lsn) break;
    starts.push_back({ends[index - 1].epoch, previous_end.index + 1});
  }
  return starts;
}

Task<Status> store_epoch_start(ObjectStore& object_store, DatabaseId database_id,
                               LogPosition position) {
  return object_store.put(make_epoch_start_name(database_id, position), Buffer());
}

Task<Result<EpochStarts>> EpochStarts::load_starts(ObjectStore& object_store,
                                                   DatabaseId database_id) {
  const std::string prefix = make_epoch_prefix(database_id);
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(prefix));
  EpochStarts result;
  result.database_id_ = database_id;
  for (const ObjectInfo& object : objects) {
    const std::vector<std::string> parts = absl::StrSplit(object.name.substr(prefix.size()), '-');
    LogPosition start;
    if (parts.size() == 2 && absl::SimpleHexAtoi(parts[0], &start.epoch) &&
        absl::SimpleHexAtoi(parts[1], &start.index)) {
      result.starts_.push_back(start);
    }
  }
  co_return result;
}

Status EpochStarts::check_position(const LogPosition& position) const {
  // The position at which a branch starts has no epoch.
  if (position.epoch == 0) return {};
  for (const LogPosition& start : starts_) {
    if (start.epoch <= position.epoch || start.index > position.index) continue;
    return make_error(ErrorCode::kCorruption,
                      "position={} belongs to a history that a revert of the log's disks has "
                      "abandoned, as object={} shows",
                      position, make_epoch_start_name(database_id_, start));
  }
  return {};
}

}  // namespace pagestore
