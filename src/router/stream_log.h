#pragma once

#include <vector>

#include "log/log_source.h"
#include "runtime/side_loop.h"

namespace pagestore {

// What the commit loop posts to the stream loop with each event of a log replica.
struct LogHead {
  LogPosition commit_position;
  LogDelegation delegation;
};

// The stream loop's view of one log replica: its head as of the last event, and the entries up to
// it, which the commit loop reads.
class StreamLog {
 public:
  // source is used on the owner of loop only.
  StreamLog(SideLoop& loop, LogSource& source, DatabaseId database_id, LogHead head)
      : loop_(loop), source_(source), database_id_(database_id), head_(std::move(head)) {}

  [[nodiscard]] const LogPosition& get_commit_position() const { return head_.commit_position; }
  [[nodiscard]] const LogDelegation& get_delegation() const { return head_.delegation; }
  // Returns true if a link has been the limit of this log. Its streams then save bytes and sends,
  // which costs reads a few hundred microseconds.
  [[nodiscard]] bool is_link_limited() const { return head_.delegation.has_delegate(); }
  void set_head(LogHead head) { head_ = std::move(head); }

  // Keeps up to max_bytes of the last committed entries, of which entries are the newest. Their
  // reads do not suspend, so a catch-up reaches the head although commits overtake each read from
  // the commit loop.
  void retain_entries(const std::vector<LogEntryPtr>& entries, size_t max_bytes);
  [[nodiscard]] bool is_retained(uint64_t index) const;

  // As in LogSource, up to the commit position of the head.
  Task<LogReadEstimate> estimate_read(uint64_t first_index, size_t max_bytes);
  Task<Result<std::vector<LogEntryPtr>>> read_entries(uint64_t first_index, size_t max_bytes);

 private:
  SideLoop& loop_;
  LogSource& source_;
  const DatabaseId database_id_;
  LogHead head_;
  std::vector<LogEntryPtr> retained_entries_;  // Consecutive.
  size_t retained_bytes_ = 0;
};

// Estimates the memory of a decoded entry.
[[nodiscard]] size_t count_entry_bytes(const LogEntry& entry);

}  // namespace pagestore
