// The subset of etcd's key-value API that the system uses. Every call is linearizable.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace pagestore {

struct KeyValue {
  std::string key;
  std::string value;
  uint64_t revision = 0;  // Of the last modification.
};

struct Snapshot {
  uint64_t revision = 0;
  std::vector<KeyValue> entries;  // Sorted by key.
};

// At most 128 conditions and 128 writes, and 1.5 MiB.
struct Transaction {
  struct Condition {
    std::string key;
    uint64_t revision = 0;  // Of the key's last modification; 0 requires that it does not exist.
    // If present, it is compared in place of the revision, which another etcd, or a restored one,
    // can reach with another value.
    std::optional<std::string> value;
  };
  struct Write {
    std::string key;
    std::optional<std::string> value;  // Absent deletes the key.
  };

  std::vector<Condition> conditions;
  std::vector<Write> writes;
};

// For one worker. Calls fail with kUnavailable or kTimeout within a few seconds; a commit that
// fails in that way may still take effect, even later.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual Task<Result<std::optional<KeyValue>>> get(std::string key) = 0;
  // Returns all keys that start with prefix, at one revision.
  virtual Task<Result<Snapshot>> list(std::string prefix) = 0;
  // Returns the revision of the writes, or kConflict if a condition does not hold.
  virtual Task<Result<uint64_t>> commit(Transaction transaction) = 0;
};

}  // namespace pagestore
