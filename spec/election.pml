/*
 * Election, commit and recovery of one log on three replicas (src/log).
 *
 * A controller appoints leaders with increasing epochs. Replicas restart, which forgets their
 * promise, and the disk of one replica may be rolled back. A request and its handling are one step;
 * a reply is remembered by its receiver, and so may be outdated when it is used. An entry is
 * represented by its epoch, because a leader writes at most one entry at an index.
 *
 * With MAX_DAMAGES, that many restarts of any replicas damage their disks, in place of the rollbacks.
 * Damage above a journal's durable end looks like a torn write, and shortens the log unnoticed. Any
 * other damage, like an empty disk, makes the replica incomplete. Damage can stop the log, but
 * never shortens it. Without damage the ends have no effect, and cover every entry.
 *
 * Each -D switch removes one rule, and the verification must then fail:
 *   NO_FENCING             replicas accept entries of an epoch below their promise
 *   NO_EPOCH_READ          a restarted replica does not read the current epoch from etcd
 *   NO_BEST_LOG            a new leader keeps its own log
 *   NO_PREVIOUS_CHECK      a follower accepts an entry without comparing the previous one
 *   NO_OWN_EPOCH           an entry of an earlier epoch is committed by counting its copies
 *   VOTE_WHILE_RECOVERING  a recovering replica counts in the majority of an election
 *   NO_CATCH_UP            recovery ends before the replica holds the leader's log
 *   NO_DURABLE_END         a majority commits an entry that its durable ends do not cover
 *   UNANIMOUS_WITHOUT_END  an entry that all replicas have synced is committed without an end
 *   IGNORE_LOST_DISKS      an election that has heard every voter accepts two incomplete ones
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS (MAX_DAMAGES > 1 -> MAX_DAMAGES : 1)
#endif
#ifndef MAX_DAMAGES
#if defined(NO_DURABLE_END) || defined(IGNORE_LOST_DISKS)
#define MAX_DAMAGES 2
#elif defined(UNANIMOUS_WITHOUT_END)
#define MAX_DAMAGES 3
#else
#define MAX_DAMAGES 0
#endif
#endif

#define ENTRY(replica, offset) entries[(replica) * MAX_LENGTH + (offset)]
#define LAST_EPOCH(replica) (length[replica] == 0 -> 0 : ENTRY(replica, length[replica] - 1))
#define RANK(replica) (LAST_EPOCH(replica) * (MAX_LENGTH + 1) + length[replica])
#define BIT(replica) (1 << (replica))
#define IS_MAJORITY(set) ((set) == 3 || (set) >= 5)
#define MATCH(leader, follower) match[(leader) * 3 + (follower)]
#if MAX_DAMAGES > 0
#define COVERED_LENGTH(replica) covered_length[replica]
#define COVERED_MATCH(leader, follower) covered_match[(leader) * 3 + (follower)]
#else
#define COVERED_LENGTH(replica) length[replica]
#define COVERED_MATCH(leader, follower) MATCH(leader, follower)
#endif
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define IS_ACTIVE(replica, expected_role) (role[replica] == expected_role)

#ifdef NO_FENCING
#define ACCEPTS(follower, leader) true
#else
#define ACCEPTS(follower, leader) (promised[follower] <= promised[leader])
#endif
#ifdef VOTE_WHILE_RECOVERING
#define COUNTS_AS_CURRENT(replica) true
#else
#define COUNTS_AS_CURRENT(replica) (!is_recovering[replica])
#endif

mtype = { follower, candidate, leader };

byte etcd_epoch;
byte restart_count;
byte damage_count;

/* On disk. */
byte entries[3 * MAX_LENGTH];
byte length[3];
byte covered_length[3]; /* The entries below the durable end. */
bool is_incomplete[3];

/* In memory. A candidate's or leader's epoch is its promise. */
byte promised[3];
bool is_recovering[3];
mtype role[3] = follower;
byte fenced_set[3];
byte current_set[3];
byte lost_set[3];
byte best_replica[3];
byte best_rank[3];
byte match[9];
byte covered_match[9];

/* For the properties only. */
byte committed[MAX_LENGTH];
byte committed_length;
byte commit_epoch[MAX_LENGTH];

hidden byte offset;
hidden byte common_length;
hidden byte target_length; /* The argument of commit and damage_disk. */

inline step_down(replica) {
  role[replica] = follower;
  fenced_set[replica] = 0;
  current_set[replica] = 0;
  lost_set[replica] = 0;
  best_replica[replica] = 0;
  best_rank[replica] = 0;
  MATCH(replica, 0) = 0;
  MATCH(replica, 1) = 0;
  MATCH(replica, 2) = 0;
  COVERED_MATCH(replica, 0) = 0;
  COVERED_MATCH(replica, 1) = 0;
  COVERED_MATCH(replica, 2) = 0
}

inline promise(replica, epoch) {
  if
  :: promised[replica] < epoch -> promised[replica] = epoch; step_down(replica)
  :: else
  fi
}

