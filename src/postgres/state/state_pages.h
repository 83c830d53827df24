// The layouts of the state pages that are arrays.
#pragma once

#include <string_view>

#include "base/bytes.h"
#include "base/lsn.h"
#include "postgres/state/state_keys.h"

namespace pagestore::postgres {

// A directory of PostgreSQL in which a 32-bit ID selects a page ("simple LRU").
struct Slru {
  StateKind kind;
  std::string_view directory;
  uint32_t ids_per_page;

  [[nodiscard]] constexpr BlockNumber get_page_number(uint32_t id) const {
    return id / ids_per_page;
  }
  [[nodiscard]] constexpr BlockNumber get_page_count() const {
    return get_page_number(UINT32_MAX) + 1;
  }
};

constexpr BlockNumber kSlruPagesPerSegment = 32;
constexpr size_t kCommitTimestampSize = 10;  // The timestamp and the origin ID.
// Four status bytes, then four transaction IDs.
constexpr size_t kMembersPerGroup = 4;
constexpr size_t kMemberGroupSize = 20;

constexpr Slru kTransactionSlru{StateKind::kTransactionStatus, "pg_xact", 4 * kPageSize};
constexpr Slru kOffsetSlru{StateKind::kMultiXactOffsets, "pg_multixact/offsets", kPageSize / 4};
constexpr Slru kMemberSlru{StateKind::kMultiXactMembers, "pg_multixact/members",
                           kPageSize / kMemberGroupSize* kMembersPerGroup};
constexpr Slru kCommitTimestampSlru{StateKind::kCommitTimestamps, "pg_commit_ts",
                                    kPageSize / kCommitTimestampSize};

// A page of pg_xact is stored as two status pages: each has half of its bytes, then a LatestEnd.
// The pages of the other directories are stored as they are.
constexpr BlockNumber kStatusPagesPerSlruPage = 2;
constexpr size_t kStatusByteCount = kPageSize / kStatusPagesPerSlruPage;
constexpr uint32_t kTransactionsPerStatusPage = 4 * kStatusByteCount;

// The first record with the highest timestamp of all commits and aborts that have changed a status
// page. It outlasts the reuse of the page, so the timestamp never decreases as the LSN increases.
struct LatestEnd {
  int64_t timestamp = 0;
  Lsn start_lsn;
};

[[nodiscard]] inline LatestEnd get_latest_end(ByteSpan status_page) {
  return load<LatestEnd>(&status_page[kStatusByteCount]);
}

// The entry of a replication origin is 0 if it has no progress, or else its remote LSN plus 1.
constexpr uint32_t kOriginsPerPage = kPageSize / sizeof(uint64_t);

}  // namespace pagestore::postgres
