#include "protocol/own_timeline.h"

#include "base/codec.h"

namespace pagestore {
namespace {

// Is above the timeline of any source, which grows by 1 at each promotion.
constexpr uint32_t kMinOwnTimeline = 1 << 16;
// Leaves the next timelines to restores and promoted standbys.
constexpr uint32_t kTimelineSpacing = 16;
// A prime, because the IDs of two generations differ by a multiple of a power of two.
constexpr uint64_t kResidueCount = 1'048'573;
constexpr uint64_t kTimelinePeriod = kResidueCount * kTimelineSpacing;

}  // namespace

Result<uint32_t> select_own_timeline(std::string_view cluster_uuid, DatabaseId database_id,
                                     uint32_t current_timeline) {
  // The IDs of a cluster repeat those of another, from which a database can have been imported.
  const uint64_t residue =
      (compute_crc32c(to_bytes(cluster_uuid)) + static_cast<uint64_t>(database_id)) % kResidueCount;
  uint64_t timeline = kMinOwnTimeline + residue * kTimelineSpacing;
  while (timeline != current_timeline && timeline <= uint64_t{current_timeline} + 1)
    timeline += kTimelinePeriod;
  // PostgreSQL's WAL receiver parses a timeline as a signed number.
  if (timeline <= INT32_MAX) return static_cast<uint32_t>(timeline);
  return make_error(ErrorCode::kInvalidArgument,
                    "no timeline above timeline={} is left for database_id={}; restore the "
                    "database, and load its pg_dump into a new one",
                    current_timeline, database_id);
}

bool follows_unused_timeline(uint32_t timeline) {
  return timeline >= kMinOwnTimeline && timeline % kTimelineSpacing == 0;
}

bool is_own_timeline(std::string_view cluster_uuid, DatabaseId database_id, uint32_t timeline) {
  return select_own_timeline(cluster_uuid, database_id, timeline) == timeline;
}

}  // namespace pagestore
