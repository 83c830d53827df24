/*
 * The merge of two shards (src/controller/resharding/merge_coordinator.cc,
 * src/storage/compaction/merged_shard_builder.cc, src/recovery).
 *
 * Each log entry adds one to the LSN and has a piece for both ranges. The content of a range is a
 * set of bits: bit N is the piece of LSN N. Bit 0 is a page that the left parent has dropped, and
 * that a layer of the right parent from before their split still holds. Two controllers act at once
 * and start over at any time. The merged shard crashes, and etcd is recovered from the backup.
 *
 * Each -D switch removes one rule, and the verification must then fail:
 *   WIDEN_LAYERS           a parent's layers are read outside its range
 *   START_AT_LATER         the merged shard starts at the later of the parents' positions
 *   NO_LSN_LIMIT           pieces beyond the start position are kept
 *   RELEASE_DURING_BUILD   the log is released before the merged shard has a pointer
 *   COMMIT_BEFORE_BACKUP   the commit does not wait for a backup of the merged shard's pointer
 *   NO_FINAL_DECISION      the log accepts a second decision
 *   SEAL_LEFT_ONLY         the right parent answers above the cutover LSN
 *   SERVE_WHILE_STAGED     the merged shard answers before the commit
 */
#define MAX_LSN 2
#define MERGED 2
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define PIECES_UP_TO(lsn) ((1 << ((lsn) + 1)) - 2)

mtype = { unstaged, staged, committed, aborted };

typedef Store {
  bool exists;
  byte lsn;
  byte content[2]
}

byte end_lsn;
byte released_lsn;
mtype merge_state = unstaged;
byte cutover_lsn;

/* etcd. */
bool is_recorded;
byte parent_lsn[2];
Store pointer;

/* The backup, which is stored before each release of the log. */
byte saved_parent_lsn[2];
Store saved_pointer;
byte generation;

Store replica;

/* For the properties only: the shard, plus one, that has served each LSN and range. */
byte server[2 * (MAX_LSN + 1)];

inline copy_store(target, source) {
  target.exists = source.exists;
  target.lsn = source.lsn;
  target.content[0] = source.content[0];
  target.content[1] = source.content[1]
}

inline clear_store(store) {
  store.exists = false;
  store.lsn = 0;
  store.content[0] = 0;
  store.content[1] = 0
}

inline save_backup() {
  saved_parent_lsn[0] = parent_lsn[0];
  saved_parent_lsn[1] = parent_lsn[1];
  copy_store(saved_pointer, pointer)
}

inline decide(decided_state) {
  if
#ifdef NO_FINAL_DECISION
  :: merge_state != unstaged && merge_state != decided_state ->
#else
  :: merge_state == staged ->
#endif
     merge_state = decided_state;
     cutover_lsn = end_lsn
  :: else
  fi
}

inline build_store(store) {
  store.exists = true;
  store.lsn = MIN(parent_lsn[0], parent_lsn[1]);
  store.content[0] = PIECES_UP_TO(parent_lsn[0]);
  store.content[1] = PIECES_UP_TO(parent_lsn[1]);
#ifdef START_AT_LATER
  store.lsn = parent_lsn[0] + parent_lsn[1] - store.lsn;
#endif
#ifndef NO_LSN_LIMIT
  store.content[0] = store.content[0] & PIECES_UP_TO(store.lsn);
  store.content[1] = store.content[1] & PIECES_UP_TO(store.lsn);
#endif
#ifdef WIDEN_LAYERS
  store.content[0] = store.content[0] | 1;
#endif
}

/* A controller from before a recovery can still reach the log, but not etcd. */
active [2] proctype run_controller() {
  Store built;
  bool may_commit;
end:
  do
  :: d_step { generation == 0 && merge_state == unstaged -> is_recorded = true }
  :: d_step { is_recorded && merge_state == unstaged -> merge_state = staged }
  :: d_step { generation == 0 && is_recorded && merge_state != unstaged && !pointer.exists ->
              build_store(built) }
  :: d_step { generation == 0 && is_recorded && built.exists && !pointer.exists ->
              copy_store(pointer, built); clear_store(built) }
  :: d_step { generation == 0 && is_recorded && pointer.exists ->
#ifndef COMMIT_BEFORE_BACKUP
              save_backup();
#endif
              may_commit = true }
  :: d_step { may_commit -> decide(committed) }
  :: d_step { decide(aborted) }
  :: d_step { merge_state == committed -> is_recorded = false }
  :: d_step { merge_state == aborted -> is_recorded = false; clear_store(pointer) }
  od
}

