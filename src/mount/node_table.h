// The paths of the files that the kernel refers to by node ID.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <shared_mutex>

#include "fuse/file_system.h"
#include "mount/overlay_file.h"

namespace pagestore::mount {

// What all handles of a node share.
struct SharedFile : OverlayFile {
  bool has_inherited_path = false;
};

struct Node {
  explicit Node(fuse::NodeId node_id) : id(node_id) {}

  const fuse::NodeId id;
  uint64_t reference_count = 0;  // The kernel's. Guarded by the table's mutex.

  // A change of parent and name needs both this and the table's mutex.
  std::shared_mutex path_mutex;
  std::shared_ptr<Node> parent;  // Null for the root, and after the removal.
  std::string name;

  std::mutex file_mutex;
  std::array<std::weak_ptr<const SharedFile>, 3> files;  // By access mode. Guarded by file_mutex.
  // Serves the system calls that have resolved the name before its removal. Guarded by file_mutex.
  std::shared_ptr<const SharedFile> removed_file;
};

// While it exists, no component of the path is renamed or removed.
struct LockedPath {
  [[nodiscard]] std::string get_child_path(const std::string& name) const {
    return path.empty() ? name : path + "/" + name;
  }

  std::string path;  // Relative to the root.
  std::vector<std::pair<std::shared_ptr<Node>, std::shared_lock<std::shared_mutex>>> locks;
};

// Each name has its own node, also if it is a hard link. Thread-safe. A path_mutex is locked before
// that of its parent, and the table's mutex last.
class NodeTable {
 public:
  using Removal = absl::FunctionRef<std::error_code(const std::string& path)>;
  using Rename =
      absl::FunctionRef<std::error_code(const std::string& old_path, const std::string& new_path)>;

  NodeTable();

  // The kernel must have a reference to node_id.
  [[nodiscard]] std::shared_ptr<Node> get_node(fuse::NodeId node_id);
  // Returns a node outside the table if name has none.
  std::shared_ptr<Node> find_child(const fuse::EntryName& name);
  // ESTALE if the node has been removed or replaced, after which the kernel repeats its lookup.
  // The components of held_path, which must outlive the result, are not locked again.
  SystemResult<LockedPath> lock_path(fuse::NodeId node_id, const LockedPath& held_path = {});
  // Makes every later lock_path fail with EIO.
  void refuse_paths() { refuses_paths_ = true; }

  // Creates the node if name has none.
  fuse::NodeId add_reference(const fuse::EntryName& name);
  void release_references(fuse::NodeId node_id, uint64_t reference_count);

  // Both call apply_change while no LockedPath contains the names, and record it if it succeeds.
  // The caller must have no LockedPath.
  [[nodiscard]] std::error_code remove_entry(const fuse::EntryName& name, Removal apply_change);
  [[nodiscard]] std::error_code rename_entry(const fuse::EntryName& old_name,
                                             const fuse::EntryName& new_name, bool is_exchange,
                                             Rename apply_change);

 private:
  // Both require mutex_.
  void attach_node(const std::shared_ptr<Node>& node, const fuse::EntryName& name);
  void erase_name(const Node& node);

  std::atomic<bool> refuses_paths_ = false;
  std::mutex mutex_;  // Guards the rest, and is never held during I/O.
  absl::flat_hash_map<fuse::NodeId, std::shared_ptr<Node>> nodes_;
  absl::flat_hash_map<std::pair<fuse::NodeId, std::string>, std::shared_ptr<Node>> children_;
  fuse::NodeId last_node_id_ = fuse::kRootNodeId;
};

}  // namespace pagestore::mount
