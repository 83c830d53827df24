// Finding keys without knowing their names.
#pragma once

#include <deque>

#include "storage/read/layer_reader.h"
#include "storage/shard_store.h"

namespace pagestore::storage {

// Visits the selected pieces of the stored layers that can hold an LSN in (after_lsn, lsn].
class PieceScanner {
 public:
  PieceScanner(ReadContext& context, const LayerSet& layers, KeySelection selection, Lsn after_lsn,
               Lsn lsn);

  // Returns the last piece in (after_lsn, lsn] of each of the next keys, without its payload, or
  // nothing at the end. A key can recur.
  Task<Result<std::vector<Piece>>> read_next_pieces();

 private:
  Scheduler& scheduler_;
  KeySelection selection_;
  Lsn after_lsn_;
  Lsn lsn_;
  std::deque<LayerScanner> scanners_;  // Newest layer first.
};

// Returns, in ascending order, a superset of the forks that exist at lsn and whose size key is in
// range.
Task<Result<std::vector<ForkId>>> list_forks(ReadContext& context, const LayerSet& layers,
                                             const ShardIdentity& shard, Lsn lsn);

}  // namespace pagestore::storage
