// The cached stripes of one worker. README.md has the design.
#pragma once

#include "storage/cache/cache_context.h"
#include "storage/newest/run_files.h"

namespace pagestore::storage {

// The index of a larger stripe would not be bounded, nor the memory and time of its rewrite.
constexpr uint32_t kMaxCachedStripePages = 32768;

// The base run and the delta runs of one stripe.
constexpr size_t kMaxFileRunCount = 5;

struct CachedStripe {
  // Adjacent in LSN: the base run, the delta runs, and the pending runs.
  std::vector<RunPtr> runs;
  // The stripe has no piece or barrier between the end of the last run and this LSN.
  Lsn covered_lsn;
  // By index in `runs`: what reads and rewrites have cost because the newer runs are not merged
  // into that run.
  std::array<uint64_t, kMaxFileRunCount> merge_credit_bytes{};
  uint32_t bypass_read_count = 0;  // Device reads of layers for pages that the runs lack.
  bool is_being_written = false;
  bool is_recently_read = true;

  [[nodiscard]] uint64_t get_repair_hash() const { return runs.front()->header.repair_hash; }
  [[nodiscard]] std::span<const RunPtr> get_pending_runs() const {
    return {std::ranges::find_if(runs, &Run::is_pending), runs.end()};
  }
  [[nodiscard]] size_t count_file_runs() const { return runs.size() - get_pending_runs().size(); }
};

// What the log adds to a stripe in (after_lsn, header.end_lsn].
struct StripeExtension {
  // Sets `run` and merged_run. For the thread pool.
  void set_runs(RunBuilder& builder);

  RunHeader header;
  Lsn after_lsn;
  std::vector<RunPtr> pending_runs;  // Of the stripe.
  RunPtr run;                        // Pending. Null if the stripe has no piece in that interval.
  // If not null, the union of `run` and of the pending runs from merged_run's start_lsn on.
  RunPtr merged_run;
};

[[nodiscard]] StripeExtension make_stripe_extension(const CachedStripe& stripe, Lsn end_lsn);

// Its content is a fact about a database's committed log, so it belongs to no store.
class NewestCache {
 public:
  using StripeMap = absl::btree_map<StripeId, CachedStripe>;

  // Starts to load the files of the previous process. Takes its memory from the page cache of
  // context, and its disk space from the disk cache.
  explicit NewestCache(CacheContext& context);
  NewestCache(const NewestCache&) = delete;
  ~NewestCache();

  [[nodiscard]] RunFiles& get_files() { return files_; }
  // Both results are valid until the next change of the cache.
  [[nodiscard]] const StripeMap& get_stripes() const { return stripes_; }
  [[nodiscard]] CachedStripe* find_stripe(const StripeId& id);

  [[nodiscard]] size_t get_pending_budget() const;
  // Returns true once the files of the previous process have been loaded.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  [[nodiscard]] bool can_add_stripe() const;
  // Rises from 0 to 1 while the pending runs grow from their budget to their limit.
  [[nodiscard]] double get_pressure() const;
  // Returns false if the pending runs are still at their limit after a short timeout.
  Task<bool> wait_for_memory();

  // Returns false if the stripe is cached already. Otherwise the cache owns the file.
  [[nodiscard]] bool add_stripe(RunPtr base_run);
  // Has no effect unless the stripe still ends where the extension starts.
  void extend_stripe(const StripeExtension& extension);
  void remove_stripe(StripeId id);
  // Removes the stripe of run if it still has that run.
  void report_unreadable_run(const Run& run, const Error& error);
  // Adds no stripe for a while, because the disk may be full.
  void report_write_failure(const Error& error);
  // local_names are the database's entries in the directory of get_files().
  Task<> erase_database(DatabaseId database_id, std::vector<std::string> local_names);

  Semaphore update_permits;  // For scans of stored layers.
  // Updates that no read awaits hold this too, and start only while urgent_update_count is 0.
  Semaphore standby_update_mutex;
  size_t urgent_update_count = 0;
  Semaphore paced_io_mutex;  // See BuildPacer.

 private:
  struct Usage {
    size_t index_bytes = 0;
    size_t pending_bytes = 0;
    uint64_t disk_bytes = 0;
  };

  [[nodiscard]] size_t get_memory_budget() const;
  [[nodiscard]] uint64_t get_disk_budget() const;
  void count_usage(const Run& run, int sign);
  // Replaces run_count runs from first_index on by `run`, which may be null, and removes their
  // files.
  void replace_runs(CachedStripe& stripe, size_t first_index, size_t run_count, RunPtr run);
  // Shrinks the page cache in steps, because each evicts pages on the event loop.
  Task<> reserve_memory();
  Task<> load_files();
  void add_loaded_run(const RunPtr& run);
  [[nodiscard]] bool needs_write() const;
  void start_writers();
  Task<> write_stripes();
  Task<Status> write_stripe(StripeId id);
  Task<> remove_idle_stripes();

  CacheContext& context_;
  Runtime& runtime_ = context_.runtime;
  const StorageOptions& options_ = context_.options;
  RunFiles files_{runtime_, options_};
  Signal stripe_written_{runtime_};
  StripeMap stripes_;
  Usage usage_;
  size_t reserved_bytes_ = 0;
  StripeId write_cursor_;
  size_t writer_count_ = 0;
  size_t writing_bytes_ = 0;  // Of the pending runs that are being written.
  TimePoint pause_end_time_ = TimePoint::min();
  bool is_loaded_ = false;
  bool is_reserving_ = false;
  bool has_idle_task_ = false;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
