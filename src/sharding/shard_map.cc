#include "sharding/shard_map.h"

#include <algorithm>
#include <ranges>

#include "base/fork_guard.h"

namespace pagestore {
namespace {

ShardInfo& get_shard(ShardMap& map, ShardId id) {
  return const_cast<ShardInfo&>(*map.find_shard(id));
}

// Returns the shard if it can take part in a new split or merge.
Result<const ShardInfo*> find_stable_shard(const ShardMap& map, ShardId id, const char* verb) {
  const ShardInfo* shard = map.find_shard(id);
  if (shard == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "shard_id={} does not exist", id);
  }
  if (shard->state != ShardState::kActive) {
    return make_error(ErrorCode::kConflict, "shard_id={} is {}; only an active shard can {}", id,
                      shard->state, verb);
  }
  for (const ShardInfo& other : map.shards) {
    if (other.state != ShardState::kStaged || !other.range.contains(shard->range.first)) continue;
    return make_error(ErrorCode::kConflict, "shard_id={} is already {}", id,
                      map.is_merged(other) ? "merging" : "splitting");
  }
  return shard;
}

// The shards before and after one split or merge.
struct Family {
  std::vector<ShardId> parent_ids;
  std::vector<ShardId> child_ids;
};

// child is a merged shard or a left child, whose parents have not been retired.
Family get_family(const ShardMap& map, const ShardInfo& child) {
  if (map.is_merged(child))
    return {{child.parent_id, map.find_right_parent(child)->id}, {child.id}};
  return {{child.parent_id}, {child.id, get_right_child_id(child.id)}};
}

void set_child_state(ShardMap& map, const Family& family, ShardState state, Lsn cutover_lsn) {
  const bool is_commit = state == ShardState::kActive;
  for (const ShardId id : family.child_ids) {
    get_shard(map, id).state = state;
    get_shard(map, id).start_lsn = is_commit ? cutover_lsn : Lsn{};
  }
  for (const ShardId id : family.parent_ids) {
    get_shard(map, id).state = is_commit ? ShardState::kSealed : ShardState::kActive;
    get_shard(map, id).end_lsn = is_commit ? cutover_lsn : kMaxLsn;
  }
}

// Returns the left child if split_id names a split.
const ShardInfo* find_split(const ShardMap& map, ShardId split_id) {
  const ShardInfo* left = map.find_shard(split_id);
  const ShardInfo* parent = left != nullptr ? map.find_shard(left->parent_id) : nullptr;
  if (parent == nullptr || map.is_merged(*left)) return nullptr;
  return left->range.first == parent->range.first ? left : nullptr;
}

Status apply_step(ShardMap& map, const StageSplit& stage, Lsn /*end_lsn*/) {
  if (const ShardInfo* left = find_split(map, stage.split_id);
      left != nullptr && left->parent_id == stage.parent_id &&
      left->range.last + 1 == stage.cut_hash) {
    return {};
  }
  ASSIGN_OR_RETURN(const ShardInfo* parent, find_stable_shard(map, stage.parent_id, "split"));
  const HashRange range = parent->range;
  RETURN_IF_ERROR(check_cut_hash(*parent, stage.cut_hash));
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

Status apply_decision(ShardMap& map, const ShardInfo& child, bool is_commit, Lsn end_lsn) {
  if (child.state != ShardState::kStaged) {
    if ((child.state != ShardState::kAborted) == is_commit) return {};
    return make_error(ErrorCode::kConflict, "{}_id={} has already been {}",
                      map.is_merged(child) ? "merge" : "split", child.id,
                      is_commit ? "aborted" : "committed");
  }
  set_child_state(map, get_family(map, child),
                  is_commit ? ShardState::kActive : ShardState::kAborted, end_lsn);
  ++map.version;
  return {};
}

Status decide_split(ShardMap& map, ShardId split_id, bool is_commit, Lsn end_lsn) {
  const ShardInfo* left = find_split(map, split_id);
  if (left == nullptr) {
    return make_error(ErrorCode::kConflict, "split_id={} has not been staged", split_id);
  }
  return apply_decision(map, *left, is_commit, end_lsn);
}

Status apply_step(ShardMap& map, const CommitSplit& commit, Lsn end_lsn) {
  return decide_split(map, commit.split_id, /*is_commit=*/true, end_lsn);
}

Status apply_step(ShardMap& map, const AbortSplit& abort, Lsn end_lsn) {
  return decide_split(map, abort.split_id, /*is_commit=*/false, end_lsn);
}

Status apply_step(ShardMap& map, const StageMerge& stage, Lsn /*end_lsn*/) {
  if (const ShardInfo* merged = map.find_shard(stage.merge_id);
      merged != nullptr && merged->parent_id == stage.left_id && map.is_merged(*merged) &&
      map.find_right_parent(*merged) == map.find_shard(stage.right_id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const ShardInfo* left, find_stable_shard(map, stage.left_id, "merge"));
  ASSIGN_OR_RETURN(const ShardInfo* right, find_stable_shard(map, stage.right_id, "merge"));
  if (uint64_t{left->range.last} + 1 != right->range.first) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shard_id={} with range={} is not adjacent to shard_id={} with range={}",
                      left->id, left->range, right->id, right->range);
  }
  if (stage.merge_id != map.get_next_shard_id()) {
    return make_error(ErrorCode::kConflict, "merge_id={} is not next_shard_id={}", stage.merge_id,
                      map.get_next_shard_id());
  }
  map.shards.push_back({.id = stage.merge_id,
                        .parent_id = stage.left_id,
                        .range = {left->range.first, right->range.last},
                        .state = ShardState::kStaged,
                        .initial_address = stage.address});
  ++map.version;
  return {};
}

Status apply_step(ShardMap& map, const DecideMerge& decision, Lsn end_lsn) {
  const ShardInfo* merged = map.find_shard(decision.merge_id);
  if (merged == nullptr || !map.is_merged(*merged)) {
    return make_error(ErrorCode::kConflict, "merge_id={} has not been staged", decision.merge_id);
  }
  return apply_decision(map, *merged, decision.is_commit, end_lsn);
}

Status apply_step(ShardMap& map, const RetireShards& retirement, Lsn /*end_lsn*/) {
  for (const ShardId id : retirement.shard_ids) {
    const ShardInfo* shard = map.find_shard(id);
    if (shard == nullptr) continue;
    if (!map.can_retire(*shard)) {
      return make_error(ErrorCode::kConflict,
                        "cannot retire shard_id={}: state={} next_shard_id={}", id, shard->state,
                        map.get_next_shard_id());
    }
    map.shards.erase(map.shards.begin() + (shard - map.shards.data()));
  }
  return {};
}

Status apply_step(ShardMap& map, const SplitAtBoundary& split, Lsn end_lsn) {
  ShardMap logical = map.get_logical_map();
  RETURN_IF_ERROR(
      apply_step(logical, StageSplit{split.split_id, split.parent_id, split.cut_hash}, end_lsn));
  RETURN_IF_ERROR(apply_step(logical, CommitSplit{split.split_id}, end_lsn));
  if (logical.version == map.version) return {};
  if (map.find_shard_by_hash(split.cut_hash, ShardState::kActive)->range.first != split.cut_hash ||
      map.find_shard_by_hash(split.cut_hash, ShardState::kStaged) != nullptr) {
    return make_error(ErrorCode::kConflict, "no stable partition starts at cut_hash={:08x}",
                      split.cut_hash);
  }
  map.logical_shards = std::move(logical.shards);
  map.boundary_split_version = ++map.version;
  return {};
}

// The following apply a step of the partitions to `logical`. map is the state after that step.

Status apply_logical_step(ShardMap& logical, const ShardMap& map, const StageSplit& stage) {
  const ShardId parent_id = map.get_shard(stage.parent_id).get_logical_id();
  RETURN_IF_ERROR(find_stable_shard(logical, parent_id, "split"));
  if (*stage.is_division) return {};
  return apply_step(logical, StageSplit{logical.get_next_shard_id(), parent_id, stage.cut_hash},
                    Lsn{});
}

Status apply_logical_step(ShardMap& logical, const ShardMap& map, const StageMerge& stage) {
  const ShardId left_id = map.get_shard(stage.left_id).get_logical_id();
  const ShardId right_id = map.get_shard(stage.right_id).get_logical_id();
  if (*stage.is_rejoin != (left_id == right_id)) {
    return make_error(ErrorCode::kConflict,
                      "is_rejoin={} contradicts the partitions' shard_id={} and shard_id={}",
                      *stage.is_rejoin, left_id, right_id);
  }
  RETURN_IF_ERROR(find_stable_shard(logical, left_id, "merge"));
  if (*stage.is_rejoin) return {};
  return apply_step(logical, StageMerge{logical.get_next_shard_id(), left_id, right_id}, Lsn{});
}

Status apply_logical_decision(ShardMap& logical, const ShardInfo& partition) {
  const ShardInfo& child = logical.get_shard(partition.get_logical_id());
  if (child.state != ShardState::kStaged) return {};
  return apply_decision(logical, child, partition.state == ShardState::kActive,
                        partition.start_lsn);
}

Status apply_logical_step(ShardMap& logical, const ShardMap& map, const DecideMerge& decision) {
  return apply_logical_decision(logical, map.get_shard(decision.merge_id));
}

Status apply_logical_step(ShardMap& logical, const ShardMap& map, const auto& split_decision) {
  return apply_logical_decision(logical, map.get_shard(split_decision.split_id));
}

Status apply_change(ShardMap& map, const auto& step, Lsn end_lsn) {
  ShardMap logical = map.get_logical_map();
  const ShardId first_new_id = map.get_next_shard_id();
  RETURN_IF_ERROR(apply_step(map, step, end_lsn));
  if (map.version == logical.version) return {};
  RETURN_IF_ERROR(apply_logical_step(logical, map, step));
  const bool has_logical_change = logical.version == map.version;
  if (map.logical_shards->empty() && has_logical_change) return {};
  const ShardState owner_state = has_logical_change ? ShardState::kStaged : ShardState::kActive;
  for (ShardInfo& partition : map.shards) {
    if (partition.id < first_new_id) continue;
    partition.logical_id = logical.find_shard_by_hash(partition.range.first, owner_state)->id;
  }
  map.logical_shards = std::move(logical.shards);
  return {};
}

Status apply_change(ShardMap& map, const SplitAtBoundary& split, Lsn end_lsn) {
  return apply_step(map, split, end_lsn);
}

// A partition retires when its LSNs have expired, and so have those of a shard that ended earlier.
Status apply_change(ShardMap& map, const RetireShards& retirement, Lsn end_lsn) {
  const ShardMap logical = map.get_logical_map();
  for (const ShardId id : retirement.shard_ids) {
    const ShardInfo& partition = map.get_shard(id);
    std::erase_if(*map.logical_shards, [&](const ShardInfo& shard) {
      return logical.can_retire(shard) &&
             (partition.state == ShardState::kSealed ? shard.end_lsn <= partition.end_lsn
                                                     : shard.state == ShardState::kAborted);
    });
  }
  return apply_step(map, retirement, end_lsn);
}

// Returns false if the map's last split or merge has no decision.
bool reopen_last_family(ShardMap& map) {
  const ShardInfo& last = map.shards.back();
  if (last.parent_id == ShardId::kNone || last.state == ShardState::kStaged) return false;
  const ShardInfo& child = map.is_merged(last) ? last : map.shards[map.shards.size() - 2];
  set_child_state(map, get_family(map, child), ShardState::kStaged, {});
  return true;
}

// Returns true if the last split or merge of partitions is a division or a rejoin.
bool is_last_family_in_one_shard(const ShardMap& map) {
  const ShardInfo& last = map.shards.back();
  return last.get_logical_id() == map.get_shard(last.parent_id).get_logical_id();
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
  const auto shard = std::ranges::lower_bound(shards, id, {}, &ShardInfo::id);
  return shard != shards.end() && shard->id == id ? &*shard : nullptr;
}

const ShardInfo& ShardMap::get_shard(ShardId id) const {
  if (const ShardInfo* shard = find_shard(id)) return *shard;
  const ForkGuard guard;
  static const auto* const retired_shard =
      new ShardInfo{.state = ShardState::kAborted, .end_lsn = {}};
  return *retired_shard;
}

ShardMap ShardMap::get_logical_map() const {
  return {version, stripe_size_pages, logical_shards->empty() ? shards : *logical_shards};
}

std::vector<const ShardInfo*> ShardMap::list_partitions(ShardId logical_id) const {
  std::vector<const ShardInfo*> partitions;
  for (const ShardInfo& shard : shards) {
    if (shard.state == ShardState::kActive && shard.get_logical_id() == logical_id) {
      partitions.push_back(&shard);
    }
  }
  std::ranges::sort(partitions, {}, [](const ShardInfo* shard) { return shard->range.first; });
  return partitions;
}

const ShardInfo* ShardMap::find_shard_by_hash(StripeHash hash, ShardState state) const {
  const auto found = std::ranges::find_if(shards, [&](const ShardInfo& shard) {
    return shard.state == state && shard.range.contains(hash);
  });
  return found != shards.end() ? &*found : nullptr;
}

bool ShardMap::is_merged(const ShardInfo& shard) const {
  const ShardInfo* parent = find_shard(shard.parent_id);
  return parent != nullptr && parent->range.last < shard.range.last;
}

const ShardInfo* ShardMap::find_right_parent(const ShardInfo& shard) const {
  for (const ShardInfo& other : shards | std::views::reverse) {
    if (other.id < shard.id && other.state != ShardState::kAborted &&
        other.range.last == shard.range.last) {
      return &other;
    }
  }
  return nullptr;
}

bool ShardMap::covers_lsn(Lsn lsn) const {
  uint64_t hash_count = 0;
  for (const ShardInfo& shard : shards) {
    if (shard.owns_lsn(lsn)) hash_count += uint64_t{shard.range.last} - shard.range.first + 1;
  }
  return hash_count == uint64_t{1} << 32;
}

bool ShardMap::can_retire(const ShardInfo& shard) const {
  return (shard.state == ShardState::kSealed || shard.state == ShardState::kAborted) &&
         shards.size() > 2 && shard.id < shards[shards.size() - 2].id;
}

const ShardInfo* ShardMap::find_left_child(ShardId parent_id) const {
  const auto child = std::ranges::find_if(shards, [&](const ShardInfo& shard) {
    return shard.parent_id == parent_id && shard.state != ShardState::kAborted && !is_merged(shard);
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
      std::visit([&](const auto& step) { return apply_change(map, step, end_lsn); }, change));
  assign_logical_ids(map);
  return map;
}

void assign_logical_ids(ShardMap& map) {
  if (map.logical_shards->empty()) return;
  const ShardMap logical = map.get_logical_map();
  for (ShardInfo& partition : map.shards) {
    if (partition.state != ShardState::kActive) continue;
    const ShardInfo* shard = logical.find_shard_by_hash(partition.range.first, partition.state);
    CHECK(shard != nullptr && shard->range.contains(partition.range.last));
    partition.logical_id = shard->id;
  }
}

void reopen_last_decision(ShardMap& map) {
  const bool is_boundary_split = *map.boundary_split_version == map.version;
  if (!is_boundary_split && !reopen_last_family(map)) return;
  --map.version;
  if (map.logical_shards->empty() || (!is_boundary_split && is_last_family_in_one_shard(map))) {
    return;
  }
  ShardMap logical = map.get_logical_map();
  reopen_last_family(logical);
  map.logical_shards = std::move(logical.shards);
  assign_logical_ids(map);
}

Status check_cut_hash(const ShardInfo& shard, StripeHash cut_hash) {
  if (cut_hash > shard.range.first && cut_hash <= shard.range.last) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "cut_hash={:08x} does not divide shard_id={} with range={}", cut_hash, shard.id,
                    shard.range);
}

}  // namespace pagestore
