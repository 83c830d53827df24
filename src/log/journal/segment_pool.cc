#include "log/journal/segment_pool.h"

#include <charconv>

#include "base/log.h"
#include "base/metrics.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

Counter& zeroed_bytes = get_counter("log_journal_zeroed_bytes_total",
                                    "Zeros written to prepare or erase journal segments.");

// Zeros shorten a small durable write by about 100 us, but double the bytes for the device. Above
// this many segments a second that costs more than it gains; see journal/device-bytes.md.
constexpr size_t kMaxZeroedSegmentRate = 4;
constexpr std::string_view kFilePrefix = "segment-";
constexpr size_t kMaxConcurrentAllocations = 4;
constexpr size_t kZeroWriteBytes = 256 * kKiB;
// Discarding freed blocks takes device time from the journal, and a busy journal may grow again.
constexpr Duration kIdleRemovalInterval = 100ms;
constexpr Duration kBusyRemovalInterval = 2s;

Buffer make_zeros(size_t byte_count) {
  Bytes bytes(byte_count);
  std::memset(bytes.data(), 0, bytes.size());
  return bytes;
}

}  // namespace

SegmentPool::SegmentPool(Runtime& runtime, std::string directory, const LogOptions& options,
                         Signal& failure_signal, Signal& space_signal)
    : runtime_(runtime),
      directory_(std::move(directory)),
      options_(options),
      failure_signal_(failure_signal),
      space_signal_(space_signal) {}

Task<Result<std::vector<SegmentFile>>> SegmentPool::open_files() {
  Disk& disk = runtime_.get_disk();
  CO_RETURN_IF_ERROR(co_await disk.create_directories(directory_));
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      co_await disk.list_directory(directory_));
  std::vector<SegmentFile> files;
  for (const std::string& name : names) {
    if (!name.starts_with(kFilePrefix)) continue;
    uint64_t number = 0;
    std::from_chars(name.data() + kFilePrefix.size(), name.data() + name.size(), number);
    next_file_number_ = std::max(next_file_number_, number + 1);
    SegmentFile& segment = files.emplace_back(SegmentFile{directory_ + "/" + name});
    CO_ASSIGN_OR_RETURN(
        segment.file, co_await disk.open(segment.path, {.is_direct = true, .paces_writes = true}));
    segment.first_stale_sequence = 0;
  }
  // A killed process may have created a file without syncing its name.
  if (!files.empty()) CO_RETURN_IF_ERROR(co_await disk.sync_directory(directory_));
  co_return files;
}

Task<> SegmentPool::probe_free_space() {
  // An interrupted preparation leaves a short file, which reserves no space.
  for (SegmentFile& segment : std::exchange(spare_files_, {})) {
    const Result<uint64_t> byte_count = co_await segment.file->get_size();
    if (byte_count && *byte_count < options_.segment_bytes) {
      remove_file(std::move(segment));
    } else {
      recycle_file(std::move(segment));
    }
  }
  while (has_only_reserve() && !has_preparation_failed_) {
    record_preparation(co_await add_spare_file());
  }
  if (is_exhausted()) preparation_.spawn(prepare_spare_files());
}

bool SegmentPool::try_claim_files(size_t file_count) {
  if (file_count > 0 && !has_spare_files(file_count)) return false;
  if (std::exchange(claimed_file_count_, file_count) > file_count) space_signal_.notify_all();
  return true;
}

Task<Status> SegmentPool::provide_spare_files(size_t file_count) {
  claimed_file_count_ = file_count;
  is_providing_ = true;
  const Status status = co_await run_concurrently(
      runtime_, file_count + get_reserved_file_count() - spare_files_.size(),
      has_preparation_failed_ ? 1 : kMaxConcurrentAllocations,
      [this](size_t /*index*/) { return add_spare_file(); });
  is_providing_ = false;
  record_preparation(status);
  if (status) co_return {};
  failure_signal_.notify_all();
  if (preparation_.get_task_count() == 0) preparation_.spawn(prepare_spare_files());
  co_return status;
}

Task<Result<SegmentFile>> SegmentPool::take_file() {
  recent_take_times_.push_back(runtime_.get_time());
  if (claimed_file_count_ > 0) --claimed_file_count_;
  Result<SegmentFile> segment;
  if (spare_files_.empty()) {
    segment = co_await create_file();
  } else {
    segment = std::move(spare_files_.front());
    spare_files_.pop_front();
  }
  if (segment && preparation_.get_task_count() == 0) preparation_.spawn(prepare_spare_files());
  co_return segment;
}

void SegmentPool::recycle_file(SegmentFile segment) {
  spare_files_.push_back(std::move(segment));
  space_signal_.notify_all();
  if (removal_.get_task_count() == 0) removal_.spawn(remove_surplus_files());
}

void SegmentPool::remove_spare_file() {
  if (spare_files_.empty()) return;
  remove_file(std::move(spare_files_.back()));
  spare_files_.pop_back();
}

Task<> SegmentPool::remove_surplus_files() {
  while (spare_files_.size() > options_.max_spare_segment_count + claimed_file_count_) {
    remove_spare_file();
    co_await sleep_for(runtime_,
                       count_recent_takes() > 0 ? kBusyRemovalInterval : kIdleRemovalInterval);
  }
}

