// Hides the versions of an inherited layer from after the branch point. Data blocks reach a reader
// only through a point query or a scan, and each passes through one of these two functions.
#pragma once

#include "storage/read/layer_reader.h"

namespace pagestore::storage {

[[nodiscard]] inline KeyQuery limit_to_visible_versions(KeyQuery query, const Layer& layer) {
  query.lsn = std::min(query.lsn, layer.info.get_last_visible_lsn());
  return query;
}

// Returns the visible pieces of the next result of read_blocks that has any, in a form that
// decompress_blocks accepts. Both return an empty buffer at the end.
Task<Result<Buffer>> read_visible_blocks(Scheduler& scheduler, const Layer& layer,
                                         std::function<Task<Result<Buffer>>()> read_blocks);

}  // namespace pagestore::storage
