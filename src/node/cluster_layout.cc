#include "node/cluster_layout.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/absolute_path.h"
#include "base/machine.h"
#include "metadata/node_registration.h"
#include "node/descriptor.h"
#include "node/resource_budget.h"
#include "object_store/store_location.h"
#include "security/local_registry.h"

namespace pagestore {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, name, role, worker_count, first_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterLayout, nodes, object_store_location,
                                   shard_server_memory_mib, arguments_by_role, uses_tls)

namespace {

namespace fs = std::filesystem;

constexpr int kLayoutVersion = 2;
constexpr uint32_t kMaxNodeCount = 2000;
constexpr uint64_t kMaxDefaultMemoryMib = 8192;

uint64_t compute_default_memory_mib(size_t shard_server_count) {
  return std::min<uint64_t>(get_memory_bytes() / kMiB / 3 / std::max<size_t>(shard_server_count, 1),
                            kMaxDefaultMemoryMib);
}

struct NodeGroup {
  std::string role;
  std::string name_prefix;
  std::string count_option;
  std::optional<uint32_t> count;
  uint32_t min_count = 1;
  uint32_t default_count = 1;
  std::optional<uint32_t> worker_count;
  uint32_t default_worker_count = 1;
};

Status add_nodes(std::vector<LocalNode>& nodes, const NodeGroup& group) {
  const auto existing_count =
      static_cast<uint32_t>(std::ranges::count(nodes, group.role, &LocalNode::role));
  const uint32_t count =
      group.count.value_or(existing_count ? existing_count : group.default_count);
  if (count < group.min_count || count > kMaxNodeCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is not between {} and {}",
                      group.count_option, count, group.min_count, kMaxNodeCount);
  }
  if (count < existing_count ||
      (group.role == kEtcdRole && existing_count && count != existing_count)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} {} contradicts the existing cluster, which has {}", group.count_option,
                      count, existing_count);
  }
  const auto first = std::ranges::find(nodes, group.role, &LocalNode::role);
  const uint32_t worker_count = group.worker_count.value_or(
      existing_count ? first->worker_count : group.default_worker_count);
  if (worker_count == 0 || worker_count > kMaxWorkerCount) {
    return make_error(ErrorCode::kInvalidArgument, "worker_count={} is not between 1 and {}",
                      worker_count, kMaxWorkerCount);
  }
  if (existing_count != 0 && worker_count != first->worker_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "worker_count={} contradicts the existing cluster, where {} has {}",
                      worker_count, first->name, first->worker_count);
  }
  for (uint32_t number = existing_count + 1; number <= count; ++number) {
    nodes.push_back({fmt::format("{}-{}", group.name_prefix, number), group.role, worker_count});
  }
  return {};
}

// The roots of all ext4 file systems have the same inode number.
std::string get_directory_identity(const std::string& path) {
  struct stat attributes{};
  struct statvfs file_system{};
  if (::stat(path.c_str(), &attributes) != 0 || ::statvfs(path.c_str(), &file_system) != 0)
    return "";
  return fmt::format("{:x}:{}", file_system.f_fsid, attributes.st_ino);
}

// A block-level snapshot has the identity of its original, which is then on another device.
bool is_snapshot(const std::string& path, const std::string& original_path) {
  struct stat attributes{};
  struct stat original_attributes{};
  return ::stat(path.c_str(), &attributes) == 0 &&
         ::stat(original_path.c_str(), &original_attributes) == 0 &&
         attributes.st_dev != original_attributes.st_dev &&
         get_directory_identity(path) == get_directory_identity(original_path);
}

// Members talk over Unix sockets in the cluster's directory, because etcd stores the peers' URLs,
// and ports can change. It requires the form HOST:PORT, which becomes the socket's name.
std::string get_peer_url(const LocalNode& node) {
  return fmt::format("unix://{}.socket:0", node.name);
}