#ifdef RELEASE_DURING_BUILD
#define IS_BUILDING false
#else
#define IS_BUILDING (is_recorded && !pointer.exists)
#endif

active proctype run_environment() {
end:
  do
  :: d_step { end_lsn < MAX_LSN -> end_lsn++ }
  :: parent_lsn[0] = (merge_state == committed -> cutover_lsn : end_lsn)
  :: parent_lsn[1] = (merge_state == committed -> cutover_lsn : end_lsn)
  :: d_step { !IS_BUILDING ->
              save_backup();
              released_lsn = MIN(parent_lsn[0], parent_lsn[1]);
              released_lsn = (pointer.exists -> MIN(released_lsn, pointer.lsn) : released_lsn) }
  /* A merged shard that the backup lacks starts empty, and its merge is cancelled. */
  :: d_step { generation == 0 ->
              generation = 1;
              parent_lsn[0] = saved_parent_lsn[0];
              parent_lsn[1] = saved_parent_lsn[1];
              copy_store(pointer, saved_pointer);
              pointer.exists = (merge_state == staged || merge_state == committed);
              is_recorded = (merge_state == staged) }
  /* The merged shard can always follow the log from its pointer. */
  :: d_step { merge_state == committed -> assert(pointer.exists && released_lsn <= pointer.lsn) }
  od
}

/* split.pml shows that a shard answers only when it knows the map up to the LSN. */
#define IS_ABOVE_CUTOVER(at_lsn) (merge_state == committed && (at_lsn) > cutover_lsn)
#ifdef SEAL_LEFT_ONLY
#define PARENT_OWNS(range, at_lsn) ((range) == 1 || !IS_ABOVE_CUTOVER(at_lsn))
#else
#define PARENT_OWNS(range, at_lsn) (!IS_ABOVE_CUTOVER(at_lsn))
#endif
#ifdef SERVE_WHILE_STAGED
#define MERGED_OWNS(at_lsn) (merge_state == staged || IS_ABOVE_CUTOVER(at_lsn))
#else
#define MERGED_OWNS(at_lsn) IS_ABOVE_CUTOVER(at_lsn)
#endif

inline record_server(shard, range, at_lsn) {
  assert(server[2 * at_lsn + range] == 0 || server[2 * at_lsn + range] == shard + 1);
  server[2 * at_lsn + range] = shard + 1
}

inline serve_reads(range, at_lsn) {
  if
  :: PARENT_OWNS(range, at_lsn) -> record_server(range, range, at_lsn)
  :: else
  fi;
  if
  :: replica.lsn >= at_lsn && MERGED_OWNS(at_lsn) ->
     record_server(MERGED, range, at_lsn);
     assert(replica.content[range] == PIECES_UP_TO(replica.lsn))
  :: else
  fi
}

active proctype run_shards() {
end:
  do
  :: d_step { copy_store(replica, pointer) }
  :: d_step { replica.exists && replica.lsn < end_lsn && replica.lsn >= released_lsn ->
              replica.lsn++;
              assert(((replica.content[0] | replica.content[1]) >> replica.lsn) == 0);
              replica.content[0] = replica.content[0] | (1 << replica.lsn);
              replica.content[1] = replica.content[1] | (1 << replica.lsn) }
  :: d_step { pointer.exists && replica.lsn > pointer.lsn -> copy_store(pointer, replica) }
  :: d_step { end_lsn >= 1 -> serve_reads(0, 1); serve_reads(1, 1) }
  :: d_step { end_lsn >= 2 -> serve_reads(0, 2); serve_reads(1, 2) }
  od
}
