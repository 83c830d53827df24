// The data directory of one server, with its cache and its mount.
#pragma once

#include "compute/cache_directory.h"
#include "compute/files/data_directory.h"
#include "compute/files/local_file.h"
#include "compute/images/page_image_policy.h"
#include "compute/server_sessions.h"

namespace pagestore::compute {

class MountedDirectory {
 public:
  // Can delay the opening of a file. Returns false if the caller is no client of the server.
  using OpenFilter = std::function<Task<bool>(const Node&, pid_t caller_id)>;

  // saved_files is null for a replica. After a call of on_failure, the object must be destroyed
  // before the event loop polls again.
  MountedDirectory(const ComputeContext& context, const CacheFiles& files, ServerWal& wal,
                   SavedFiles* saved_files, const StartupState& state,
                   const MutableContent::LossHandler& on_failure);

  // Moves the content of startup_path into the directory, and mounts it.
  Task<Status> mount_files(std::filesystem::path startup_path,
                           std::vector<DeferredFile> deferred_files);

  void set_open_filter(OpenFilter filter) { open_filter_ = std::move(filter); }
  // Is called for each opening that the filter passes.
  Task<Reply<>> record_client_open(const Node& node, int flags, pid_t caller_id);
  void set_postmaster_id(pid_t process_id) { directory_.set_postmaster_id(process_id); }
  [[nodiscard]] SwitchedSetting& get_size_limit_setting() { return *size_limit_setting_; }
  // Returns the settings, as NAME=VALUE, that must override the directory's files.
  [[nodiscard]] const std::vector<std::string>& get_overrides() const { return overrides_; }
  [[nodiscard]] bool take_reload_request() {
    return image_policy_ && image_policy_->take_reload_request();
  }
  [[nodiscard]] PageCache& get_cache() { return cache_; }
  // Is empty without ComputeOptions::idle_timeout.
  [[nodiscard]] ServerSessions& get_sessions() { return sessions_; }
  [[nodiscard]] FileTree& get_tree() { return tree_; }
  [[nodiscard]] RelationCatalog& get_catalog() { return catalog_; }
  [[nodiscard]] DatabaseStore& get_store() { return store_; }
  [[nodiscard]] const CacheContext& get_cache_context() const { return cache_.get_context(); }
  // Returns true if postmaster.pid states that the server accepts connections.
  Task<bool> is_server_ready();
  Task<std::optional<uint16_t>> find_server_port();
  Task<Buffer> read_server_status() { return read_file_block("postmaster.pid"); }
  Task<Buffer> read_control_file() {
    return read_file_block(std::string(postgres::kControlFilePath));
  }
  // Returns true if no server has got as far as changing pg_control, which precedes any WAL.
  Task<bool> has_initial_control_file();
  // Enforces the quota and updates the gauges. Call it every few milliseconds.
  Status check_state();

 private:
  [[nodiscard]] CacheContext make_cache_context(uint16_t major_version, bool has_checksums,
                                                const MutableContent::LossHandler& on_failure);
  std::shared_ptr<LocalFile> add_local_file(const std::string& path);
  Task<Status> import_files(std::filesystem::path startup_path);
  // Returns an empty buffer for a missing file or block.
  Task<Buffer> read_file_block(std::string path, BlockNumber block = 0);
  void enable_hints(const postgres::ControlFile& control);
  Task<Reply<>> record_open(const Node& node, int flags, pid_t caller_id);
  Task<> load_deferred_files();
  Lsn select_leased_lsn(Lsn max_lsn);
  void record_expired_history(Lsn retention_lsn);
  Task<> release_free_space();

  const ComputeContext& context_;
  const Lsn start_lsn_;
  const Buffer control_file_;
  const std::shared_ptr<BlockFile> page_blocks_;
  BlockFile local_blocks_;
  BlockFile state_blocks_;
  LocalSpace local_space_;
  ServerWal& wal_;
  SavedFiles* const saved_files_;
  DatabaseStore store_;
  std::optional<CommitHints> hints_;
  PageCache cache_;
  FileTree tree_;
  RelationCatalog catalog_;
  TemplateCheck template_check_;
  DataDirectory directory_;
  std::vector<std::shared_ptr<LocalFile>> unloaded_files_;
  // A session can override it to delete data. The kernel's writeback cache rules out the refusal of
  // single writes; see journal/tenants.md.
  const std::shared_ptr<SwitchedSetting> size_limit_setting_ =
      std::make_shared<SwitchedSetting>("", "default_transaction_read_only = on");
  std::vector<std::string> overrides_;
  ServerSessions sessions_;
  OpenFilter open_filter_;
  std::optional<PageImagePolicy> image_policy_;  // Of a primary.
  StockClients replica_clients_{wal_.get_start_cursor().major_version, /*is_replica=*/true};
  std::unique_ptr<fuse::Session> session_;
  TaskGroup tasks_;
};

}  // namespace pagestore::compute
