#include "compute/cache/relation_file.h"

#include <absl/cleanup/cleanup.h>

#include "compute/cache/page_cache.h"
#include "compute/metrics.h"
#include "fuse/read_ahead.h"
#include "postgres/page_checksum.h"

namespace pagestore::compute {
namespace {

// The kernel repeats a failed read at once. That attempt gets the same error without a second wait.
constexpr Duration kFailureValidity = 200ms;
constexpr BlockNumber kMaxFetchSize = 64;
// The kernel requests fewer blocks unless it has seen sequential reads itself.
constexpr BlockNumber kMinSequentialReadSize = 4;
// A window grows beyond this only while its reader waits for the store.
constexpr BlockNumber kBaseWindowSize = 4 * kMiB / kPageSize;
// Pages that have been read ahead stay in memory until their first read, or for this long.
constexpr Duration kFirstReadTimeout = 1s;

bool precedes_in_file(const PageSource& source, const PageSource& next_source) {
  const auto* block = std::get_if<BlockPtr>(&source);
  const auto* next_block = std::get_if<BlockPtr>(&next_source);
  return block != nullptr && next_block != nullptr && (*block)->precedes(**next_block);
}

}  // namespace

RelationFile::RelationFile(PageCache& cache, const postgres::ForkSegment& segment,
                           BlockNumber block_count)
    : MutableContent(cache.get_context().scheduler, block_count * kPageSize,
                     cache.get_context().on_loss),
      cache_(cache),
      segment_(segment),
      truncation_bound_(cache.get_context().store.get_truncation_bound()),
      patches_(cache.get_context()) {}

// Redo changes pages of a free space map that PostgreSQL never writes. The kernel caches halves of
// pages, and could join those of two versions, which fails the data checksum.
bool RelationFile::needs_direct_writes() const {
  return is_unlogged_ ||
         (cache_.get_context().has_checksums() && segment_.fork_id.fork == Fork::kFsm);
}

bool RelationFile::exceeds_quota() const {
  // A logged relation can have a few empty pages that are in no record.
  constexpr size_t kMinBuildPageCount = 64;
  return (is_unlogged_ || (count_residuals(ResidualCause::kNotLogged) >= kMinBuildPageCount &&
                           !has_refused_build_)) &&
         !cache_.get_context().local_space.has_room(0);
}

// Any process must be able to write the buffers that a build has left. One error ends the build.
bool RelationFile::refuse_cached_io(pid_t caller_id) {
  if (!exceeds_quota()) return false;
  if (is_unlogged_) return true;
  has_refused_build_ = caller_id == creator_id_;
  return has_refused_build_;
}

Reply<> RelationFile::check_write(uint64_t offset, ByteSpan bytes) const {
  if (!is_unlogged_) return {};
  return check_quota(cache_.get_context().local_space, offset, bytes);
}

CacheEntry* RelationFile::find_entry(BlockNumber block, const PageSource& source) {
  const auto entry = entries_.find(block);
  return entry != entries_.end() && entry->second.source == source ? &entry->second : nullptr;
}

CacheEntry* RelationFile::find_written_entry(BlockNumber block) {
  const auto entry = entries_.find(block);
  return entry != entries_.end() && entry->second.is_written ? &entry->second : nullptr;
}

std::vector<std::pair<PageKey, PageSource>> RelationFile::list_suspect_pages() const {
  std::vector<std::pair<PageKey, PageSource>> pages;
  if (is_unlogged_) return pages;
  for (const auto& [block, entry] : entries_) {
    const auto* residual = std::get_if<ResidualPtr>(&entry.source);
    // A comparison waits for the lease of any reported page in its batch.
    const bool is_being_evicted =
        entry.is_written && std::holds_alternative<BlockPtr>(entry.source) && !entry.is_linked();
    if (is_being_evicted ||
        (residual != nullptr && ((*residual)->get_cause() == ResidualCause::kUnexplained ||
                                 (*residual)->get_cause() == ResidualCause::kStoreError)) ||
        (entry.is_written && cache_.is_retained(get_key(block))))
      pages.emplace_back(get_key(block), entry.source);
  }
  return pages;
}

std::vector<BlockNumber> RelationFile::list_written_blocks() const {
  std::vector<BlockNumber> blocks;
  for (const auto& [block, entry] : entries_) {
    if (entry.is_written) blocks.push_back(block);
  }
  return blocks;
}

std::optional<BlockNumber> RelationFile::find_cached_block(BlockNumber first_block) const {
  if (is_unlogged_) return std::nullopt;
  for (auto entry = entries_.lower_bound(first_block); entry != entries_.end(); ++entry) {
    if (std::holds_alternative<BlockPtr>(entry->second.source)) return entry->first;
  }
  return std::nullopt;
}

void RelationFile::set_source(CacheEntry& entry, PageSource source) {
  entry.unlink();
  if (const auto* residual = std::get_if<ResidualPtr>(&entry.source))
    --residual_counts_[static_cast<size_t>((*residual)->get_cause())];
  if (const auto* residual = std::get_if<ResidualPtr>(&source))
    ++residual_counts_[static_cast<size_t>((*residual)->get_cause())];
  entry.source = std::move(source);
}

void RelationFile::remove_entry(CacheEntry& entry) {
  set_source(entry, ZeroPage());
  entries_.erase(entries_.find(entry.block));
}

CacheEntry& RelationFile::reset_written_entry(BlockNumber block) {
  cache_.remove_warm_page(get_key(block));
  CacheEntry& entry = entries_.try_emplace(block, *this, block).first->second;
  set_source(entry, ZeroPage{++write_count_});
  entry.is_written = true;
  entry.is_whole = !is_writing_part_;
  entry.awaits_first_read = false;
  entry.comparison_count = 0;
  return entry;
}

// An added page needs an entry: the store can still have one from before a truncation.
void RelationFile::change_block_count(BlockNumber old_count, BlockNumber new_count) {
  if (new_count < old_count) truncation_bound_ = cache_.get_context().store.get_truncation_bound();
  while (!entries_.empty() && entries_.rbegin()->first >= new_count)
    remove_entry(entries_.rbegin()->second);
  for (BlockNumber block = old_count; block < new_count; ++block) {
    CacheEntry& entry = reset_written_entry(block);
    if (!is_unlogged_) cache_.add_zero_page(entry);
  }
}

Task<Status> RelationFile::write_block(BlockNumber block, Buffer bytes) {
  if (is_unlogged_) {
    BlockFile& blocks = cache_.get_context().local_space.get_blocks();
    co_await blocks.wait_for_backlog();
    CacheEntry& entry = reset_written_entry(block);
    set_source(entry, blocks.add_block(std::move(bytes)));
  } else if (bytes == get_zero_page()) {
    cache_.add_zero_page(reset_written_entry(block));
  } else {
    CO_RETURN_IF_ERROR(co_await cache_.wait_for_slot());
    cache_.add_page(reset_written_entry(block), std::move(bytes));
  }
  co_return {};
}

// The changes of a file do not overlap.
Task<Status> RelationFile::write_part(uint64_t offset, ByteSpan bytes) {
  is_writing_part_ = true;
  const Status status = co_await MutableContent::write_part(offset, bytes);
  is_writing_part_ = false;
  co_return status;
}

Task<Result<std::vector<Buffer>>> RelationFile::read_blocks(BlockNumber first_block,
                                                            BlockNumber block_count) {
  get_metrics().read_pages.Increment(block_count);
  const BlockRange range{first_block, first_block + block_count};
  const bool is_miss = start_fetches(range);
  std::vector<EntryRead> reads;
  BlockNumber window_size = record_read(range, reads);
  if (is_miss && block_count >= kMinSequentialReadSize) {
    const auto is_cached = [this](BlockNumber block) { return entries_.contains(block); };
    window_size = std::max<BlockNumber>(
        window_size, fuse::count_read_ahead_blocks(range.first, kBaseWindowSize, is_cached));
  }
  start_read_ahead(range.end, window_size);
  std::vector<Buffer> pages(block_count);
  std::vector<Task<Status>> runs;
  for (size_t first = 0, end = 1; first < reads.size(); first = end++) {
    if (const auto* fetch = std::get_if<FetchPtr>(&reads[first].source);
        fetch != nullptr && (*fetch)->pages && *(*fetch)->pages) {
      pages[first] = (**(*fetch)->pages)[get_key(reads[first].block).block - (*fetch)->first_block];
      continue;
    }
    while (end < reads.size() && precedes_in_file(reads[end - 1].source, reads[end].source)) ++end;
    runs.push_back(read_run(std::span(reads).subspan(first, end - first),
                            std::span(pages).subspan(first, end - first)));
  }
  for (const Status& status :
       co_await wait_for_all(cache_.get_context().scheduler, std::move(runs))) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return pages;
}

BlockNumber RelationFile::record_read(BlockRange range, std::vector<EntryRead>& reads) {
  BlockNumber window_size = 0;
  reads.reserve(range.end - range.first);
  for (auto iterator = entries_.find(range.first); reads.size() < range.end - range.first;
       ++iterator) {
    CacheEntry& entry = iterator->second;
    CHECK(entry.block == range.first + reads.size());
    reads.push_back({entry.block, entry.source, entry.is_written});
    entry.was_read = !std::exchange(entry.awaits_first_read, false);
    const auto* source = std::get_if<FetchPtr>(&entry.source);
    if (source == nullptr || entry.was_read) continue;
    Fetch& fetch = **source;
    const BlockNumber size = std::exchange(fetch.window_size, 0);
    window_size = std::max(window_size, !fetch.pages || size < kBaseWindowSize ? 2 * size : size);
    if (--fetch.unread_count == 0 && fetch.pages) fetch.state_changed.notify_all();
  }
  return window_size;
}

Task<Status> RelationFile::read_run(std::span<const EntryRead> run, std::span<Buffer> pages) {
  if (run.size() > 1) {
    std::vector<BlockPtr> blocks;
    blocks.reserve(run.size());
    for (const EntryRead& read : run) blocks.push_back(std::get<BlockPtr>(read.source));
    if (const Result<Buffer> bytes = co_await BlockFile::read_run(std::move(blocks))) {
      for (size_t index = 0; index < run.size(); ++index)
        pages[index] = bytes->get_slice(index * kPageSize, kPageSize);
      co_return {};
    }
  }
  for (size_t index = 0; index < run.size(); ++index) {
    const EntryRead& read = run[index];
    CO_ASSIGN_OR_RETURN(pages[index],
                        co_await read_entry(read.block, read.source, read.is_written));
  }
  co_return {};
}

// The kernel can have written back only one half of a page. PostgreSQL has then written it since
// the backup's checkpoint, so an image in the backup's WAL replaces it. The checksum of a written
// page protects nothing here, because the cache has its own.
Task<Reply<std::vector<Buffer>>> RelationFile::read_for_copy(uint64_t offset, size_t byte_count) {
  const uint64_t end_offset = std::min(offset + byte_count, size_ - size_ % kPageSize);
  if (offset >= end_offset) co_return std::vector<Buffer>();
  if (byte_count >= kMinSequentialReadSize * kPageSize && !entries_.contains(offset / kPageSize))
    start_read_ahead(offset / kPageSize, kBaseWindowSize);
  std::vector<BlockNumber> written_blocks;
  for (auto entry = entries_.lower_bound((offset + kPageSize - 1) / kPageSize);
       entry != entries_.end() && entry->first < end_offset / kPageSize; ++entry) {
    if (entry->second.is_written) written_blocks.push_back(entry->first);
  }
  auto parts = co_await read_bytes(offset, end_offset - offset);
  if (!parts) co_return parts;
  for (const BlockNumber block : written_blocks) {
    Buffer& part = (*parts)[block - offset / kPageSize];
    Bytes page(part);
    postgres::set_page_checksums(get_key(block).block, page);
    part = std::move(page);
  }
  co_return parts;
}

Task<Result<Buffer>> RelationFile::read_entry(BlockNumber block, PageSource source,
                                              bool is_written) {
  const PageKey key = get_key(block);
  if (is_written)
    co_return co_await read_written_page(cache_.get_context(), key, std::move(source));
  if (const auto* fetch = std::get_if<FetchPtr>(&source)) {
    const auto& pages = (*fetch)->pages;
    if (!pages) {
      const DurationObserver observer(get_metrics().miss_durations, cache_.get_context().scheduler);
      co_await (*fetch)->state_changed.wait();
    }
    if (*pages) co_return (**pages)[key.block - (*fetch)->first_block];
    if (is_transient(pages->error().code)) co_return Failure(pages->error());
  } else if (auto page = co_await BlockFile::read_block(std::get<BlockPtr>(source))) {
    co_return page;
  }
  // The slot is damaged, or the store has refused some page of the fetch.
  if (CacheEntry* entry = find_entry(block, source)) remove_entry(*entry);
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> pages, co_await fetch_pages({block, block + 1}));
  co_return pages.front();
}

