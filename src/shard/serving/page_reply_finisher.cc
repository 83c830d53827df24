#include "shard/serving/page_reply_finisher.h"

#include "base/compression.h"
#include "base/metrics.h"

namespace pagestore {
namespace {

// Compression takes about as long as the read of a cached page, so a loop stops it before it
// becomes the limit.
constexpr Duration kMaxCompressingBacklog = 2ms;

Counter& compressed_pages =
    get_counter("shard_compressed_pages_total", "Pages compressed for a client on a full link");
Counter& saved_bytes =
    get_counter("shard_compression_saved_bytes_total", "Bytes of replies that this has saved");

void compress_page(PageReply& reply) {
  if (reply.page.empty()) return;
  Bytes frame;
  append_frame(frame, reply.page, Compression::kLz4);
  compressed_pages.Increment();
  if (frame.size() >= reply.page.size()) return;
  saved_bytes.Increment(static_cast<double>(reply.page.size() - frame.size()));
  // The limits on queued replies count their size, and not the capacity of frame.
  reply.page = Buffer::copy_from(frame);
}

}  // namespace

void PageReplyFinisher::finish_response(GetPagesRequest::Response& response) const {
  auto* const results = std::get_if<0>(&response.result);
  if (results == nullptr) return;
  if (prefers_compression_) {
    for (KeyResult<PageReply>& result : *results) {
      if (scheduler_.get_backlog_duration() >= kMaxCompressingBacklog) break;
      if (auto* const reply = std::get_if<PageReply>(&result)) compress_page(*reply);
    }
  }
  *response.timing = {static_cast<uint64_t>((scheduler_.get_time() - start_time_) / 1us),
                      static_cast<uint64_t>(backlog_duration_ / 1us)};
}

}  // namespace pagestore