// A file that survives a failed removal is a spare file after the next start.
void SegmentPool::remove_file(SegmentFile segment) {
  std::ignore = runtime_.get_disk().remove(segment.path);
}

Task<Result<SegmentFile>> SegmentPool::create_file() {
  Disk& disk = runtime_.get_disk();
  SegmentFile segment{fmt::format("{}/{}{:08}", directory_, kFilePrefix, next_file_number_++)};
  CO_ASSIGN_OR_RETURN(segment.file, co_await disk.open(segment.path, {.creates_file = true,
                                                                      .is_direct = true,
                                                                      .paces_writes = true}));
  if (const Status status = co_await disk.sync_directory(directory_); !status) {
    remove_file(segment);
    co_return Failure(status.error());
  }
  co_return segment;
}

Task<Status> SegmentPool::write_zeros(std::shared_ptr<File> file, size_t start_offset,
                                      size_t end_offset) {
  const Buffer zeros = make_zeros(std::min(kZeroWriteBytes, options_.segment_bytes));
  for (size_t offset = start_offset; offset < end_offset; offset += zeros.size()) {
    const size_t byte_count = std::min(zeros.size(), end_offset - offset);
    zeroed_bytes.Increment(static_cast<double>(byte_count));
    CO_RETURN_IF_ERROR(co_await file->write(offset, {zeros.get_slice(0, byte_count)}));
  }
  co_return co_await file->sync();
}

Task<Status> SegmentPool::erase_content(std::shared_ptr<File> file, size_t start_offset) {
  CO_ASSIGN_OR_RETURN(const uint64_t end_offset, co_await file->get_size());
  const Buffer zeros = make_zeros(std::min(kZeroWriteBytes, options_.segment_bytes));
  for (size_t offset = start_offset; offset < end_offset; offset += zeros.size()) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->read(offset, zeros.size()));
    if (std::equal(bytes.begin(), bytes.end(), zeros.begin())) continue;
    const size_t aligned_bytes = bytes.size() + (0 - bytes.size()) % kDirectIoAlignment;
    zeroed_bytes.Increment(static_cast<double>(aligned_bytes));
    CO_RETURN_IF_ERROR(co_await file->write(offset, {zeros.get_slice(0, aligned_bytes)}));
  }
  co_return co_await file->sync();
}

Task<> SegmentPool::erase_spare_files(uint64_t last_sequence) {
  while (true) {
    // From the back, so that take_file still finds the others.
    const auto stale =
        std::find_if(spare_files_.rbegin(), spare_files_.rend(),
                     [&](const auto& file) { return file.first_stale_sequence <= last_sequence; });
    if (stale == spare_files_.rend()) co_return;
    SegmentFile segment = std::move(*stale);
    spare_files_.erase(std::next(stale).base());
    if (spare_files_.size() < options_.max_spare_segment_count + claimed_file_count_ &&
        co_await erase_content(segment.file, 0)) {
      segment.first_stale_sequence = SegmentFile::kNoStaleBytes;
      recycle_file(std::move(segment));
    } else {
      remove_file(std::move(segment));
      co_await sleep_for(runtime_, kIdleRemovalInterval);
    }
  }
}

Task<Status> SegmentPool::reserve_space(std::shared_ptr<File> file) {
  if (is_providing_ || count_recent_takes() > kMaxZeroedSegmentRate) {
    if (co_await file->allocate(options_.segment_bytes)) co_return co_await file->sync();
  }
  co_return co_await write_zeros(file, 0, options_.segment_bytes);
}

Task<Status> SegmentPool::add_spare_file() {
  CO_ASSIGN_OR_RETURN(SegmentFile segment, co_await create_file());
  const Status status = co_await reserve_space(segment.file);
  if (status) {
    spare_files_.push_back(std::move(segment));
  } else {
    remove_file(std::move(segment));
  }
  co_return status;
}

void SegmentPool::record_preparation(const Status& status) {
  space_signal_.notify_all();
  if (!std::exchange(has_preparation_failed_, !status) && !status) {
    log_warning("journal_segment_preparation_failed", {{"error", status.error()}});
  }
}

// After a failure that leaves more than the reserve, the next take_file starts over.
Task<> SegmentPool::prepare_spare_files() {
  Backoff backoff(runtime_, 10ms, 1s);
  while (spare_files_.size() < get_target_spare_count() || (is_exhausted() && !is_providing_)) {
    const Status status = co_await add_spare_file();
    record_preparation(status);
    if (status) continue;
    if (!is_exhausted()) co_return;
    failure_signal_.notify_all();
    co_await backoff.sleep();
  }
}

size_t SegmentPool::count_recent_takes() {
  const TimePoint oldest_time = runtime_.get_time() - 1s;
  while (!recent_take_times_.empty() && recent_take_times_.front() < oldest_time) {
    recent_take_times_.pop_front();
  }
  return recent_take_times_.size();
}

size_t SegmentPool::get_target_spare_count() {
  // Half of the limit is left for recycled files.
  return std::min(std::max<size_t>(count_recent_takes(), 1) + get_reserved_file_count(),
                  options_.max_spare_segment_count / 2);
}

}  // namespace pagestore
