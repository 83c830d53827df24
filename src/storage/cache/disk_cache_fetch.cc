// The operations of DiskCache that fetch missing chunks. See journal/transfers.md.
//
// No chunk is requested twice at a time: one FSM read can ask for thousands of neighboring heap
// pages, and a request for each of them overloads the object store.
#include "base/test_hook.h"
#include "storage/cache/disk_cache.h"

namespace pagestore::storage {
namespace {

constexpr size_t kMaxPendingStoreCount = 256;
constexpr int kFetchAttemptCount = 2;
constexpr Duration kFetchStallDuration = 500ms;
// A request takes long to fail. If the store serves no fetch for this long during the first one of
// a file, the dependency probe starts, on which a failback depends.
constexpr Duration kFirstFetchProbeDelay = 1s;
// A miss after this many consecutive chunks counts as sequential.
constexpr size_t kMinSequentialChunkCount = 4;
constexpr size_t kMaxReadAheadFetchCount = 32;  // For one reader.
// The cache must keep what many readers have fetched ahead until they reach it.
constexpr size_t kReadAheadCapacityDivisor = 16;

// Ignores the fetches from a peer that have more than max_peer_bytes.
std::shared_ptr<RangeFetch> find_fetch(const std::vector<std::shared_ptr<RangeFetch>>& fetches,
                                       uint64_t offset, uint64_t max_peer_bytes = UINT64_MAX) {
  const auto fetch = std::ranges::find_if(fetches, [&](const auto& candidate) {
    return candidate->offset <= offset && offset < candidate->end &&
           (!candidate->is_from_peer || candidate->end - candidate->offset <= max_peer_bytes);
  });
  return fetch != fetches.end() ? *fetch : nullptr;
}

}  // namespace

uint64_t DiskCache::find_gap_end(const LayerFile& file, uint64_t offset, uint64_t max_end) const {
  do {
    offset += options_.fetch_chunk_bytes;
  } while (offset < max_end && !has_extent(file, {offset, offset + 1}) &&
           !find_fetch(file.fetches_, offset));
  return offset;
}

uint64_t DiskCache::measure_preceding_run(const LayerFile& file, uint64_t offset) const {
  const uint64_t end = align_extent({offset, offset}, options_.fetch_chunk_bytes).offset;
  const uint64_t min_start = end - std::min(end, get_read_ahead_distance());
  uint64_t start = end;
  while (start > min_start &&
         (has_extent(file, {start - 1, start}) || find_fetch(file.fetches_, start - 1))) {
    start -= options_.fetch_chunk_bytes;
  }
  return end - start;
}

uint64_t DiskCache::get_read_ahead_distance() const {
  return std::min<uint64_t>(kMaxReadAheadFetchCount * options_.scan_fetch_bytes,
                            get_capacity() / kReadAheadCapacityDivisor);
}

uint64_t DiskCache::start_read_ahead(LayerFile& file, uint64_t offset, uint64_t end) {
  // A read tells whether the file of a previous run has a chunk.
  if (reads_in_place_ || file.is_pinned_ || file.damage_ != nullptr ||
      (file.is_from_previous_run_ && !file.has_completed_fetch_)) {
    return 0;
  }
  const uint64_t max_bytes = options_.max_fetch_count * options_.fetch_chunk_bytes;
  const uint64_t first_bytes = read_ahead_bytes_;
  end = std::min(end, file.byte_count_);
  offset = align_extent({offset, offset}, options_.fetch_chunk_bytes).offset;
  uint64_t requested_bytes = 0;
  while (offset < end && first_bytes + requested_bytes + options_.scan_fetch_bytes <= max_bytes) {
    if (has_extent(file, {offset, offset + 1})) {
      offset += options_.fetch_chunk_bytes;
    } else if (const auto pending = find_fetch(file.fetches_, offset)) {
      offset = align_extent({offset, pending->end}, options_.fetch_chunk_bytes).end;
    } else {
      const uint64_t fetch_end =
          find_gap_end(file, offset, std::min(end, offset + options_.scan_fetch_bytes));
      auto fetch = std::make_shared<RangeFetch>(offset, fetch_end, Signal(runtime_));
      requested_bytes += fetch_end - std::exchange(offset, fetch_end);
      tasks_.spawn(run_read_ahead(get_reference(file), std::move(fetch)));
    }
  }
  return requested_bytes;
}

Task<Result<Buffer>> DiskCache::fetch_from_store(LayerFile& file, const RangeFetch& fetch,
                                                 IoClass io_class) {
  Result<Buffer> chunks = co_await object_store_.get_range(file.name_, fetch.offset,
                                                           fetch.end - fetch.offset, io_class);
  if (chunks) {
    metrics_.fetched_bytes.Increment(chunks->size());
    fetch_progress_time_ = runtime_.get_time();
  } else {
    record_io_failure();
  }
  co_return chunks;
}

Task<> DiskCache::run_read_ahead(LayerFilePtr file, std::shared_ptr<RangeFetch> fetch) {
  file->fetches_.push_back(fetch);
  file->first_fetch_time_ = std::min(file->first_fetch_time_, runtime_.get_time());
  read_ahead_bytes_ += fetch->end - fetch->offset;
  fetch->chunks = co_await fetch_from_store(*file, *fetch, IoClass::kRecovery);
  fetch->finished.notify_all();
  if (*fetch->chunks) {
    file->has_completed_fetch_ = true;
    co_await store_fetched_bytes(file, fetch->offset, **fetch->chunks);
  }
  std::erase(file->fetches_, fetch);
  read_ahead_bytes_ -= fetch->end - fetch->offset;
}

std::shared_ptr<RangeFetch> DiskCache::start_fetch(LayerFile& file, Extent chunks,
                                                   uint64_t required_end, ReadPattern pattern,
                                                   bool asks_peer) {
  auto fetch = std::make_shared<RangeFetch>(chunks.offset, chunks.end, Signal(runtime_), asks_peer);
  file.fetches_.push_back(fetch);
  file.first_fetch_time_ = std::min(file.first_fetch_time_, runtime_.get_time());
  if (pattern == ReadPattern::kPoint) {
    file.unanswered_fetch_time_ = std::min(file.unanswered_fetch_time_, runtime_.get_time());
  }
  if (fetch_count_++ == 0) fetch_progress_time_ = runtime_.get_time();
  tasks_.spawn(run_fetch(get_reference(file), fetch, required_end, pattern));
  return fetch;
}

Task<> DiskCache::run_fetch(LayerFilePtr file, std::shared_ptr<RangeFetch> fetch,
                            uint64_t required_end, ReadPattern pattern) {
  Result<Buffer> chunks;
  if (fetch->is_from_peer) chunks = co_await fetch_from_peer(*file, *fetch, required_end, pattern);
  if (!fetch->is_from_peer) {
    chunks = co_await fetch_from_store(
        *file, *fetch, pattern == ReadPattern::kPoint ? IoClass::kRead : IoClass::kRecovery);
  }
  file->has_completed_fetch_ |= chunks.has_value();
  file->is_fetched_from_store_ = chunks && !fetch->is_from_peer;
  if (chunks) file->unanswered_fetch_time_ = TimePoint::max();
  // A scan waits for the disk, which limits the bytes that are on their way to it.
  if (chunks && pattern == ReadPattern::kScan) {
    co_await store_fetched_bytes(file, fetch->offset, *chunks);
  }
  fetch->chunks = chunks;
  fetch->finished.notify_all();
  if (chunks && pattern == ReadPattern::kPoint) {
    co_await store_fetched_bytes(file, fetch->offset, *chunks);
  }
  std::erase(file->fetches_, fetch);
  --fetch_count_;
}

std::vector<DiskCache::ReadPart> DiskCache::plan_read(LayerFile& file, Extent extent,
                                                      ReadPattern pattern, bool asks_peer,
                                                      bool uses_local_chunks) {
  uint64_t max_peer_bytes = asks_peer ? UINT64_MAX : 0;
  // A scan's copy from a peer yields to other traffic, so a point read does not wait for it.
  if (asks_peer && pattern == ReadPattern::kPoint) {
    const Extent own_chunks = align_extent(extent, options_.fetch_chunk_bytes);
    max_peer_bytes = own_chunks.end - own_chunks.offset + options_.fetch_chunk_bytes;
  }
  std::vector<ReadPart> parts;
  for (uint64_t offset = extent.offset; offset < extent.end; offset = parts.back().extent.end) {
    Extent chunks = align_extent({offset, offset + 1}, options_.fetch_chunk_bytes);
    std::shared_ptr<RangeFetch> fetch = find_fetch(file.fetches_, offset, max_peer_bytes);
    if (!fetch && uses_local_chunks && has_extent(file, chunks)) {
      if (parts.empty() || parts.back().fetch) parts.push_back({{offset, offset}});
      parts.back().extent.end = std::min(chunks.end, extent.end);
      continue;
    }
    if (!fetch) {
      if (pattern == ReadPattern::kPoint && fetch_count_ >= options_.max_fetch_count) return {};
      uint64_t max_end = extent.end;
      if (pattern == ReadPattern::kScan) {
        max_end = std::max(max_end,
                           std::min(file.byte_count_, chunks.offset + options_.scan_fetch_bytes));
      }
      chunks.end = find_gap_end(file, chunks.offset, max_end);
      // The local chunks of this extent have failed, or are not trusted.
      if (!uses_local_chunks) {
        chunks.end = std::max(chunks.end, align_extent(extent, options_.fetch_chunk_bytes).end);
      }
      fetch = start_fetch(file, chunks, std::min(chunks.end, extent.end), pattern, asks_peer);
    }
    parts.push_back({{offset, std::min(fetch->end, extent.end)}, fetch});
  }
  return parts;
}

// A local part that cannot be read is empty, and so fails the caller's check.
Task<Result<Buffer>> DiskCache::read_part(LayerFile& file, ReadPart part) {
  const auto& [extent, fetch] = part;
  if (!fetch) co_return (co_await read_local(file, extent)).value_or(Buffer());
  if (!fetch->chunks && !file.has_completed_fetch_) {
    const TimePoint start_time = runtime_.get_time();
    co_await fetch->finished.wait_until(start_time + kFirstFetchProbeDelay);
    if (!fetch->chunks && fetch_progress_time_ <= start_time) record_io_failure();
  }
  while (!fetch->chunks) co_await fetch->finished.wait();
  CO_RETURN_IF_ERROR(*fetch->chunks);
  co_return get_available_slice(**fetch->chunks, extent.offset - fetch->offset,
                                extent.end - extent.offset);
}

Task<Result<Buffer>> DiskCache::read_parts(LayerFile& file, std::span<const ReadPart> parts) {
  if (parts.size() == 1) co_return co_await read_part(file, parts.front());
  Bytes content;
  for (const ReadPart& part : parts) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_part(file, part));
    content.append(bytes);
  }
  co_return Buffer(std::move(content));
}

