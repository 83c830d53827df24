#pragma once

#include "cli/text_table.h"

namespace pagestore {

// Returns a table of results of describe_shard.
[[nodiscard]] inline std::string format_shard_table(const Json& shards) {
  return format_table(
      shards, {"id", "state", "hash_range", "start_lsn", "end_lsn", "replicas", "hot_stripe"});
}

}  // namespace pagestore
