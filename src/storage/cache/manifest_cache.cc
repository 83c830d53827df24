#include "storage/cache/manifest_cache.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "runtime/concurrency.h"
#include "storage/format/manifest.h"

namespace pagestore::storage {
namespace {

constexpr Format kManifestCopyFormat{"PSMC", 1};
constexpr Duration kFallbackDelay = 1s;
// After that delay, others omit it for this long, because a client can open shards in sequence.
constexpr Duration kImmediateFallbackDuration = 10s;

std::optional<ManifestCache::ShardKey> parse_file_name(const std::string& name) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(name, '-');
  uint64_t database_id = 0;
  uint64_t shard_id = 0;
  if (!absl::SimpleAtoi(parts.first, &database_id) || !absl::SimpleAtoi(parts.second, &shard_id)) {
    return std::nullopt;
  }
  return std::pair(static_cast<DatabaseId>(database_id), static_cast<ShardId>(shard_id));
}

}  // namespace

DatabaseId ManifestCache::parse_local_name(const std::string& local_name) {
  return parse_file_name(local_name).value_or(ShardKey()).first;
}

std::string ManifestCache::make_path(ShardKey shard) const {
  return fmt::format("{}/{}-{}", directory_, shard.first, shard.second);
}

Task<Result<Buffer>> ManifestCache::read_manifest(ShardKey shard, ManifestPointer pointer) {
  std::optional<Result<Buffer>> content;
  Signal finished(runtime_);
  TaskGroup request;
  request.spawn(store_result(object_store_.get(pointer.object_name), content, finished));
  if (!content && runtime_.get_time() >= immediate_fallback_end_time_) {
    co_await finished.wait_until(runtime_.get_time() + kFallbackDelay);
    if (!content) immediate_fallback_end_time_ = runtime_.get_time() + kImmediateFallbackDuration;
  }
  if (!content || (!*content && is_transient(content->error().code))) {
    if (std::optional<Buffer> copy = co_await find_copy(shard, pointer)) co_return std::move(*copy);
    // The request can take long to fail, and the shard serves nothing meanwhile.
    if (!content) disk_cache_.record_io_failure();
  }
  while (!content) co_await finished.wait();
  if (*content) {
    store_copy(shard, pointer, **content);
  } else {
    disk_cache_.record_io_failure();
  }
  co_return std::move(*content);
}

Task<Result<ManifestCache::ManifestCopy>> ManifestCache::load_copy(ShardKey shard) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await runtime_.get_disk().open(make_path(shard), {}));
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await file->get_size());
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->read(0, byte_count));
  co_return decode_versioned<ManifestCopy>(kManifestCopyFormat, bytes);
}

// A split child has its parent's manifest until its first publication.
Task<std::optional<Buffer>> ManifestCache::find_copy(ShardKey shard, ManifestPointer pointer) {
  const ShardId writer_id = parse_object_name(pointer.object_name).value_or(ObjectId{}).shard_id;
  for (const ShardId shard_id : std::array{shard.second, writer_id}) {
    const Result<ManifestCopy> copy = co_await load_copy({shard.first, shard_id});
    if (copy && copy->object_name == pointer.object_name &&
        compute_crc32c(copy->content) == pointer.crc) {
      co_return copy->content;
    }
  }
  co_return std::nullopt;
}

void ManifestCache::mark_used(ShardKey shard) {
  if (!disk_cache_.reads_in_place()) entries_[shard].use_time = runtime_.get_time();
}

void ManifestCache::store_copy(ShardKey shard, const ManifestPointer& pointer, Buffer content) {
  if (disk_cache_.reads_in_place() || compute_crc32c(content) != pointer.crc) return;
  mark_used(shard);
  const size_t name_hash = std::hash<std::string>()(pointer.object_name);
  if (std::exchange(entries_[shard].name_hash, name_hash) == name_hash) return;
  pending_copies_[shard] = {pointer.object_name, std::move(content)};
  if (write_task_.get_task_count() == 0) write_task_.spawn(write_pending_copies());
}

Task<Status> ManifestCache::write_copy(ShardKey shard, ManifestCopy copy) {
  Disk& disk = runtime_.get_disk();
  auto file = co_await disk.open(make_path(shard), {.creates_file = true});
  if (!file && file.error().code == ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(co_await disk.create_directories(directory_));
    file = co_await disk.open(make_path(shard), {.creates_file = true});
  }
  CO_RETURN_IF_ERROR(file);
  const Buffer bytes = encode_versioned(kManifestCopyFormat, copy);
  CO_RETURN_IF_ERROR(co_await (*file)->write(0, {bytes}));
  co_return co_await (*file)->resize(bytes.size());
}

Task<> ManifestCache::write_pending_copies() {
  while (!pending_copies_.empty()) {
    for (auto& [shard, copy] : std::exchange(pending_copies_, {})) {
      if (!co_await write_copy(shard, std::move(copy))) entries_[shard].name_hash = 0;
    }
  }
}

void ManifestCache::remove_unused_copies(TimePoint start_time) {
  if (removal_task_.get_task_count() == 0) removal_task_.spawn(remove_files(start_time));
}

Task<> ManifestCache::remove_files(TimePoint start_time) {
  absl::erase_if(entries_, [&](const auto& entry) { return entry.second.use_time < start_time; });
  const auto names = co_await runtime_.get_disk().list_directory(directory_);
  if (!names) co_return;
  for (const std::string& name : *names) {
    if (const std::optional<ShardKey> shard = parse_file_name(name);
        shard && !entries_.contains(*shard)) {
      std::ignore = co_await runtime_.get_disk().remove(make_path(*shard));
    }
  }
}

}  // namespace pagestore::storage
