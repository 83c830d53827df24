// Decides, without I/O, whether a replica may answer a read now.
#pragma once

#include "shard/shard_replica.h"

namespace pagestore {

// What the keys of an admitted request are read from.
struct ReadSnapshot {
  std::shared_ptr<ShardReplica> replica;
  std::shared_ptr<ShardStore> store;
  // Below the request's LSN if its hint allows that. The store never learns of the higher LSN, so a
  // wrong hint cannot reach its cache.
  Lsn lsn;
  ReadLease::Snapshot lease;
};

enum class ReadWait : uint8_t { kValidation, kReplay, kLease };

using ReadDecision = std::variant<ReadSnapshot, ReadWait, Refusal>;

struct ReadCheckOptions {
  bool needs_lease = false;
  bool serves_above_cutover = false;  // A planted defect.
};

// Returns kLsnTooOld below the retention LSN. Call it again after each wait, during which the store
// can rewind, and the map and retention can advance.
Result<ReadDecision> check_readable(const std::shared_ptr<ShardReplica>& replica,
                                    const ReadTarget& target, std::span<const PageKey> keys,
                                    ReadCheckOptions options);

// Returns the LSN up to which a replica must have replayed to answer for keys.
[[nodiscard]] Lsn get_replay_lsn(const ShardReplica& replica, const ReadTarget& target,
                                 std::span<const PageKey> keys);

}  // namespace pagestore
