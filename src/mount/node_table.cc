#include "mount/node_table.h"

#include <algorithm>

namespace pagestore::mount {

using fuse::EntryName;
using fuse::NodeId;

NodeTable::NodeTable() { nodes_[fuse::kRootNodeId] = std::make_shared<Node>(fuse::kRootNodeId); }

std::shared_ptr<Node> NodeTable::get_node(NodeId node_id) {
  const std::lock_guard lock(mutex_);
  return nodes_.at(node_id);
}

SystemResult<LockedPath> NodeTable::lock_path(NodeId node_id, const LockedPath& held_path) {
  if (refuses_paths_) return tl::unexpected(make_error_code(std::errc::io_error));
  LockedPath result;
  for (auto node = get_node(node_id); node->id != fuse::kRootNodeId; node = node->parent) {
    if (std::ranges::none_of(held_path.locks,
                             [&](const auto& lock) { return lock.first == node; })) {
      result.locks.emplace_back(node, node->path_mutex);
    }
    if (!node->parent) return tl::unexpected(std::error_code(ESTALE, std::generic_category()));
    result.path.insert(0, result.path.empty() ? node->name : node->name + "/");
  }
  return result;
}

NodeId NodeTable::add_reference(const EntryName& name) {
  const std::lock_guard lock(mutex_);
  const std::pair key(name.parent_id, name.name);
  if (!children_.contains(key)) {
    const auto node = std::make_shared<Node>(++last_node_id_);
    nodes_[node->id] = node;
    attach_node(node, name);
  }
  Node& node = *children_.at(key);
  ++node.reference_count;
  return node.id;
}

void NodeTable::release_references(NodeId node_id, uint64_t reference_count) {
  if (node_id == fuse::kRootNodeId) return;
  // Outlives the lock, because closing removed_file frees its blocks.
  const std::shared_ptr<Node> node = get_node(node_id);
  const std::lock_guard lock(mutex_);
  CHECK(node->reference_count >= reference_count);
  node->reference_count -= reference_count;
  if (node->reference_count != 0) return;
  erase_name(*node);
  nodes_.erase(node_id);
}

std::error_code NodeTable::remove_entry(const EntryName& name, Removal apply_change) {
  const auto node = find_child(name);
  const std::lock_guard path_lock(node->path_mutex);
  const auto directory = lock_path(name.parent_id);
  if (!directory) return directory.error();
  if (const auto error = apply_change(directory->get_child_path(name.name))) return error;
  const std::lock_guard lock(mutex_);
  erase_name(*node);
  node->parent = nullptr;
  return {};
}

// The kernel runs one rename between directories at a time, and none between a node and its
// ancestor, so two renames cannot wait for each other.
std::error_code NodeTable::rename_entry(const EntryName& old_name, const EntryName& new_name,
                                        bool is_exchange, Rename apply_change) {
  const auto source = find_child(old_name);
  const auto target = find_child(new_name);
  if (source == target) return {};
  const std::scoped_lock path_lock(source->path_mutex, target->path_mutex);
  const auto old_directory = lock_path(old_name.parent_id);
  if (!old_directory) return old_directory.error();
  const auto new_directory = lock_path(new_name.parent_id, *old_directory);
  if (!new_directory) return new_directory.error();
  const std::error_code error = apply_change(old_directory->get_child_path(old_name.name),
                                             new_directory->get_child_path(new_name.name));
  if (error) return error;
  const std::lock_guard lock(mutex_);
  erase_name(*source);
  erase_name(*target);
  target->parent = nullptr;
  attach_node(source, new_name);
  if (is_exchange) attach_node(target, old_name);
  return {};
}

std::shared_ptr<Node> NodeTable::find_child(const EntryName& name) {
  const std::lock_guard lock(mutex_);
  const auto position = children_.find(std::pair(name.parent_id, name.name));
  return position != children_.end() ? position->second : std::make_shared<Node>(NodeId{0});
}

void NodeTable::attach_node(const std::shared_ptr<Node>& node, const EntryName& name) {
  if (!nodes_.contains(node->id)) return;
  node->parent = nodes_.at(name.parent_id);
  node->name = name.name;
  children_[std::pair(name.parent_id, name.name)] = node;
}

void NodeTable::erase_name(const Node& node) {
  if (node.parent) children_.erase(std::pair(node.parent->id, node.name));
}

}  // namespace pagestore::mount
