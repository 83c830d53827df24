// The background tasks of one store. A primary flushes, compacts, prepares retention and
// publishes. A secondary follows the published pointer.
#pragma once

#include "storage/compaction/merge_planner.h"
#include "storage/flusher.h"
#include "storage/repair/repairer.h"

namespace pagestore::storage {

// Tasks are never cancelled while the store exists. Each checks after a suspension that the writer
// term in which it started is still the shard's, and discards its result otherwise.
class Maintenance {
 public:
  explicit Maintenance(StoreState& state)
      : state_(state), publisher_(state), age_timer_(state.context.runtime) {}

  Maintenance(const Maintenance&) = delete;
  ~Maintenance() { report_space(nullptr); }

  // Starts the tasks that the state calls for. They do their work from the event loop.
  void start_tasks();
  void request_compaction_check() {
    needs_compaction_check_ = !state_.is_settled && !state_.get_pointer().object_name.empty();
  }
  // For the end of a scrub. Starts a compaction if a barrier is overdue, or if it has expired with
  // all other history, so that no later check is certain. Otherwise claims no term.
  void reclaim_overdue_barriers();
  // Requests a flush if the position is far beyond the published one.
  void limit_unflushed_log();
  [[nodiscard]] bool has_tasks() const { return tasks_.get_task_count() > 0; }
  // As in ShardStore.
  void seal();
  Task<Result<ManifestPointer>> flush();

 private:
  // One kind of task, which repeats `step` while is_needed.
  struct Activity {
    const char* name;
    bool (Maintenance::*is_needed)() const;
    Task<Status> (Maintenance::*step)();
  };
  // The store's contribution to the gauges, as of its last check for compactions.
  struct SpaceUsage {
    double stored_bytes = 0;
    double retained_bytes = 0;
    double expired_bytes = 0;
  };
  // What a store that has never run a task does not need.
  struct ActiveState {
    MergePlanner merge_planner;
    absl::flat_hash_set<const Layer*> compaction_inputs;
    std::string last_failure;
  };
  static constexpr size_t kActivityCount = 9;
  static const std::array<Activity, kActivityCount> kActivities;

  ActiveState& get_active_state() {
    if (!active_state_) active_state_ = std::make_unique<ActiveState>();
    return *active_state_;
  }
  Task<> run_activity(size_t index);
  void report_failure(const char* activity_name, const Error& error);
  void report_space(std::unique_ptr<SpaceUsage> usage);
  void start_age_timer();
  [[nodiscard]] bool is_aged_flush_worthwhile() const;
  void request_flush();
  [[nodiscard]] bool has_term() const { return state_.versions.has_term(); }

  [[nodiscard]] bool expects_flush() const;
  [[nodiscard]] bool needs_publisher() const;
  Task<Status> publish_or_unpin_layers();
  Task<Status> claim_or_publish();
  [[nodiscard]] bool needs_manifest() const;
  [[nodiscard]] bool needs_flush() const { return flusher_.needs_flush(); }
  Task<Status> flush_oldest_layer() { return flusher_.flush_oldest_layer(); }
  [[nodiscard]] bool needs_local_merge() const { return flusher_.needs_merge(); }
  Task<Status> merge_unpublished_layers() { return flusher_.merge_unpublished_layers(); }
  [[nodiscard]] bool has_reached_target() const;
  [[nodiscard]] bool needs_preparation() const;
  Task<Status> prepare_target();
  [[nodiscard]] bool needs_compaction_check() const;
  Task<Status> start_compactions();
  Task<> run_compaction(std::vector<StoredLayerEntry> inputs, Compaction compaction);
  Task<Status> compact_layers(std::vector<StoredLayerEntry> inputs, uint64_t term,
                              Compaction compaction);
  [[nodiscard]] Semaphore& get_merge_permits(double byte_count) const;
  [[nodiscard]] MergeLimits get_merge_limits() const;
  [[nodiscard]] Lsn get_cutoff_lsn() const;
  [[nodiscard]] std::vector<LayerStatistics> measure_current_layers(
      bool reclaims_barriers_early) const;
  [[nodiscard]] bool has_repair_work() const;
  [[nodiscard]] bool needs_repair() const { return has_term() && has_repair_work(); }
  Task<Status> run_repairs();
  [[nodiscard]] bool needs_evidence_scan() const;
  Task<Status> scan_evidence();
  [[nodiscard]] bool needs_quarantine() const;
  Task<Status> load_quarantine() { return state_.load_layers(); }
  [[nodiscard]] bool needs_polling() const;
  Task<Status> poll_pointer();

  StoreState& state_;
  Publisher publisher_;
  Flusher flusher_{state_, publisher_};
  std::unique_ptr<Repairer> repairer_;  // Null until the first repair.
  std::array<bool, kActivityCount> is_running_{};
  bool needs_compaction_check_ = false;
  bool reclaims_barriers_early_ = false;  // In the next check.
  bool is_age_timer_running_ = false;
  uint8_t deferred_flush_count_ = 0;  // Expirations of the age timer since the last flush.
  Lsn first_lsn_;                     // Stands for the LSN of a pointer that has none.
  uint64_t aged_index_ = 0;           // The position when the age timer started.
  // Of the first attempt at preparation that met corruption, since the last that succeeded.
  TimePoint preparation_failure_time_ = TimePoint::max();
  Lsn flush_request_lsn_;
  uint32_t flush_waiter_count_ = 0;
  uint32_t compaction_count_ = 0;
  std::unique_ptr<SpaceUsage> reported_space_;  // Null if all is zero.
  std::unique_ptr<ActiveState> active_state_;
  Timer age_timer_;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
