#include "log/stored_log.h"

#include <ranges>

namespace pagestore {
namespace {

std::vector<LogPosition> list_epoch_ends(const Replica& replica) {
  const auto get_position = [&](uint64_t index) { return replica.get_state(index).tail.position; };
  std::vector<LogPosition> ends;
  for (uint64_t index = replica.get_base_index(); index <= replica.get_last_index();
       index = ends.back().index + 1) {
    const uint64_t epoch = get_position(index).epoch;
    const auto indexes = std::views::iota(index, replica.get_last_index() + 1);
    const auto end = std::ranges::partition_point(
        indexes, [&](uint64_t later_index) { return get_position(later_index).epoch == epoch; });
    ends.push_back(get_position(*std::ranges::prev(end)));
  }
  return ends;
}

}  // namespace

StoredLog make_stored_log(const Replica& replica) {
  const LogState& state = replica.get_last_state();
  const std::shared_ptr<const ShardMap>& committed_map = replica.get_committed_state().map;
  return {.database_id = replica.get_database_id(),
          .last_position = state.tail.position,
          .first_index = state.tail.first_index,
          .writer_epoch = state.tail.writer_epoch,
          .voters = *state.voters,
          .map = state.map ? *state.map : ShardMap{},
          .committed_map_version = committed_map ? committed_map->version : 0,
          .is_incomplete = replica.is_incomplete(),
          .base_index = replica.get_base_index(),
          .epoch_ends = list_epoch_ends(replica)};
}

}  // namespace pagestore
