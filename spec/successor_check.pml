/*
 * The read lease of a sealed shard (src/shard/findings/successor_check.h).
 *
 * The log commits evidence against a version of a sealed shard, the holder. Only its successor can
 * check that evidence, and need not do so unless it is asked. One lease after the commit, the holder
 * must not return the version.
 *
 * read_lease.pml shows that a grant has every finding that was committed before its request, so the
 * log here is one replica, and the clocks have one rate.
 *
 * Each -D switch removes one rule, and the verification must then fail:
 *   NO_SUCCESSOR_CHECK  a grant takes effect without the successor's reply
 *   UNCOMMITTED_ONLY    the reply omits a finding that is committed, but not final
 *   CHECK_ONCE          a reply also counts for the grants of a longer log
 *   START_AT_REPLY      the lease starts when the successor replies
 */
#define LEASE_TICKS 2
#define EVIDENCE_LSN 2
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

#if defined(NO_SUCCESSOR_CHECK)
#define IS_CHECKED true
#elif defined(CHECK_ONCE)
#define IS_CHECKED (checked_lsn > 0)
#else
#define IS_CHECKED (checked_lsn >= grant_lsn)
#endif
#ifdef UNCOMMITTED_ONLY
#define IS_PENDING (has_failure && !is_finding_committed)
#else
#define IS_PENDING (has_failure && (!is_finding_committed || final_ticks > 0))
#endif

/* The log and the successor. Each count of ticks is the time that remains. */
byte commit_lsn;
byte evidence_ticks;
byte verified_lsn;
bool has_failure;
bool is_finding_committed;
byte final_ticks;

/* The holder. */
byte grant_ticks;
byte grant_lsn;
bool has_grant;
byte checked_lsn;
byte lease_ticks;
bool is_quarantined;

active proctype run_log_and_successor() {
  do
  :: d_step { commit_lsn < EVIDENCE_LSN -> commit_lsn++; evidence_ticks = LEASE_TICKS }
  :: d_step {
       verified_lsn < commit_lsn -> verified_lsn++; has_failure = (verified_lsn == EVIDENCE_LSN)
     }
  :: d_step {
       has_failure && !is_finding_committed -> is_finding_committed = true; final_ticks = LEASE_TICKS
     }
  :: d_step {
       DECREMENT(evidence_ticks);
       DECREMENT(final_ticks);
       DECREMENT(grant_ticks);
       DECREMENT(lease_ticks)
     }
  od
}

active proctype run_holder() {
  do
  :: d_step {
       has_grant = true;
       grant_ticks = LEASE_TICKS;
       grant_lsn = commit_lsn;
       is_quarantined = is_quarantined || is_finding_committed
     }
  :: d_step {
       has_grant && verified_lsn >= grant_lsn ->
       checked_lsn = grant_lsn;
#ifdef START_AT_REPLY
       grant_ticks = LEASE_TICKS;
#endif
       is_quarantined = is_quarantined || IS_PENDING
     }
  :: d_step { has_grant && IS_CHECKED -> lease_ticks = grant_ticks; has_grant = false }
  :: d_step {
       lease_ticks > 0 && !is_quarantined -> assert(commit_lsn < EVIDENCE_LSN || evidence_ticks > 0)
     }
  od
}
