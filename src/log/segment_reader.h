// Reads a segment's file despite bad sectors.
#pragma once

#include "runtime/disk.h"
#include "runtime/synchronization.h"

namespace pagestore {

struct SegmentContent {
  Buffer bytes;  // With zeros in place of bad blocks.
  bool has_bad_block = false;
};

// Like File::read. A block is bad if repeated reads of it fail while those of another block of the
// file succeed. Any other failure is returned, because it does not show that data is lost.
Task<Result<SegmentContent>> read_segment(Scheduler& scheduler, File& file, uint64_t offset,
                                          size_t byte_count);

}  // namespace pagestore
