/*
 * A shard of two partitions: a move between workers, and a split between the partitions
 * (src/sharding/shard_map.cc, src/controller/placement/worker_mover.cc, src/client/database.cc).
 *
 * A division and a rejoin are the protocols of split.pml, inheritance.pml and merge.pml. Here the
 * division has been committed, and a rejoin may be staged and committed. Two controllers act at
 * once and may start over at any time, which covers a crash at each step. The right partition moves
 * from worker 0 to worker 1; either may crash and restart from the pointer, and both act on
 * outdated routes. A client asks one logical shard for a key of that partition, with an outdated map.
 *
 * Each -D switch removes one rule, and the verification must then fail:
 *   NO_FINAL_SPLIT        a repeated split sets a new cutover LSN
 *   SPLIT_DURING_REJOIN   the log accepts the split although a rejoin is staged
 *   REJOIN_AFTER_SPLIT    the log accepts a rejoin of partitions of two shards
 *   NO_MAP_CONFIRMATION   the client trusts its map because the partition has answered
 *   FENCE_BY_SERVER       a publication compares the primary's server, but not its worker
 *   NO_REPLAY_WAIT        the new worker answers before it has replayed the LSN
 */
#define MAX_LSN 3

mtype = { divided, rejoining, rejoined, parent, child };

/* The committed log. */
byte end_lsn;
mtype partition_state = divided;
bool is_split;
byte cutover_lsn;

/* etcd. */
bit primary;
bool is_listed[2];
byte pointer_lsn;
byte released_lsn;

/* For the property only: the logical shard that has served each LSN. */
mtype server[MAX_LSN + 1];

#ifdef NO_FINAL_SPLIT
#define CAN_SPLIT (partition_state == divided)
#elif defined(SPLIT_DURING_REJOIN)
#define CAN_SPLIT (!is_split && partition_state != rejoined)
#else
#define CAN_SPLIT (!is_split && partition_state == divided)
#endif
#ifdef REJOIN_AFTER_SPLIT
#define CAN_REJOIN (partition_state == divided)
#else
#define CAN_REJOIN (partition_state == divided && !is_split)
#endif

active proctype run_writer() {
  is_listed[0] = true;
end:
  do
  :: d_step { end_lsn < MAX_LSN -> end_lsn++ }
  od
}

/* Each step is one log entry or one etcd transaction. A promotion need not wait for readiness. */
active [2] proctype run_controller() {
end:
  do
  :: d_step { CAN_SPLIT -> is_split = true; cutover_lsn = end_lsn }
  :: d_step { CAN_REJOIN -> partition_state = rejoining }
  :: d_step { partition_state == rejoining -> partition_state = divided }
  /* No partition spans two shards. */
  :: d_step { partition_state == rejoining -> partition_state = rejoined; assert(!is_split) }
  :: d_step { primary == 0 -> is_listed[1] = !is_listed[1] }
  :: d_step { primary == 0 && is_listed[1] -> primary = 1 }
  :: d_step { primary == 1 -> is_listed[0] = false }
  :: released_lsn = pointer_lsn
  od
}

#ifdef FENCE_BY_SERVER
#define PASSES_FENCE true
#else
#define PASSES_FENCE (primary == worker)
#endif

byte replayed_lsn[2];

proctype run_worker(bit worker) {
  bool is_primary_in_route;
end:
  do
  :: is_primary_in_route = (primary == worker)
  :: d_step {
       replayed_lsn[worker] < end_lsn && replayed_lsn[worker] >= released_lsn ->
       replayed_lsn[worker]++
     }
  /* A start, a restart, or the adoption of the primary's manifest. */
  :: d_step { replayed_lsn[worker] = pointer_lsn; assert(pointer_lsn >= released_lsn) }
  /* Only the primary's unpublished objects are safe from collection. */
  :: d_step {
       is_primary_in_route && PASSES_FENCE && replayed_lsn[worker] > pointer_lsn ->
       assert(primary == worker);
       pointer_lsn = replayed_lsn[worker]
     }
  od
}

#ifdef NO_REPLAY_WAIT
#define ANSWERS(worker) is_listed[worker]
#else
#define ANSWERS(worker) (replayed_lsn[worker] >= lsn)
#endif

active proctype run_client() {
  bool knows_split;
  byte lsn;
  mtype owner;
end:
  do
  :: knows_split = is_split
  :: knows_split = false
  :: d_step { lsn < end_lsn -> lsn++ }
  :: lsn = 0
  :: if
     :: d_step { ANSWERS(0) -> assert(replayed_lsn[0] >= lsn) }
     :: d_step { ANSWERS(1) -> assert(replayed_lsn[1] >= lsn) }
     fi;
     d_step {
#ifndef NO_MAP_CONFIRMATION
       knows_split = is_split;
#endif
       owner = (knows_split && lsn > cutover_lsn -> child : parent);
       assert(server[lsn] == 0 || server[lsn] == owner);
       server[lsn] = owner;
       owner = 0
     }
  od
}

init {
  atomic { run run_worker(0); run run_worker(1) }
}
