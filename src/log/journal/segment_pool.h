#pragma once

#include <deque>
#include <string>

#include "log/log_options.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace pagestore {

// The name of a file says nothing about its content, so that recycling changes no directory.
struct SegmentFile {
  static constexpr uint64_t kNoStaleBytes = std::numeric_limits<uint64_t>::max();

  std::string path;
  std::shared_ptr<File> file;
  // The lowest segment of which the file can hold bytes outside live frames; 0 if that is unknown.
  uint64_t first_stale_sequence = kNoStaleBytes;

  void add_stale_bytes(uint64_t sequence) {
    first_stale_sequence = std::min(first_stale_sequence, sequence);
  }
};

// Supplies the journal with files whose blocks are already written, because a durable write to such
// a file needs no update of file system metadata. While the journal grows fast, it only allocates
// them. Keeps as many spare files as were taken in the last second, at least one, and one more as a
// reserve for a full disk.
class SegmentPool {
 public:
  // failure_signal is notified when a spare file cannot be written, and space_signal when
  // is_exhausted may have become false.
  SegmentPool(Runtime& runtime, std::string directory, const LogOptions& options,
              Signal& failure_signal, Signal& space_signal);

  // Creates the directory, and returns the files in it. The caller recycles those it does not need.
  Task<Result<std::vector<SegmentFile>>> open_files();

  // Removes the spare files below segment_bytes, and tries to add one if at most the reserve is
  // left, so that is_exhausted is valid before the first take_file.
  Task<> probe_free_space();
  // Completes when the zeros are durable.
  Task<Status> write_zeros(std::shared_ptr<File> file, size_t start_offset, size_t end_offset);
  // The same up to the end of file, but writes only the parts that are not zero yet.
  Task<Status> erase_content(std::shared_ptr<File> file, size_t start_offset);
  // Completes when no spare file has a first_stale_sequence up to last_sequence.
  Task<> erase_spare_files(uint64_t last_sequence);

  // Returns false unless file_count spare files exist beside the reserve. They are then kept until
  // take_file or the next call.
  bool try_claim_files(size_t file_count);
  // Adds the files that try_claim_files has just lacked. After a failure, the attempts continue
  // until try_claim_files succeeds. Calls must not overlap.
  Task<Status> provide_spare_files(size_t file_count);
  // Returns a spare file, or a new empty one if none is ready.
  Task<Result<SegmentFile>> take_file();
  void recycle_file(SegmentFile segment);
  void remove_file(SegmentFile segment);
  // Has no effect if there is no spare file.
  void remove_spare_file();
  // Returns true if the last attempt to add a file has failed, and at most the reserve is left or
  // provide_spare_files has asked for more.
  [[nodiscard]] bool is_exhausted() const {
    return has_preparation_failed_ && !has_spare_files(std::max<size_t>(claimed_file_count_, 1));
  }

 private:
  [[nodiscard]] size_t get_reserved_file_count() const {
    return options_.max_spare_segment_count / 2 > 1 ? 1 : 0;
  }
  [[nodiscard]] bool has_spare_files(size_t file_count) const {
    return spare_files_.size() >= file_count + get_reserved_file_count();
  }
  [[nodiscard]] bool has_only_reserve() const { return !has_spare_files(1); }
  Task<Result<SegmentFile>> create_file();
  Task<Status> reserve_space(std::shared_ptr<File> file);
  Task<Status> add_spare_file();
  void record_preparation(const Status& status);
  Task<> prepare_spare_files();
  Task<> remove_surplus_files();
  [[nodiscard]] size_t count_recent_takes();
  [[nodiscard]] size_t get_target_spare_count();

  Runtime& runtime_;
  std::string directory_;
  const LogOptions& options_;
  Signal& failure_signal_;
  Signal& space_signal_;
  bool has_preparation_failed_ = false;
  bool is_providing_ = false;  // An entry waits, so new files are not zeroed.
  size_t claimed_file_count_ = 0;
  uint64_t next_file_number_ = 1;
  std::deque<SegmentFile> spare_files_;
  std::deque<TimePoint> recent_take_times_;
  TaskGroup preparation_;
  TaskGroup removal_;
};

}  // namespace pagestore
