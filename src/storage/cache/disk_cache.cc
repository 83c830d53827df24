#include "storage/cache/disk_cache.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hook.h"
#include "storage/cache/read_counter.h"

namespace pagestore::storage {
namespace {

// The only copy of a file is given up after this many failed reads of one extent in a row.
constexpr int kSoleCopyReadCount = 4;
// An object store can report an unreadable source as its own outage.
constexpr uint8_t kFailedUploadsPerVerification = 8;
// Above the 256 KiB that File::read copies on the event loop. Point reads wait behind it in the
// queue of the device.
constexpr size_t kVerificationReadBytes = 512 * kKiB;
// Reads wait behind one write in the device, and behind its CRCs on the event loop.
constexpr size_t kMaxAppendStepBytes = 768 * kKiB;
constexpr Duration kCapacityReductionDuration = 1min;
constexpr Duration kCapacityStepInterval = 1s;
// Writes that fail this soon after a reduction may have preceded the removal of its files.
constexpr Duration kMinReductionInterval = 100ms;

Counter& point_read_bytes = get_read_bytes_counter("point");
Counter& batch_read_bytes = get_read_bytes_counter("batch");
Counter& scan_read_bytes = get_read_bytes_counter("scan");
Counter& point_reads = get_read_operation_counter("point");
Counter& batch_reads = get_read_operation_counter("batch");
Counter& scan_reads = get_read_operation_counter("scan");
Counter& upload_check_bytes = get_read_bytes_counter("upload_check");

// Of the directory in which releases up to 0.4.0 cache the newest versions of pages.
constexpr const char* kObsoleteDirectorySuffix = "-newest";

Task<> remove_files(Disk& disk, std::string directory) {
  const auto names = co_await disk.list_directory(directory);
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    std::ignore = co_await disk.remove(fmt::format("{}/{}", directory, name));
  }
}

// Keeps start_time in start_times for the lifetime of a coroutine frame.
class PendingIo {
 public:
  PendingIo(std::list<TimePoint>& start_times, TimePoint start_time)
      : start_times_(start_times), entry_(start_times.insert(start_times.end(), start_time)) {}
  PendingIo(const PendingIo&) = delete;
  ~PendingIo() { start_times_.erase(entry_); }

 private:
  std::list<TimePoint>& start_times_;
  std::list<TimePoint>::iterator entry_;
};

}  // namespace

DiskCache::DiskCache(Runtime& runtime, ObjectStore& object_store, const StorageOptions& options,
                     StorageMetrics& metrics, FindingLog& findings)
    : runtime_(runtime),
      object_store_(object_store),
      options_(options),
      metrics_(metrics),
      findings_(findings),
      directory_listed_(runtime) {
  tasks_.spawn(register_existing_files());
}

DiskCache::~DiskCache() { metrics_.disk_cache_bytes.Decrement(used_bytes_); }

std::string DiskCache::make_local_name(std::string object_name) {
  std::ranges::replace(object_name, '/', '+');
  return object_name;
}

DiskCache::Extent DiskCache::get_extent(std::span<const IndexEntry> blocks) {
  const BlockExtent extent = get_block_extent(blocks);
  return {extent.offset, extent.get_end()};
}

DiskCache::Extent DiskCache::align_extent(Extent extent, uint64_t alignment) {
  return {extent.offset / alignment * alignment,
          (extent.end + alignment - 1) / alignment * alignment};
}

Task<> DiskCache::register_existing_files() {
  Disk& disk = runtime_.get_disk();
  const auto names = co_await disk.list_directory(options_.cache_directory);
  reads_in_place_ = !options_.copies_local_objects &&
                    co_await object_store_.shares_file_system(options_.cache_directory);
  std::vector<LayerFilePtr> files;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (reads_in_place_) {
      evict_file(*find_or_add_file(name));
      continue;
    }
    files.push_back(find_or_add_file(name));
    files.back()->is_from_previous_run_ = true;
  }
  is_directory_listed_ = true;
  directory_listed_.notify_all();
  for (const LayerFilePtr& file : files) {
    const auto handle = co_await disk.open(file->path_, {});
    if (!handle) continue;
    // The length overestimates a sparse file.
    const Result<uint64_t> byte_count = co_await (*handle)->get_size();
    if (byte_count && file->is_from_previous_run_) set_local_bytes(*file, *byte_count);
    file->first_hole_offset_ = (co_await (*handle)->find_first_hole()).value_or(0);
  }
  make_space(0);
  co_await remove_files(disk, options_.cache_directory + kObsoleteDirectorySuffix);
}

