// The file system on which PostgreSQL runs.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "compute/relation_catalog.h"
#include "compute/startup/saved_files.h"
#include "compute/template_check.h"
#include "compute/wal/wal_segment.h"

namespace pagestore::compute {

class DataDirectory final : public fuse::FileSystem {
 public:
  struct Parts {
    FileTree& tree;
    RelationCatalog& catalog;
    TemplateCheck& template_check;
    PageCache& cache;
    BlockFile& state_blocks;
    ServerWal& wal;
    SavedFiles* saved_files;  // Null unless the server is the writer.
    fuse::FileOwner owner;
    // Precedes each opening of a file, which it can delay or refuse.
    std::function<Task<Reply<>>(const Node&, int flags, pid_t caller_id)> record_open;
  };

  explicit DataDirectory(const Parts& parts)
      : parts_(parts), tree_(parts.tree), slot_mutex_(parts.cache.get_context().scheduler, 1) {}

  // The postmaster lists every directory, but only to remove temporary files. Its listings omit the
  // relations that are not loaded.
  void set_postmaster_id(pid_t process_id) { postmaster_id_ = process_id; }
  // Returns the open files whose next write fails if the kernel refreshes their attributes.
  [[nodiscard]] std::vector<fuse::NodeId> list_files_over_quota() const;
  // Returns the start of the first segment in pg_wal, or kMaxLsn.
  [[nodiscard]] Lsn get_oldest_wal_lsn() const;
  // Returns the lowest LSN that a slot needs here or after a replacement, or kMaxLsn.
  [[nodiscard]] Lsn get_slot_restart_lsn() const;

  [[nodiscard]] bool can_cache_missing_name(const fuse::EntryName& name) const override;
  Task<Reply<fuse::Attributes>> look_up_entry(fuse::EntryName name) override;
  Task<Reply<fuse::Attributes>> create_node(fuse::EntryName name, mode_t mode,
                                            std::string link_target) override;
  Task<Reply<fuse::Attributes>> create_hard_link(fuse::NodeId node_id,
                                                 fuse::EntryName name) override;
  void release_references(fuse::NodeId node_id, uint64_t reference_count) override;
  Task<Reply<>> remove_entry(fuse::EntryName name) override;
  Task<Reply<>> rename_entry(fuse::EntryName old_name, fuse::EntryName new_name,
                             unsigned flags) override;
  Task<Reply<fuse::Attributes>> get_attributes(fuse::NodeId node_id,
                                               std::optional<pid_t> io_caller_id) override;
  Task<Reply<fuse::Attributes>> set_attributes(fuse::NodeId node_id,
                                               fuse::AttributeChange change) override;
  Task<Reply<std::string>> read_link(fuse::NodeId node_id) override;
  Task<Reply<std::vector<fuse::DirectoryEntry>>> list_directory(fuse::NodeId node_id,
                                                                pid_t caller_id) override;
  Task<Reply<>> sync_directory(fuse::NodeId node_id) override;
  Task<Reply<fuse::Statistics>> get_statistics() override;
  Task<Reply<fuse::OpenResult>> open_file(fuse::NodeId node_id, int flags,
                                          pid_t caller_id) override;
  void close_file(fuse::OpenFile file) override;
  Task<Reply<std::vector<Buffer>>> read_file(fuse::OpenFile file, uint64_t offset,
                                             size_t byte_count) override;
  Task<Reply<>> write_file(fuse::OpenFile file, uint64_t offset, Buffer bytes) override;
  Task<Reply<>> sync_file(fuse::OpenFile file, bool is_data_only) override;

 private:
  [[nodiscard]] uint16_t get_major_version() const {
    return parts_.cache.get_context().major_version;
  }
  [[nodiscard]] fuse::Attributes make_attributes(const Node& node) const;
  [[nodiscard]] fuse::Attributes add_reference(Node& node) const;
  [[nodiscard]] std::optional<Lsn> parse_wal_path(std::string_view path) const;
  [[nodiscard]] std::optional<uint32_t> parse_database_oid(const std::string& directory_path) const;
  [[nodiscard]] bool has_database_directory(uint32_t database_oid) const;
  [[nodiscard]] std::shared_ptr<FileContent> create_content(const std::string& path) const;
  [[nodiscard]] Reply<> check_change(std::string_view path) const;
  Task<Reply<>> check_oid_reuse(uint32_t database_oid);
  Task<Reply<>> save_files();
  Task<Reply<>> update_slot_restart_lsn();
  [[nodiscard]] Reply<> add_name(Node& node, const fuse::EntryName& name);
  void mark_unlogged_files(const postgres::ForkSegment& new_segment);

  const Parts parts_;
  FileTree& tree_;
  pid_t postmaster_id_ = -1;
  absl::flat_hash_set<fuse::NodeId> open_node_ids_;
  // The databases of which this server has removed a directory, possibly without a record.
  absl::flat_hash_set<uint32_t> removed_oids_;
  // Those of removed_oids_ that CREATE DATABASE is creating, until their first relation.
  absl::flat_hash_set<uint32_t> reused_oids_;
  Lsn slot_restart_lsn_ = kMaxLsn;  // Includes temporary slots, and those that are being created.
  Semaphore slot_mutex_;
};

}  // namespace pagestore::compute
