// The committed entries of one log, as a repair reads them.
#pragma once

#include "shard/hosted_database.h"

namespace pagestore {

class RepairLog {
 public:
  struct Bounds {
    uint64_t first_index = 0;
    uint64_t last_index = 0;
  };

  virtual ~RepairLog() = default;

  [[nodiscard]] virtual uint32_t get_stripe_size_pages() const = 0;
  // Returns at least one entry, or kLsnTooOld if the log no longer has first_index.
  virtual Task<Result<std::vector<LogEntry>>> read_entries(uint64_t first_index,
                                                           size_t max_bytes) = 0;
  // Returns a range of entries without a gap that reaches lsn, which is committed, or kLsnTooOld.
  virtual Task<Result<Bounds>> find_bounds(Lsn lsn) = 0;
};

// Reads through the log's leader.
class ReplicatedLog final : public RepairLog {
 public:
  explicit ReplicatedLog(HostedDatabase& database) : database_(database) {}
  explicit ReplicatedLog(std::unique_ptr<HostedDatabase> database)
      : database_(*database), owned_database_(std::move(database)) {}

  [[nodiscard]] uint32_t get_stripe_size_pages() const override {
    return database_.get_map().stripe_size_pages;
  }
  Task<Result<std::vector<LogEntry>>> read_entries(uint64_t first_index, size_t max_bytes) override;
  Task<Result<Bounds>> find_bounds(Lsn lsn) override;

 private:
  HostedDatabase& database_;
  std::unique_ptr<HostedDatabase> owned_database_;
};

// Reads the archive directly if the log never has a leader again, because its database is deleted
// or `metadata recover --from-archive` has replaced it. Returns kLsnTooOld after its erasure.
Task<Result<std::unique_ptr<RepairLog>>> open_ancestor_log(const WorkerContext& worker,
                                                           DatabaseId database_id);

}  // namespace pagestore