inline truncate(replica, new_length) {
  do
  :: length[replica] > new_length -> length[replica]--; ENTRY(replica, length[replica]) = 0
  :: else -> break
  od;
  COVERED_LENGTH(replica) = MIN(COVERED_LENGTH(replica), length[replica])
}

/* The record that clears the flag follows the entries in the journal, so it goes with any of them. */
inline finish_recovery(replica) {
  is_recovering[replica] = false;
  if
  :: is_incomplete[replica] -> COVERED_LENGTH(replica) = length[replica]
  :: else
  fi;
  is_incomplete[replica] = false
}

inline count_vote(self, voter) {
  fenced_set[self] = fenced_set[self] | BIT(voter);
  if
  :: COUNTS_AS_CURRENT(voter) -> current_set[self] = current_set[self] | BIT(voter)
  :: is_incomplete[voter] -> lost_set[self] = lost_set[self] | BIT(voter)
  :: else
  fi;
  if
  :: voter == self || RANK(voter) > best_rank[self] ->
     best_replica[self] = voter;
     best_rank[self] = RANK(voter)
  :: else
  fi
}

inline accept_appointment(self) {
  etcd_epoch++;
  promise(self, etcd_epoch);
  role[self] = candidate;
  count_vote(self, self)
}

#define CAN_FENCE(self, voter) (IS_ACTIVE(self, candidate) && \
  (fenced_set[self] & BIT(voter)) == 0 && promised[voter] <= promised[self])

inline fence(self, voter) {
  promise(voter, promised[self]);
  count_vote(self, voter)
}

#ifdef IGNORE_LOST_DISKS
#define HAS_ALL_VOTES(self) (fenced_set[self] == 7)
#else
#define HAS_ALL_VOTES(self) (fenced_set[self] == 7 && !IS_MAJORITY(lost_set[self]))
#endif

/* The fetch of the best log fails if that log has changed since its vote. */
#define CAN_TAKE_OFFICE(self) (IS_ACTIVE(self, candidate) && \
  (IS_MAJORITY(current_set[self]) || HAS_ALL_VOTES(self)) && \
  RANK(best_replica[self]) == best_rank[self])

inline become_leader(self) {
#ifndef NO_BEST_LOG
  for (offset : 0 .. MAX_LENGTH - 1) {
    if
    :: ENTRY(self, offset) != ENTRY(best_replica[self], offset) -> truncate(self, offset)
    :: else
    fi;
    ENTRY(self, offset) = ENTRY(best_replica[self], offset)
  }
  length[self] = length[best_replica[self]];
#endif
  step_down(self);
  role[self] = leader;
  finish_recovery(self);
  /* A leader has every entry that was committed in an earlier epoch. */
  for (offset : 0 .. MAX_LENGTH - 1) {
    assert(offset >= committed_length || commit_epoch[offset] > promised[self] ||
           ENTRY(self, offset) == committed[offset])
  }
  skip
}

inline append_entry(self) {
  ENTRY(self, length[self]) = promised[self];
  length[self]++
}

/* Sends the entry after the common prefix. The reply counts unless the follower is recovering. */
inline replicate(self, peer) {
  promise(peer, promised[self]);
  common_length = 0;
  do
#ifdef NO_PREVIOUS_CHECK
  :: common_length < length[self] && common_length < length[peer] -> common_length++
#else
  :: common_length < length[self] && ENTRY(peer, common_length) == ENTRY(self, common_length) ->
     common_length++
#endif
  :: else -> break
  od;
  if
  :: common_length < length[self] ->
     truncate(peer, common_length);
     ENTRY(peer, common_length) = ENTRY(self, common_length);
     common_length++;
     length[peer] = common_length
  :: else
  fi;
  if
#ifdef NO_CATCH_UP
  :: true -> is_recovering[peer] = false
#else
  :: common_length == length[self] -> finish_recovery(peer)
  :: else
#endif
  fi;
  MATCH(self, peer) = (is_recovering[peer] -> 0 : common_length)
}

/* The reply to a request for the durable end. Any later write of the end only reveals more damage. */
#define CAN_COVER(self, peer) (IS_ACTIVE(self, leader) && ACCEPTS(peer, self) && \
  !is_recovering[peer] && COVERED_MATCH(self, peer) < MATCH(self, peer))

inline cover(self, peer) {
  COVERED_LENGTH(peer) = length[peer];
  COVERED_MATCH(self, peer) = MATCH(self, peer)
}

