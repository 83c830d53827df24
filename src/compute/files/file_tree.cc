#include "compute/files/file_tree.h"

#include <filesystem>

namespace pagestore::compute {

Node* Node::find_child(std::string_view name) const {
  const auto entry = children.find(name);
  return entry != children.end() ? entry->second : nullptr;
}

std::string Node::get_child_path(std::string_view name) const {
  return path.empty() ? std::string(name) : fmt::format("{}/{}", path, name);
}

Node* FileTree::find_node(std::string_view path) {
  Node* node = &get_node(fuse::kRootNodeId);
  for (const auto& name : std::filesystem::path(path)) {
    node = node->find_child(name.native());
    if (node == nullptr) break;
  }
  return node;
}

Node& FileTree::create_node(mode_t mode, std::shared_ptr<FileContent> content) {
  const fuse::NodeId id = next_id_++;
  return nodes_[id] = {.id = id,
                       .mode = mode,
                       .modification_time = {std::time(nullptr)},
                       .content = std::move(content)};
}

void FileTree::add_entry(Node& directory, const std::string& name, Node& node) {
  ++node.link_count;
  if (directory.children.contains(name)) remove_entry(directory, name);
  directory.children[name] = &node;
  node.path = directory.get_child_path(name);
}

void FileTree::remove_entry(Node& directory, const std::string& name) {
  Node& node = *directory.children.extract(name).mapped();
  --node.link_count;
  release_references(node, 0);
}

void FileTree::release_references(Node& node, uint64_t reference_count) {
  node.kernel_reference_count -= reference_count;
  if (node.kernel_reference_count == 0 && node.link_count == 0) nodes_.erase(nodes_.find(node.id));
}

Node& FileTree::add_directory(std::string_view path) {
  Node* directory = &get_node(fuse::kRootNodeId);
  for (const auto& name : std::filesystem::path(path)) {
    if (!directory->children.contains(name.native()))
      add_entry(*directory, name, create_node(kDirectoryMode));
    directory = directory->find_child(name.native());
  }
  return *directory;
}

void FileTree::add_file(std::string_view path, std::shared_ptr<FileContent> content) {
  const std::filesystem::path file_path(path);
  add_entry(add_directory(file_path.parent_path().native()), file_path.filename(),
            create_node(S_IFREG | S_IRUSR | S_IWUSR, std::move(content)));
}

}  // namespace pagestore::compute
