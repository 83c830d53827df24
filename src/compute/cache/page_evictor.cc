#include "compute/cache/page_evictor.h"

#include "base/log.h"
#include "compute/cache/page_comparison.h"
#include "compute/cache/relation_file.h"
#include "compute/metrics.h"
#include "postgres/image_evidence.h"
#include "postgres/page.h"
#include "postgres/redo/heap_format.h"

namespace pagestore::compute {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kFirstInterval = 500ms;  // Each further one is 4 times as long.
constexpr size_t kRepeatTaskCount = 4;
constexpr size_t kComparisonsPerStep = 8;
constexpr size_t kEntriesPerStep = 1024;
// For a read(2) that had copied the first half of a page when the page was invalidated.
constexpr Duration kReleaseDelay = 2s;

// The pd_lsn of a page that an index build has not logged yet is at most this.
constexpr Lsn kBuildLsn{1};

Lsn get_page_lsn(const Buffer& page) { return postgres::get_page_lsn(load<Page>(page.data())); }

// The kernel can write back the second half of a later version before the first. Returns true if
// the old first half can make a comparison mask state of that version: tuples in the free range, or
// a command ID whose xmax is in the first half.
bool can_mask_later_version(const Buffer& bytes) {
  constexpr size_t kHalfSize = kPageSize / 2;
  constexpr size_t kTupleOffset = kHalfSize - offsetof(postgres::heap::TupleHeader, command_id);
  auto content = load<Page>(bytes.data());
  postgres::PageView page(content);
  if (page.get_upper() > kHalfSize) return true;
  for (postgres::ItemNumber number = 1; number <= page.get_item_count(); ++number) {
    if (page.get_line_pointer(number).offset == kTupleOffset) return true;
  }
  return false;
}

void drop_entry(CacheEntry& entry) {
  get_metrics().evicted_pages.Increment();
  entry.file.remove_entry(entry);
}

}  // namespace

EntrySnapshot::EntrySnapshot(const CacheEntry& entry)
    : file(entry.file.shared_from_this()), block(entry.block), source(entry.source) {}

CacheEntry* EntrySnapshot::find_entry() const { return file->find_entry(block, source); }

PageEvictor::PageEvictor(const CacheContext& context, LastWrittenLsns& last_written_lsns)
    : context_(context), last_written_lsns_(last_written_lsns) {
  for (size_t index = 0; index < kRepeatTaskCount; ++index) tasks_.spawn(repeat_comparisons());
  if (!context.invalidate_content) return;
  tasks_.spawn(invalidate_kernel_cache());
  tasks_.spawn(release_invalidated_entries());
}

Task<> PageEvictor::compare_pages(std::span<const EntrySnapshot> batch) {
  std::vector<PageKey> keys;
  std::vector<Task<Result<Buffer>>> reads;
  for (const EntrySnapshot& snapshot : batch) {
    keys.push_back(snapshot.file->get_key(snapshot.block));
    reads.push_back(read_written_page(context_, keys.back(), snapshot.source));
  }
  const std::vector<Result<Buffer>> written_pages =
      co_await wait_for_all(context_.scheduler, std::move(reads));
  const Lsn lsn = context_.store.get_read_lsn();
  const auto stored_pages = co_await context_.store.read_pages(std::move(keys), lsn, {});
  if (!stored_pages && is_transient(stored_pages.error().code)) co_return;
  co_await context_.local_space.get_blocks().wait_for_backlog();
  std::vector<Task<bool>> older_comparisons;
  for (size_t index = 0; index < batch.size(); ++index) {
    if (index % kComparisonsPerStep == 0) co_await yield_to_io(context_.scheduler);
    CacheEntry* entry = batch[index].find_entry();
    if (entry == nullptr || !written_pages[index]) continue;
    Comparison comparison = compare_page(
        *entry, *written_pages[index], stored_pages ? (*stored_pages)[index] : Buffer(), lsn, lsn);
    try_command_patch(*entry, comparison);
    if (comparison.cause == ResidualCause::kStoreIsNewer &&
        get_page_lsn(comparison.written_page) > kBuildLsn) {
      older_comparisons.push_back(compare_at_page_lsn(batch[index], comparison));
    } else {
      apply_comparison(*entry, comparison);
    }
  }
  co_await wait_for_all(context_.scheduler, std::move(older_comparisons));
}

