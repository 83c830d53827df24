#pragma once

#include <map>

#include "log/log_environment.h"
#include "log/payload_format.h"
#include "log/recovered_log.h"
#include "log/replication/replication_messages.h"
#include "log/slot_index.h"

namespace pagestore {

// One worker's copy of one log: the state at a base index, up to which everything is committed and
// archived, and the entries after it, which are in the journal. Performs no network I/O.
class Replica : public std::enable_shared_from_this<Replica> {
 public:
  // The replica starts as recovering.
  Replica(LogEnvironment& environment, DatabaseId database_id, RecoveredLog recovered);

  [[nodiscard]] LogEnvironment& get_environment() const { return environment_; }
  [[nodiscard]] DatabaseId get_database_id() const { return database_id_; }
  [[nodiscard]] ByteSemaphore& get_large_reply_bytes() { return large_reply_bytes_; }

  // Null unless the worker is a member. Its map is kept only while the log has none.
  [[nodiscard]] const DatabaseRoute* find_route() const { return route_.get(); }
  void set_route(DatabaseRoute route);
  // Also has the shards and the map. Requires that the worker is a member.
  Result<DatabaseRoute> decode_full_route() const { return decode<DatabaseRoute>(encoded_route_); }
  // Returns member as the route lists it now, which may be with another address.
  [[nodiscard]] LogMember resolve_member(const LogMember& member) const;

  // The replica refuses leaders of lower epochs. This is not stored, because etcd has it.
  [[nodiscard]] uint64_t get_promised_epoch() const { return promised_epoch_; }
  // Returns false if a higher epoch has been promised.
  bool promise_epoch(uint64_t epoch);

  [[nodiscard]] const LogDelegation& get_delegation() const { return delegation_; }
  void set_delegation(LogDelegation delegation) { delegation_ = std::move(delegation); }

  [[nodiscard]] InstanceId get_instance_id() const { return instance_id_; }
  // The replica may have lost entries that it acknowledged, and counts in no majority.
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  // The replica is known to have lost entries, and counts as a lost disk. Survives restarts.
  [[nodiscard]] bool is_incomplete() const { return is_incomplete_; }
  // The replica would be incomplete after a crash.
  [[nodiscard]] bool is_incomplete_on_disk() const { return is_incomplete_on_disk_; }
  void finish_recovery();
  // Both concern reads from the disk. The first is for an uncommitted entry that no peer has.
  void record_read_error(const LogPosition& position);
  void record_read_success(const LogPosition& position);
  // Returns true if such errors have lasted so long that elections count the disk as lost.
  [[nodiscard]] bool has_unreadable_entry() const;

  [[nodiscard]] uint64_t get_base_index() const { return base_.tail.position.index; }
  [[nodiscard]] uint64_t get_last_index() const { return slots_.get_last_index(); }
  [[nodiscard]] uint64_t get_commit_index() const { return commit_index_; }
  [[nodiscard]] uint64_t get_archived_index() const { return archived_index_; }
  // Returns when the archived index last advanced.
  [[nodiscard]] TimePoint get_archive_time() const { return archive_time_; }
  [[nodiscard]] uint64_t get_synced_index() const { return synced_index_; }
  [[nodiscard]] Journal::Ticket get_last_ticket() const { return last_ticket_; }
  // index is between the base index and the last index.
  [[nodiscard]] LogState get_state(uint64_t index) const;
  [[nodiscard]] const LogState& get_last_state() const {
    return get_recent_state(get_last_index());
  }
  [[nodiscard]] const LogState& get_committed_state() const {
    return get_recent_state(commit_index_);
  }
  // index is above the base index.
  [[nodiscard]] EntrySlot get_slot(uint64_t index) const;
  [[nodiscard]] EntrySummary get_summary(uint64_t index) const;
  // Returns an empty buffer unless the payload is in memory and matches its CRC.
  [[nodiscard]] Buffer get_cached_payload(uint64_t index) const;
  // For a cached payload that has failed its CRC.
  void drop_corrupt_payload(const LogPosition& position);
  // Returns true if the journal has the entry at position.
  [[nodiscard]] bool has_entry(const LogPosition& position) const;
  // Returns the payload bytes of the entries in (after_index, last_index].
  [[nodiscard]] uint64_t count_bytes(uint64_t after_index, uint64_t last_index) const;
  [[nodiscard]] uint64_t count_unarchived_bytes() const {
    return count_bytes(archived_index_, commit_index_);
  }
  // Returns the index at which the entries from first_index reach max_bytes, at most last_index.
  [[nodiscard]] uint64_t find_batch_end(uint64_t first_index, uint64_t last_index,
                                        size_t max_bytes) const;
  // Returns nullptr until the first map is committed.
  [[nodiscard]] const LogStatus* find_status();