LayerFilePtr DiskCache::find_or_add_file(const std::string& local_name) {
  const std::string path = options_.cache_directory + "/" + local_name;
  LayerFilePtr& file = files_[path];
  if (!file) file = std::make_shared<LayerFile>(runtime_, ++last_file_id_, path);
  return file;
}

FileCacheState DiskCache::get_file_state(const std::string& object_name,
                                         uint64_t byte_count) const {
  const auto entry = files_.find(options_.cache_directory + "/" + make_local_name(object_name));
  if (entry == files_.end() || !entry->second->has_local_bytes()) return FileCacheState::kAbsent;
  const LayerFile& file = *entry->second;
  const uint64_t offset = file.is_from_previous_run_ ? file.first_hole_offset_ : 0;
  return offset >= byte_count || has_extent(file, {offset, byte_count}) ? FileCacheState::kComplete
                                                                        : FileCacheState::kPartial;
}

LayerFilePtr DiskCache::get_reference(const LayerFile& file) const { return files_.at(file.path_); }

LayerFilePtr DiskCache::get_file(const std::string& name, uint64_t byte_count) {
  LayerFilePtr file = find_or_add_file(make_local_name(name));
  file->name_ = name;
  file->byte_count_ = byte_count;
  file->is_uploaded_ = true;
  file->is_provisional_ = false;
  file->is_obsolete_ = false;
  file->is_lost_ = false;
  unpin_file(*file);
  return file;
}

LayerFilePtr DiskCache::create_file(const std::string& name) {
  LayerFilePtr file = get_file(name, 0);
  if (file->is_from_previous_run_) evict_file(*file);
  file->is_uploaded_ = false;
  file->is_pinned_ = true;
  return file;
}

void DiskCache::unpin_file(LayerFile& file) {
  if (!std::exchange(file.is_pinned_, false)) return;
  pinned_bytes_ -= file.local_bytes_;
  // A compaction has replaced the file during its upload, and the next manifest still names it.
  if (file.is_obsolete_) release_file(file, /*is_obsolete=*/true);
  if (reads_in_place_) evict_file(file);
}

Task<Result<std::shared_ptr<File>>> DiskCache::open_file(LayerFile& file) {
  while (!is_directory_listed_) co_await directory_listed_.wait();
  const Semaphore::Permit permit = co_await file.path_mutex_.acquire();
  if (file.handle_) co_return file.handle_;
  const uint64_t eviction_count = file.eviction_count_;
  auto handle = co_await (is_read_in_place(file)
                              ? object_store_.open_object(file.name_, options_.uses_direct_io)
                              : open_local_file(file.path_));
  if (!handle || file.eviction_count_ != eviction_count) co_return handle;
  file.handle_ = *handle;
  file.open_entry_ = open_files_.insert(open_files_.end(), &file);
  if (open_files_.size() > options_.max_open_file_count) close_file(*open_files_.front());
  co_return handle;
}

Task<Result<std::shared_ptr<File>>> DiskCache::open_local_file(std::string path) {
  const OpenOptions open_options{
      .creates_file = true, .is_direct = options_.uses_direct_io, .writes_through = true};
  Disk& disk = runtime_.get_disk();
  auto handle = co_await disk.open(path, open_options);
  if (handle || handle.error().code != ErrorCode::kNotFound) co_return handle;
  CO_RETURN_IF_ERROR(co_await disk.create_directories(options_.cache_directory));
  co_return co_await disk.open(path, open_options);
}

void DiskCache::close_file(LayerFile& file) {
  if (std::exchange(file.handle_, nullptr)) open_files_.erase(file.open_entry_);
}

bool DiskCache::has_blocks(const LayerFile& file, std::span<const IndexEntry> blocks) const {
  return is_read_in_place(file) || has_extent(file, get_extent(blocks));
}

