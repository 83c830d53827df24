#pragma once

#include "log/archive/journal_cleaner.h"
#include "log/replica_table.h"

namespace pagestore {

// Removes from the journal's files the entries of every log of which the worker is not a member.
// That includes logs that have moved, since a former member gets no notice of a later deletion.
//
// Nothing is stored: each start makes a pass, for the deletions that the worker has missed and the
// erasures that an earlier process has not finished.
class JournalEraser {
 public:
  JournalEraser(LogEnvironment& environment, const ReplicaTable& table, JournalCleaner& cleaner)
      : environment_(environment), table_(table), cleaner_(cleaner) {}

  // The table is loaded. Never returns.
  Task<> run();
  void request_erasure();

 private:
  // After erasure_delay, releases the segments up to the last one with an entry of such a log.
  Task<> release_segments(bool has_left_log);

  LogEnvironment& environment_;
  const ReplicaTable& table_;
  JournalCleaner& cleaner_;
  bool is_requested_ = false;  // Since the last pass began.
  Signal request_signal_{environment_.runtime};
};

}  // namespace pagestore
