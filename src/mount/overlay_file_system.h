// Translates the operations of a FUSE session into those of an overlay.
#pragma once

#include "mount/node_table.h"
#include "mount/overlay.h"
#include "mount/read_ahead.h"

namespace pagestore::mount {

// Thread-safe. Its operations block and never suspend. The kernel answers syncfs(2) without a
// request, so every change is durable before its operation returns.
class OverlayFileSystem final : public fuse::FileSystem {
 public:
  template <typename T = void>
  using Operation = Task<fuse::Reply<T>>;
  using Attributes = fuse::Attributes;
  using EntryName = fuse::EntryName;
  using NodeId = fuse::NodeId;

  explicit OverlayFileSystem(Overlay& overlay) : overlay_(overlay) {}

  Operation<Attributes> look_up_entry(EntryName name) override;
  Operation<Attributes> create_node(EntryName name, mode_t mode, std::string link_target) override;
  Operation<Attributes> create_hard_link(NodeId node_id, EntryName name) override;
  Operation<fuse::CreatedFile> create_file(EntryName name, mode_t mode, int flags,
                                           pid_t caller_id) override;
  void release_references(NodeId node_id, uint64_t reference_count) override;
  Operation<> remove_entry(EntryName name) override;
  Operation<> rename_entry(EntryName old_name, EntryName new_name, unsigned flags) override;
  Operation<Attributes> get_attributes(NodeId node_id, std::optional<pid_t> io_caller_id) override;
  Operation<Attributes> set_attributes(NodeId node_id, fuse::AttributeChange change) override;
  Operation<std::string> read_link(NodeId node_id) override;
  Operation<> open_directory(NodeId node_id) override;
  Operation<std::vector<fuse::DirectoryEntry>> list_directory(NodeId node_id,
                                                              pid_t caller_id) override;
  Operation<> sync_directory(NodeId node_id) override;
  Operation<fuse::Statistics> get_statistics() override;
  Operation<fuse::OpenResult> open_file(NodeId node_id, int flags, pid_t caller_id) override;
  void close_file(fuse::OpenFile file) override;
  Operation<std::vector<Buffer>> read_file(fuse::OpenFile file, uint64_t offset,
                                           size_t byte_count) override;
  Operation<> write_file(fuse::OpenFile file, uint64_t offset, Buffer bytes) override;
  Operation<> sync_file(fuse::OpenFile file, bool is_data_only) override;

 private:
  using SharedFilePtr = std::shared_ptr<const SharedFile>;

  // Opens a descriptor only if the node has none that allows access_mode.
  SystemResult<SharedFilePtr> open_shared_file(NodeId node_id, int access_mode);
  // Returns the attributes of name, whose parent is directory, and counts a reference.
  fuse::Reply<Attributes> add_entry(const LockedPath& directory, const EntryName& name);
  [[nodiscard]] std::error_code set_metadata(NodeId node_id, const fuse::AttributeChange& change);
  [[nodiscard]] std::error_code sync_local_path(const std::string& local_path);
  [[nodiscard]] std::error_code sync_directory_entry(const std::string& path);

  Overlay& overlay_;
  NodeTable nodes_;
  ReadAhead read_ahead_;
};

}  // namespace pagestore::mount
