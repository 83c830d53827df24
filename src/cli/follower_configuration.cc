#include "cli/follower_configuration.h"

#include <algorithm>

#include "cli/config_file.h"
#include "config/table_reader.h"

namespace pagestore {
namespace {

// Each database has a thread, an event loop and its own connections.
constexpr size_t kMaxDatabaseCount = 256;
constexpr double kMaxDatabaseId = 0x1p53;  // TableReader holds numbers as double.

void read_default_string(TableReader& reader, std::string_view key, std::string& value) {
  std::string default_value;
  reader.read_string(key, default_value);
  if (value.empty()) value = default_value;
}

void read_controller_addresses(TableReader& reader, GlobalOptions& options) {
  const bool has_cluster =
      !options.controller_addresses.empty() || !options.cluster_directory.empty();
  if (!has_cluster) reader.require_key("controller");
  const toml::node* node = reader.find_node("controller");
  if (node == nullptr) return;
  const auto addresses = convert_list(*node);
  if (!addresses) return reader.report_error("controller", addresses.error().message);
  if (options.controller_addresses.empty()) options.controller_addresses = *addresses;
}

FollowedDatabase read_database(TableReader& reader, const GlobalOptions& options) {
  FollowedDatabase database{.options = options};
  reader.require_key("name");
  reader.require_key("source");
  reader.read_string("name", database.name);
  uint64_t database_id = 0;
  reader.read_number("database-id", database_id, 1, kMaxDatabaseId);
  database.database_id = DatabaseId{database_id};
  reader.read_string("source", database.source.conninfo);
  read_default_string(reader, "token-file", database.options.token_file);
  std::string& slot_name = database.source.slot_name;
  slot_name = wal_source::make_slot_name(database.name);
  reader.read_string("slot", slot_name);
  if (!wal_source::is_valid_slot_name(slot_name)) {
    reader.report_error("slot", "must be 1 to 63 lower-case letters, digits and underscores");
  }
  return database;
}

}  // namespace

bool FollowedDatabase::has_same_table(const FollowedDatabase& other) const {
  const auto get_settings = [](const FollowedDatabase& database) {
    const auto& [name, database_id, source, options] = database;
    return std::tie(name, database_id, source.conninfo, source.slot_name, options.token_file);
  };
  return get_settings(*this) == get_settings(other);
}

bool FollowedDatabase::operator==(const FollowedDatabase& other) const {
  return has_same_table(other) &&
         options.controller_addresses == other.options.controller_addresses &&
         options.ca_file == other.options.ca_file;
}

Result<FollowerConfiguration> load_follower_configuration(const std::string& path,
                                                          const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const toml::table document, load_toml_file(path));
  FollowerConfiguration configuration;
  std::vector<FollowedDatabase>& databases = configuration.databases;
  GlobalOptions cluster_options = options;
  Status status;
  {
    TableReader reader(document, "", status);
    read_controller_addresses(reader, cluster_options);
    read_default_string(reader, "ca-file", cluster_options.ca_file);
    configuration.serves_metrics =
        document.contains("metrics-host") || document.contains("metrics-port");
    reader.read_string("metrics-host", configuration.metrics_host);
    reader.read_number("metrics-port", configuration.metrics_port, 0, UINT16_MAX);
    reader.read_tables("databases", [&](TableReader& element) {
      FollowedDatabase database = read_database(element, cluster_options);
      if (databases.size() == kMaxDatabaseCount) {
        element.report_error("name",
                             fmt::format("exceeds the limit of {} databases", kMaxDatabaseCount));
      } else if (std::ranges::count(databases, database.name, &FollowedDatabase::name) != 0) {
        element.report_error("name", "repeats that of an earlier database");
      } else {
        databases.push_back(std::move(database));
      }
    });
  }
  RETURN_IF_ERROR(status);
  return configuration;
}

}  // namespace pagestore