PageEvictor::Comparison PageEvictor::compare_page(const CacheEntry& entry, Buffer written_page,
                                                  Buffer stored_page, Lsn lsn, Lsn read_lsn) const {
  get_metrics().compared_pages.Increment();
  std::optional<ResidualCause> cause = ResidualCause::kStoreError;
  if (read_lsn < entry.file.get_truncation_bound()) {
    cause = ResidualCause::kUnflushedWal;
  } else if (!stored_page.empty()) {
    cause = find_difference(entry.file.get_segment().fork_id.fork, load<Page>(written_page.data()),
                            load<Page>(stored_page.data()), lsn, context_.transactions);
  }
  return {std::move(written_page), std::move(stored_page), lsn, cause};
}

// A run outlasts its transaction, and a residual does not. So a run starts only in a large one.
void PageEvictor::try_command_patch(CacheEntry& entry, Comparison& comparison) const {
  constexpr size_t kMinResidualCount = 64;
  if (comparison.cause != ResidualCause::kCommandId || !entry.is_whole) return;
  const PageKey key = entry.file.get_key(entry.block);
  const auto command =
      CommandPatch::find_in_page(key, comparison.written_page, context_.transactions);
  const PagePatches& patches = entry.file.get_patches();
  if (!command || (entry.file.count_residuals(ResidualCause::kCommandId) < kMinResidualCount &&
                   patches.get_command(key.block - 1) != command &&
                   patches.get_command(key.block + 1) != command)) {
    return;
  }
  auto page = load<Page>(comparison.stored_page.data());
  command->apply_to_page(page);
  if (find_difference(key.fork, load<Page>(comparison.written_page.data()), page, comparison.lsn,
                      context_.transactions)) {
    return;
  }
  comparison.cause = std::nullopt;
  comparison.command = *command;
}

// Any page of shared buffers can have changed since its write, too much for a small residual.
Task<bool> PageEvictor::compare_at_page_lsn(const EntrySnapshot& snapshot, Comparison comparison) {
  const PageKey key = snapshot.file->get_key(snapshot.block);
  const Lsn page_lsn = get_page_lsn(comparison.written_page);
  const auto pages = co_await context_.store.read_pages({key}, page_lsn, {});
  CacheEntry* entry = snapshot.find_entry();
  if (entry == nullptr) co_return false;
  if (pages) {
    Comparison older =
        compare_page(*entry, comparison.written_page, pages->front(), page_lsn, comparison.lsn);
    if (!older.cause && !can_mask_later_version(comparison.written_page)) {
      comparison.cause = std::nullopt;
    } else if (page_lsn >= context_.local_space.get_min_base_lsn()) {
      older.cause = older.cause.value_or(ResidualCause::kStoreIsNewer);
      comparison = std::move(older);
    }
  }
  apply_comparison(*entry, comparison);
  co_return true;
}

void PageEvictor::apply_comparison(CacheEntry& entry, const Comparison& comparison) {
  const auto& [written_page, stored_page, lsn, cause, command] = comparison;
  const PageKey key = entry.file.get_key(entry.block);
  if (retained_keys_.contains(key)) return retain_page(entry, written_page);
  if (!cause) {
    last_written_lsns_.raise_lsn(key, lsn);
    const bool is_exact =
        entry.file.get_patches().select_patch(key, written_page, stored_page, command);
    // The kernel caches halves of pages. One of each version would fail PostgreSQL's checksum.
    if (!context_.has_checksums() || is_exact) return drop_entry(entry);
  } else if (cause == ResidualCause::kUnexplained) {
    log_debug("unexplained_residual", {{"key", key}, {"lsn", lsn}});
    if (on_unexplained_difference) on_unexplained_difference(entry);
  }
  // A report of the page would make a base unreadable.
  const bool can_be_reported = cause == ResidualCause::kUnexplained && on_unexplained_difference &&
                               postgres::find_page_manager(load<Page>(written_page.data()));
  if (!cause || !std::holds_alternative<ZeroPage>(entry.source)) {
    entry.file.set_source(
        entry, std::make_shared<Residual>(context_.local_space,
                                          cause.value_or(ResidualCause::kKernelCache), written_page,
                                          can_be_reported ? Buffer() : stored_page, lsn));
  }
  if (entry.comparison_count < kIntervalCount - 1) ++entry.comparison_count;
  if (cause) return schedule_comparison(entry);
  equivalent_entries_.push_entry(entry, context_.scheduler.get_time());
}

