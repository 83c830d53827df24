// Reads payloads from the journal, with one disk read for each group of neighbouring extents.
#include "base/metrics.h"
#include "log/journal/journal.h"

namespace pagestore {
namespace {

Counter& journal_read_bytes =
    get_counter("log_journal_read_bytes_total",
                "Bytes read from journals for entries that were not in memory.");

constexpr size_t kMaxSkippedBytes = 32 * kKiB;
constexpr size_t kMaxReadBytes = 256 * kKiB;
// A durable write waits for the reads that the device has queued.
constexpr size_t kMaxConcurrentBytes = 512 * kKiB;
constexpr size_t kMaxConcurrentReads = 32;

struct DiskRead {
  uint64_t segment_sequence = 0;
  uint64_t start_offset = 0;
  uint64_t end_offset = 0;
  Result<Buffer> bytes;

  [[nodiscard]] size_t get_byte_count() const { return end_offset - start_offset; }

  [[nodiscard]] bool can_cover(const JournalExtent& extent) const {
    return extent.segment_sequence == segment_sequence && extent.offset >= start_offset &&
           extent.offset <= end_offset + kMaxSkippedBytes &&
           extent.offset + extent.byte_count <= start_offset + kMaxReadBytes;
  }

  [[nodiscard]] Result<Buffer> get_extent(const JournalExtent& extent) const {
    if (!bytes) return bytes;
    if (extent.offset - start_offset + extent.byte_count > bytes->size()) {
      return make_error(ErrorCode::kCorruption, "journal segment_sequence={} ends before offset={}",
                        segment_sequence, extent.offset + extent.byte_count);
    }
    return bytes->get_slice(extent.offset - start_offset, extent.byte_count);
  }
};

struct ReadPlan {
  std::vector<DiskRead> reads;
  std::vector<size_t> read_indexes;  // One for each extent.
};

ReadPlan plan_reads(const std::vector<JournalLocation>& locations) {
  ReadPlan plan;
  for (const JournalLocation& location : locations) {
    for (const JournalExtent& extent : location) {
      if (plan.reads.empty() || !plan.reads.back().can_cover(extent)) {
        plan.reads.push_back(
            {extent.segment_sequence, extent.offset / kDirectIoAlignment * kDirectIoAlignment});
      }
      const uint64_t block_count =
          (uint64_t{extent.offset} + extent.byte_count + kDirectIoAlignment - 1) /
          kDirectIoAlignment;
      plan.reads.back().end_offset =
          std::max(plan.reads.back().end_offset, block_count * kDirectIoAlignment);
      plan.read_indexes.push_back(plan.reads.size() - 1);
    }
  }
  return plan;
}

Task<Result<Buffer>> join_extents(Scheduler& scheduler, const ReadPlan& plan,
                                  const JournalLocation& location, size_t first_extent_index) {
  std::vector<Buffer> parts;
  size_t byte_count = 0;
  for (const JournalExtent& extent : location) {
    const DiskRead& read = plan.reads[plan.read_indexes[first_extent_index + parts.size()]];
    CO_ASSIGN_OR_RETURN(parts.emplace_back(), read.get_extent(extent));
    byte_count += extent.byte_count;
  }
  if (parts.size() == 1) co_return parts.front();
  auto join = [parts = std::move(parts), byte_count] {
    Bytes joined;
    joined.reserve(byte_count);
    for (const Buffer& part : parts) joined.append(part);
    return Buffer(std::move(joined));
  };
  if (byte_count <= kMiB) co_return join();
  co_return co_await run_offloaded(scheduler, std::move(join));
}

}  // namespace

Task<std::vector<Result<Buffer>>> Journal::read_payloads(std::vector<JournalLocation> locations) {
  ReadPlan plan = plan_reads(locations);
  const auto start_read = [this](const DiskRead& read) {
    const auto segment = segments_.find(read.segment_sequence);
    if (segment == segments_.end()) {
      return make_ready_future<Result<Buffer>>(make_error(
          ErrorCode::kCorruption, "journal segment_sequence={} is missing", read.segment_sequence));
    }
    journal_read_bytes.Increment(static_cast<double>(read.get_byte_count()));
    return segment->second.storage.file->read(read.start_offset, read.get_byte_count());
  };
  std::vector<Future<Result<Buffer>>> futures;
  size_t pending_bytes = 0;
  for (size_t index = 0; index < plan.reads.size(); ++index) {
    while (futures.size() < std::min(plan.reads.size(), index + kMaxConcurrentReads) &&
           pending_bytes < kMaxConcurrentBytes) {
      pending_bytes += plan.reads[futures.size()].get_byte_count();
      futures.push_back(start_read(plan.reads[futures.size()]));
    }
    plan.reads[index].bytes = co_await futures[index];
    pending_bytes -= plan.reads[index].get_byte_count();
  }
  std::vector<Result<Buffer>> payloads;
  payloads.reserve(locations.size());
  size_t extent_index = 0;
  for (const JournalLocation& location : locations) {
    payloads.push_back(co_await join_extents(runtime_, plan, location, extent_index));
    extent_index += location.size();
  }
  co_return payloads;
}

}  // namespace pagestore
