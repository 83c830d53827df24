#pragma once

#include "compute/cache/read_loops.h"
#include "compute/cache/store.h"
#include "compute/wal/server_wal.h"

namespace pagestore::compute {

// Retries each read until the store timeout, also while a shard is replaying. A free space map that
// fails its verification is absent, since PostgreSQL rebuilds it.
class DatabaseStore final : public Store {
 public:
  DatabaseStore(const ComputeContext& context, const ServerWal& wal, const StartupState& state)
      : scheduler_(context.runtime),
        database_(context.database),
        wal_(wal),
        read_loops_(context, state.set_checksum),
        unchecked_keys_(state.unchecked_keys),
        timeout_(context.options.store_timeout),
        start_lsn_(wal.get_read_lsn()) {}

  [[nodiscard]] Lsn get_read_lsn() const override { return wal_.get_read_lsn(); }
  [[nodiscard]] Lsn get_truncation_bound() const override { return wal_.get_truncation_bound(); }
  Task<Result<std::vector<Buffer>>> read_pages(std::vector<PageKey> keys, Lsn lsn,
                                               Lsn not_modified_since) override;
  // PostgreSQL must not have opened the relations yet. Does not report a failure.
  Task<Result<std::vector<ForkSize>>> read_unchanged_sizes(std::vector<ForkId> fork_ids);
  // Like that, but returns those of fork_ids that exist, and reports a failure.
  Task<Result<std::vector<ForkListing>>> read_initial_sizes(std::vector<ForkId> fork_ids);
  Task<Result<ForkSize>> read_current_size(ForkId fork_id);
  // Returns a superset of the existing forks of all relations.
  Task<Result<std::vector<ForkId>>> list_current_fork_ids();

 private:
  template <typename Read>
  auto retry_read(Read read);
  // Refuses a page that may lack its repair, even if the store can read it again.
  Status check_repaired(const PageKey& key) const;

  Scheduler& scheduler_;
  Database& database_;
  const ServerWal& wal_;
  ReadLoops read_loops_;
  const std::set<PageKey> unchecked_keys_;
  const Duration timeout_;
  const Lsn start_lsn_;
};

}  // namespace pagestore::compute
