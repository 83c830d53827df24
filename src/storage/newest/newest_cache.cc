#include "storage/newest/newest_cache.h"

#include <algorithm>

#include "base/log.h"
#include "runtime/concurrency.h"
#include "storage/x.h"

namespace pagestore::storage {
namespace {

// Of page_cache_bytes and of disk_cache_bytes. Those caches get whatever is not in use here.
constexpr double kMaxMemoryShare = 0.7;
constexpr double kMaxDiskShare = 2.0 / 3;
// Beyond this share of either budget, no stripe is added. The rest is for pending and delta runs.
constexpr double kMaxAdmissionShare = 0.75;
// Of the memory that the indexes leave. The rest absorbs flushes while stripes are being written.
constexpr double kWriteThresholdShare = 0.75;
// Pending runs may exceed their budget by this fraction while the log's writers slow down.
constexpr double kMaxPendingExcess = 0.25;
static_assert(kMaxMemoryShare * (1 + kMaxPendingExcess) <= 1 - CacheTrimmer::kMinFraction);
constexpr size_t kConcurrentWriterCount = 6;
constexpr size_t kConcurrentUpdateCount = 3;
constexpr size_t kConcurrentLoadCount = 8;
constexpr size_t kStripesBetweenYields = 128;
constexpr size_t kReservationStepBytes = 1 * kMiB;
constexpr Duration kMemoryTimeout = 1s;
constexpr Duration kWriteFailurePause = 30s;
// With more, the newest runs of similar size are merged. Each costs a miss about 1 microsecond.
constexpr size_t kMaxUnmergedRunCount = 4;

Gauge& get_usage_gauge(const std::string& kind) {
  return get_gauge("storage_newest_cache_bytes", "Of the newest-version cache.", {{"kind", kind}});
}

Gauge& index_gauge = get_usage_gauge("index");
Gauge& pending_gauge = get_usage_gauge("pending");
Gauge& disk_gauge = get_usage_gauge("disk");
Counter& failures = get_counter("storage_newest_cache_failures_total",
                                "Runs that could not be written, or were lost or damaged.");

size_t count_block_bytes(std::span<const RunPtr> runs) {
  size_t byte_count = 0;
  for (const RunPtr& run : runs) byte_count += run->get_block_bytes();
  return byte_count;
}

// Returns the newest runs, none of which is much larger than all later ones together.
std::span<const RunPtr> select_similar_runs(std::span<const RunPtr> runs) {
  size_t index = runs.size() - 1;
  size_t later_bytes = runs[index]->get_block_bytes();
  while (index > 0 && runs[index - 1]->get_block_bytes() <= later_bytes + later_bytes / 2) {
    later_bytes += runs[--index]->get_block_bytes();
  }
  return runs.subspan(index);
}

// Returns the input of a write that starts at first_index, or 0 if it rewrites no file.
size_t count_merge_bytes(const CachedStripe& stripe, size_t first_index) {
  if (first_index == stripe.count_file_runs()) return 0;
  return count_block_bytes(std::span(stripe.runs).subspan(first_index));
}

// Returns the index of the oldest run that the write of the stripe's pending runs replaces. It
// includes the runs whose credits cover their size.
size_t choose_first_input(const CachedStripe& stripe, bool defers_merges) {
  const size_t max_index = std::min(stripe.count_file_runs(), kMaxFileRunCount - 1);
  if (defers_merges && max_index == stripe.count_file_runs()) return max_index;
  size_t first_index = max_index;
  uint64_t credit_bytes = 0;
  uint64_t added_bytes = 0;
  for (size_t index = max_index; index-- > 0;) {
    credit_bytes += stripe.merge_credit_bytes[index];
    added_bytes += stripe.runs[index]->get_block_bytes();
    if (credit_bytes + count_merge_bytes(stripe, first_index) < added_bytes) continue;
    first_index = index;
    credit_bytes = added_bytes = 0;
  }
  return first_index;
}

}  // namespace

void StripeExtension::set_runs(RunBuilder& builder) {
  if (builder.get_byte_count() == 0) return;
  run = pending_runs.emplace_back(builder.finish_run());
  const std::span<const RunPtr> inputs = select_similar_runs(pending_runs);
  if (pending_runs.size() > kMaxUnmergedRunCount && inputs.size() > 1) {
    merged_run = merge_pending_runs(inputs).value_or(nullptr);  // A read reports any damage.
  }
}

StripeExtension make_stripe_extension(const CachedStripe& stripe, Lsn end_lsn) {
  RunHeader header = stripe.runs.back()->header;
  header.start_lsn = std::exchange(header.end_lsn, end_lsn);
  const std::span<const RunPtr> runs = stripe.get_pending_runs();
  return {header, stripe.covered_lsn, {runs.begin(), runs.end()}};
}

NewestCache::NewestCache(CacheContext& context)
    : update_permits(context.runtime, XE("CONC", kConcurrentUpdateCount)),
      standby_update_mutex(context.runtime, 1),
      paced_io_mutex(context.runtime, 1),
      context_(context) {
  tasks_.spawn(load_files());
}

NewestCache::~NewestCache() {
  index_gauge.Decrement(usage_.index_bytes);
  pending_gauge.Decrement(usage_.pending_bytes);
  disk_gauge.Decrement(usage_.disk_bytes);
}

CachedStripe* NewestCache::find_stripe(const StripeId& id) {
  const auto entry = stripes_.find(id);
  return entry != stripes_.end() ? &entry->second : nullptr;
}

size_t NewestCache::get_memory_budget() const {
  return static_cast<size_t>(kMaxMemoryShare * options_.page_cache_bytes);
}

// In a shortage of memory the page cache shrinks first. Fewer pending bytes mean more writes, whose
// buffers would prolong the shortage.
size_t NewestCache::get_pending_budget() const {
  const double share =
      std::min(kMaxMemoryShare, context_.get_memory_fraction() - CacheTrimmer::kMinFraction);
  return static_cast<size_t>(std::max(share * options_.page_cache_bytes - usage_.index_bytes,
                                      (1 - kMaxAdmissionShare) * get_memory_budget()));
}

uint64_t NewestCache::get_disk_budget() const {
  return static_cast<uint64_t>(kMaxDiskShare * options_.disk_cache_bytes);
}

bool NewestCache::can_add_stripe() const {
  return is_loaded_ && usage_.index_bytes < kMaxAdmissionShare * get_memory_budget() &&
         usage_.disk_bytes < kMaxAdmissionShare * get_disk_budget() &&
         runtime_.get_time() >= pause_end_time_;
}

double NewestCache::get_pressure() const {
  const double budget_bytes = std::max<double>(get_pending_budget(), 1);
  return std::clamp((usage_.pending_bytes / budget_bytes - 1) / kMaxPendingExcess, 0.0, 1.0);
}

Task<bool> NewestCache::wait_for_memory() {
  const TimePoint deadline = runtime_.get_time() + kMemoryTimeout;
  start_writers();  // The budget can have shrunk.
  while (get_pressure() == 1) {
    if (!co_await stripe_written_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

void NewestCache::count_usage(const Run& run, int sign) {
  const auto add_bytes = [sign](size_t& total, Gauge& gauge, size_t byte_count) {
    total += sign * byte_count;
    gauge.Increment(sign * static_cast<double>(byte_count));
  };
  add_bytes(usage_.index_bytes, index_gauge, run.get_index_bytes());
  if (run.is_pending()) {
    add_bytes(usage_.pending_bytes, pending_gauge, run.get_block_bytes());
  } else {
    add_bytes(usage_.disk_bytes, disk_gauge,
              run.get_block_bytes() + run.get_index_bytes() + kDirectIoAlignment);
  }
}

void NewestCache::replace_runs(CachedStripe& stripe, size_t first_index, size_t run_count,
                               RunPtr run) {
  const auto first = stripe.runs.begin() + first_index;
  for (const RunPtr& replaced : std::span(first, run_count)) {
    count_usage(*replaced, -1);
    if (replaced->is_pending()) continue;
    files_.remove_file(replaced->header.stripe_id.database_id, replaced->file_id);
  }
  const auto position = stripe.runs.erase(first, first + run_count);
  if (run) {
    count_usage(*run, 1);
    stripe.covered_lsn = std::max(stripe.covered_lsn, run->header.end_lsn);
    stripe.runs.insert(position, std::move(run));
    CHECK(merge_headers(stripe.runs).is_base_run() && stripe.count_file_runs() <= kMaxFileRunCount);
  }
  if (!std::exchange(is_reserving_, true)) tasks_.spawn(reserve_memory());
  context_.disk_cache.set_reserved_bytes(usage_.disk_bytes);
}

Task<> NewestCache::reserve_memory() {
  while (true) {
    const size_t used_bytes = usage_.index_bytes + usage_.pending_bytes;
    reserved_bytes_ = std::min(used_bytes, reserved_bytes_ + kReservationStepBytes);
    context_.set_reserved_memory(reserved_bytes_);
    if (reserved_bytes_ == used_bytes) break;
    co_await yield_to_io(runtime_);
  }
  is_reserving_ = false;
}

bool NewestCache::add_stripe(RunPtr base_run) {
  const auto [entry, is_new] = stripes_.try_emplace(base_run->header.stripe_id);
  if (!is_new) return false;
  // Stripes that are added together must not all rewrite their base runs together. The sum of the
  // delta writes grows with the square of time.
  const double fraction = static_cast<double>(runtime_.get_random() >> 32) / UINT32_MAX;
  entry->second.merge_credit_bytes[0] =
      static_cast<uint64_t>(fraction * fraction * base_run->get_block_bytes());
  replace_runs(entry->second, 0, 0, std::move(base_run));
  if (!std::exchange(has_idle_task_, true)) tasks_.spawn(remove_idle_stripes());
  start_writers();
  return true;
}

void NewestCache::extend_stripe(const StripeExtension& extension) {
  const RunHeader& header = extension.header;
  CachedStripe* const stripe = find_stripe(header.stripe_id);
  if (stripe == nullptr || stripe->covered_lsn != extension.after_lsn ||
      stripe->runs.back()->header.end_lsn != header.start_lsn ||
      stripe->get_repair_hash() != header.repair_hash) {
    return;
  }
  CHECK(header.end_lsn > extension.after_lsn);
  stripe->covered_lsn = header.end_lsn;
  if (!extension.run) return;
  size_t merged_count = 0;
  if (extension.merged_run && !stripe->is_being_written) {
    const std::span<const RunPtr> pending_runs = stripe->get_pending_runs();
    merged_count = pending_runs.end() -
                   std::ranges::find(pending_runs, extension.merged_run->header.start_lsn,
                                     [](const RunPtr& run) { return run->header.start_lsn; });
  }
  replace_runs(*stripe, stripe->runs.size() - merged_count, merged_count,
               merged_count > 0 ? extension.merged_run : extension.run);
  start_writers();
}

void NewestCache::remove_stripe(StripeId id) {
  if (auto entry = stripes_.extract(id)) {
    replace_runs(entry.mapped(), 0, entry.mapped().runs.size(), nullptr);
  }
}

void NewestCache::report_unreadable_run(const Run& run, const Error& error) {
  const CachedStripe* const stripe = find_stripe(run.header.stripe_id);
  if (stripe == nullptr || std::ranges::count(stripe->runs, &run, &RunPtr::get) == 0) return;
  failures.Increment();
  log_warning("newest_cache_read_failed", {{"error", to_string(error)}});
  remove_stripe(run.header.stripe_id);
}

void NewestCache::report_write_failure(const Error& error) {
  failures.Increment();
  if (runtime_.get_time() >= pause_end_time_) {
    log_warning("newest_cache_write_failed", {{"error", to_string(error)}});
  }
  if (error.code == ErrorCode::kIoError) pause_end_time_ = runtime_.get_time() + kWriteFailurePause;
}

Task<> NewestCache::erase_database(DatabaseId database_id, std::vector<std::string> local_names) {
  while (true) {
    const auto entry = stripes_.lower_bound(StripeId{database_id});
    if (entry == stripes_.end() || entry->first.database_id != database_id) break;
    remove_stripe(entry->first);
    co_await yield_to_io(runtime_);
  }
  for (const std::string& name : local_names) {
    std::ignore =
        co_await runtime_.get_disk().remove(fmt::format("{}/{}", files_.get_directory(), name));
  }
}

// A crash can have left a run beside its replacement.
void NewestCache::add_loaded_run(const RunPtr& run) {
  const RunHeader& header = run->header;
  CachedStripe* const stripe = find_stripe(header.stripe_id);
  const bool is_newer = stripe == nullptr || header.end_lsn > stripe->covered_lsn;
  if (header.is_base_run() && is_newer) {
    remove_stripe(header.stripe_id);
    CHECK(add_stripe(run));
  } else if (stripe != nullptr && is_newer && !stripe->is_being_written &&
             stripe->count_file_runs() < kMaxFileRunCount &&
             header.start_lsn == stripe->runs[stripe->count_file_runs() - 1]->header.end_lsn &&
             header.repair_hash == stripe->get_repair_hash()) {
    replace_runs(*stripe, stripe->count_file_runs(), stripe->get_pending_runs().size(), run);
  } else {
    files_.remove_file(header.stripe_id.database_id, run->file_id);
  }
}

Task<> NewestCache::load_files() {
  auto listing = co_await runtime_.get_disk().list_directory(files_.get_directory());
  const std::vector<std::string> names = listing ? std::move(*listing) : std::vector<std::string>();
  std::vector<RunPtr> delta_runs;
  RunMarkers::ConfirmedIds markers;
  if (!names.empty()) markers = co_await files_.list_markers();
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto load_file = [&](size_t index) -> Task<Status> {
    const Result<RunPtr> run = co_await files_.load_run(names[index], markers);
    if (run && (*run)->header.is_base_run()) {
      add_loaded_run(*run);
    } else if (run) {
      delta_runs.push_back(*run);
    }
    co_return {};
  };
  std::ignore = co_await run_concurrently(runtime_, names.size(), kConcurrentLoadCount, load_file);
  // They are added from the back: each after its predecessor, and before the runs that it replaced.
  delta_runs = co_await run_offloaded(runtime_, [runs = std::move(delta_runs)]() mutable {
    std::ranges::sort(runs, [](const RunPtr& left, const RunPtr& right) {
      return std::tie(right->header.start_lsn, left->header.end_lsn, left->file_id) <
             std::tie(left->header.start_lsn, right->header.end_lsn, right->file_id);
    });
    return std::move(runs);
  });
  for (; !delta_runs.empty(); delta_runs.pop_back()) {
    add_loaded_run(delta_runs.back());
    co_await yield_to_io(runtime_);
  }
  is_loaded_ = true;
}

void NewestCache::start_writers() {
  if (writer_count_ == XE("WRITERS", kConcurrentWriterCount) || !needs_write()) return;
  ++writer_count_;
  tasks_.spawn(write_stripes());
}

bool NewestCache::needs_write() const {
  return usage_.pending_bytes > writing_bytes_ + kWriteThresholdShare * get_pending_budget();
}

// In round-robin order, a stripe has twice the average of pending bytes when its turn comes.
Task<> NewestCache::write_stripes() {
  for (size_t skipped_count = 0;;) {
    if (skipped_count++ % kStripesBetweenYields == 0) co_await yield_to_io(runtime_);
    // The remaining bytes can belong to the stripe of another writer.
    if (!needs_write() || (skipped_count > stripes_.size() && writer_count_ > 1)) break;
    auto entry = stripes_.upper_bound(write_cursor_);
    if (entry == stripes_.end()) entry = stripes_.begin();
    const StripeId id = write_cursor_ = entry->first;
    const size_t byte_count = count_block_bytes(entry->second.get_pending_runs());
    if (entry->second.is_being_written ||
        byte_count * stripes_.size() < usage_.pending_bytes - writing_bytes_) {
      continue;
    }
    skipped_count = 0;
    if (usage_.disk_bytes > get_disk_budget() || usage_.index_bytes > get_memory_budget()) {
      remove_stripe(id);
      continue;
    }
    writing_bytes_ += byte_count;
    entry->second.is_being_written = true;
    start_writers();
    if (const Status status = co_await write_stripe(id); !status) {
      report_write_failure(status.error());
      remove_stripe(id);
    }
    writing_bytes_ -= byte_count;
    stripe_written_.notify_all();
  }
  --writer_count_;
}

Task<Status> NewestCache::write_stripe(StripeId id) {
  CachedStripe* stripe = find_stripe(id);
  const RunPtr base_run = stripe->runs.front();
  const size_t first_index = choose_first_input(*stripe, /*defers_merges=*/get_pressure() > 0);
  const size_t merge_bytes = count_merge_bytes(*stripe, first_index);
  std::vector<RunPtr> older_runs(stripe->runs.begin(), stripe->runs.begin() + first_index);
  const std::vector<RunPtr> inputs(stripe->runs.begin() + first_index, stripe->runs.end());
  RunFiles::Writer writer(files_, merge_headers(inputs));
  const Result<RunPtr> run =
      co_await write_merged_run(runtime_, files_, writer, inputs, std::move(older_runs));
  stripe = find_stripe(id);
  if (stripe == nullptr || stripe->runs.front() != base_run) co_return {};
  if (!run) co_return Failure(run.error());
  CHECK(std::ranges::equal(inputs, std::span(stripe->runs).subspan(first_index, inputs.size())));
  writer.keep_file();
  stripe->is_being_written = false;
  std::ranges::fill(std::span(stripe->merge_credit_bytes).subspan(first_index), 0);
  if (first_index > 0) stripe->merge_credit_bytes[first_index - 1] += merge_bytes;
  replace_runs(*stripe, first_index, inputs.size(), *run);
  co_return {};
}

Task<> NewestCache::remove_idle_stripes() {
  while (!stripes_.empty()) {
    co_await sleep_for(runtime_, options_.newest_cache.idle_timeout);
    size_t visited_count = 0;
    for (auto entry = stripes_.begin(); entry != stripes_.end();) {
      const StripeId id = entry->first;
      const bool is_idle = !std::exchange(entry->second.is_recently_read, false);
      if (is_idle) remove_stripe(id);
      if (is_idle || ++visited_count % kStripesBetweenYields == 0) co_await yield_to_io(runtime_);
      entry = stripes_.upper_bound(id);
    }
  }
  has_idle_task_ = false;
}

}  // namespace pagestore::storage
