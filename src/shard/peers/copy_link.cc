#include "shard/peers/copy_link.h"

#include <deque>

#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kMaxQueueingDelay = 1ms;
// Above any round trip within a region. It reveals a queue that the baseline already contains.
constexpr Duration kMaxPartDuration = 10ms;
// The window cannot shrink below one part, and one part for each worker is a queue of tens of
// milliseconds on a link that is nearly full.
constexpr size_t kCongestedPartCount = 4;
constexpr Duration kCongestionDuration = 10s;

}  // namespace

CopyLink::CopyLink(Scheduler& scheduler, size_t part_bytes, size_t max_copy_bytes)
    : scheduler_(scheduler),
      part_bytes_(part_bytes),
      transfers_(scheduler, {.min_window_bytes = part_bytes,
                             .max_window_bytes = std::max(part_bytes, max_copy_bytes),
                             .max_queueing_delay = kMaxQueueingDelay}) {}

Task<Result<Buffer>> CopyLink::copy_range(RpcChannelPtr channel, ReadCachedRangeRequest request,
                                          Duration timeout) {
  TaskGroup tasks;
  std::deque<Future<Result<Buffer>>> parts;
  Bytes content;
  for (uint64_t requested_bytes = 0; content.size() < request.max_bytes;) {
    if (parts.empty() || (requested_bytes < request.max_bytes && !parts.front().is_ready())) {
      IoScheduler::Permit permit =
          co_await transfers_.acquire_bytes(IoClass::kRecovery, part_bytes_);
      // The part that has released the permit can have ended the copy.
      if (!parts.empty() && parts.front().is_ready()) continue;
      const ReadCachedRangeRequest part{request.name, request.offset + requested_bytes, 1,
                                        part_bytes_};
      parts.push_back(
          start_task(scheduler_, tasks, copy_part(channel, part, timeout, std::move(permit))));
      requested_bytes += part_bytes_;
      continue;
    }
    const Result<Buffer> bytes = co_await parts.front();
    parts.pop_front();
    if (!bytes && content.size() < std::max<uint64_t>(request.min_bytes, 1)) co_return bytes;
    if (!bytes) break;
    content.reserve(request.max_bytes);
    content.append(*bytes);
    if (bytes->size() != part_bytes_) break;  // The file ends.
  }
  co_return Buffer(std::move(content));
}

Task<Result<Buffer>> CopyLink::copy_part(RpcChannelPtr channel, ReadCachedRangeRequest request,
                                         Duration timeout, IoScheduler::Permit permit) {
  const TimePoint start_time = scheduler_.get_time();
  IoScheduler::Permit held_permit = std::move(permit);
  const Result<Buffer> bytes = co_await channel->call(request, timeout);
  if (!bytes || bytes->size() != part_bytes_) co_return bytes;
  const TimePoint now = scheduler_.get_time();
  const bool is_queued =
      baseline_.measure_queueing_delay(now - start_time, now) > kMaxQueueingDelay;
  const bool is_delayed = (is_queued && transfers_.get_window_bytes() == part_bytes_) ||
                          now - start_time > kMaxPartDuration;
  delayed_part_count_ = is_delayed ? delayed_part_count_ + 1 : 0;
  if (delayed_part_count_ >= kCongestedPartCount) congestion_end_time_ = now + kCongestionDuration;
  held_permit.record_completion();
  co_return bytes;
}

}  // namespace pagestore
