/*
 * The commit of a split (src/sharding/shard_map.cc, src/log, src/shard, src/controller).
 *
 * The log is the committed log of election.pml: a sequence of WAL entries, each of which adds one
 * to the LSN, and of the stage, commit and abort of one split. Two controllers act at once, on
 * outdated knowledge; only those of release 0.1 abort. The parent and the children read the log at
 * their own speed, or a child takes over the position of the sealed parent. All serve by the map
 * that they have seen. A read names an acknowledged LSN and a key of either child's range.
 *
 * Each -D switch removes one rule, and the verification must then fail:
 *   NO_FINAL_DECISION     the log accepts a second decision
 *   NO_STAGE_CHECK        the log accepts a decision without a stage
 *   NO_OWNERSHIP_WAIT     a shard answers for an LSN before it has seen the log up to it
 *   NO_SEAL               the parent answers above the cutover LSN
 *   NO_START_LSN          a child answers at or below the cutover LSN
 *   SERVE_WHILE_STAGED    a child answers before it has seen the commit
 *   INHERIT_WITHOUT_MAP   a child takes over its parent's position, but not its map
 *   DELETE_BEFORE_ABORT   a controller deletes the children without a committed abort
 */
#define MAX_LSN 3
#define MAX_LENGTH (MAX_LSN + 3)
#define PARENT 0

mtype = { wal, stage, commit, abort, unsplit, staged, committed, aborted };

mtype entries[MAX_LENGTH];
byte length;

/* The leader's state at the end of the log. */
byte end_lsn;
mtype split_state = unsplit;
byte cutover_lsn;

bool are_children_deleted;
/* The length of the log at the entry that has sealed the parent's replica; 0 before it. */
byte sealed_length;

/* For the properties only: the shard, plus one, that has served each LSN for each child's range. */
byte server[2 * (MAX_LSN + 1)];
bool was_commit_reported;
bool was_abort_reported;

inline append_entry(entry) {
  entries[length] = entry;
  length++
}

#ifdef NO_FINAL_DECISION
#define IS_OPEN (split_state != unsplit)
#elif defined(NO_STAGE_CHECK)
#define IS_OPEN (split_state == staged || split_state == unsplit)
#else
#define IS_OPEN (split_state == staged)
#endif

/* The leader's handling of a decision. A repetition appends nothing. */
inline decide(entry, decided_state) {
  if
  :: IS_OPEN && split_state != decided_state && length < MAX_LENGTH ->
     append_entry(entry);
     split_state = decided_state;
     cutover_lsn = end_lsn
  :: else
  fi
}

active proctype run_writer() {
end:
  do
  :: d_step { end_lsn < MAX_LSN && length < MAX_LENGTH -> append_entry(wal); end_lsn++ }
  od
}

/* A request may take effect without its reply, and a controller may start over at any time. */
active [2] proctype run_controller() {
  mtype reply = unsplit;
end:
  do
  :: d_step { split_state == unsplit && length < MAX_LENGTH ->
              append_entry(stage); split_state = staged }
  :: d_step { decide(commit, committed); reply = split_state }
  :: d_step { decide(abort, aborted); reply = split_state }
  :: reply = unsplit
  :: d_step { reply == committed -> was_commit_reported = true; assert(!was_abort_reported) }
  :: d_step { reply == aborted -> was_abort_reported = true; assert(!was_commit_reported) }
#ifdef DELETE_BEFORE_ABORT
  :: are_children_deleted = true
#else
  :: reply == aborted -> are_children_deleted = true
#endif
  od
}

#ifdef NO_OWNERSHIP_WAIT
#define HAS_SEEN(lsn) true
#else
#define HAS_SEEN(lsn) ((lsn) <= seen_lsn)
#endif
#ifdef NO_SEAL
#define PARENT_OWNS(lsn) true
#else
#define PARENT_OWNS(lsn) (seen_state != committed || (lsn) <= seen_cutover_lsn)
#endif
#ifdef NO_START_LSN
#define CHILD_OWNS(lsn) (seen_state == committed)
#elif defined(SERVE_WHILE_STAGED)
#define CHILD_OWNS(lsn) (seen_state == staged || (seen_state == committed && (lsn) > seen_cutover_lsn))
#else
#define CHILD_OWNS(lsn) (seen_state == committed && (lsn) > seen_cutover_lsn)
#endif
#define OWNS(lsn) (shard == PARENT -> PARENT_OWNS(lsn) : CHILD_OWNS(lsn))
#define CAN_SERVE(lsn) ((lsn) <= end_lsn && HAS_SEEN(lsn) && OWNS(lsn))

inline serve_range(lsn, range) {
  assert(server[2 * lsn + range] == 0 || server[2 * lsn + range] == shard + 1);
  server[2 * lsn + range] = shard + 1
}

/* For any LSN and key, only one shard ever answers. */
inline serve(lsn) {
  if
  :: shard == PARENT -> serve_range(lsn, 0); serve_range(lsn, 1)
  :: else -> serve_range(lsn, shard - 1)
  fi
}

proctype run_shard(byte shard) {
  byte seen_length;
  byte seen_lsn;
  byte seen_cutover_lsn;
  mtype seen_state = unsplit;
end:
  do
  :: d_step {
       seen_length < length ->
       if
       :: entries[seen_length] == wal -> seen_lsn++
       :: entries[seen_length] == stage -> seen_state = staged
       :: entries[seen_length] == abort -> seen_state = aborted
       :: entries[seen_length] == commit ->
          /* The stage entry is what creates the children. */
          assert(seen_state != unsplit);
          seen_state = committed;
          seen_cutover_lsn = seen_lsn;
          sealed_length = (shard == PARENT -> seen_length + 1 : sealed_length)
       fi;
       seen_length++
     }
  :: d_step {
       shard != PARENT && seen_length < sealed_length ->
       seen_length = sealed_length;
       seen_lsn = cutover_lsn;
#ifndef INHERIT_WITHOUT_MAP
       seen_cutover_lsn = cutover_lsn;
       seen_state = committed
#endif
     }
  :: d_step { CAN_SERVE(1) -> serve(1) }
  :: d_step { CAN_SERVE(2) -> serve(2) }
  :: d_step { CAN_SERVE(3) -> serve(3) }
  /* A shard that has seen the whole log serves its end exactly if the leader's map says so. */
  :: d_step {
       seen_length == length && end_lsn > 0 ->
       assert(OWNS(end_lsn) ==
              ((shard == PARENT) == (split_state != committed || end_lsn <= cutover_lsn)))
     }
  od
}

init {
  atomic { run run_shard(PARENT); run run_shard(1); run run_shard(2) }
end:
  /* The children of a committed split exist. */
  split_state == committed && are_children_deleted -> assert(false)
}
