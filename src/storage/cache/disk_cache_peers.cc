// The operations of DiskCache that exchange chunks with other shard servers.
#include "storage/cache/disk_cache.h"

namespace pagestore::storage {
namespace {

Counter& peer_fetched_bytes = get_counter("storage_peer_fetched_bytes_total",
                                          "Bytes of layer files fetched from other shard servers");

}  // namespace

Task<Result<Buffer>> DiskCache::read_cached_range(ReadCachedRangeRequest request) {
  const auto entry = files_.find(options_.cache_directory + "/" + make_local_name(request.name));
  const LayerFilePtr file = entry != files_.end() ? entry->second : nullptr;
  Extent extent{request.offset, request.offset};
  if (file && request.offset < file->byte_count_) {
    const uint64_t max_end =
        request.offset + std::min({file->byte_count_ - request.offset, request.max_bytes,
                                   ReadCachedRangeRequest::kMaxReplyBytes});
    while (extent.end < max_end && has_extent(*file, {extent.end, extent.end + 1})) {
      extent.end =
          std::min(max_end, align_extent({0, extent.end + 1}, options_.fetch_chunk_bytes).end);
    }
  }
  if (extent.end - extent.offset < std::max<uint64_t>(request.min_bytes, 1)) {
    co_return make_error(ErrorCode::kNotFound, "object={} is not cached at offset={}", request.name,
                         extent.end);
  }
  co_return co_await read_local(*file, extent, /*counts_as_use=*/false);
}

Task<Result<Buffer>> DiskCache::fetch_from_peer(const LayerFile& file, RangeFetch& fetch,
                                                uint64_t required_end, ReadPattern pattern) {
  Result<Buffer> chunks = co_await peers_->read_range(
      {file.name_, fetch.offset, required_end - fetch.offset, fetch.end - fetch.offset},
      pattern == ReadPattern::kPoint);
  fetch.is_from_peer = chunks.has_value();
  if (chunks) {
    fetch.end = fetch.offset + chunks->size();
    peer_fetched_bytes.Increment(static_cast<double>(chunks->size()));
  }
  co_return chunks;
}

}  // namespace pagestore::storage
