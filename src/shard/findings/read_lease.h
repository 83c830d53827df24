// A replica returns pages only under a read lease. It then refuses the versions of every finding
// that was committed before the lease was requested. spec/read_lease.pml is the model.
#pragma once

#include "runtime/position_waiters.h"
#include "shard/findings/successor_check.h"

namespace pagestore {

class LeaseRenewer;

// Not an option, because every server of a cluster must use the same value.
constexpr Duration kReadLeaseDuration = 10s;
// After this time on one clock, a lease has expired on any clock that is less than 10% slower.
constexpr Duration kReadLeaseExpiryWait = kReadLeaseDuration * 9 / 8;

struct LeaseGrant {
  TimePoint expiry_time = TimePoint::min();  // Is compared with get_lease_time.
  std::vector<LogPosition> last_findings;    // See LeaseQuorum.
  std::vector<Address> addresses;            // Of the log workers that have replied.
  Lsn commit_lsn;
};

// One replica's lease. A grant takes effect when the replica has applied its findings and, in a
// sealed shard, when the later shards have checked their evidence up to its commit_lsn. If one of
// them could only replay that log, each read has it check the evidence of its keys.
class ReadLease {
 public:
  // The state of the lease when a read starts.
  struct Snapshot {
    TimePoint expiry_time = TimePoint::min();
    uint64_t findings_version = 0;  // Changes if a read may have missed a finding.
  };
  class Holder {
   public:
    virtual ~Holder() = default;
    // The holder has applied every committed finding up to this index.
    [[nodiscard]] virtual uint64_t get_ingested_index() const = 0;
    virtual void apply_finding(const LogFinding& finding, bool is_committed) = 0;
  };

  ReadLease(const WorkerContext& worker, LeaseRenewer& renewer, HostedDatabase& database,
            ShardId shard_id, Holder& holder)
      : worker_(worker),
        renewer_(renewer),
        database_(database),
        holder_(holder),
        successors_(database, shard_id) {}
  ~ReadLease() { stop_renewals(); }

  void start_renewals();
  void stop_renewals();

  [[nodiscard]] bool is_valid() const;
  // Returns kUnavailable at deadline.
  Task<Status> wait_until_valid(TimePoint deadline);
  [[nodiscard]] Snapshot get_snapshot() const { return state_; }
  // Returns kUnavailable unless a read that began with start may be answered now. A later grant
  // covers it only if that has brought no finding, which the read could have missed.
  Status check_reply(const Snapshot& start) const;
  // If true, call check_keys after get_snapshot and before pages are read.
  [[nodiscard]] bool needs_key_checks() const { return !partial_shard_ids_.empty(); }
  Task<Status> check_keys(std::vector<PageKey> keys);

  // For LeaseRenewer.
  [[nodiscard]] const DatabaseRoute& get_route() const { return database_.get_route(); }
  void accept_grant(const LeaseGrant& grant);

 private:
  [[nodiscard]] bool has_applied_through(const LogPosition& finding) const;
  void activate_grant(const LeaseGrant& grant, std::vector<ShardId> partial_shard_ids = {});
  Task<> fetch_findings();
  // Applies the finding at position and all earlier ones.
  Task<Status> fetch_finding_list(LogPosition position, const std::vector<Address>& addresses);
  // Tries addresses from address_index on, which it advances past those that fail.
  Task<Status> fetch_finding(LogPosition position, const std::vector<Address>& addresses,
                             size_t& address_index);
  void apply_pending_finding(const LogFinding& finding);
  [[nodiscard]] Failure make_refusal() const;

  // Exists while a grant waits for its findings.
  struct Fetch {
    LeaseGrant grant;  // The latest.
    // The earlier findings to which those that are applied lead, by epoch and index.
    std::map<std::pair<uint64_t, uint64_t>, std::vector<LogPosition>> earlier_positions;
    Status status;  // Of the last attempt.
    bool awaits_successors = false;
  };

  const WorkerContext& worker_;
  LeaseRenewer& renewer_;
  const HostedDatabase& database_;
  Holder& holder_;
  SuccessorCheck successors_;
  Snapshot state_;
  // Of the grant that is in effect.
  std::vector<LogPosition> last_findings_;
  Lsn commit_lsn_;
  std::vector<ShardId> partial_shard_ids_;
  std::unique_ptr<Fetch> fetch_;
  PositionWaiters<TimePoint> waiters_{worker_.runtime};
  TaskGroup fetch_task_;
};

}  // namespace pagestore