bool DiskCache::has_extent(const LayerFile& file, Extent extent) const {
  const size_t last_index = (extent.end - 1) / options_.fetch_chunk_bytes;
  if (last_index >= file.present_chunks_.size()) return false;
  for (size_t index = extent.offset / options_.fetch_chunk_bytes; index <= last_index; ++index) {
    if (!file.present_chunks_[index]) return false;
  }
  return true;
}

Duration DiskCache::get_pending_io_duration() const {
  return io_start_times_.empty() ? Duration() : runtime_.get_time() - io_start_times_.front();
}

Task<Result<RangeContents>> DiskCache::read_unverified(LayerFile& file,
                                                       std::vector<BlockExtent> extents,
                                                       IoClass io_class) {
  // The device has one of the extents at a time.
  const IoScheduler::Permit permit = co_await device_.acquire_bytes(
      io_class, std::ranges::max(extents, {}, &BlockExtent::byte_count).byte_count);
  const PendingIo pending_io(io_start_times_, runtime_.get_time());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> handle, co_await open_file(file));
  std::vector<FileRange> ranges;
  for (const BlockExtent& extent : extents) {
    ranges.push_back({extent.offset, extent.byte_count});
    batch_read_bytes.Increment(ranges.back().byte_count);
    batch_reads.Increment();
  }
  CO_ASSIGN_OR_RETURN(RangeContents contents, co_await handle->read_in_background(ranges));
  if (options_.uses_direct_io) contents.device_read_count = extents.size();
  co_return contents;
}

Task<Result<Buffer>> DiskCache::read_local(LayerFile& file, Extent extent, IoClass io_class,
                                           bool counts_as_use) {
  const size_t byte_count = extent.end - extent.offset;
  std::optional<IoScheduler::Permit> permit;
  if (io_class == IoClass::kRead) {
    permit.emplace(device_.add_admitted_bytes(io_class, byte_count));
  } else {
    permit.emplace(co_await device_.acquire_bytes(io_class, byte_count));
  }
  const PendingIo pending_io(io_start_times_, runtime_.get_time());
  std::shared_ptr<File> handle = file.handle_;
  if (handle) {
    open_files_.splice(open_files_.end(), open_files_, file.open_entry_);
  } else {
    CO_ASSIGN_OR_RETURN(handle, co_await open_file(file));
  }
  if (file.recency_entry_ && counts_as_use) {
    local_files_.splice(local_files_.end(), local_files_, *file.recency_entry_);
    file.is_covered_ = false;
  }
  Future<Result<Buffer>> read = handle->read(extent.offset, byte_count);
  // A large read runs on a thread, also if the kernel's cache has the bytes.
  const bool measures_device =
      options_.uses_direct_io || (!read.is_ready() && io_class == IoClass::kRead);
  Result<Buffer> bytes = co_await read;
  if (bytes && measures_device) permit->record_completion();
  co_return bytes;
}

Task<Result<Buffer>> DiskCache::read_sole_copy(LayerFile& file, Extent extent, IoClass io_class) {
  Backoff backoff(runtime_, 10ms, 100ms);
  for (int read_count = 1;; ++read_count) {
    Result<Buffer> bytes = co_await read_local(file, extent, io_class);
    if (bytes) co_return bytes;
    if (read_count == kSoleCopyReadCount) {
      file.is_lost_ |= file.is_pinned_ && !file.is_uploaded_;
      co_return bytes;
    }
    co_await backoff.sleep();
  }
}

Task<Result<Buffer>> DiskCache::read_block(LayerFile& file, BlockReference block,
                                           ReadPattern pattern, IoClass io_class) {
  const IndexEntry entry{.block = block};
  co_return co_await read_blocks(file, {&entry, 1}, pattern, io_class);
}

