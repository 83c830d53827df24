// The operations of DiskCache that exchange chunks with other shard servers.
#include "storage/cache/disk_cache.h"

namespace pagestore::storage {
namespace {

Counter& peer_fetched_bytes = get_counter("storage_peer_fetched_bytes_total",
                                          "Bytes of layer files fetched from other shard servers");

}  // namespace

void DiskCache::update_chunk_crcs(LayerFile& file, uint64_t offset, ByteSpan bytes) const {
  const size_t chunk_bytes = options_.fetch_chunk_bytes;
  while (!bytes.empty()) {
    const ByteSpan part = bytes.first(std::min(bytes.size(), chunk_bytes - offset % chunk_bytes));
    file.chunk_crcs_.resize(std::max(file.chunk_crcs_.size(), offset / chunk_bytes + 1));
    uint32_t& crc = file.chunk_crcs_[offset / chunk_bytes];
    crc = compute_crc32c(part, offset % chunk_bytes == 0 ? 0 : crc);
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
}

Task<Result<Buffer>> DiskCache::read_cached_range(ReadCachedRangeRequest request) {
  const auto entry = files_.find(options_.cache_directory + "/" + make_local_name(request.name));
  const LayerFilePtr file = entry != files_.end() ? entry->second : nullptr;
  const size_t chunk_bytes = options_.fetch_chunk_bytes;
  const uint64_t offset = request.offset;
  std::vector<uint32_t> crcs;
  if (file && !reads_in_place_ && offset < file->byte_count_ && offset % chunk_bytes == 0) {
    const uint64_t end =
        offset + std::min(request.max_bytes, ReadCachedRangeRequest::kMaxReplyBytes);
    for (uint64_t start = offset;
         start + chunk_bytes <= end && has_extent(*file, {start, start + 1});
         start += chunk_bytes) {
      crcs.push_back(file->chunk_crcs_[start / chunk_bytes]);
    }
  }
  Buffer bytes;
  if (!crcs.empty()) {
    const Extent extent{offset, std::min(file->byte_count_, offset + crcs.size() * chunk_bytes)};
    CO_ASSIGN_OR_RETURN(
        bytes, co_await read_local(*file, extent, IoClass::kRead, /*counts_as_use=*/false));
  }
  size_t intact_bytes = 0;
  for (const uint32_t crc : crcs) {
    const ByteSpan chunk =
        ByteSpan(bytes).subspan(intact_bytes, std::min(chunk_bytes, bytes.size() - intact_bytes));
    if (compute_crc32c(chunk) != crc) break;
    intact_bytes += chunk.size();
  }
  if (intact_bytes < std::max<uint64_t>(request.min_bytes, 1)) {
    co_return make_error(ErrorCode::kNotFound, "object={} has no intact copy at offset={}",
                         request.name, offset + intact_bytes);
  }
  co_return bytes.get_slice(0, intact_bytes);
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
