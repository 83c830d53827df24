#include "metadata/record_copy.h"

namespace pagestore {
namespace {

std::string make_copy_prefix(DatabaseId database_id) {
  return fmt::format("databases/{}/record/", database_id);
}

std::string get_base_name(const std::string& name) { return name.substr(name.rfind('/') + 1); }

}  // namespace

Task<Status> store_record_copy(ObjectStore& object_store, DatabaseRecord database,
                               HistoryPosition backup_position) {
  const std::string prefix = make_copy_prefix(database.id);
  const std::string name =
      prefix + get_base_name(make_database_backup_name(database.id, backup_position));
  CO_RETURN_IF_ERROR(
      co_await object_store.put(name, Buffer::copy_from(to_bytes(encode_record(database)))));
  CO_ASSIGN_OR_RETURN(const auto copies, co_await list_backups(object_store, prefix));
  for (const ObjectInfo& copy : copies) {
    if (copy.name < name) CO_RETURN_IF_ERROR(co_await object_store.remove(copy.name));
  }
  co_return {};
}

Task<Result<std::optional<DatabaseRecord>>> load_newer_record_copy(ObjectStore& object_store,
                                                                   DatabaseId database_id,
                                                                   bool has_readable_backup) {
  CO_ASSIGN_OR_RETURN(const auto copies,
                      co_await list_backups(object_store, make_copy_prefix(database_id)));
  if (copies.empty()) co_return std::nullopt;
  const std::string& name = copies.back().name;
  if (has_readable_backup) {
    CO_ASSIGN_OR_RETURN(
        const auto backups,
        co_await list_backups(object_store, make_database_backup_prefix(database_id)));
    if (!backups.empty() && get_base_name(backups.back().name) >= get_base_name(name))
      co_return std::nullopt;
  }
  const Result<Buffer> content = co_await object_store.get(name);
  Result<DatabaseRecord> database =
      content ? decode_value<DatabaseRecord>(*content) : Failure(content.error());
  if (database) co_return std::move(*database);
  co_return wrap_error(database.error(), "object={}: {}", name, database.error().message);
}

}  // namespace pagestore
