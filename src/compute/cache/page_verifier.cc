#include "compute/cache/page_verifier.h"

#include "base/log.h"
#include "compute/cache/page_comparison.h"
#include "compute/cache/relation_file.h"
#include "compute/metrics.h"
#include "postgres/image_evidence.h"
#include "postgres/page.h"

namespace pagestore::compute {
namespace {

// At most 1,280 pages a second, which a shard replays with about a tenth of a core.
constexpr size_t kBatchSize = 32;
constexpr Duration kBatchInterval = 25ms;
constexpr size_t kMaxSkippedCount = 1024;  // Bounds the duration of a step.
constexpr size_t kMaxDrainedBatchCount = 4096 / kBatchSize;
constexpr Duration kDrainTimeout = 5s;

Page load_page(const Buffer& bytes) { return load<Page>(bytes.data()); }

}  // namespace

PageVerifier::PageVerifier(const CacheContext& context, PageEvictor& evictor, size_t max_queue_size,
                           Handlers handlers)
    : context_(context),
      evictor_(evictor),
      max_queue_size_(max_queue_size),
      handlers_(std::move(handlers)),
      state_changed_(context.scheduler),
      drain_started_(context.scheduler) {
  tasks_.spawn(verify_continuously());
}

void PageVerifier::add_page(CacheEntry& entry, bool is_suspect) {
  if (entry.file.get_segment().fork_id.fork != Fork::kMain) return;
  if (std::exchange(entry.awaits_verification, true) && !is_suspect) return;
  if (queue_.size() >= max_queue_size_) {
    const auto file = queue_.back().file.lock();
    if (CacheEntry* last = file ? file->find_written_entry(queue_.back().block) : nullptr)
      last->awaits_verification = false;
    queue_.pop_back();
    entry.awaits_verification = true;
  }
  queue_.insert(is_suspect ? queue_.begin() : queue_.end(),
                {entry.file.weak_from_this(), entry.block});
  state_changed_.notify_all();
}

Task<> PageVerifier::drain_queue() {
  const TimePoint deadline = context_.scheduler.get_time() + kDrainTimeout;
  unpaced_batch_count_ = kMaxDrainedBatchCount;
  drain_started_.notify_all();
  while ((is_verifying_ || (!queue_.empty() && unpaced_batch_count_ > 0)) &&
         context_.scheduler.get_time() < deadline) {
    co_await state_changed_.wait_until(deadline);
  }
}

Task<> PageVerifier::verify_continuously() {
  while (true) {
    while (queue_.empty()) co_await state_changed_.wait();
    if (unpaced_batch_count_ > 0) {
      --unpaced_batch_count_;
    } else {
      co_await drain_started_.wait_until(context_.scheduler.get_time() + kBatchInterval);
    }
    is_verifying_ = true;
    co_await verify_batch();
    is_verifying_ = false;
    state_changed_.notify_all();
  }
}

// A page that is older than its file can be a copy, whose key had other content at that LSN.
Task<std::vector<PageVerifier::Candidate>> PageVerifier::take_batch() {
  std::vector<EntrySnapshot> snapshots;
  std::vector<Task<Result<Buffer>>> reads;
  for (size_t count = 0; !queue_.empty() && reads.size() < kBatchSize && count < kMaxSkippedCount;
       ++count, queue_.pop_front()) {
    const auto file = queue_.front().file.lock();
    CacheEntry* entry = file ? file->find_written_entry(queue_.front().block) : nullptr;
    if (entry == nullptr || !std::exchange(entry->awaits_verification, false) || !entry->is_whole)
      continue;
    snapshots.emplace_back(*entry);
    reads.push_back(read_written_page(context_, file->get_key(entry->block), entry->source));
  }
  const auto pages = co_await wait_for_all(context_.scheduler, std::move(reads));
  std::vector<Candidate> batch;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (!pages[index]) continue;
    const Page page = load_page(*pages[index]);
    const Lsn page_lsn = postgres::get_page_lsn(page);
    if (postgres::find_page_manager(page) && page_lsn <= context_.store.get_read_lsn() &&
        page_lsn > snapshots[index].file->get_truncation_bound()) {
      batch.push_back({snapshots[index], *pages[index]});
    }
  }
  co_return batch;
}

