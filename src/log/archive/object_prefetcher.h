// Holds whole objects that a sequential reader is about to need.
#pragma once

#include <map>

#include "object_store/object_store.h"
#include "runtime/synchronization.h"

namespace pagestore {

class ObjectPrefetcher {
 public:
  ObjectPrefetcher(Scheduler& scheduler, ObjectStore& store, uint64_t max_bytes)
      : scheduler_(scheduler), store_(store), max_bytes_(max_bytes) {}

  // Starts to fetch the object, unless that would exceed max_bytes. It is kept until
  // release_object, or until a few seconds after the last such call.
  void request_object(const std::string& name, uint64_t byte_count);
  void release_object(const std::string& name);
  // As ObjectStore::get_range, which it calls for an object that it does not hold.
  Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count);

 private:
  struct Object {
    uint64_t byte_count = 0;
    TimePoint expiry_time;
    Signal changed;
    std::optional<Result<Buffer>> content;
  };

  Task<> hold_object(std::string name, std::shared_ptr<Object> object);

  Scheduler& scheduler_;
  ObjectStore& store_;
  const uint64_t max_bytes_;
  uint64_t held_bytes_ = 0;
  std::map<std::string, std::shared_ptr<Object>> objects_;
  TaskGroup tasks_;
};

}  // namespace pagestore