Task<Result<std::vector<Buffer>>> RelationFile::fetch_pages(BlockRange range) {
  const PageKey first_key = get_key(range.first);
  CO_ASSIGN_OR_RETURN(auto pages, co_await cache_.fetch_pages(first_key, range.end - range.first));
  co_return co_await patches_.patch_pages(first_key, std::move(pages));
}

void RelationFile::start_read_ahead(BlockNumber first_block, BlockNumber window_size) {
  const BlockNumber max_window_size = cache_.get_read_ahead_limit();
  window_size = std::min(window_size, max_window_size);
  const BlockNumber chunk_size = std::clamp<BlockNumber>(max_window_size / 2, 1, kMaxFetchSize);
  for (BlockNumber first = first_block; first < size_ / kPageSize;) {
    const BlockNumber end =
        std::min<uint64_t>((first / chunk_size + 1) * chunk_size, size_ / kPageSize);
    if (end > first_block + window_size) return;
    if (!entries_.contains(end - 1)) start_fetches({first, end}, window_size);
    first = end;
  }
}

bool RelationFile::start_fetches(BlockRange range, BlockNumber window_size) {
  bool has_started = false;
  auto next = entries_.lower_bound(range.first);
  for (BlockNumber block = range.first; block < range.end;) {
    if (next != entries_.end() && next->first == block) {
      ++next;
      ++block;
      continue;
    }
    const BlockRange missing{block, std::min({range.end, block + kMaxFetchSize,
                                              next != entries_.end() ? next->first : range.end})};
    const auto fetch =
        std::make_shared<Fetch>(get_key(block).block, Signal(cache_.get_context().scheduler),
                                std::nullopt, window_size, missing.end - missing.first);
    for (; block < missing.end; ++block) {
      CacheEntry& entry = entries_.try_emplace(next, block, *this, block)->second;
      set_source(entry, fetch);
      entry.awaits_first_read = true;
    }
    cache_.spawn_task(run_fetch(shared_from_this(), missing, fetch));
    next = entries_.lower_bound(block);
    has_started = true;
  }
  return has_started;
}

