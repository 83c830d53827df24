// The names and attributes of a data directory, in memory.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>

#include "compute/files/file_content.h"

namespace pagestore::compute {

struct Node {
  [[nodiscard]] Node* find_child(std::string_view name) const;
  [[nodiscard]] std::string get_child_path(std::string_view name) const;

  fuse::NodeId id = 0;
  mode_t mode = 0;
  timespec modification_time{};
  std::string path;  // Of its newest name, relative to the root.
  uint32_t link_count = 0;
  uint64_t kernel_reference_count = 0;
  uint32_t open_count = 0;
  bool bypasses_kernel_cache = false;
  std::map<std::string, Node*, std::less<>> children;
  std::shared_ptr<FileContent> content;  // Of a regular file.
};

// A node exists while it has a name or a reference of the kernel.
class FileTree {
 public:
  static constexpr mode_t kDirectoryMode = S_IFDIR | S_IRWXU;

  FileTree() { create_node(kDirectoryMode).link_count = 1; }

  [[nodiscard]] Node& get_node(fuse::NodeId id) { return nodes_.at(id); }
  [[nodiscard]] Node* find_node(std::string_view path);
  [[nodiscard]] const auto& get_nodes() const { return nodes_; }

  // The caller gives it a name.
  Node& create_node(mode_t mode, std::shared_ptr<FileContent> content = nullptr);
  // Replaces an existing entry.
  void add_entry(Node& directory, const std::string& name, Node& node);
  void remove_entry(Node& directory, const std::string& name);
  void release_references(Node& node, uint64_t reference_count);

  // Both create the missing parents.
  Node& add_directory(std::string_view path);
  void add_file(std::string_view path, std::shared_ptr<FileContent> content);

 private:
  absl::node_hash_map<fuse::NodeId, Node> nodes_;
  fuse::NodeId next_id_ = fuse::kRootNodeId;
};

}  // namespace pagestore::compute
