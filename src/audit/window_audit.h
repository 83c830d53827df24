// The I/O of an audit: the log comes from a follower, and values through the client.
#pragma once

#include "audit/audit_comparison.h"

namespace pagestore::audit {

class WindowAuditor {
 public:
  WindowAuditor(Runtime& runtime, RpcEndpoint& endpoint, Database& database)
      : runtime_(runtime), endpoint_(endpoint), database_(database) {}

  // Returns committed entries from first_index on, or kUnavailable. The leader is asked only if
  // may_ask_leader and no follower has them, or if it is the only replica.
  Task<Result<std::vector<LogEntry>>> read_window(uint64_t first_index, size_t max_bytes,
                                                  bool may_ask_leader);

  // Audits the keys that consecutive entries touch, or a sample of them. Decodes and replays on the
  // thread pool. Returns kLsnTooOld if the entries start below the retention LSN.
  Task<Result<AuditReport>> audit_window(std::vector<LogEntry> entries,
                                         std::optional<SampleOptions> sample);

  // Asks every replica of every shard whose range has the key to quarantine it, and then appends
  // the finding to the log, from which a replica that restarts or is unreachable gets it.
  Task<Status> report_finding(AuditFinding finding);

 private:
  // Returns kMaxLsn if the log does not know it. cursor is one of the log's.
  Task<Result<Lsn>> find_consistent_lsn(postgres::WalCursor cursor);
  // keys_per_read bounds the work that one request gives to a shard's event loop.
  Task<Result<Snapshot>> read_snapshot(const AuditBatch& batch, Lsn lsn, size_t keys_per_read);
  Task<Status> read_pages(std::vector<PageKey> keys, Snapshot& snapshot);
  Task<Status> read_sizes(std::vector<ForkId> fork_ids, Snapshot& snapshot);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  Database& database_;
};

}  // namespace pagestore::audit