std::vector<std::string> make_etcd_command_line(const ClusterLayout& layout,
                                                const LocalNode& node) {
  std::vector<std::string> members;
  for (const LocalNode& member : layout.nodes) {
    if (member.role == kEtcdRole) members.push_back(member.name + "=" + get_peer_url(member));
  }
  // A single member waits for one election timeout before its first write.
  const int heartbeat_ms = members.size() == 1 ? 10 : 50;
  const std::string client_url = (layout.uses_tls ? "https://" : "http://") + node.get_address();
  // At the level warn, the gateway logs a line for every request over TLS.
  std::vector<std::string> arguments{"etcd",
                                     "--name=" + node.name,
                                     "--data-dir=" + layout.get_data_directory(node),
                                     "--listen-client-urls=" + client_url,
                                     "--advertise-client-urls=" + client_url,
                                     "--listen-metrics-urls=http://" + node.get_address(1),
                                     "--listen-peer-urls=" + get_peer_url(node),
                                     "--initial-advertise-peer-urls=" + get_peer_url(node),
                                     fmt::format("--initial-cluster={}", fmt::join(members, ",")),
                                     fmt::format("--heartbeat-interval={}", heartbeat_ms),
                                     fmt::format("--election-timeout={}", 10 * heartbeat_ms),
                                     "--pre-vote",
                                     "--auto-compaction-mode=periodic",
                                     "--auto-compaction-retention=5m",
                                     fmt::format("--quota-backend-bytes={}", 8 * kGiB),
                                     "--logger=zap",
                                     "--log-level=error"};
  if (layout.uses_tls) {
    arguments.insert(
        arguments.end(),
        {"--client-cert-auth", "--trusted-ca-file=" + layout.get_node_credentials_path(kCaFileName),
         "--cert-file=" + layout.get_node_credentials_path(kCertificateFileName),
         "--key-file=" + layout.get_node_credentials_path(kKeyFileName)});
  }
  return arguments;
}

std::string normalize_location(const std::string& location) {
  if (is_store_url(location)) return location;
  return make_absolute_path(location).lexically_normal();
}

}  // namespace

std::string LocalNode::get_address(uint32_t port_index) const {
  return fmt::format("127.0.0.1:{}", first_port + port_index);
}

std::vector<std::string> LocalNode::list_worker_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(worker_count);
  for (uint32_t index = 0; index < worker_count; ++index) addresses.push_back(get_address(index));
  return addresses;
}

Result<ClusterLayout> ClusterLayout::load(const std::string& directory) {
  const std::string path = directory + "/cluster.json";
  std::ifstream file(path);
  if (!file) {
    return make_error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                      "{} has no cluster: cluster.json: {}", directory, std::strerror(errno));
  }
  try {
    nlohmann::json document = nlohmann::json::parse(file);
    const bool is_outdated = document.at("version") == 1;
    if (is_outdated) {
      document["uses_tls"] = false;
    } else if (document.at("version") != kLayoutVersion) {
      return make_error(ErrorCode::kUnsupportedFormat, "{} has version={}, expected {}", path,
                        document.at("version").dump(), kLayoutVersion);
    }
    auto layout = document.get<ClusterLayout>();
    layout.directory = directory;
    layout.is_outdated = is_outdated;
    layout.is_copy = document.contains("directory_identity") &&
                     document.at("directory_identity") != get_directory_identity(directory);
    std::string saved_path;
    layout.is_copy |= absl::CUnescape(document.value("directory_path", ""), &saved_path) &&
                      is_snapshot(directory, saved_path);
    return layout;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "{}: {}", path, error.what());
  }
}

