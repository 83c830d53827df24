#include "metadata/lost_disks.h"

#include <algorithm>

namespace pagestore {
namespace {

constexpr const char* kObjectPrefix = "metadata/lost-disks/";

std::string get_disk_uuid(const std::string& name) { return name.substr(name.rfind('/') + 1); }

}  // namespace

Task<Status> save_lost_disks(MetadataStore& store, ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const Snapshot markers, co_await store.list(kLostDiskPrefix));
  if (markers.entries.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(kObjectPrefix));
  for (const KeyValue& marker : markers.entries) {
    const std::string name = kObjectPrefix + get_disk_uuid(marker.key);
    // A server record that a recovery has inferred can lack the UUID.
    if (name == kObjectPrefix || std::ranges::count(objects, name, &ObjectInfo::name) != 0)
      continue;
    CO_RETURN_IF_ERROR(co_await object_store.put(name, Buffer()));
  }
  co_return {};
}

Task<Result<std::vector<Transaction::Write>>> load_lost_disks(ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(kObjectPrefix));
  std::vector<Transaction::Write> writes;
  writes.reserve(objects.size());
  for (const ObjectInfo& object : objects) {
    writes.push_back({kLostDiskPrefix + get_disk_uuid(object.name), "recovered"});
  }
  co_return writes;
}

}  // namespace pagestore