Task<> PageVerifier::verify_batch() {
  const std::vector<Candidate> batch = co_await take_batch();
  if (batch.empty()) co_return;
  std::vector<PageKey> keys;
  keys.reserve(batch.size());
  for (const auto& [snapshot, page] : batch) keys.push_back(snapshot.file->get_key(snapshot.block));
  const Lsn lsn = context_.store.get_read_lsn();
  const auto pages = co_await context_.store.read_pages(std::move(keys), lsn, {});
  if (!pages && pages.error().code != ErrorCode::kCorruption) co_return;
  std::vector<Task<bool>> verifications;
  verifications.reserve(batch.size());
  for (size_t index = 0; index < batch.size(); ++index)
    verifications.push_back(verify_page(batch[index], pages ? (*pages)[index] : Buffer(), lsn));
  get_metrics().verified_pages.Increment(static_cast<double>(std::ranges::count(
      co_await wait_for_all(context_.scheduler, std::move(verifications)), true)));
}

// stored_page is of lsn, or empty. Returns false if the store has no page to compare.
Task<bool> PageVerifier::verify_page(const Candidate& candidate, Buffer stored_page, Lsn lsn) {
  const PageKey key = candidate.snapshot.file->get_key(candidate.snapshot.block);
  const Lsn page_lsn = postgres::get_page_lsn(load_page(candidate.written_page));
  if (stored_page.empty() || postgres::get_page_lsn(load_page(stored_page)) > page_lsn) {
    lsn = page_lsn;
    const auto pages = co_await context_.store.read_pages({key}, lsn, {});
    if (!pages && pages.error().code == ErrorCode::kCorruption) handlers_.request_repair();
    if (!pages) co_return false;
    stored_page = pages->front();
  }
  if (const auto mismatch =
          find_mismatch(key, load_page(candidate.written_page), load_page(stored_page), lsn)) {
    co_await confirm_mismatch(candidate, *mismatch);
  }
  co_return true;
}

std::optional<Mismatch> PageVerifier::find_mismatch(const PageKey& key, const Page& written_page,
                                                    const Page& stored_page, Lsn lsn) const {
  if (find_difference(key.fork, written_page, stored_page, lsn, context_.transactions) !=
          ResidualCause::kUnexplained ||
      !postgres::contradicts_primary_page(key, stored_page, written_page)) {
    return std::nullopt;
  }
  return Mismatch{key, lsn, postgres::has_different_free_space(stored_page, written_page)};
}

// The kernel can write back a page during a write(2) of it, and then writes it back again.
Task<> PageVerifier::confirm_mismatch(const Candidate& candidate, Mismatch mismatch) {
  RelationFile& file = *candidate.snapshot.file;
  {
    // Each call needs threads, and a recurring bug affects every page of a batch.
    const Semaphore::Permit permit = co_await write_back_mutex_.acquire();
    const std::string path = get_segment_path(file.get_segment(), context_.major_version);
    if (!co_await context_.write_back_file(path)) co_return;
  }
  CacheEntry* entry = file.find_written_entry(candidate.snapshot.block);
  if (entry == nullptr || !entry->is_whole) co_return;
  const EntrySnapshot snapshot(*entry);
  const Result<Buffer> page = co_await read_written_page(context_, mismatch.key, snapshot.source);
  entry = snapshot.find_entry();
  if (entry == nullptr || !page || *page != candidate.written_page) co_return;
  evictor_.retain_page(*entry, *page);
  handlers_.request_repair();
  log_error("replay_mismatch_found",
            {{"key", mismatch.key},
             {"lsn", mismatch.lsn},
             {"remedy", "a clean restart of this compute replaces the page in the store"}});
  get_metrics().replay_mismatches.Increment();
  if (const Status status = co_await handlers_.report_mismatch(mismatch); !status)
    log_error("mismatches_not_reported", {{"error", status.error()}});
}

}  // namespace pagestore::compute
