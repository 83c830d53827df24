#pragma once

#include "base/compression.h"
#include "protocol/shard_messages.h"

namespace pagestore {

// Returns kCorruption if item does not answer request.keys[index]. Only pages have such a CRC.
// Decompresses a page.
template <typename Request>
Status check_reply_item(const Request& /*request*/, size_t /*index*/,
                        typename Request::Item& /*item*/) {
  return {};
}

inline Status check_reply_item(const GetPagesRequest& request, size_t index, PageReply& reply) {
  if (!reply.page.empty() && reply.page.size() < kPageSize) {
    // A malformed frame fails the check below.
    if (auto page = decode_frames(reply.page, kPageSize)) reply.page = std::move(*page);
  }
  const PageKey& key = request.keys[index];
  const uint32_t crc = compute_reply_crc(compute_crc32c(reply.page), request.target.database_id,
                                         key, request.target.lsn);
  if (crc == reply.crc && (reply.page.empty() || reply.page.size() == kPageSize)) return {};
  return make_error(ErrorCode::kCorruption,
                    "reply checksum mismatch: key={} lsn={} shard_id={} crc={:08x} "
                    "expected_crc={:08x}",
                    key, request.target.lsn, request.target.shard_id, crc, reply.crc);
}

}  // namespace pagestore
