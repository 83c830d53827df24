#include "compute/cache/relation_file.h"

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
    if ((residual != nullptr && ((*residual)->get_cause() == ResidualCause::kUnexplained ||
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
  start_fetches(range);
  std::vector<Task<Result<Buffer>>> reads;
  for (BlockNumber block = range.first; block < range.end; ++block) {
    CacheEntry& entry = entries_.at(block);
    entry.was_read = !std::exchange(entry.awaits_first_read, false);
    reads.push_back(read_entry(block, entry.source, entry.is_written));
  }
  start_read_ahead(range);
  std::vector<Buffer> pages;
  for (Result<Buffer>& page :
       co_await wait_for_all(cache_.get_context().scheduler, std::move(reads))) {
    CO_ASSIGN_OR_RETURN(pages.emplace_back(), std::move(page));
  }
  co_return pages;
}

// The kernel can have written back only one half of a page. PostgreSQL has then written it since
// the backup's checkpoint, so an image in the backup's WAL replaces it. The checksum of a written
// page protects nothing here, because the cache has its own.
Task<Reply<std::vector<Buffer>>> RelationFile::read_for_copy(uint64_t offset, size_t byte_count) {
  const uint64_t end_offset = std::min(offset + byte_count, size_ - size_ % kPageSize);
  if (offset >= end_offset) co_return std::vector<Buffer>();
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
    auto& [first_block, finished, pages] = **fetch;
    if (!pages) {
      const DurationObserver observer(get_metrics().miss_durations, cache_.get_context().scheduler);
      co_await finished.wait();
    }
    if (*pages) co_return (**pages)[key.block - first_block];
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
  auto pages = co_await cache_.fetch_pages(get_key(range.first), range.end - range.first);
  for (BlockNumber block = range.first; pages && block < range.end; ++block) {
    Buffer& page = (*pages)[block - range.first];
    page = co_await patches_.patch_page(get_key(block), std::move(page));
  }
  co_return pages;
}

void RelationFile::start_read_ahead(BlockRange read) {
  if (read.end - read.first < kMinSequentialReadSize) return;
  const BlockNumber max_block_count = cache_.get_read_ahead_limit();
  const auto is_cached = [this](BlockNumber block) { return entries_.contains(block); };
  const BlockNumber window_end =
      read.end + fuse::count_read_ahead_blocks(read.first, max_block_count, is_cached);
  const BlockNumber chunk_size = std::clamp<BlockNumber>(max_block_count / 2, 1, kMaxFetchSize);
  for (BlockNumber first = read.end; first < size_ / kPageSize;) {
    const BlockNumber end =
        std::min<uint64_t>((first / chunk_size + 1) * chunk_size, size_ / kPageSize);
    if (end > window_end) return;
    if (!is_cached(end - 1)) start_fetches({first, end});
    first = end;
  }
}

void RelationFile::start_fetches(BlockRange range) {
  for (BlockNumber first = range.first, end = 0; first < range.end;
       first = std::max(end, first + 1)) {
    if (entries_.contains(first)) continue;
    const auto fetch =
        std::make_shared<Fetch>(get_key(first).block, Signal(cache_.get_context().scheduler));
    for (end = first; end < std::min(range.end, first + kMaxFetchSize); ++end) {
      const auto [entry, is_new] = entries_.try_emplace(end, *this, end);
      if (!is_new) break;
      set_source(entry->second, fetch);
      entry->second.awaits_first_read = true;
    }
    cache_.spawn_task(run_fetch(shared_from_this(), {first, end}, fetch));
  }
}

// self keeps the file alive. A write or a truncation during the fetch replaces the entry's source.
Task<> RelationFile::run_fetch([[maybe_unused]] std::shared_ptr<RelationFile> self,
                               BlockRange range, FetchPtr fetch) {
  const auto& pages = fetch->pages.emplace(co_await fetch_pages(range));
  fetch->finished.notify_all();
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
