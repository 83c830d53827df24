// Decides whether a primary logs full-page images. The store tears no page, so only stock servers
// and the verification of replay need them. ../behavior.md has the rule.
#pragma once

#include "compute/compute.h"
#include "compute/files/switched_setting.h"
#include "compute/images/stock_clients.h"
#include "compute/startup/saved_files.h"
#include "compute/wal/server_wal.h"

namespace pagestore::compute {

// Returns true if the configuration text settings has any value of full_page_writes.
[[nodiscard]] bool sets_page_images(std::string_view settings);

class PageImagePolicy {
 public:
  // on_failure must outlive the object.
  PageImagePolicy(const ComputeContext& context, const ServerWal& wal, SavedFiles& saved_files,
                  const MutableContent::LossHandler& on_failure);

  [[nodiscard]] const std::shared_ptr<SwitchedSetting>& get_setting() const { return setting_; }
  // Delays a base backup until the images that follow it are certain.
  Task<Reply<>> record_open(const Node& node, int flags, pid_t caller_id);
  // Turns images on for a whole checkpoint interval. A page's image ends its quarantine.
  void request_repair();
  // Returns true if PostgreSQL must reload its settings. Call it every few milliseconds.
  [[nodiscard]] bool take_reload_request();

 private:
  [[nodiscard]] bool has_stored_setting() const;
  void update_setting();
  Task<Status> save_need();
  Task<Status> record_client();
  Task<Reply<>> wait_for_images();
  Task<> watch_clients();
  Task<Result<bool>> check_clients();

  const ComputeContext& context_;
  const ServerWal& wal_;
  SavedFiles& saved_files_;
  const MutableContent::LossHandler& on_failure_;
  const std::shared_ptr<SwitchedSetting> setting_ =
      std::make_shared<SwitchedSetting>("full_page_writes = off", "full_page_writes = on");
  StockClients clients_;
  // No stock server has WAL beyond it. Absent once the log has released it.
  std::optional<Lsn> client_lsn_;
  uint64_t repair_end_checkpoint_count_ = 0;
  // The checkpointer applies the setting after it has read the file, so its second reload shows
  // that the first is in effect.
  int missing_reload_count_ = 0;
  bool needs_reload_ = false;
  Signal reloaded_;
  Semaphore save_mutex_;
  TaskGroup tasks_;
};

}  // namespace pagestore::compute
