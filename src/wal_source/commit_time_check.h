// A promotion recycles segments with records that the old primary has written before it. A standby
// that copies such a segment has them after its received WAL, and only their times can show that.
#pragma once

#include "postgres/wal_chunker.h"
#include "wal_source/segment_directory.h"

namespace pagestore::wal_source {

// Returns kInvalidWal if chunk has a commit or an abort on the last timeline of directory whose
// time precedes that of the timeline's first record. Succeeds if directory lacks that record.
Status check_commit_times(SegmentDirectory& directory, const postgres::WalChunk& chunk);

}  // namespace pagestore::wal_source
