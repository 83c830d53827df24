// Reads a segment's file despite bad sectors.
#pragma once

#include "runtime/disk.h"
#include "runtime/synchronization.h"

namespace pagestore {

struct SegmentContent {
  Buffer bytes;  // With zeros in place of bad blocks.
  bool has_bad_block = false;
  bool is_file_unreadable = false;
};

// Like File::read. A block is bad if repeated reads of it fail while those of another block of the
// file succeed. If it has no such block, the reads of reference_file, which is on the same disk or
// null, must succeed. Any other failure is returned, because it does not show that data is lost.
Task<Result<SegmentContent>> read_segment(Scheduler& scheduler, File& file, uint64_t offset,
                                          size_t byte_count, std::shared_ptr<File> reference_file);

// Returns kCorruption if the first block of file is bad: repeated reads of it fail, each followed
// by a successful read of one of reference_files, if there are any. They are on the same disk.
Task<Result<Buffer>> read_first_block(Scheduler& scheduler, File& file,
                                      std::vector<std::shared_ptr<File>> reference_files);

}  // namespace pagestore