Task<Result<Buffer>> DiskCache::fetch_blocks(LayerFile& file, std::span<const IndexEntry> blocks,
                                             ReadPattern pattern) {
  const Extent extent = get_extent(blocks);
  bool asks_peer = peers_ != nullptr && !reads_in_place_ && !file.is_pinned_;
  bool uses_local_chunks = !has_blocks(file, blocks);
  for (int attempt = 0; attempt < kFetchAttemptCount;) {
    const std::vector<ReadPart> parts =
        plan_read(file, extent, pattern, asks_peer, uses_local_chunks);
    if (parts.empty()) {
      // kOverloaded makes a client hold back its cached reads too, which an outage does not
      // justify.
      const bool is_stalled = runtime_.get_time() >= fetch_progress_time_ + kFetchStallDuration;
      co_return make_error(is_stalled ? ErrorCode::kUnavailable : ErrorCode::kOverloaded,
                           "fetch_count={} ranges are being fetched", fetch_count_);
    }
    // The chunks before the miss show how long the reader has been sequential.
    if (pattern == ReadPattern::kPoint && uses_local_chunks && file.is_fetched_from_store_) {
      const uint64_t run_bytes = measure_preceding_run(file, extent.offset);
      if (run_bytes >= kMinSequentialChunkCount * options_.fetch_chunk_bytes) {
        // An end that moved with each miss would divide the requests.
        const uint64_t alignment = std::min<uint64_t>(run_bytes, options_.scan_fetch_bytes);
        start_read_ahead(file, extent.end,
                         align_extent({0, extent.end + run_bytes}, alignment).end);
      }
    }
    Result<Buffer> bytes = co_await read_parts(file, parts);
    if (!bytes && bytes.error().code == ErrorCode::kCorruption) {
      // The unreadable sector can be in another part of the chunks.
      CO_ASSIGN_OR_RETURN(
          Buffer exact_bytes,
          co_await object_store_.get_range(file.name_, extent.offset, extent.end - extent.offset));
      if (are_blocks_intact(blocks, exact_bytes)) co_return exact_bytes;
    }
    CO_RETURN_IF_ERROR(bytes);
    if (are_blocks_intact(blocks, *bytes)) {
      // A slice would keep the whole chunk in memory while the read waits for its other layers.
      co_return pattern == ReadPattern::kPoint ? Buffer::copy_from(*bytes) : *bytes;
    }
    // A damaged copy, here or on a peer, says nothing about the stored object.
    bool has_copy = false;
    for (const ReadPart& part : parts) {
      std::erase(file.fetches_, part.fetch);
      const bool is_from_peer = part.fetch && part.fetch->is_from_peer &&
                                !is_test_hook_active("defect.storage.trust_peer_copy");
      has_copy |= !part.fetch || is_from_peer;
      asks_peer &= !is_from_peer;
    }
    uses_local_chunks = false;
    if (!has_copy) ++attempt;
  }
  metrics_.object_corruptions.Increment();
  co_return make_error(ErrorCode::kCorruption,
                       "stored layer block fails its CRC: name={} offset={} byte_count={}",
                       file.name_, extent.offset, extent.end - extent.offset);
}

Task<> DiskCache::store_fetched_bytes(LayerFilePtr file, uint64_t offset, Buffer bytes) {
  if (reads_in_place_) co_return;
  // A short reply must not mark the rest of its last chunk as present.
  const uint64_t end = offset + bytes.size();
  if (end != file->byte_count_ && end % options_.fetch_chunk_bytes != 0) co_return;
  if (!make_space(bytes.size())) co_return;
  if (pending_store_count_ >= kMaxPendingStoreCount) co_return;
  ++pending_store_count_;
  const std::shared_ptr<void> counter_guard(nullptr, [this](void*) { --pending_store_count_; });
  (void)co_await write_local(*file, offset, std::move(bytes));
}

}  // namespace pagestore::storage