Status ClusterLayout::save() const try {
  nlohmann::json document = *this;
  document["version"] = kLayoutVersion;
  document["directory_identity"] = is_copy ? "" : get_directory_identity(directory);
  document["directory_path"] = absl::CEscape(directory);  // It need not be UTF-8.
  const std::string text = document.dump(2) + "\n";
  const std::string path = directory + "/cluster.json";
  const std::string temporary_path = path + ".new";
  const Descriptor parent(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const Descriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!file.is_open() || write(file.get_number(), text.data(), text.size()) != std::ssize(text) ||
      fsync(file.get_number()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0 ||
      fsync(parent.get_number()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot write {}: {}", path, std::strerror(errno));
  }
  return {};
} catch (const nlohmann::json::exception& error) {
  return make_error(ErrorCode::kInvalidArgument, "a setting is not UTF-8: {}", error.what());
}

Status ClusterLayout::apply_options(const LocalClusterOptions& options) {
  if (const uint32_t count = options.etcd_member_count.value_or(1); count != 1 && count != 3) {
    return make_error(ErrorCode::kInvalidArgument, "--etcd-members {} is not 1 or 3", count);
  }
  if (nodes.empty()) {
    if (const auto& location = options.object_store_location) {
      RETURN_IF_ERROR(check_store_location(*location));
    }
    object_store_location = options.object_store_location.value_or("objects");
    if (options.object_store_location && !is_store_url(object_store_location)) {
      object_store_location = make_absolute_path(object_store_location);
      if (!object_store_location.starts_with('/')) {
        return make_error(ErrorCode::kInvalidArgument,
                          "object_store={} is relative to a removed working directory",
                          object_store_location);
      }
    }
  } else if (const auto& location = options.object_store_location;
             location &&
             normalize_location(*location) != normalize_location(get_object_store_location())) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster's object store is {}, not {}",
                      get_object_store_location(), *location);
  }
  const bool is_large = get_core_count() >= 16;
  const std::string shard_role = to_string(NodeRole::kShardServer);
  const uint32_t default_server_count = get_core_count() >= 8 ? 4 : 2;
  const uint64_t memory_mib = options.shard_server_memory_mib.value_or(
      compute_default_memory_mib(options.shard_server_count.value_or(default_server_count)));
  // Four servers share the cores and the disk. See journal/partitions.md for the cost of more.
  const auto large_worker_count = static_cast<uint32_t>(std::clamp<uint64_t>(
      std::min<uint64_t>(get_core_count() / 8, memory_mib / kMinDefaultWorkerMemoryMib), 2, 8));
  for (const NodeGroup& group : std::vector<NodeGroup>{
           {kEtcdRole, "etcd", "--etcd-members", options.etcd_member_count},
           {to_string(NodeRole::kController), "controller", "--controllers",
            options.controller_count, 1, is_large ? 2U : 1U},
           {to_string(NodeRole::kLogServer), "log", "--log-servers", options.log_server_count, 3, 3,
            options.log_worker_count},
           {shard_role, "shard", "--shard-servers", options.shard_server_count, 1,
            default_server_count, options.worker_count, is_large ? large_worker_count : 1U}}) {
    RETURN_IF_ERROR(add_nodes(nodes, group));
  }
  if (shard_server_memory_mib == 0) {
    shard_server_memory_mib = compute_default_memory_mib(list_addresses(shard_role).size());
  }
  shard_server_memory_mib = options.shard_server_memory_mib.value_or(shard_server_memory_mib);
  for (const auto& [role, arguments] : options.arguments_by_role)
    arguments_by_role[role] = arguments;
  return {};
}

std::vector<std::string> ClusterLayout::list_addresses(std::string_view role) const {
  std::vector<std::string> addresses;
  for (const LocalNode& node : nodes) {
    if (node.role == role) addresses.push_back(node.get_address());
  }
  return addresses;
}

std::string ClusterLayout::get_object_store_location() const {
  if (is_store_url(object_store_location)) return object_store_location;
  return fs::path(directory) / object_store_location;
}

std::string ClusterLayout::get_node_credentials_path(std::string_view file_name) const {
  const fs::path path = fs::path(get_authority_directory()) / kLocalNodeDirectoryName;
  return file_name.empty() ? path : path / file_name;
}

std::string ClusterLayout::get_data_directory(const LocalNode& node) const {
  return fmt::format("{}/data/{}", directory, node.name);
}

std::string ClusterLayout::get_log_path(const LocalNode& node) const {
  return fmt::format("{}/logs/{}.log", directory, node.name);
}

std::string ClusterLayout::get_pid_path(const LocalNode& node) const {
  return fmt::format("{}/pids/{}.pid", directory, node.name);
}

std::vector<std::string> ClusterLayout::make_command_line(const LocalNode& node) const {
  if (node.role == kEtcdRole) return make_etcd_command_line(*this, node);
  std::error_code error;
  std::vector<std::string> arguments{
      fs::read_symlink("/proc/self/exe", error),
      node.role,
      "--name=" + node.name,
      "--listen=" + node.get_address(),
      "--data-directory=" + get_data_directory(node),
      fmt::format("--etcd={}", fmt::join(list_addresses(kEtcdRole), ",")),
      "--object-store=" + get_object_store_location()};
  arguments.push_back(uses_tls ? "--credentials=" + get_node_credentials_path() : "--plaintext");
  if (node.role != to_string(NodeRole::kController)) {
    arguments.push_back(fmt::format("--workers={}", node.worker_count));
  }
  if (node.role == to_string(NodeRole::kShardServer)) {
    arguments.push_back(fmt::format("--memory-mib={}", shard_server_memory_mib));
  }
  if (const auto extra = arguments_by_role.find(node.role); extra != arguments_by_role.end()) {
    arguments.insert(arguments.end(), extra->second.begin(), extra->second.end());
  }
  return arguments;
}

}  // namespace pagestore
