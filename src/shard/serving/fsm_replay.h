// Replay of the free space map (FSM), whose values depend on pages that other shards own.
//
// Each function reads other keys through database. The dependencies are acyclic: an upper page
// reads the page below it and an earlier size, a size reads leaves, and a leaf reads the FSM
// entries of its heap pages. The store keeps the result of each truncation as an image.
#pragma once

#include <span>

#include "client/database.h"
#include "storage/shard_store.h"

namespace pagestore {

struct FsmReplayContext {
  Database& database;
  ReadOptions options;
};

// Implements ShardStoreHost::apply_dependent_pieces.
Task<Status> apply_fsm_pieces(FsmReplayContext context, PageKey key, std::span<const Piece> pieces,
                              Lsn lsn, Value& value);

// Fails if the owners of the heap pages of leaf_key have evidence against a slot of its value at
// lsn. That value can be from a cache or an image, and so be older than the evidence.
Task<Status> check_fsm_leaf_evidence(FsmReplayContext context, PageKey leaf_key,
                                     Lsn history_start_lsn, Lsn lsn);

// Returns the size of a fork at lsn, given the value of its size key there.
Task<Result<ForkSize>> resolve_fork_size(FsmReplayContext context, ForkId fork_id, ForkSize size,
                                         BlockNumber candidate_block_count, Lsn lsn);

}  // namespace pagestore
