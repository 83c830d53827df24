// The operations of DiskCache for scrub and repair.
#include <algorithm>

#include "storage/cache/disk_cache.h"
#include "storage/format/manifest.h"

namespace pagestore::storage {

void DiskCache::mark_damaged(LayerFile& file, const Error& cause) {
  if (file.damage_ && file.damage_->is_outdated) file.damage_.reset();
  restore_damage(file, to_string(cause), 0s);
}

void DiskCache::restore_damage(LayerFile& file, std::string cause, Duration age) {
  if (file.damage_) return;
  file.damage_ =
      std::make_unique<FileDamage>(FileDamage{runtime_.get_time() - age, std::move(cause)});
}

void DiskCache::report_refetch(const LayerFile& file, uint64_t offset) {
  findings_.report_repaired_damage(
      FindingTarget::kCachedLayer, parse_database_id(file.name_), file.name_,
      fmt::format("the local copy is corrupt at offset={}", offset), "object_store");
}

Task<std::vector<CachedChunk>> DiskCache::read_cached_chunks(LayerFile& file, uint64_t offset,
                                                             size_t byte_count) {
  file.check_time_ = runtime_.get_time();
  if (offset == 0) close_file(file);  // An open descriptor hides the removal of its path.
  std::vector<CachedChunk> chunks;
  const uint64_t end = offset + byte_count;
  for (uint64_t start = offset; start < end; start += options_.fetch_chunk_bytes) {
    const size_t chunk_bytes = std::min<uint64_t>(options_.fetch_chunk_bytes, end - start);
    const bool is_present = has_extent(file, {start, start + chunk_bytes});
    if (is_present || file.is_from_previous_run_) {
      chunks.push_back({start, chunk_bytes, {}, !is_present});
    }
  }
  if (chunks.empty()) co_return chunks;
  const uint64_t eviction_count = file.eviction_count_;
  // A scrub must not protect a file from eviction.
  const Result<Buffer> bytes =
      co_await read_local(file, {offset, end}, IoClass::kBackground, /*counts_as_use=*/false);
  if (!bytes || file.eviction_count_ != eviction_count) co_return std::vector<CachedChunk>();
  for (CachedChunk& chunk : chunks) {
    const size_t start = chunk.offset - offset;
    if (start >= bytes->size()) continue;
    chunk.bytes = bytes->get_slice(start, std::min(chunk.byte_count, bytes->size() - start));
  }
  co_return chunks;
}

void DiskCache::evict_unscrubbed_files(TimePoint start_time) {
  for (const auto& [path, file] : files_) {
    if (file.use_count() == 1 && file->has_local_bytes() && !file->is_pinned_ &&
        file->check_time_ < start_time) {
      evict_file(*file);
    }
  }
}

DatabaseId DiskCache::parse_local_name(std::string local_name) {
  std::ranges::replace(local_name, '+', '/');
  return parse_database_id(local_name);
}

void DiskCache::erase_local_file(const std::string& local_name) {
  if (const LayerFilePtr file = find_or_add_file(local_name); !file->is_pinned_) evict_file(*file);
}

Task<Status> DiskCache::refetch_range(LayerFile& file, uint64_t offset, size_t byte_count) {
  metrics_.disk_corruptions.Increment();
  CO_ASSIGN_OR_RETURN(Buffer bytes,
                      co_await object_store_.get_range(file.name_, offset, byte_count));
  close_file(file);  // The path may have been removed.
  co_await store_fetched_bytes(get_reference(file), offset, std::move(bytes));
  report_refetch(file, offset);
  co_return {};
}

Task<Result<Buffer>> DiskCache::read_cached_part(ObjectPart part) {
  const auto entry = files_.find(options_.cache_directory + "/" + make_local_name(part.name));
  const uint64_t end = uint64_t{part.offset} + part.byte_count;
  if (entry == files_.end() || !entry->second->has_local_bytes() ||
      end > std::max(entry->second->byte_count_, entry->second->local_bytes_)) {
    co_return make_error(ErrorCode::kNotFound, "object={} is not cached at offset={}", part.name,
                         part.offset);
  }
  const LayerFilePtr file = entry->second;
  co_return co_await read_local(*file, {part.offset, end}, IoClass::kRecovery,
                                /*counts_as_use=*/false);
}

}  // namespace pagestore::storage
