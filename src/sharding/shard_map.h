// The history of a database's shards, without the retired ones. The database's log decides every
// change.
//
// An element of ShardMap::shards is a partition: a hash range with its own store and workers. The
// shards that users see are the logical shards, each of which consists of one or more partitions.
// Both have the same IDs until the database's first division.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/lsn.h"
#include "base/result.h"
#include "base/since.h"
#include "sharding/stripe_hash.h"

namespace pagestore {

// Unique within a database and never reused. The first shard is 1.
enum class ShardId : uint32_t { kNone = 0 };
[[nodiscard]] inline std::string to_string(ShardId id) {
  return std::to_string(static_cast<uint32_t>(id));
}

constexpr uint32_t kMaxInitialShardCount = 1024;

enum class ShardState : uint8_t { kStaged, kActive, kSealed, kAborted };
[[nodiscard]] std::string to_string(ShardState state);

struct ShardInfo {
  ShardId id = ShardId::kNone;
  ShardId parent_id = ShardId::kNone;  // Of a merged shard, the left one.
  HashRange range;
  ShardState state = ShardState::kActive;
  Lsn start_lsn;          // Exclusive, except in a shard without a parent.
  Lsn end_lsn = kMaxLsn;  // Inclusive.
  // Where a shard with a parent was first placed, so that clients reach it without the controller.
  std::string initial_address;
  Since<6, ShardId> logical_id;  // kNone if it equals id.

  // Returns the last logical shard that this partition has been a part of.
  [[nodiscard]] ShardId get_logical_id() const {
    return *logical_id != ShardId::kNone ? *logical_id : id;
  }
  [[nodiscard]] bool owns_lsn(Lsn lsn) const {
    return (state == ShardState::kActive || state == ShardState::kSealed) && lsn <= end_lsn &&
           (lsn > start_lsn || parent_id == ShardId::kNone);
  }
  friend bool operator==(const ShardInfo&, const ShardInfo&) = default;
};

// A split is identified by its left child's ID; the right child has the next ID.
struct StageSplit {
  ShardId split_id = ShardId::kNone;  // Must be ShardMap::get_next_shard_id().
  ShardId parent_id = ShardId::kNone;
  StripeHash cut_hash = 0;  // The right child's first hash.
  std::string left_address;
  std::string right_address;
  // Both children stay in the parent's logical shard. Otherwise that splits at cut_hash too.
  Since<6, bool> is_division;
};
struct CommitSplit {
  ShardId split_id = ShardId::kNone;
};
struct AbortSplit {
  ShardId split_id = ShardId::kNone;
};
// A merge is identified by the merged shard's ID.
struct StageMerge {
  ShardId merge_id = ShardId::kNone;  // Must be ShardMap::get_next_shard_id().
  ShardId left_id = ShardId::kNone;
  ShardId right_id = ShardId::kNone;  // Its range follows that of left_id.
  std::string address;
  // Both parents are in one logical shard. Otherwise their logical shards merge too.
  Since<6, bool> is_rejoin;
};
struct DecideMerge {
  ShardId merge_id = ShardId::kNone;
  bool is_commit = false;
};
// Removes sealed or aborted shards, after which no shard owns their LSNs. The last two shards of
// the map cannot be removed, so that it shows its last change and the next ID.
struct RetireShards {
  std::vector<ShardId> shard_ids;
};
// Splits a logical shard between two of its partitions, in one step. The IDs are logical.
struct SplitAtBoundary {
  ShardId split_id = ShardId::kNone;
  ShardId parent_id = ShardId::kNone;
  StripeHash cut_hash = 0;
};
using MapChange = std::variant<StageSplit, CommitSplit, AbortSplit, StageMerge, DecideMerge,
                               RetireShards, SplitAtBoundary>;

[[nodiscard]] constexpr ShardId get_right_child_id(ShardId split_id) {
  return ShardId{static_cast<uint32_t>(split_id) + 1};
}

struct ShardMap {
  uint64_t version = 0;  // 1 at creation, plus one for each change except RetireShards.
  uint32_t stripe_size_pages = kDefaultStripeSizePages;
  std::vector<ShardInfo> shards;                    // In ascending order of ID.
  Since<6, std::vector<ShardInfo>> logical_shards;  // Empty until the first division.
  Since<6, uint64_t> boundary_split_version;        // The version after the last SplitAtBoundary.

  // Returns a map whose `shards` are the logical shards. It is not for routing.
  [[nodiscard]] ShardMap get_logical_map() const;
  // Returns the active partitions of a logical shard, in ascending order of hash.
  [[nodiscard]] std::vector<const ShardInfo*> list_partitions(ShardId logical_id) const;
  // Returns nullptr if no shard in this state contains hash.
  [[nodiscard]] const ShardInfo* find_shard_by_hash(StripeHash hash, ShardState state) const;
  // Returns nullptr for an unknown or retired id.
  [[nodiscard]] const ShardInfo* find_shard(ShardId id) const;
  // For an id that has been in the map. A retired shard is described as aborted: it owns nothing.
  [[nodiscard]] const ShardInfo& get_shard(ShardId id) const;
  // Returns the one shard that owns key at lsn, or nullptr if that has been retired. An old map
  // returns a shard that refuses the key and replies with a newer map.
  [[nodiscard]] const ShardInfo* find_owner(const PageKey& key, Lsn lsn) const;
  // Returns the left child of the split of parent_id that has not been aborted, or nullptr.
  [[nodiscard]] const ShardInfo* find_left_child(ShardId parent_id) const;
  // Returns true if shard results from a merge whose left parent has not been retired.
  [[nodiscard]] bool is_merged(const ShardInfo& shard) const;
  // shard is_merged. Returns nullptr if its right parent has been retired.
  [[nodiscard]] const ShardInfo* find_right_parent(const ShardInfo& shard) const;
  // Returns true if every key has an owner at lsn.
  [[nodiscard]] bool covers_lsn(Lsn lsn) const;
  [[nodiscard]] bool can_retire(const ShardInfo& shard) const;
  [[nodiscard]] ShardId get_next_shard_id() const {
    return ShardId{shards.empty() ? 1 : static_cast<uint32_t>(shards.back().id) + 1};
  }
  friend bool operator==(const ShardMap&, const ShardMap&) = default;
};

// Divides the hash space into shard_count equal ranges.
Result<ShardMap> make_initial_map(uint32_t shard_count, uint32_t stripe_size_pages);

// Returns map after change, where end_lsn is the end of the log and so the cutover LSN of a commit.
// Repeating an earlier change returns map unchanged. Returns kConflict if change contradicts the
// map, for example a commit after an abort, and kInvalidArgument if it can never apply.
Result<ShardMap> apply_map_change(ShardMap map, const MapChange& change, Lsn end_lsn);

// Sets logical_id of the active partitions from the ranges of the logical shards.
void assign_logical_ids(ShardMap& map);

// Takes back the decision of the map's last split or merge, if it has one.
void reopen_last_decision(ShardMap& map);

// Returns kInvalidArgument unless both sides of the cut have a hash of the shard's range.
Status check_cut_hash(const ShardInfo& shard, StripeHash cut_hash);

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::ShardId);
PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::ShardState);