Task<Result<Buffer>> DiskCache::read_blocks(LayerFile& file, std::span<const IndexEntry> blocks,
                                            ReadPattern pattern, IoClass io_class) {
  while (!is_directory_listed_) co_await directory_listed_.wait();
  bool is_corrupt = false;
  bool is_unreadable = false;
  bool is_reported = false;
  if (file.is_from_previous_run_ || has_blocks(file, blocks)) {
    (pattern == ReadPattern::kScan ? scan_read_bytes : point_read_bytes)
        .Increment(get_block_extent(blocks).byte_count);
    (pattern == ReadPattern::kScan ? scan_reads : point_reads).Increment();
    Result<Buffer> bytes = co_await read_local(file, get_extent(blocks), io_class);
    if (!bytes && !file.is_uploaded_)
      bytes = co_await read_sole_copy(file, get_extent(blocks), io_class);
    if (bytes && are_blocks_intact(blocks, *bytes)) [[likely]]
      co_return bytes;
    is_corrupt = bytes.has_value();
    is_unreadable = !bytes;
    if (is_read_in_place(file)) {
      // The fetch tells damage from an outage, and from a stale handle of a replaced object.
      object_store_.close_object(file.name_);
      if (is_corrupt) close_file(file);
    } else if (is_corrupt) {
      is_reported = report_mismatch(file, blocks, *bytes);
    } else {
      metrics_.disk_errors.Increment();
      if (!file.is_uploaded_) co_return make_error(ErrorCode::kUnavailable, "{}", bytes.error());
    }
  }
  Result<Buffer> fetched =
      make_error(ErrorCode::kUnavailable,
                 "local layer file fails its CRC before its upload: path={}", file.path_);
  if (file.is_uploaded_) fetched = co_await fetch_blocks(file, blocks, pattern);
  if (!fetched && (is_corrupt || is_unreadable) && file.is_pinned_ &&
      (!file.is_uploaded_ || fetched.error().code == ErrorCode::kNotFound)) {
    file.is_lost_ = true;
  }
  if (fetched && is_reported) report_refetch(file, blocks.front().block.offset);
  if (fetched || !is_damage(fetched.error())) co_return fetched;
  mark_damaged(file, fetched.error());
  if (!file.is_summary_) co_return fetched;
  co_return make_error(ErrorCode::kUnavailable, "a summary layer is unreadable: {}",
                       fetched.error());
}

bool DiskCache::report_mismatch(const LayerFile& file, std::span<const IndexEntry> blocks,
                                ByteSpan bytes) {
  const Extent extent = get_extent(blocks);
  if (!has_blocks(file, blocks)) {
    // Zeros, or bytes of several chunks, may be a chunk that was never fetched.
    const Extent chunks = align_extent(extent, options_.fetch_chunk_bytes);
    if (chunks.end - chunks.offset > options_.fetch_chunk_bytes ||
        std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; })) {
      return false;
    }
  }
  metrics_.disk_corruptions.Increment();
  log_warning("cached_block_corrupt", {{"path", file.path_},
                                       {"offset", extent.offset},
                                       {"byte_count", extent.end - extent.offset}});
  return true;
}

Task<Status> DiskCache::write_local(LayerFile& file, uint64_t offset, Buffer bytes,
                                    IoClass io_class) {
  // Its duration does not measure the device, because DeviceBudget spaces writes beside a journal.
  const IoScheduler::Permit permit = co_await device_.acquire_bytes(io_class, bytes.size());
  const uint64_t eviction_count = file.eviction_count_;
  const Extent extent = align_extent({offset, offset + bytes.size()}, options_.fetch_chunk_bytes);
  const PendingIo pending_io(io_start_times_, runtime_.get_time());
  const auto handle = co_await open_file(file);
  const Status status =
      handle ? co_await (*handle)->write(offset, {bytes}) : Failure(handle.error());
  if (!status) {
    metrics_.disk_errors.Increment();
    record_io_failure();
    reduce_capacity();
  }
  if (file.eviction_count_ != eviction_count) {
    if (file.local_bytes_ == 0) evict_file(file);
    co_return status;
  }
  const size_t chunk_bytes = options_.fetch_chunk_bytes;
  uint64_t local_bytes = std::max<uint64_t>(file.local_bytes_, 1);
  if (status) {
    file.check_time_ = runtime_.get_time();
    if (!reads_in_place_) update_chunk_crcs(file, offset, bytes);
    std::vector<bool>& chunks = file.present_chunks_;
    chunks.resize(std::max(chunks.size(), extent.end / chunk_bytes));
    for (size_t index = extent.offset / chunk_bytes; index < extent.end / chunk_bytes; ++index) {
      if (!chunks[index]) local_bytes += chunk_bytes;
      chunks[index] = true;
    }
  }
  set_local_bytes(file,
                  file.is_pinned_ ? file.byte_count_ : std::min(local_bytes, file.byte_count_));
  make_space(0);
  co_return status;
}

