#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "integrity/scrub_pacer.h"
#include "log/journal/disk_meter.h"
#include "log/journal/durable_end_file.h"
#include "log/journal/journal_format.h"
#include "log/journal/segment_pool.h"
#include "runtime/position_waiters.h"

namespace pagestore {

// Names a segment in findings.
[[nodiscard]] inline std::string format_segment_name(uint64_t sequence) {
  return fmt::format("segment_sequence={}", sequence);
}

// Receives the content of a journal, oldest first.
class JournalVisitor {
 public:
  virtual ~JournalVisitor() = default;
  // Returns an error if record.metadata does not decode. Journal::open then fails, and changes no
  // segment.
  virtual Status on_record(const JournalRecord& record, bool is_payload_suspect) = 0;
  // Records of unknown keys were durable at this point, and are unreadable.
  virtual void on_damage() = 0;
};

// A sequence of records that become durable in order, with group commit. A record has a key, small
// metadata, which is checksummed and replayed, and a payload, which the caller verifies on reading.
//
// A record is first synced: it survives a power loss, but later damage can look like a torn write.
// It is durable once DurableEndFile covers it too, so that open reports any such damage.
//
// After a failed write the segment is abandoned, and the records that were not yet synced are
// written again from memory to another file.
class Journal {
 public:
  // Numbers the records of one run of the process, from 1.
  using Ticket = uint64_t;
  using SyncHandler = absl::AnyInvocable<void(Ticket, JournalLocation)>;

  struct ClosedSegment {
    uint64_t sequence = 0;
    std::vector<uint64_t> keys;  // Of the records that start in it.
  };

  // Frames that were written under another disk_uuid are ignored.
  Journal(Runtime& runtime, std::string directory, std::string_view disk_uuid,
          const LogOptions& options);

  // Replays the journal. Nothing else may be called before this has succeeded; after a failure it
  // may be called again with a new visitor. min_end is a durable end that the journal has had;
  // whatever is missing below it is damage.
  Task<Status> open(JournalVisitor& visitor, SegmentEnd min_end = {});

  // Succeeds once the disk has allocated space for byte_count bytes after the unsynced records, and
  // for the checkpoints of a release. The caller appends before it suspends. Calls complete in
  // order. Returns kOverloaded if the space cannot be allocated.
  Task<Status> reserve_space(size_t byte_count);
  // The write starts at flush, or before the loop polls. On a busy loop, small records of several
  // keys wait briefly for each other instead. on_synced is called from the event loop.
  Ticket append(uint64_t key, Buffer metadata, Buffer payload, SyncHandler on_synced);
  void flush();
  Future<bool> wait_until_synced(Ticket ticket);
  // Writes the durable end as soon as the record is synced, instead of after durable_end_delay.
  Future<bool> wait_until_durable(Ticket ticket);
  // Continues in a new segment whose number is above sequence.
  void skip_segments(uint64_t sequence);
  [[nodiscard]] SegmentEnd get_durable_end() const { return durable_end_; }
  // Returns the durable end once it is above previous_end.
  Task<SegmentEnd> wait_for_later_end(SegmentEnd previous_end);

  // Returns the payloads, unverified; one whose segment has been released is an error or garbage.
  Task<std::vector<Result<Buffer>>> read_payloads(std::vector<JournalLocation> locations);

  // Returns the oldest segment, unless it is still in use for writing.
  [[nodiscard]] std::optional<ClosedSegment> find_oldest_closed_segment() const;
  // Returns the keys of the records that start in a segment; none if it is not live.
  [[nodiscard]] std::vector<uint64_t> list_segment_keys(uint64_t sequence) const {
    const auto segment = segments_.find(sequence);
    if (segment == segments_.end()) return {};
    return {segment->second.keys.begin(), segment->second.keys.end()};
  }
  // Returns the first live segment above sequence. Without one, it returns the last segment, which
  // a failed write has removed, or sequence + 1 if that is higher. It never counts through the
  // numbers that skip_segments has left out.
  [[nodiscard]] uint64_t find_next_sequence(uint64_t sequence) const {
    const auto segment = segments_.upper_bound(sequence);
    return segment == segments_.end() ? std::max(sequence + 1, sequence_) : segment->first;
  }
  [[nodiscard]] uint64_t get_last_sequence() const { return sequence_; }
  // Gives the oldest segment up. Whatever replaces its records must be durable.
  void release_oldest_segment();
  // Becomes ready when the journal starts another segment or may lack space, and after each 1/16 of
  // max_entry_count records.
  Future<bool> wait_for_growth() { return growth_signal_.wait(); }
  // Becomes ready when the unsynced or the live bytes may have fallen, or space may have returned.
  Future<bool> wait_for_capacity_change() { return capacity_signal_.wait(); }

