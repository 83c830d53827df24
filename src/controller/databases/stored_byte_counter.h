// Sums the sizes of a database's objects.
#pragma once

#include <absl/container/btree_map.h>

#include "log/archive/archive.h"

namespace pagestore {

// The archive of a busy log has millions of objects, but a directory that is complete does not
// change until its release. So each is listed once, and concurrently with the others.
class StoredByteCounter {
 public:
  StoredByteCounter(Scheduler& scheduler, ObjectStore& object_store, LogOptions log_options = {})
      : scheduler_(scheduler), object_store_(object_store), log_options_(log_options) {}

  // The log has the entries from first_index to last_index.
  Task<Result<uint64_t>> count_bytes(DatabaseId database_id, uint64_t first_index,
                                     uint64_t last_index);
  void remove_database(DatabaseId database_id) { forget_directories(database_id, UINT64_MAX); }

 private:
  void forget_directories(DatabaseId database_id, uint64_t max_start_index);
  Task<Status> add_prefix_bytes(std::string prefix, uint64_t& byte_count);
  Task<Status> add_directory_bytes(DatabaseId database_id, uint64_t start_index,
                                   uint64_t& byte_count);

  Scheduler& scheduler_;
  ObjectStore& object_store_;
  const LogOptions log_options_;
  Archive archive_{scheduler_, object_store_, log_options_};
  // Of the complete directories, by their first indexes.
  absl::btree_map<std::pair<DatabaseId, uint64_t>, uint64_t> directory_bytes_;
};

}  // namespace pagestore
