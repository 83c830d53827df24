#pragma once

#include "shard/hosted_database.h"
#include "storage/shard_store.h"

namespace pagestore {

// Fills the caches of one replica with the shard's layers and with the pages that its primary has
// read last. While the replica is a secondary, it then follows the primary's hot keys and new
// layers. The pages are replayed here, so a wrong page in the primary's memory does not spread.
// A replica is not warm while the layers are unavailable; other failures are ignored.
class CacheWarmer {
 public:
  struct ReplicaState {
    std::shared_ptr<ShardStore> store;
    bool is_caught_up = false;
    bool is_standby = false;  // A secondary whose stream has not ended.
  };
  using StateGetter = absl::AnyInvocable<ReplicaState()>;

  // context and database outlive the warmer.
  CacheWarmer(const WorkerContext& context, HostedDatabase& database, ShardId shard_id,
              StateGetter get_state)
      : context_(context),
        database_(database),
        shard_id_(shard_id),
        get_state_(std::move(get_state)) {}

  // Has no effect while the warmer runs.
  void start();
  // Also withdraws is_warm.
  void stop();
  // For a split child, which has inherited the caches of parent.
  void inherit_state(const CacheWarmer& parent) { is_warm_ = parent.is_warm_; }

  [[nodiscard]] bool is_warm() const { return is_warm_; }
  [[nodiscard]] bool is_warming_up() const { return !is_warm_ && task_.get_task_count() > 0; }
  [[nodiscard]] bool is_prefetch_failing() const { return is_prefetch_failing_; }

 private:
  Task<> run();
  Task<> prefetch_until_available();
  // Sets is_lost if the primary cannot load the layers either, and has no source for their repair.
  Task<> report_unreadable_layers(bool& is_lost);
  [[nodiscard]] std::optional<Address> find_remote_primary() const;
  Task<> follow_primary();
  // Returns the distinct keys of up to max_read_count reads since the last call.
  Task<std::vector<PageKey>> fetch_read_keys(uint64_t max_read_count);
  Task<> load_pages(std::vector<PageKey> keys, Duration max_duration);

  const WorkerContext& context_;
  HostedDatabase& database_;
  const ShardId shard_id_;
  StateGetter get_state_;
  bool is_warm_ = false;
  bool is_prefetch_failing_ = false;
  uint64_t known_read_count_ = 0;
  TaskGroup task_;
};

}  // namespace pagestore