Task<Status> DiskCache::append_to_file(LayerFile& file, Buffer bytes, uint32_t file_crc,
                                       IoClass io_class) {
  make_space(bytes.size());
  const uint64_t offset = std::exchange(file.byte_count_, file.byte_count_ + bytes.size());
  file.crc_ = file_crc;
  Status status;
  for (size_t start = 0; status && start < bytes.size(); start += kMaxAppendStepBytes) {
    status = co_await write_local(file, offset + start,
                                  get_available_slice(bytes, start, kMaxAppendStepBytes), io_class);
  }
  if (!status) ++append_failure_count_;
  co_return status;
}

Task<Status> DiskCache::upload_file(LayerFile& file, bool is_provisional) {
  if (file.is_uploaded_) co_return {};
  if (is_provisional) {
    CO_RETURN_IF_ERROR(co_await check_failed_upload(
        file,
        co_await object_store_.put_provisional_file(file.name_, file.path_, reads_in_place_)));
    // The check follows the upload, so it also covers damage while the upload was waiting.
    CO_RETURN_IF_ERROR(co_await verify_local_file(file));
  } else {
    CO_RETURN_IF_ERROR(co_await upload_unconfirmed_file(file));
    CO_RETURN_IF_ERROR(co_await check_failed_upload(
        file, (co_await object_store_.confirm_uploads({file.name_})).front()));
  }
  if (!std::exchange(file.is_uploaded_, true)) file.is_provisional_ = is_provisional;
  co_return {};
}

Task<Status> DiskCache::upload_unconfirmed_file(LayerFile& file) {
  const UploadSource source{.path = file.path_, .may_link = reads_in_place_, .file_crc = file.crc_};
  CO_RETURN_IF_ERROR(co_await check_failed_upload(
      file, co_await object_store_.put_unconfirmed(file.name_, source)));
  // Nothing has read a linked file. A layer and its duplicate can be damaged together.
  if (source.may_link && !file.is_summary_) co_return co_await verify_local_file(file);
  co_return {};
}

Task<Status> DiskCache::check_failed_upload(LayerFile& file, Status status) {
  if (status) co_return {};
  record_io_failure();
  if (!is_transient(status.error().code) ||
      ++file.failed_upload_count_ % kFailedUploadsPerVerification == 0) {
    CO_RETURN_IF_ERROR(co_await verify_local_file(file));
  }
  co_return status;
}

Task<Status> DiskCache::confirm_upload(LayerFile& file) {
  object_store_.close_object(file.name_);
  const Status status = co_await object_store_.check_object_exists(file.name_);
  if (status) file.is_provisional_ = false;
  file.is_lost_ |= !status && is_damage(status.error()) && file.is_provisional_;
  co_return status;
}

Task<Status> DiskCache::verify_local_file(LayerFile& file) {
  close_file(file);  // The upload has read the path, which may no longer be the open file.
  upload_check_bytes.Increment(file.byte_count_);
  uint32_t crc = 0;
  for (uint64_t offset = 0; offset < file.byte_count_; offset += kVerificationReadBytes) {
    const uint64_t end = std::min<uint64_t>(offset + kVerificationReadBytes, file.byte_count_);
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await read_sole_copy(file, {offset, end}, IoClass::kFlush));
    crc = co_await run_offloaded(runtime_, [bytes, crc] { return compute_crc32c(bytes, crc); });
  }
  if (crc == file.crc_) co_return {};
  metrics_.disk_corruptions.Increment();
  file.is_lost_ = file.is_pinned_;
  co_return make_error(ErrorCode::kCorruption,
                       "new layer file fails its CRC: path={} crc={:08x} expected_crc={:08x}",
                       file.path_, crc, file.crc_);
}

