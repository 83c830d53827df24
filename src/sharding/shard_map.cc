#include "sharding/shard_map.h"

#include <algorithm>

namespace pagestore {
namespace {

ShardInfo& get_shard(ShardMap& map, ShardId id) {
  return map.shards[static_cast<uint32_t>(id) - 1];
}

// Returns the left child if split_id names a split.
const ShardInfo* find_split(const ShardMap& map, ShardId split_id) {
  const ShardInfo* left = map.find_shard(split_id);
  if (left == nullptr || left->parent_id == ShardId::kNone) return nullptr;
  return left->range.first == map.find_shard(left->parent_id)->range.first ? left : nullptr;
}

Status apply_step(ShardMap& map, const StageSplit& stage, Lsn /*end_lsn*/) {
  if (const ShardInfo* left = find_split(map, stage.split_id);
      left != nullptr && left->parent_id == stage.parent_id &&
      left->range.last + 1 == stage.cut_hash) {
    return {};
  }
  const ShardInfo* parent = map.find_shard(stage.parent_id);
  if (parent == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "shard_id={} does not exist", stage.parent_id);
  }
  const HashRange range = parent->range;
  if (stage.cut_hash <= range.first || stage.cut_hash > range.last) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cut_hash={:08x} does not divide shard_id={} with range={}", stage.cut_hash,
                      parent->id, range);
  }
  if (parent->state != ShardState::kActive) {
    return make_error(ErrorCode::kConflict, "shard_id={} is {}; only an active shard can split",
                      parent->id, parent->state);
  }
  if (map.find_left_child(parent->id) != nullptr) {
    return make_error(ErrorCode::kConflict, "shard_id={} is already splitting", parent->id);
  }
  if (stage.split_id != map.get_next_shard_id()) {
    return make_error(ErrorCode::kConflict, "split_id={} is not next_shard_id={}", stage.split_id,
                      map.get_next_shard_id());
  }
  const auto add_child = [&](HashRange child_range, const std::string& address) {
    map.shards.push_back({.id = map.get_next_shard_id(),
                          .parent_id = stage.parent_id,
                          .range = child_range,
                          .state = ShardState::kStaged,
                          .initial_address = address});
  };
  add_child({range.first, stage.cut_hash - 1}, stage.left_address);
  add_child({stage.cut_hash, range.last}, stage.right_address);
  ++map.version;
  return {};
}

Status decide_split(ShardMap& map, ShardId split_id, bool is_commit, Lsn end_lsn) {
  const ShardInfo* left = find_split(map, split_id);
  if (left == nullptr) {
    return make_error(ErrorCode::kConflict, "split_id={} has not been staged", split_id);
  }
  if (left->state != ShardState::kStaged) {
    if ((left->state != ShardState::kAborted) == is_commit) return {};
    return make_error(ErrorCode::kConflict, "split_id={} has already been {}", split_id,
                      is_commit ? "aborted" : "committed");
  }
  for (const ShardId child_id : {split_id, get_right_child_id(split_id)}) {
    ShardInfo& child = get_shard(map, child_id);
    child.state = is_commit ? ShardState::kActive : ShardState::kAborted;
    if (is_commit) child.start_lsn = end_lsn;
  }
  if (is_commit) {
    ShardInfo& parent = get_shard(map, left->parent_id);
    parent.state = ShardState::kSealed;
    parent.end_lsn = end_lsn;
  }
  ++map.version;
  return {};
}

Status apply_step(ShardMap& map, const CommitSplit& commit, Lsn end_lsn) {
  return decide_split(map, commit.split_id, /*is_commit=*/true, end_lsn);
}

Status apply_step(ShardMap& map, const AbortSplit& abort, Lsn end_lsn) {
  return decide_split(map, abort.split_id, /*is_commit=*/false, end_lsn);
}

}  // namespace

std::string to_string(ShardState state) {
  switch (state) {
    case ShardState::kStaged:
      return "staged";
    case ShardState::kActive:
      return "active";
    case ShardState::kSealed:
      return "sealed";
    case ShardState::kAborted:
      return "aborted";
  }
  return "unknown";
}

const ShardInfo* ShardMap::find_shard(ShardId id) const {
  const size_t index = static_cast<size_t>(id) - 1;
  return index < shards.size() ? &shards[index] : nullptr;
}

const ShardInfo* ShardMap::find_left_child(ShardId parent_id) const {
  const auto child = std::ranges::find_if(shards, [&](const ShardInfo& shard) {
    return shard.parent_id == parent_id && shard.state != ShardState::kAborted;
  });
  return child != shards.end() ? &*child : nullptr;
}

const ShardInfo* ShardMap::find_owner(const PageKey& key, Lsn lsn) const {
  if (stripe_size_pages == 0) return nullptr;
  const StripeHash hash = compute_stripe_hash(key, stripe_size_pages);
  for (const ShardInfo& shard : shards) {
    if (shard.range.contains(hash) && shard.owns_lsn(lsn)) return &shard;
  }
  return nullptr;
}

Result<ShardMap> make_initial_map(uint32_t shard_count, uint32_t stripe_size_pages) {
  if (shard_count == 0 || shard_count > kMaxInitialShardCount) {
    return make_error(ErrorCode::kInvalidArgument, "shard_count={} is not between 1 and {}",
                      shard_count, kMaxInitialShardCount);
  }
  if (stripe_size_pages == 0) {
    return make_error(ErrorCode::kInvalidArgument, "stripe_size_pages=0 is not at least 1");
  }
  const auto get_boundary = [&](uint64_t index) { return (index << 32) / shard_count; };
  ShardMap map{.version = 1, .stripe_size_pages = stripe_size_pages};
  for (uint32_t index = 0; index < shard_count; ++index) {
    map.shards.push_back({.id = map.get_next_shard_id(),
                          .range = {static_cast<StripeHash>(get_boundary(index)),
                                    static_cast<StripeHash>(get_boundary(index + 1) - 1)}});
  }
  return map;
}

Result<ShardMap> apply_map_change(ShardMap map, const MapChange& change, Lsn end_lsn) {
  RETURN_IF_ERROR(
      std::visit([&](const auto& step) { return apply_step(map, step, end_lsn); }, change));
  return map;
}

}  // namespace pagestore
