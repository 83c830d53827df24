// The sequential reads of Archive.
#include <algorithm>

#include "log/archive/archive.h"

namespace pagestore {
namespace {

// A reader that pauses for longer is not limited by the store's latency.
constexpr Duration kMaxScanPause = 1s;
constexpr size_t kMaxScanCount = 256;
// A scan requests at most this many times the bytes that it has read, and this many whole objects.
constexpr uint64_t kReadAheadGrowthFactor = 16;
constexpr uint64_t kMaxReadAheadObjectCount = 4;
constexpr size_t kMaxReadAheadRequestCount = 16;

}  // namespace

Task<Result<std::vector<Buffer>>> Archive::scan_payloads(DatabaseId database_id,
                                                         uint64_t first_index, size_t max_bytes,
                                                         uint64_t archived_index) {
  while (!scans_.empty() && (scans_.size() > kMaxScanCount ||
                             scans_.front().time + kMaxScanPause < scheduler_.get_time())) {
    scans_.pop_front();
  }
  const auto previous = std::ranges::find_if(scans_, [&](const Scan& scan) {
    return scan.database_id == database_id && scan.next_index == first_index;
  });
  Scan scan{database_id, first_index};
  std::optional<Result<std::vector<Buffer>>> payloads;
  if (previous != scans_.end()) {
    scan = std::move(*previous);
    scans_.erase(previous);
    payloads = co_await continue_scan(scan, max_bytes, archived_index);
  }
  // The listing or a prefetched object can predate a repair.
  if (!payloads || (!*payloads && !is_transient(payloads->error().code))) {
    for (const ObjectRange& range : scan.ranges) prefetcher_.release_object(range.name);
    scan = {database_id, first_index};
    payloads = co_await read_payloads(database_id, first_index, max_bytes);
  }
  CO_RETURN_IF_ERROR(*payloads);
  for (const Buffer& payload : **payloads) scan.byte_count += payload.size();
  scan.next_index += (*payloads)->size();
  scan.time = scheduler_.get_time();
  scans_.push_back(std::move(scan));
  co_return std::move(*payloads);
}

Task<Result<std::vector<Buffer>>> Archive::continue_scan(Scan& scan, size_t max_bytes,
                                                         uint64_t archived_index) {
  const uint64_t index = scan.next_index;
  std::erase_if(scan.ranges, [&](const ObjectRange& range) {
    if (range.last_index < index) prefetcher_.release_object(range.name);
    return range.last_index < index;
  });
  if (index > scan.last_listed_index) {
    CO_ASSIGN_OR_RETURN(scan.ranges, co_await list_unconfirmed(scan.database_id, index));
    scan.last_listed_index = std::min(archived_index, get_directory_end(index));
    std::erase_if(scan.ranges, [&](const ObjectRange& range) {
      return range.last_index < index || range.first_index > scan.last_listed_index;
    });
  }
  uint64_t remaining_bytes = std::min(kReadAheadGrowthFactor * scan.byte_count,
                                      kMaxReadAheadObjectCount * options_.archive_object_bytes);
  for (size_t count = 0; const ObjectRange& range : scan.ranges) {
    if (range.byte_count > remaining_bytes || count++ == kMaxReadAheadRequestCount) break;
    remaining_bytes -= range.byte_count;
    prefetcher_.request_object(range.name, range.byte_count);
  }
  if (const OpenObjectPtr recent = find_recent_object(scan.database_id, index)) {
    co_return co_await read_object(recent, index, max_bytes, /*is_scan=*/true);
  }
  co_return co_await read_covering_object(scan.database_id, scan.ranges, index, max_bytes,
                                          /*is_scan=*/true);
}

}  // namespace pagestore
