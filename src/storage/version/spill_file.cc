#include "storage/version/spill_file.h"

#include <atomic>
#include <bit>
#include <map>
#include <mutex>

#include "base/blocking_file.h"
#include "base/log.h"

namespace pagestore::storage {
namespace {

// The size of each extent is a power of two.
struct SpillFile {
  uint64_t allocate_extent(size_t byte_count) {
    const size_t extent_bytes = std::bit_ceil(byte_count);
    const std::lock_guard lock(mutex);
    if (const auto entry = free_offsets_by_size.extract(extent_bytes)) return entry.mapped();
    return std::exchange(end_offset, end_offset + extent_bytes);
  }

  void release_extent(uint64_t offset, size_t byte_count) {
    const std::lock_guard lock(mutex);
    free_offsets_by_size.emplace(std::bit_ceil(byte_count), offset);
  }

  std::optional<BlockingFile> file;
  std::atomic<size_t> max_resident_bytes = SIZE_MAX;
  std::atomic<size_t> resident_bytes = 0;
  std::atomic<bool> is_failing = false;
  std::atomic<bool> has_lost_extent = false;
  std::mutex mutex;  // Protects the following.
  std::multimap<size_t, uint64_t> free_offsets_by_size;
  uint64_t end_offset = 0;
};

// Is never destroyed, since the thread pool can use it while the process exits.
SpillFile& get_spill_file() {
  static auto* const spill_file = new SpillFile();
  return *spill_file;
}

std::optional<uint64_t> write_extent(ByteSpan bytes) {
  SpillFile& spill_file = get_spill_file();
  const uint64_t offset = spill_file.allocate_extent(bytes.size());
  const Status status = spill_file.file->write_at(offset, bytes);
  const bool was_failing = spill_file.is_failing.exchange(!status);
  if (status) return offset;
  if (!was_failing) log_warning("barrier_spill_failed", {{"error", status.error()}});
  spill_file.release_extent(offset, bytes.size());
  return std::nullopt;
}

}  // namespace

Status open_spill_file(const std::string& directory, size_t max_resident_bytes) {
  ASSIGN_OR_RETURN(get_spill_file().file, BlockingFile::open(directory, O_RDWR | O_TMPFILE));
  get_spill_file().max_resident_bytes = max_resident_bytes;
  return {};
}

bool is_spilling_required() {
  return get_spill_file().resident_bytes >= get_spill_file().max_resident_bytes;
}

SpillableBytes::SpillableBytes(ByteSpan bytes, bool should_spill)
    : size_(bytes.size()),
      follows_loss_(get_spill_file().has_lost_extent),
      file_offset_(should_spill ? write_extent(bytes) : std::nullopt) {
  if (file_offset_) return;
  resident_bytes_.assign(bytes.begin(), bytes.end());
  get_spill_file().resident_bytes += size_;
}

SpillableBytes::~SpillableBytes() {
  get_spill_file().resident_bytes -= resident_bytes_.size();
  if (file_offset_ && !is_lost_) get_spill_file().release_extent(*file_offset_, size_);
}

void SpillableBytes::mark_lost() const {
  if (is_lost_.exchange(true)) return;
  get_spill_file().has_lost_extent = true;
  if (follows_loss_) get_spill_file().max_resident_bytes = SIZE_MAX;
  log_error("spilled_barriers_lost", {{"byte_count", size_}, {"stops_spilling", follows_loss_}});
}

Result<ByteSpan> SpillableBytes::read_bytes(size_t offset, size_t byte_count, Bytes& buffer) const {
  if (!file_offset_) return ByteSpan(resident_bytes_).subspan(offset, byte_count);
  buffer.resize(byte_count);
  ASSIGN_OR_RETURN(const size_t read_size,
                   get_spill_file().file->read_at(*file_offset_ + offset, buffer));
  return ByteSpan(buffer).first(read_size);
}

}  // namespace pagestore::storage
