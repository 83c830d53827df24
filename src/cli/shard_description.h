#pragma once

#include "cli/command.h"
#include "protocol/route.h"

namespace pagestore {

// Returns one element of the "shards" array of `database show`.
[[nodiscard]] Json describe_shard(const DatabaseRoute& route, const ShardInfo& shard);

// Returns a table of such elements.
[[nodiscard]] std::string format_shard_table(const Json& shards);

}  // namespace pagestore
