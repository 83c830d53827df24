// Reads raw WAL from the log by LSN.
#pragma once

#include "client/database.h"

namespace pagestore::compute {

class LogReader {
 public:
  LogReader(Scheduler& scheduler, Database& database) : database_(database), mutex_(scheduler, 1) {}

  // The range must be committed. The padding after a segment switch is zeros. Returns kLsnTooOld if
  // the log has released the range, and kNotFound within an abridged chunk.
  Task<Result<Buffer>> read_wal(Lsn lsn, size_t byte_count);

 private:
  // Returns the index of the entry that has the byte at lsn.
  Task<Result<uint64_t>> find_index(Lsn lsn);

  Database& database_;
  Semaphore mutex_;
  std::vector<LogEntry> entries_;  // Of the last request.
};

}  // namespace pagestore::compute