  [[nodiscard]] std::vector<uint64_t> get_live_sequences() const;
  // Returns kCorruption or kNotFound if a durable frame of the live segment cannot be recovered.
  Task<Status> verify_segment(uint64_t sequence, ScrubPacer& pacer);
  // Closes a damaged segment, and asks for its release. Its file is not reused.
  void retire_segment(uint64_t sequence);
  // Closes the segments up to sequence, and asks for their release.
  void close_segments(uint64_t sequence);
  [[nodiscard]] bool has_retired_segment() const {
    return !segments_.empty() && segments_.begin()->first <= retired_sequence_;
  }

  // Returns the keys of which a payload has been replayed or written, in ascending order.
  [[nodiscard]] std::vector<uint64_t> list_payload_keys() const;
  // Removes key from that list, and returns the last segment that has had a payload byte of it.
  uint64_t take_last_payload_sequence(uint64_t key);
  // Returns the last segment of an earlier process. The segments up to it can hold the first part
  // of a payload whose record, with its key, was never written.
  [[nodiscard]] uint64_t get_replayed_sequence() const { return replayed_sequence_; }
  // Returns false once the files of all segments up to sequence have been recycled or removed.
  [[nodiscard]] bool has_segment_up_to(uint64_t sequence) const;
  // Zeroes or removes whatever the segments up to last_sequence have written and no live frame
  // holds: in spare files, and after the end of a live segment. Calls must not overlap.
  Task<> erase_unused_bytes(uint64_t last_sequence);

  [[nodiscard]] size_t get_live_bytes() const { return segments_.size() * options_.segment_bytes; }
  // Includes the bytes that wait in reserve_space.
  [[nodiscard]] size_t get_unsynced_bytes() const { return unsynced_bytes_ + reserving_bytes_; }
  // Returns the total time for which reserve_space has waited for the disk, up to now.
  [[nodiscard]] Duration get_allocation_duration() const;
  [[nodiscard]] size_t get_waiter_count() const {
    return sync_waiters_.get_waiter_count() + durability_waiters_.get_waiter_count() +
           reserving_call_count_;
  }
  [[nodiscard]] Ticket get_synced_ticket() const { return synced_ticket_; }
  [[nodiscard]] Ticket get_last_ticket() const { return synced_ticket_ + pending_.size(); }
  // True if the disk has no space for another segment, and a release would provide one. No entry
  // may be appended then: it would take the reserve from the checkpoints that a release needs.
  [[nodiscard]] bool lacks_space() const { return is_disk_full() && segments_.size() > 1; }
  // True if the disk has no space for another segment, or for the last reserve_space.
  [[nodiscard]] bool is_disk_full() const { return pool_.is_exhausted(); }
  // False from a failed or stalled write until the next successful one, and while a lack of space
  // has stopped the writes.
  [[nodiscard]] bool is_healthy() const;
  [[nodiscard]] bool is_disk_limited() const { return meter_.is_limited(runtime_.get_time()); }

 private:
  struct Segment {
    SegmentFile storage;
    absl::btree_set<uint64_t> keys;
    bool has_failed = false;
    uint64_t nonce = 0;
    uint64_t durable_bytes = 0;
    bool is_being_erased = false;  // Its file is not reused, because a write can be in progress.
  };
  struct PendingRecord {
    JournalRecord record;
    Buffer payload;
    size_t framed_bytes = 0;
    SyncHandler on_synced;
  };
  struct PendingFrame {
    Future<Status> write;
    uint64_t end_offset = 0;
    size_t record_count = 0;
    uint64_t first_live_sequence = 0;
    size_t payload_bytes = 0;
    TimePoint start_time;
  };
  struct RecoveredFile;

  // journal_recovery.cc
  Task<Result<RecoveredFile>> identify_file(SegmentFile storage);
  Task<Result<ParsedSegment>> load_segment(RecoveredFile& file);
  Task<Status> replay_files(std::vector<RecoveredFile>& files, JournalVisitor& visitor);
  Task<Status> recover_durable_end(Result<SegmentEnd> stored_end, SegmentEnd min_end,
                                   JournalVisitor& visitor);
  Task<Status> replay_segment(const ParsedSegment& parsed, JournalVisitor& visitor);
  Task<> resume_segment(const RecoveredFile& file);