  [[nodiscard]] FenceRequest::Vote make_vote() const;
  [[nodiscard]] LogOutline make_outline() const;
  // Returns an index up to which this log and the other one agree. One of them must contain every
  // committed entry.
  [[nodiscard]] uint64_t find_common_index(const LogOutline& other) const;
  // Returns true if this log agrees, up to position, with a log that has every committed entry.
  [[nodiscard]] bool contains(const LogPosition& position) const;

  // entry's predecessor is in the log. Replaces a conflicting suffix; skips an entry that it has.
  void store_entry(const StoredEntry& entry);
  // Passes a stored entry to LogObserver::on_append. payload may be its uncompressed form.
  void announce_entry(const Buffer& payload);
  // Replaces the log, unless it contains the snapshot's position, which is committed and archived.
  void install_snapshot(const StateChange& snapshot);
  // Both ignore a lower value. The first notifies the observer.
  void advance_commit_index(uint64_t index);
  void advance_archived_index(uint64_t index);

  // Writes the entry at position again, if the journal still has it.
  void rewrite_entry(const LogPosition& position, Buffer payload);
  // Moves the base up to index, which is archived.
  void trim(uint64_t index);
  void write_checkpoint();
  // Returns the last index whose entry starts in a segment up to sequence, or the base index.
  [[nodiscard]] uint64_t find_last_index_in_segment(uint64_t sequence) const;
  [[nodiscard]] bool has_checkpoint_in_segment(uint64_t sequence) const;

  // Drops the uncommitted entries from index. The replica becomes incomplete.
  void drop_unreadable_suffix(uint64_t index);
  // Drops the log and the route. The replica becomes incomplete.
  void leave_log();
  // Drops everything for good.
  void delete_log();

  struct Listeners {
    Callback on_synced;     // The synced index has advanced, or is_incomplete_on_disk has ended.
    Callback on_archived;   // The archived index has advanced.
    Callback on_step_down;  // The promised epoch or the instance has changed.
  };
  // For the leader on this worker.
  void set_listeners(Listeners listeners) { listeners_ = std::move(listeners); }

  // Serializes archiving.
  [[nodiscard]] std::weak_ptr<ArchivePipeline>& get_archive_pipeline() { return archive_pipeline_; }

 private:
  struct ReadErrors {
    LogPosition position;
    TimePoint first_time;
    TimePoint last_time;
  };

  // index is at least the commit index.
  [[nodiscard]] const LogState& get_recent_state(uint64_t index) const;
  EntrySlot& push_slot(const EntrySummary& summary, uint64_t payload_bytes);
  void write_entry(EntrySlot& slot, EntrySummary summary, Buffer payload, bool is_copy);
  void mark_synced(uint64_t index, Journal::Ticket ticket, JournalLocation location);
  void truncate(uint64_t last_index);
  void reset(LogState base);
  void start_incomplete_instance();
  void notify_deposed();
  [[nodiscard]] uint64_t find_last_index_up_to_epoch(uint64_t epoch) const;

  LogEnvironment& environment_;
  DatabaseId database_id_;
  std::unique_ptr<DatabaseRoute> route_;
  Buffer encoded_route_;
  uint64_t promised_epoch_ = 0;
  InstanceId instance_id_;
  bool is_recovering_ = true;
  bool is_incomplete_;
  bool is_incomplete_on_disk_ = is_incomplete_;
  bool is_deleted_ = false;
  std::optional<ReadErrors> read_errors_;

  LogState base_;
  SlotIndex slots_;
  // base index <= archived_index_ <= commit_index_ <= last index.
  uint64_t archived_index_;
  uint64_t commit_index_;
  uint64_t synced_index_;
  Journal::Ticket last_ticket_ = 0;
  uint64_t checkpoint_segment_;
  TimePoint archive_time_ = TimePoint::min();

  LogDelegation delegation_;
  // Uncommitted entries by index, so that their commit need not decompress them again.
  std::map<uint64_t, std::pair<LogEntryPtr, ByteSemaphore::Permit>> announced_entries_;

  // A cache of find_status, and the state that it was made from.
  std::unique_ptr<LogStatus> status_;
  LogState status_state_;
  Listeners listeners_;
  std::weak_ptr<ArchivePipeline> archive_pipeline_;
  ByteSemaphore large_reply_bytes_{environment_.runtime,
                                   environment_.options.max_large_reply_bytes};
};

using ReplicaPtr = std::shared_ptr<Replica>;

}  // namespace pagestore
