#pragma once

#include <string>

#include "protocol/log_entry.h"

namespace pagestore {

// The durable state of one shard, stored in etcd. The default value is an empty shard.
struct ManifestPointer {
  std::string object_name;  // Of the manifest; empty if the shard has no layers.
  uint32_t crc = 0;         // Of that object.
  // The layers hold every piece of the shard up to here, and no later one.
  LogPosition position;
  // A shard that starts from here serves nothing until it knows a map of at least this version.
  uint64_t map_version = 0;
  // No read at or above this LSN needs another key's history below it. The controller advances
  // the retention LSN to the minimum over all shards.
  Lsn prepared_lsn;
  // Increases each time that a server claims the shard. Part of every object name.
  uint64_t writer_term = 0;
  // Objects of writer_term with a lower sequence number are either referenced or never will be.
  uint64_t first_pending_sequence = 0;
  // The etcd revision of this value; 0 if the shard has no stored pointer.
  uint64_t revision = 0;
};

}  // namespace pagestore