  // Writes no further frame to the segments up to sequence.
  void end_segments(uint64_t sequence);

  // journal_erasure.cc
  Task<> erase_segment_end(uint64_t sequence);

  // journal_space.cc
  [[nodiscard]] size_t count_required_files(size_t byte_count) const;

  // journal_end.cc
  Task<> store_durable_ends();
  // Returns true if a write of the end is in progress, and has failed or taken timeout.
  [[nodiscard]] bool is_end_write_stalled(Duration timeout) const;

  // journal.cc
  void add_to_group(uint64_t key, size_t byte_count);
  void end_group();
  Task<> start_writes();
  Task<> complete_writes();
  Task<Status> start_segment();
  Task<> abandon_segment();
  void report_failure(const Error& error);
  [[nodiscard]] bool has_unwritten_data() const;
  [[nodiscard]] bool is_segment_writable() const;
  [[nodiscard]] bool should_start_next_segment(size_t offset) const;
  void write_frame();
  size_t fill_frame(std::vector<Buffer>& payloads, std::vector<JournalRecord>& records);
  Task<Status> complete_oldest_frame();
  void complete_frame(const PendingFrame& frame);
  [[nodiscard]] bool is_end_awaited() const {
    return !awaited_tickets_.empty() && *awaited_tickets_.begin() <= synced_ticket_;
  }
  void add_key(const JournalRecord& record);

  Runtime& runtime_;
  const LogOptions& options_;
  uint32_t crc_seed_;
  DurableEndFile end_file_;
  Signal growth_signal_;
  Signal capacity_signal_{runtime_};
  SegmentPool pool_;
  DiskMeter meter_{options_.disk_limit};
  std::map<uint64_t, Segment> segments_;
  // Released, but not reusable until a frame that says so is durable.
  std::map<uint64_t, Segment> released_segments_;
  absl::btree_map<uint64_t, uint64_t> last_payload_sequences_;  // By key.
  uint64_t retired_sequence_ = 0;                               // The highest.
  uint64_t ended_sequence_ = 0;  // The highest; at least retired_sequence_.
  uint64_t replayed_sequence_ = 0;
  uint64_t first_live_sequence_ = 0;
  uint64_t written_first_live_sequence_ = 0;

  // The segment that is being written, if file_ is set.
  std::shared_ptr<File> file_;
  uint64_t sequence_ = 0;
  uint64_t nonce_ = 0;
  uint64_t write_offset_ = 0;
  uint64_t durable_offset_ = 0;
  SegmentEnd previous_segment_;
  SegmentEnd synced_end_;
  bool is_healthy_ = true;
  TimePoint progress_time_;  // Since then, a record has waited and no write has completed.

  std::deque<PendingRecord> pending_;
  size_t framed_record_count_ = 0;  // The prefix of pending_ that is in frames_.
  std::deque<PendingFrame> frames_;
  size_t unsynced_bytes_ = 0;
  Ticket synced_ticket_ = 0;
  PositionWaiters<Ticket> sync_waiters_{runtime_};

  uint64_t last_key_ = 0;
  TimePoint frame_time_ = TimePoint::min();  // The start of the last write.
  std::optional<size_t> group_bytes_;        // Set while the unframed records wait for others.
  Timer group_timer_{runtime_};

  Semaphore reservation_mutex_{runtime_, 1};
  size_t reserving_call_count_ = 0;
  size_t reserving_bytes_ = 0;
  size_t resumed_bytes_ = 0;                        // Since reserve_space has last yielded.
  std::optional<TimePoint> allocation_start_time_;  // Set while reserve_space waits for the disk.
  Duration allocation_duration_{};                  // Of the completed waits.

  uint64_t skipped_sequence_ = 0;
  SegmentEnd durable_end_;
  Ticket durable_ticket_ = 0;
  absl::btree_set<Ticket> awaited_tickets_;  // Of durability_waiters_.
  PositionWaiters<Ticket> durability_waiters_{runtime_};
  std::optional<TimePoint> end_write_start_time_;  // Set during that write and its repetitions.
  bool has_end_write_failed_ = false;
  Signal end_request_signal_{runtime_};
  Signal end_completion_signal_{runtime_};

  Signal append_signal_;
  Signal completion_signal_;
  TaskGroup tasks_;
};

}  // namespace pagestore
