#pragma once

#include "log/journal/journal_format.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Holds an end of the journal's frames. It is written after these are synced, so an invalid or
// missing frame below it is damage, not a torn tail.
// The record fits in one sector, and is overwritten in place.
class DurableEndFile {
 public:
  // A file that was written with another disk_id counts as absent.
  DurableEndFile(Disk& disk, std::string directory, uint32_t disk_id)
      : disk_(disk), directory_(std::move(directory)), disk_id_(disk_id) {}

  // Returns the default value if the file is absent, and kCorruption if it is damaged. The
  // parameters are those of read_first_block.
  Task<Result<SegmentEnd>> load_end(Scheduler& scheduler,
                                    std::vector<std::shared_ptr<File>> reference_files);
  // Creates the file if it is absent or cannot be written. Calls must not overlap.
  Task<Status> store_end(SegmentEnd end);
  // If true, store_end needs no free space.
  [[nodiscard]] bool is_open() const { return file_ != nullptr; }
  // Returns null unless is_open.
  [[nodiscard]] std::shared_ptr<File> get_file() const { return file_; }

 private:
  [[nodiscard]] std::string get_path() const { return directory_ + "/durable-end"; }
  Task<Status> replace_file(Buffer block);

  Disk& disk_;
  std::string directory_;
  uint32_t disk_id_;
  std::shared_ptr<File> file_;  // If set, it has the file's name durably.
};

}  // namespace pagestore
