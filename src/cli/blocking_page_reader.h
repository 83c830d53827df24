#pragma once

#include <atomic>
#include <set>

#include "cli/fork_export.h"
#include "net/system_runtime.h"
#include "postgres/state/control_state.h"

namespace pagestore {

// Lets other threads read pages through the event loop of a SnapshotReader.
class BlockingPageReader {
 public:
  BlockingPageReader(SystemRuntime& runtime, SnapshotReader& reader, Database& database, Lsn lsn,
                     std::optional<ChecksumOptions> checksums, const postgres::ControlState& state,
                     std::set<PageKey> unchecked_keys)
      : runtime_(runtime),
        reader_(reader),
        database_(database),
        lsn_(lsn),
        checksums_(checksums),
        state_(state),
        unchecked_keys_(std::move(unchecked_keys)) {}

  // Returns consecutive pages as a restore writes them. Refuses unchecked_keys, which the page
  // repairs have skipped. For any thread except the loop's.
  Result<Bytes> read_pages(const PageKey& first_key, BlockNumber block_count);

  // Fails all present and future reads. Must have returned before the destruction.
  Task<> cancel_reads();

 private:
  // Wakes the waiting thread on destruction.
  struct PendingRead;

  Task<> serve_read(std::unique_ptr<PendingRead> read);
  // Fails if the control page shows that another database than that of state_ has just answered.
  Task<Status> check_identity();

  SystemRuntime& runtime_;
  SnapshotReader& reader_;
  Database& database_;
  const Lsn lsn_;
  const std::optional<ChecksumOptions> checksums_;
  const postgres::ControlState state_;
  const std::set<PageKey> unchecked_keys_;
  TimePoint identity_expiry_time_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<size_t> posted_read_count_ = 0;  // Reads that the loop has not yet started.
  TaskGroup tasks_;
};

}  // namespace pagestore
