#include "tests/simulation/administrator.h"

#include <spdlog/spdlog.h>

#include <set>

#include "metadata/backup.h"
#include "metadata/kept_objects.h"
#include "storage/format/manifest.h"
#include "tools/generator/compute.h"

namespace pagestore::simulation {

namespace {

constexpr Duration kPollInterval = 500ms;

template <typename Map>
std::string find_first_key(const Map& map, const std::string& prefix) {
  const auto entry = map.lower_bound(prefix);
  return entry != map.end() && entry->first.starts_with(prefix) ? entry->first : "";
}

// Returns the files that the stored manifests and backups of databases without a record name.
std::set<std::string> list_files_of_omitted_databases(Simulator& simulator) {
  const auto& entries = simulator.get_metadata_store_state().entries;
  std::set<std::string> names;
  const auto add_files = [&](DatabaseId database_id, const Buffer& content) {
    const Result<storage::Manifest> manifest = storage::decode_manifest(content);
    if (!manifest || entries.contains(make_database_key(database_id))) return;
    for (const storage::LayerInfo& layer : manifest->layers) {
      layer.visit_files([&](const storage::FileInfo& file) {
        if (storage::parse_database_id(file.name) != database_id) names.insert(file.name);
      });
    }
  };
  for (const auto& [name, content] : simulator.get_object_store_state().objects) {
    if (name.find(".manifest") != std::string::npos)
      add_files(storage::parse_database_id(name), content);
    if (!name.starts_with(kDatabaseBackupPrefix)) continue;
    const auto backup = decode_versioned<DatabaseBackup>(DatabaseBackup::kFormat, content);
    if (!backup) continue;
    const DatabaseRecord record = backup->decode_database().value();
    if (record.is_deleted) continue;
    for (const DatabaseBackup::Shard& shard : backup->shards) add_files(record.id, shard.manifest);
  }
  return names;
}

}  // namespace

Administrator::Administrator(Simulator& simulator, Runtime& runtime,
                             std::vector<Address> controller_addresses)
    : simulator_(simulator),
      runtime_(runtime),
      random_(simulator.get_random_source()),
      endpoint_(RpcEndpoint::create(runtime)),
      client_(runtime, *endpoint_, {std::move(controller_addresses)}) {}

void Administrator::start_actions(std::vector<std::string> server_names) {
  if (random_.draw_boolean(0.3)) tasks_.spawn(run_drains(std::move(server_names)));
  if (random_.draw_boolean(0.2)) tasks_.spawn(run_temporary_databases());
}

void Administrator::stop_actions() {
  tasks_.cancel_all();
  if (drained_server_name_.empty()) return;
  tasks_.spawn(change_server({drained_server_name_, ServerAction::kUndrain}, 0s));
}

void Administrator::mark_lost_later(std::string server_name, Duration delay) {
  tasks_.spawn(change_server({std::move(server_name), ServerAction::kMarkLost}, delay));
}

Task<> Administrator::change_server(ChangeServerRequest request, Duration delay) {
  co_await sleep_for(runtime_, delay);
  const auto response = co_await client_.call_controller(request);
  spdlog::info("operator: action={} on {}: {}", static_cast<int>(request.action), request.node_name,
               response ? "accepted" : to_string(response.error()));
}

Task<> Administrator::run_drains(std::vector<std::string> server_names) {
  while (true) {
    drained_server_name_ = random_.draw_element(server_names);
    for (const ServerAction action : {ServerAction::kDrain, ServerAction::kUndrain}) {
      co_await change_server({drained_server_name_, action}, random_.draw_duration(0s, 1500ms));
    }
  }
}

Task<> Administrator::run_temporary_databases() {
  while (true) {
    co_await sleep_for(runtime_, random_.draw_duration(0s, 2s));
    std::ignore = co_await use_temporary_database();
  }
}

Task<Status> Administrator::use_temporary_database() {
  const CreateDatabaseRequest request{
      .name = fmt::format("temporary{}", ++temporary_database_count_), .shard_count = 2};
  CO_ASSIGN_OR_RETURN(const auto database, co_await client_.create_database(request));
  CO_ASSIGN_OR_RETURN(const auto writer, co_await database->open_writer());
  CO_RETURN_IF_ERROR(
      co_await writer->append(generator::Compute({}).generate_nonempty_append(16 * kKiB).chunk));
  co_await sleep_for(runtime_, random_.draw_duration(0s, 1s));
  CO_RETURN_IF_ERROR(
      co_await client_.call_controller(DeleteDatabaseRequest{database->get_route().database_id}));
  co_return Status();
}

Task<Status> Administrator::delete_all_databases(TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const auto databases,
                      co_await client_.call_controller(ListDatabasesRequest{}));
  for (const DatabaseSummary& database : databases) {
    CO_RETURN_IF_ERROR(
        co_await client_.call_controller(DeleteDatabaseRequest{database.database_id}));
  }
  for (const DatabaseSummary& database : databases) {
    while (!find_remaining_name(database.database_id).empty()) {
      if (runtime_.get_time() >= deadline) {
        co_return make_error(ErrorCode::kTimeout, "deletion of database {}: {} remains",
                             database.name, find_remaining_name(database.database_id));
      }
      co_await sleep_for(runtime_, kPollInterval);
      // An abandoned creation of a branch can have finished since the listing. It keeps its parent.
      CO_RETURN_IF_ERROR(co_await delete_all_databases(deadline));
    }
  }
  co_return Status();
}

std::string Administrator::find_remaining_name(DatabaseId database_id) const {
  const auto& entries = simulator_.get_metadata_store_state().entries;
  // What an abandoned or omitted branch has inherited stays, and with it the owner's record.
  auto objects = simulator_.get_object_store_state().objects;
  const std::string prefix = fmt::format("databases/{}/", database_id);
  const std::set<std::string> inherited_names = list_files_of_omitted_databases(simulator_);
  size_t kept_count = 0;
  for (const auto& [key, entry] : entries) {
    if (!key.starts_with(kKeptObjectPrefix)) continue;
    const KeptObjectsRecord record = decode_record<KeptObjectsRecord>(entry).value().record;
    for (const std::string& name : record.object_names) {
      if (name.starts_with(prefix) && inherited_names.contains(name))
        kept_count += objects.erase(name);
    }
  }
  if (kept_count == 0 && entries.contains(make_database_key(database_id))) {
    return make_database_key(database_id);
  }
  return find_first_key(entries, make_pointer_prefix(database_id)) +
         find_first_key(objects, prefix);
}

}  // namespace pagestore::simulation
