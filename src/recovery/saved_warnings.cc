#include "recovery/saved_warnings.h"

#include <algorithm>

#include "integrity/finding_log.h"

namespace pagestore::recovery {
namespace {

constexpr const char* kWarningPrefix = "metadata/warnings/";

std::string make_warning_name(DatabaseId database_id) {
  return fmt::format("{}{}", kWarningPrefix, database_id);
}

}  // namespace

Task<Status> save_warning(ObjectStore& object_store, DatabaseId database_id, std::string text) {
  co_return co_await object_store.put(make_warning_name(database_id),
                                      Buffer::copy_from(to_bytes(text)));
}

Task<Status> add_saved_warnings(ObjectStore& object_store, std::vector<DatabasePlan>& plans) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(kWarningPrefix));
  for (DatabasePlan& plan : plans) {
    const std::string name = make_warning_name(plan.record.id);
    if (!std::ranges::binary_search(objects, name, {}, &ObjectInfo::name)) continue;
    const Result<Buffer> text = co_await object_store.get(name);
    if (!text && !is_damage(text.error())) co_return Failure(text.error());
    plan.saved_warning =
        text ? std::string(to_text(*text))
             : fmt::format("the warning of an interrupted run in object={} is damaged", name);
    plan.add_warning(plan.saved_warning);
  }
  co_return {};
}

Task<Status> remove_saved_warnings(ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store.list(kWarningPrefix));
  for (const ObjectInfo& object : objects) {
    CO_RETURN_IF_ERROR(co_await object_store.remove(object.name));
  }
  co_return {};
}

}  // namespace pagestore::recovery