// self keeps the file alive. A write or a truncation during the fetch replaces the entry's source.
Task<> RelationFile::run_fetch([[maybe_unused]] std::shared_ptr<RelationFile> self,
                               BlockRange range, FetchPtr fetch) {
  const int64_t page_count = range.end - range.first;
  cache_.count_fetch_memory(page_count);
  const absl::Cleanup release_memory = [&] { cache_.count_fetch_memory(-page_count); };
  const auto& pages = fetch->pages.emplace(co_await fetch_pages(range));
  fetch->state_changed.notify_all();
  if (pages && fetch->unread_count != 0) {
    co_await fetch->state_changed.wait_until(cache_.get_context().scheduler.get_time() +
                                             kFirstReadTimeout);
  }
  if (!pages && is_transient(pages.error().code)) {
    co_await sleep_for(cache_.get_context().scheduler, kFailureValidity);
  } else if (!pages) {
    // A refusal can need no request. The caller of start_fetches then still needs the entries.
    co_await yield_to_io(cache_.get_context().scheduler);
  }
  for (BlockNumber block = range.first; block < range.end; ++block) {
    CacheEntry* entry = find_entry(block, fetch);
    if (entry == nullptr) continue;
    if (pages && cache_.try_free_slot()) {
      cache_.add_page(*entry, (*pages)[block - range.first]);
    } else {
      remove_entry(*entry);
    }
  }
}

}  // namespace pagestore::compute