// The entry then is in no queue.
void PageEvictor::retain_page(CacheEntry& entry, const Buffer& written_page) {
  retained_keys_.insert(entry.file.get_key(entry.block));
  entry.file.set_source(entry,
                        std::make_shared<Residual>(context_.local_space, ResidualCause::kStoreError,
                                                   written_page, ByteSpan(), Lsn{}));
}

void PageEvictor::schedule_comparison(CacheEntry& entry) {
  scheduled_entries_[entry.comparison_count].push_entry(entry, context_.scheduler.get_time());
}

std::vector<EntrySnapshot> PageEvictor::take_due_entries() {
  const TimePoint now = context_.scheduler.get_time();
  const bool exceeds_quota = !context_.local_space.has_room(0);
  std::vector<EntrySnapshot> batch;
  for (size_t index = kIntervalCount; index-- > 0;) {
    const Duration interval =
        kFirstInterval * (1 << 2 * (exceeds_quota ? std::min<size_t>(index, 1) : index));
    while (batch.size() < kBatchSize) {
      const CacheEntry* entry = scheduled_entries_[index].pop_entry(now - interval);
      if (entry == nullptr) break;
      batch.emplace_back(*entry);
    }
  }
  return batch;
}

Task<> PageEvictor::repeat_comparisons() {
  while (true) {
    const std::vector<EntrySnapshot> batch = take_due_entries();
    co_await (batch.empty() ? sleep_for(context_.scheduler, kFirstInterval) : compare_pages(batch));
    for (const EntrySnapshot& snapshot : batch) {
      if (CacheEntry* entry = snapshot.find_entry()) schedule_comparison(*entry);
    }
  }
}

Task<> PageEvictor::invalidate_kernel_cache() {
  while (true) {
    std::vector<EntrySnapshot> batch;
    while (batch.size() < kEntriesPerStep) {
      CacheEntry* entry = equivalent_entries_.pop_entry();
      if (entry == nullptr) break;
      entry->was_read = false;
      batch.emplace_back(*entry);
    }
    if (batch.size() < kEntriesPerStep) co_await sleep_for(context_.scheduler, kPollInterval);
    if (batch.empty()) continue;
    std::ranges::sort(batch, {}, [](const EntrySnapshot& snapshot) {
      return std::tie(snapshot.file->get_segment(), snapshot.block);
    });
    std::vector<fuse::FileRange> ranges;
    std::vector<size_t> range_indexes;
    for (size_t index = 0; index < batch.size(); ++index) {
      const auto& [file, block, source] = batch[index];
      if (index == 0 || file != batch[index - 1].file || block != batch[index - 1].block + 1) {
        ranges.push_back(
            {get_segment_path(file->get_segment(), context_.major_version), block * kPageSize});
      }
      ranges.back().byte_count += kPageSize;
      range_indexes.push_back(ranges.size() - 1);
    }
    const std::vector<bool> is_invalidated =
        co_await context_.invalidate_content(std::move(ranges));
    for (size_t index = 0; index < batch.size(); ++index) {
      CacheEntry* entry = batch[index].find_entry();
      if (entry == nullptr) continue;
      entry->was_read |= !is_invalidated[range_indexes[index]];
      invalidated_entries_.push_entry(*entry, context_.scheduler.get_time());
    }
  }
}

Task<> PageEvictor::release_invalidated_entries() {
  for (size_t step_count = 1;; ++step_count) {
    CacheEntry* entry =
        invalidated_entries_.pop_entry(context_.scheduler.get_time() - kReleaseDelay);
    if (entry == nullptr) {
      co_await sleep_for(context_.scheduler, kPollInterval);
    } else if (entry->was_read) {
      schedule_comparison(*entry);
    } else {
      drop_entry(*entry);
    }
    if (step_count % kEntriesPerStep == 0) co_await yield_to_io(context_.scheduler);
  }
}

}  // namespace pagestore::compute
