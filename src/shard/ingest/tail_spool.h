// Keeps the unpublished frames of slow shards in local files, so that a restarted worker does not
// make the log servers read and route the tails of thousands of databases. A flush would cost each
// of those shards two objects and an etcd transaction (journal/tail-spool.md).
//
// The spool is a cache. Every intact block is a true statement about a committed log, so files are
// not synced, and a gap or a lost file only lengthens the replay from the log.
#pragma once

#include <absl/container/btree_map.h>

#include "metadata/history.h"
#include "metadata/worker_context.h"
#include "protocol/stream_messages.h"
#include "runtime/synchronization.h"

namespace pagestore {

// Returns the work of a log server for the entries after `from` up to `to`, in bytes of log.
[[nodiscard]] uint64_t compute_replay_cost(const LogPosition& from, const LogPosition& to);

class TailSpool {
 public:
  using Key = std::pair<DatabaseId, ShardId>;
  struct Frame {
    LogPosition from;
    LogPosition to;
    uint64_t map_version = 0;  // A replica must know this version before it applies the frame.
    Buffer pieces;
  };
  // Returns the log index of the shard's manifest pointer, 0 while the shard is being attached, and
  // nothing if it is not placed on this worker.
  using PointerIndexGetter = absl::AnyInvocable<std::optional<uint64_t>(const Key&)>;
  // Applies the frame if it is the next one. Returns the position of the store.
  using FrameConsumer = absl::AnyInvocable<LogPosition(const Frame&)>;

  // max_memory_bytes limits the unwritten frames, and also the files that are being read.
  TailSpool(const WorkerContext& context, size_t max_memory_bytes, uint64_t max_disk_bytes,
            PointerIndexGetter get_pointer_index);

  // Precedes every other call. Removes the files unless etcd has the history under which they were
  // written, because a reverted cluster reuses database IDs and positions. Waits for etcd.
  Task<> open_directory();

  // frame is committed, and pieces is its batch for the shard.
  void add_frame(const Key& key, const StreamFrame& frame, const Buffer& pieces,
                 uint64_t map_version);
  // Drops the unwritten frames of a replica that closes, and its file if the tail is short.
  void release_shard(const Key& key);
  // Also removes the shard's file, so that the next replay reads the log.
  void discard_shard(const Key& key);
  // Call it periodically with StorageEngine::get_append_failure_count. After an increase, the disk
  // can be full, so the spool removes its files and writes none for a while.
  void record_append_failures(uint64_t failure_count);
  // For a planned stop. Writes the frames of all shards whose replay would not be negligible.
  Task<> write_all_tails();

  [[nodiscard]] bool has_file(const Key& key) const;
  // Returns the position up to which the written frames continue start without a gap.
  [[nodiscard]] LogPosition get_written_end(const Key& key, const LogPosition& start) const;
  Task<> replay_frames(Key key, FrameConsumer consume);

 private:
  struct Tail {
    std::vector<Frame> unwritten_frames;
    size_t unwritten_bytes = 0;
    uint64_t unwritten_cost_bytes = 0;
    uint64_t written_cost_bytes = 0;
    uint64_t file_bytes = 0;      // The offset of the next block.
    uint64_t selected_index = 0;  // Of the last frame that a write has selected; it cannot grow.
    bool has_file = false;
    bool is_discarded = false;
    uint64_t first_index = 0;       // At which the file's first frame starts.
    uint64_t contiguous_index = 0;  // At which the frames after the file's last gap start.
    LogPosition written_end;        // Unset until a file of an earlier process has been read.
    // Of a file of an earlier process that no replica has read, once a sweep has inspected it.
    uint64_t adopted_bytes = 0;
    std::optional<uint64_t> adopted_end_index;
    TimePoint last_frame_time;
    TimePoint resume_time = TimePoint::min();  // Of a shard that was too fast for the spool.

    [[nodiscard]] bool reaches_cost(uint64_t min_file_cost_bytes,
                                    uint64_t min_block_cost_bytes) const {
      return unwritten_cost_bytes >= (has_file ? min_block_cost_bytes : min_file_cost_bytes);
    }
    [[nodiscard]] bool needs_inspection() const {
      return has_file && file_bytes == 0 && !adopted_end_index;
    }
    void record_written_frames(const std::vector<Frame>& frames);
  };
  struct FileContent {
    std::vector<Frame> frames;
    std::vector<HistoryPosition> history_positions;  // One for each block.
    uint64_t intact_bytes = 0;
    uint64_t file_bytes = 0;
  };

  [[nodiscard]] bool is_under_memory_pressure() const {
    return 2 * unwritten_bytes_ > max_memory_bytes_;
  }
  [[nodiscard]] std::string get_path(const Key& key) const;
  std::vector<Frame> take_unwritten_frames(Tail& tail, uint64_t last_index = UINT64_MAX);
  void reset_file_state(Tail& tail);
  Task<Status> adopt_files();
  Task<bool> is_history_current();
  Task<bool> is_in_history(HistoryPosition position);
  void record_verified_position(const HistoryPosition& position);
  Task<Status> store_history_position();
  Task<> run_writes();
  Task<> run_sweeps();
  Task<> inspect_adopted_files();
  Task<> remove_obsolete_files();
  // Also writes each tail whose last frame is older than inactivity_time.
  Task<> write_tails(uint64_t min_file_cost_bytes, uint64_t min_block_cost_bytes,
                     TimePoint inactivity_time = TimePoint::min());
  Task<Status> write_tail(Key key, uint64_t last_index);
  [[nodiscard]] static FileContent decode_file(const Key& key, const Buffer& bytes);
  Task<FileContent> read_unverified_file(Key key);
  Task<FileContent> read_file(Key key);
  Task<> remove_file(Key key);

  const WorkerContext& context_;
  const std::string directory_;
  const size_t max_memory_bytes_;
  const uint64_t max_disk_bytes_;
  const size_t max_file_bytes_;
  PointerIndexGetter get_pointer_index_;
  absl::btree_map<Key, Tail> tails_;
  HistoryPosition stored_position_;
  // The highest transaction_count that etcd's history is known to have, by term and term_id.
  absl::btree_map<std::pair<uint64_t, uint64_t>, uint64_t> verified_transaction_counts_;
  size_t unwritten_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t append_failure_count_ = 0;
  TimePoint write_resume_time_ = TimePoint::min();
  bool is_open_ = false;
  bool is_write_due_ = false;
  Signal write_signal_{context_.runtime};
  Semaphore write_mutex_{context_.runtime, 1};
  Semaphore read_permits_;
  TaskGroup tasks_;
};

}  // namespace pagestore
