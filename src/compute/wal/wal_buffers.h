// The WAL buffers in the memory of a PostgreSQL process.
#pragma once

#include <sys/types.h>

#include "base/bytes.h"
#include "base/lsn.h"

namespace pagestore::compute {

// Needs no layout of PostgreSQL's shared memory: a write of WAL has those buffers as its source,
// and the next pages follow it up to the end of the ring.
class WalBuffers {
 public:
  // process_id waits for a pwrite(2) of the WAL from lsn. Returns kUnavailable if it has not
  // blocked yet, and another error if it is in another call, or if the kernel does not permit the
  // access.
  static Result<WalBuffers> locate(pid_t process_id, Lsn lsn, uint32_t segment_size);

  // Returns the memory in which the WAL from lsn would be, which can be changing or be other data.
  // Returns fewer bytes before the located write, from the last page of its segment on, and after
  // a failure.
  [[nodiscard]] Bytes read_pages(Lsn lsn, size_t byte_count) const;

 private:
  WalBuffers(pid_t process_id, uint64_t address, Lsn start_lsn, Lsn end_lsn)
      : process_id_(process_id), address_(address), start_lsn_(start_lsn), end_lsn_(end_lsn) {}

  pid_t process_id_;
  uint64_t address_;  // Of start_lsn_.
  Lsn start_lsn_;
  Lsn end_lsn_;
};

}  // namespace pagestore::compute
