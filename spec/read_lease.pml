/*
 * Read leases and findings (src/shard/findings/read_lease.h, src/shard/findings/finding_reporter.h).
 *
 * One shard replica, the finder, appends a finding to the log, and later answers `corruption`. From
 * then on another replica, the holder, must not return the failed page. Meanwhile the log replaces
 * one of its three voters, and a replica restarts with an empty disk.
 *
 * election.pml shows that leaders keep committed entries, so each replica here has a prefix of one
 * log. Replies are collected one at a time, and so may be outdated when they are counted. Time is
 * that of the finder's clock, on which the holder's lease can last one tick longer.
 *
 * Each -D switch removes one rule, and the verification must then fail:
 *   NO_COMMIT_WAIT      the finder starts its wait when it appends the finding
 *   NO_CLOCK_MARGIN     the finder waits exactly one lease
 *   START_AT_GRANT      a lease starts when its last reply arrives
 *   NO_MAJORITY         one voter grants a lease
 *   COUNT_RECOVERING    a recovering replica counts in the majority
 *   NO_BEST_LOG         the holder counts the voters of its outdated route
 *   COMMITTED_ONLY      a replica reports only a finding that it knows to be committed
 *   GRANT_BEFORE_APPLY  a lease is valid before its findings are applied
 *   NO_REPLY_CHECK      a read checks the lease only when it starts
 *   NO_VERSION_CHECK    a lease with a new finding covers a read that started before it
 */
#ifndef MAX_CHANGES
#define MAX_CHANGES 0
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif
#ifndef LEASE_TICKS
#define LEASE_TICKS 1
#endif
#define REPLICA_COUNT (3 + MAX_CHANGES / 2)
#define SLOW_LEASE_TICKS (LEASE_TICKS + 1)

#ifdef NO_CLOCK_MARGIN
#define WAIT_TICKS LEASE_TICKS
#else
#define WAIT_TICKS SLOW_LEASE_TICKS
#endif

#define BIT(replica) (1 << (replica))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))
#define HAS_FINDING(prefix) (finding_index != 0 && (prefix) >= finding_index)
/* Every other entry adds or removes one voter: 012, 0123, 123. */
#define CHANGE_COUNT(prefix) ((prefix) - HAS_FINDING(prefix))
#define VOTERS(prefix) ((CHANGE_COUNT(prefix) % 2 == 0 -> 7 : 15) << CHANGE_COUNT(prefix) / 2)
#define STORES(replica) (length[replica] > commit_index -> BIT(replica) : 0)
#define STORING_SET ((STORES(0) | STORES(1) | STORES(2) | STORES(3)) & ~recovering_set)

#ifdef NO_BEST_LOG
#define GRANTING_VOTERS 7
#else
#define GRANTING_VOTERS VOTERS(best_length)
#endif
#ifdef NO_MAJORITY
#define IS_GRANTED ((current_set & GRANTING_VOTERS) != 0)
#else
#define IS_GRANTED IS_MAJORITY(current_set, GRANTING_VOTERS)
#endif
#ifdef COUNT_RECOVERING
#define COUNTED_BIT(replica) BIT(replica)
#else
#define COUNTED_BIT(replica) (BIT(replica) & ~recovering_set)
#endif
#ifdef GRANT_BEFORE_APPLY
#define HAS_APPLIED_FINDINGS true
#else
#define HAS_APPLIED_FINDINGS (!is_finding_reported || is_finding_applied)
#endif
#ifdef NO_COMMIT_WAIT
#define CAN_START_WAIT (finding_index != 0)
#else
#define CAN_START_WAIT HAS_FINDING(commit_index)
#endif
#if defined(NO_REPLY_CHECK)
#define MAY_REPLY true
#elif defined(NO_VERSION_CHECK)
#define MAY_REPLY (lease_ticks > 0)
#else
#define MAY_REPLY (read_ticks > 0 || (lease_ticks > 0 && read_version == lease_version))
#endif
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

/* The log. */
byte last_index;
byte commit_index;
byte membership_index;
byte finding_index;
byte length[4];
byte recovering_set = BIT(3);
byte restart_count;

/* The finder. It answers `corruption` once is_waiting is set and wait_ticks is 0. */
bool is_waiting;
byte wait_ticks;

/* The holder's request. Each count of ticks is the time that remains. */
bool is_requesting;
byte request_ticks;
byte current_set;
byte best_length;
bool is_finding_reported;

/* The holder's store, its lease, and a read that has found the page readable. */
bool is_finding_applied;
byte lease_ticks;
bit lease_version;
bool is_reading;
byte read_ticks;
bit read_version;

inline end_request() {
  is_requesting = false;
  request_ticks = 0;
  current_set = 0;
  best_length = 0;
  is_finding_reported = false
}

active [REPLICA_COUNT] proctype run_log_replica() {
end:
  do
  :: d_step { length[_pid] < last_index -> length[_pid]++ }
  :: d_step {
       (recovering_set & BIT(_pid)) && length[_pid] == last_index ->
       recovering_set = recovering_set & ~BIT(_pid)
     }
  :: d_step {
       restart_count < MAX_RESTARTS ->
       restart_count++;
       recovering_set = recovering_set | BIT(_pid);
       length[_pid] = 0
     }
  :: atomic {
       is_requesting ->
       current_set = current_set | COUNTED_BIT(_pid);
       best_length = (length[_pid] > best_length -> length[_pid] : best_length);
       if
       :: is_finding_reported = is_finding_reported || HAS_FINDING(length[_pid])
#ifdef COMMITTED_ONLY
       :: skip /* The replica has not learned of the commit. */
#endif
       fi
     }
  od
}

active proctype run_leader() {
end:
  do
  :: d_step { finding_index == 0 -> last_index++; finding_index = last_index }
  :: d_step {
       CHANGE_COUNT(last_index) < MAX_CHANGES && commit_index >= membership_index ->
       last_index++;
       membership_index = last_index
     }
  :: d_step { IS_MAJORITY(STORING_SET, VOTERS(last_index)) -> commit_index++ }
  od
}

active proctype run_finder_and_clock() {
  do
  :: d_step { !is_waiting && CAN_START_WAIT -> is_waiting = true; wait_ticks = WAIT_TICKS }
  :: d_step {
       DECREMENT(wait_ticks);
       DECREMENT(request_ticks);
       DECREMENT(lease_ticks);
       DECREMENT(read_ticks)
     }
  od
}

active proctype run_holder() {
  do
  :: d_step { end_request(); is_requesting = true; request_ticks = SLOW_LEASE_TICKS }
  :: d_step { is_finding_reported -> is_finding_applied = true }
  :: d_step {
       is_requesting && IS_GRANTED && HAS_APPLIED_FINDINGS ->
#ifdef START_AT_GRANT
       request_ticks = SLOW_LEASE_TICKS;
#endif
       lease_ticks = request_ticks;
       lease_version = lease_version | is_finding_reported;
       end_request()
     }
  :: d_step {
       !is_reading && lease_ticks > 0 && !is_finding_applied ->
       is_reading = true;
       read_ticks = lease_ticks;
       read_version = lease_version
     }
  :: d_step {
       is_reading ->
       assert(!(MAY_REPLY && is_waiting && wait_ticks == 0));
       is_reading = false;
       read_ticks = 0;
       read_version = 0
     }
  od
}
