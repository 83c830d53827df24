// The committed entries of one log, as a repair reads them.
#pragma once

#include "log/archive/archive.h"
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

// Reads the archive objects, without a log server.
class ArchivedLog final : public RepairLog {
 public:
  ArchivedLog(const WorkerContext& worker, DatabaseId database_id, uint32_t stripe_size_pages)
      : runtime_(worker.runtime),
        archive_(worker.runtime, worker.object_store, options_),
        database_id_(database_id),
        stripe_size_pages_(stripe_size_pages) {}

  [[nodiscard]] uint32_t get_stripe_size_pages() const override { return stripe_size_pages_; }
  Task<Result<std::vector<LogEntry>>> read_entries(uint64_t first_index, size_t max_bytes) override;
  Task<Result<Bounds>> find_bounds(Lsn lsn) override;
  // Returns the lowest index from which the archive has every entry below end_index.
  Task<Result<uint64_t>> find_start(uint64_t end_index);

 private:
  Task<Result<std::vector<LogEntryPtr>>> read_stored_entries(uint64_t first_index,
                                                             size_t max_bytes);
  // Returns a cursor whose hint logging is that after entry.
  Task<Result<postgres::WalCursor>> find_end_cursor(LogEntryPtr entry);

  Runtime& runtime_;
  const LogOptions options_;
  Archive archive_;
  DatabaseId database_id_;
  uint32_t stripe_size_pages_;
};

// Reads through the log's leader. Released entries stay in the archive until the layers that they
// can rebuild have been read back once more, and are read there.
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
  ArchivedLog archive_{database_.get_worker(), database_.get_id(), get_stripe_size_pages()};
};

// Reads the archive directly if the log never has a leader again, because its database is deleted
// or `metadata recover --from-archive` has replaced it. Returns kLsnTooOld after its erasure.
Task<Result<std::unique_ptr<RepairLog>>> open_ancestor_log(const WorkerContext& worker,
                                                           DatabaseId database_id);

}  // namespace pagestore