void DiskCache::set_local_bytes(LayerFile& file, uint64_t byte_count) {
  const auto increase = static_cast<int64_t>(byte_count - file.local_bytes_);
  used_bytes_ += increase;
  if (file.is_pinned_) pinned_bytes_ += increase;
  metrics_.disk_cache_bytes.Increment(increase);
  file.local_bytes_ = byte_count;
  file.is_covered_ = false;
  if (file.recency_entry_) local_files_.erase(*std::exchange(file.recency_entry_, std::nullopt));
  if (byte_count > 0) file.recency_entry_ = local_files_.insert(local_files_.end(), &file);
}

void DiskCache::reduce_capacity() {
  const TimePoint end_time = runtime_.get_time() + kCapacityReductionDuration;
  if (end_time < reduction_end_time_ + kMinReductionInterval) return;
  reduction_end_time_ = end_time;
  reduced_capacity_bytes_ = std::min(used_bytes_ / 4 * 3, options_.disk_cache_bytes);
  make_space(0);
}

uint64_t DiskCache::get_capacity() const {
  const uint64_t max_bytes = options_.disk_cache_bytes;
  const Duration remaining_time = reduction_end_time_ - runtime_.get_time();
  if (remaining_time <= 0s) return max_bytes;
  // A burst of errors leaves no room for even one fetch, so that a scan repeats it for each block.
  const uint64_t step_count = (kCapacityReductionDuration - remaining_time) / kCapacityStepInterval;
  return std::min(reduced_capacity_bytes_ + step_count * options_.scan_fetch_bytes, max_bytes);
}

void DiskCache::mark_covered(LayerFile& file) {
  if (!file.recency_entry_ || file.is_pinned_ || file.is_covered_) return;
  local_files_.splice(std::ranges::find(local_files_, false, &LayerFile::is_covered_), local_files_,
                      *file.recency_entry_);
  file.is_covered_ = true;
  make_space(0);
}

bool DiskCache::make_space(uint64_t byte_count) {
  const uint64_t capacity_bytes = get_capacity();
  while (!local_files_.empty() && local_files_.front()->is_covered_ &&
         used_bytes_ + byte_count > capacity_bytes / 2) {
    evict_file(*local_files_.front());
  }
  auto cursor = local_files_.begin();
  while (used_bytes_ + byte_count > capacity_bytes) {
    if (cursor == local_files_.end()) return false;
    LayerFile& file = **cursor++;
    if (!file.is_pinned_) evict_file(file);
  }
  return true;
}

void DiskCache::evict_file(LayerFile& file) {
  close_file(file);
  set_local_bytes(file, 0);
  file.present_chunks_.clear();
  file.is_from_previous_run_ = false;
  ++file.eviction_count_;
  released_paths_.insert(file.path_);
  tasks_.spawn(remove_local_file(get_reference(file)));
}

Task<> DiskCache::remove_local_file(LayerFilePtr file) {
  const Semaphore::Permit permit = co_await file->path_mutex_.acquire();
  close_file(*file);
  if (!co_await runtime_.get_disk().remove(file->path_)) metrics_.disk_errors.Increment();
}

void DiskCache::release_file(LayerFile& file, bool is_obsolete) {
  // Peers ask for a replaced file until they have adopted the new manifest.
  constexpr Duration kPeerAdoptionDelay = 500ms;
  if (is_obsolete && peers_ != nullptr && !file.is_pinned_ && file.local_bytes_ > 0) {
    file.min_removal_time_ = runtime_.get_time() + kPeerAdoptionDelay;
  }
  file.is_obsolete_ |= is_obsolete;
  released_paths_.insert(file.path_);
}

bool DiskCache::remove_unused_files() {
  for (const std::string& path : std::exchange(released_paths_, {})) {
    const auto entry = files_.find(path);
    if (entry == files_.end()) continue;
    LayerFile& file = *entry->second;
    if (entry->second.use_count() > 1 || runtime_.get_time() < file.min_removal_time_) {
      if (file.is_obsolete_ || file.is_pinned_) released_paths_.insert(path);
    } else if (file.is_obsolete_ || file.is_pinned_) {
      evict_file(file);
      file.is_obsolete_ = file.is_pinned_ = false;
    } else if (file.local_bytes_ == 0) {
      close_file(file);
      files_.erase(entry);
    }
  }
  return !released_paths_.empty();
}

}  // namespace pagestore::storage