/* The leader and one follower, or both followers, have these entries below their ends. */
#ifdef UNANIMOUS_WITHOUT_END
#define FOLLOWERS_LENGTH(self) MIN(MATCH(self, NEXT), MATCH(self, PREVIOUS))
#else
#define FOLLOWERS_LENGTH(self) MIN(COVERED_MATCH(self, NEXT), COVERED_MATCH(self, PREVIOUS))
#endif
#ifdef NO_DURABLE_END
#define MAJORITY_LENGTH(self, peer) MATCH(self, peer)
#else
#define MAJORITY_LENGTH(self, peer) MIN(COVERED_LENGTH(self), COVERED_MATCH(self, peer))
#endif
#ifdef NO_OWN_EPOCH
#define IS_COMMITTABLE(self, new_length) true
#else
#define IS_COMMITTABLE(self, new_length) (ENTRY(self, new_length - 1) == promised[self])
#endif
#define CAN_COMMIT(self, new_length) \
  (IS_ACTIVE(self, leader) && new_length > 0 && IS_COMMITTABLE(self, new_length))

/* No index is ever committed with two entries. */
inline commit(self) {
  for (offset : 0 .. target_length - 1) {
    if
    :: offset < committed_length -> assert(committed[offset] == ENTRY(self, offset))
    :: else ->
       committed[offset] = ENTRY(self, offset);
       commit_epoch[offset] = promised[self];
       committed_length++
    fi
  }
  skip
}

inline restart(self) {
  restart_count++;
  step_down(self);
  is_recovering[self] = true;
#ifdef NO_EPOCH_READ
  promised[self] = 0
#else
  promised[self] = etcd_epoch
#endif
}

#define CAN_DAMAGE (restart_count < MAX_RESTARTS && damage_count < MAX_DAMAGES)
#define CAN_ROLL_BACK (_pid == 0 && restart_count < MAX_RESTARTS && MAX_DAMAGES == 0)

inline damage_disk(self) {
  damage_count++;
  restart(self);
  truncate(self, target_length)
}

/* Replica 0 has the faulty disk. It can return to a log that a later leader had replaced. */
byte saved_entries[MAX_LENGTH];
byte saved_length;
bool has_saved_disk;

inline save_disk() {
  has_saved_disk = true;
  for (offset : 0 .. MAX_LENGTH - 1) { saved_entries[offset] = ENTRY(0, offset) }
  saved_length = length[0]
}

inline roll_back_disk() {
  for (offset : 0 .. MAX_LENGTH - 1) { ENTRY(0, offset) = saved_entries[offset] }
  length[0] = saved_length
}

#define NEXT ((_pid + 1) % 3)
#define PREVIOUS ((_pid + 2) % 3)

active [3] proctype run_replica() {
end:
  do
  :: d_step { etcd_epoch < MAX_EPOCH -> accept_appointment(_pid) }
  :: d_step { CAN_FENCE(_pid, NEXT) -> fence(_pid, NEXT) }
  :: d_step { CAN_FENCE(_pid, PREVIOUS) -> fence(_pid, PREVIOUS) }
  :: d_step { CAN_TAKE_OFFICE(_pid) -> become_leader(_pid) }
  :: d_step { IS_ACTIVE(_pid, leader) && length[_pid] < MAX_LENGTH -> append_entry(_pid) }
  :: d_step { IS_ACTIVE(_pid, leader) && ACCEPTS(NEXT, _pid) -> replicate(_pid, NEXT) }
  :: d_step { IS_ACTIVE(_pid, leader) && ACCEPTS(PREVIOUS, _pid) -> replicate(_pid, PREVIOUS) }
  :: d_step { CAN_COVER(_pid, NEXT) -> cover(_pid, NEXT) }
  :: d_step { CAN_COVER(_pid, PREVIOUS) -> cover(_pid, PREVIOUS) }
  :: d_step { IS_ACTIVE(_pid, leader) && COVERED_LENGTH(_pid) < length[_pid] ->
              COVERED_LENGTH(_pid) = length[_pid] }
  :: d_step { CAN_COMMIT(_pid, FOLLOWERS_LENGTH(_pid)) ->
              target_length = FOLLOWERS_LENGTH(_pid); commit(_pid) }
  :: d_step { CAN_COMMIT(_pid, MAJORITY_LENGTH(_pid, NEXT)) ->
              target_length = MAJORITY_LENGTH(_pid, NEXT); commit(_pid) }
  :: d_step { CAN_COMMIT(_pid, MAJORITY_LENGTH(_pid, PREVIOUS)) ->
              target_length = MAJORITY_LENGTH(_pid, PREVIOUS); commit(_pid) }
  :: d_step { restart_count < MAX_RESTARTS -> restart(_pid) }
  :: d_step { CAN_DAMAGE && COVERED_LENGTH(_pid) < length[_pid] ->
              target_length = COVERED_LENGTH(_pid); damage_disk(_pid) }
  :: d_step { CAN_DAMAGE && COVERED_LENGTH(_pid) + 1 < length[_pid] ->
              target_length = COVERED_LENGTH(_pid) + 1; damage_disk(_pid) }
  :: d_step { CAN_DAMAGE -> target_length = 0; damage_disk(_pid); is_incomplete[_pid] = true }
  :: d_step { CAN_ROLL_BACK -> restart(_pid); roll_back_disk() }
  :: d_step { CAN_ROLL_BACK && !has_saved_disk && length[0] > 0 -> save_disk() }
  od
}
