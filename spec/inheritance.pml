/*
 * The data of a split in place (src/storage/version, src/storage/publication, src/shard,
 * src/controller). split.pml has the decision and the ownership of keys.
 *
 * Shard 0 splits, and its child, shard 1, splits again; shard 2 is the grandchild. Siblings do not
 * interact, so each generation has one shard. A replica holds each log entry in memory or in an
 * object, and a pointer names one object for each entry up to its position. Replicas crash at any
 * time. The collector, the release of the log and the controller run concurrently with them.
 *
 * Each -D switch removes one rule, and the verification must then fail:
 *   NO_POINTER_COMPARISON   a child gets a copy of a pointer that its parent has replaced
 *   NO_SHARED_MEMORY        a child inherits its parent's position without the in-memory layers
 *   NO_ADOPTION             a child publishes before it has adopted the manifest of its own pointer
 *   NO_REWRITE              a child publishes an inherited object that its own pointer lacks
 *   RELEASE_BY_PARENT       the log is released up to the parent's pointer alone
 */
#define SHARD_COUNT 3
#define ENTRY_COUNT 2
#define OPEN_END 255

/* Where an entry is held. A shard writes one object by a flush, and another by a compaction. */
#define ABSENT 0
#define MEMORY 1
#define FLUSHED(shard) (2 + 2 * (shard))
#define COMPACTED(shard) (3 + 2 * (shard))
#define BIT(object) (1 << (object))
#define AT(shard, entry) ((shard) * ENTRY_COUNT + (entry))

byte log_end;
byte released_count;
/* For each entry, the set of objects that exist, and of those that a publication can still name. */
byte stored_objects[ENTRY_COUNT];
byte pending_objects[ENTRY_COUNT];

/* etcd. */
byte placed_count = 1;
byte pointer_position[SHARD_COUNT];
byte pointer_object[SHARD_COUNT * ENTRY_COUNT];

/* The controller's copy of the last shard's pointer. */
bool has_copy;
bool is_copy_current;
byte copy_position;
byte copy_object[ENTRY_COUNT];

byte end_position[SHARD_COUNT] = OPEN_END;
byte position[SHARD_COUNT];
byte holder[SHARD_COUNT * ENTRY_COUNT];
bool awaits_parent[SHARD_COUNT];
bool has_inherited_layers[SHARD_COUNT];

hidden byte entry;
hidden byte other;
hidden byte is_flushed[ENTRY_COUNT];
hidden byte kept_objects;

#define IS_OWN(shard, object) ((object) == FLUSHED(shard) || (object) == COMPACTED(shard))
#define EXISTS(entry, object) ((stored_objects[entry] & BIT(object)) != 0)
#define IS_READABLE(shard, entry) \
  (holder[AT(shard, entry)] == MEMORY || EXISTS(entry, holder[AT(shard, entry)]))
/* Unpublished, and in memory or in an ancestor's object. */
#define NEEDS_FLUSH(shard, entry) \
  ((entry) >= pointer_position[shard] && holder[AT(shard, entry)] != ABSENT && \
   !IS_OWN(shard, holder[AT(shard, entry)]))

#ifdef NO_ADOPTION
#define IS_WRITER(shard) (!awaits_parent[shard])
#else
#define IS_WRITER(shard) (!awaits_parent[shard] && !has_inherited_layers[shard])
#endif
#ifdef NO_REWRITE
#define IS_FLUSHED(shard, entry) (holder[AT(shard, entry)] != MEMORY)
#else
#define IS_FLUSHED(shard, entry) (!NEEDS_FLUSH(shard, entry))
#endif

/* A new replica of any placed shard can restore every entry. */
inline check_pointers() {
  for (other : 0 .. placed_count - 1) {
    assert(pointer_position[other] >= released_count);
    for (entry : 0 .. ENTRY_COUNT - 1) {
      assert(entry >= pointer_position[other] || EXISTS(entry, pointer_object[AT(other, entry)]))
    }
  }
  skip /* A d_step cannot end with a loop. */
}

/* Also a rewind, which follows the loss of an inherited object. */
inline restart(shard) {
  position[shard] = pointer_position[shard];
  for (entry : 0 .. ENTRY_COUNT - 1) {
    holder[AT(shard, entry)] = pointer_object[AT(shard, entry)];
    pending_objects[entry] = pending_objects[entry] & ~(BIT(FLUSHED(shard)) | BIT(COMPACTED(shard)))
  }
  has_inherited_layers[shard] = false;
  awaits_parent[shard] = shard > 0
}

inline write_object(shard, index, object) {
  holder[AT(shard, index)] = object;
  stored_objects[index] = stored_objects[index] | BIT(object);
  pending_objects[index] = pending_objects[index] | BIT(object)
}

inline publish(shard) {
  pointer_position[shard] = 0;
  for (entry : 0 .. ENTRY_COUNT - 1) {
    if
    :: pointer_position[shard] == entry && entry < position[shard] && is_flushed[entry] ->
       pointer_position[shard]++;
       pointer_object[AT(shard, entry)] = holder[AT(shard, entry)];
       pending_objects[entry] =
           pending_objects[entry] & ~(BIT(FLUSHED(shard)) | BIT(COMPACTED(shard)))
    :: else
    fi
  }
  is_copy_current = is_copy_current && shard != placed_count - 1;
  check_pointers()
}

#define CAN_FLUSH(index) (IS_WRITER(shard) && NEEDS_FLUSH(shard, index) && IS_READABLE(shard, index))

proctype run_replica(byte shard) {
end:
  do
  :: d_step { restart(shard) }
  :: d_step { !awaits_parent[shard] && position[shard] < log_end &&
              position[shard] < end_position[shard] ->
              holder[AT(shard, position[shard])] = MEMORY; position[shard]++ }
  /* The parent's replica is closed, behind, or on another worker. */
  :: d_step { awaits_parent[shard] -> awaits_parent[shard] = false }
  :: d_step {
       awaits_parent[shard] && position[shard - 1] >= end_position[shard - 1] &&
       position[shard - 1] >= position[shard] ->
       position[shard] = position[shard - 1];
       for (entry : 0 .. ENTRY_COUNT - 1) {
         holder[AT(shard, entry)] = holder[AT(shard - 1, entry)];
#ifdef NO_SHARED_MEMORY
         if
         :: holder[AT(shard, entry)] == MEMORY -> holder[AT(shard, entry)] = ABSENT
         :: else
         fi
#endif
       }
       awaits_parent[shard] = false;
       has_inherited_layers[shard] = true
     }
  /* The own manifest replaces the inherited layers that it covers. */
  :: d_step {
       has_inherited_layers[shard] ->
       for (entry : 0 .. pointer_position[shard] - 1) {
         holder[AT(shard, entry)] = pointer_object[AT(shard, entry)]
       }
       has_inherited_layers[shard] = false
     }
  :: d_step { CAN_FLUSH(0) -> write_object(shard, 0, FLUSHED(shard)) }
  :: d_step { CAN_FLUSH(1) -> write_object(shard, 1, FLUSHED(shard)) }
  :: d_step { IS_WRITER(shard) && pointer_position[shard] > 0 && IS_READABLE(shard, 0) &&
              !EXISTS(0, COMPACTED(shard)) -> write_object(shard, 0, COMPACTED(shard)) }
  :: d_step {
       IS_WRITER(shard) ->
       for (entry : 0 .. ENTRY_COUNT - 1) { is_flushed[entry] = IS_FLUSHED(shard, entry) }
       publish(shard)
     }
  od
}

active proctype run_controller() {
  run run_replica(0);
end:
  do
  :: d_step { log_end < ENTRY_COUNT -> log_end++ }
  /* A shard can split once its own split is committed. */
  :: d_step {
       placed_count < SHARD_COUNT &&
       (placed_count == 1 || end_position[placed_count - 2] != OPEN_END) ->
       copy_position = pointer_position[placed_count - 1];
       for (entry : 0 .. ENTRY_COUNT - 1) {
         copy_object[entry] = pointer_object[AT(placed_count - 1, entry)]
       }
       has_copy = true;
       is_copy_current = true
     }
  :: atomic {
#ifdef NO_POINTER_COMPARISON
       has_copy ->
#else
       has_copy && is_copy_current ->
#endif
       d_step {
         pointer_position[placed_count] = copy_position;
         for (entry : 0 .. ENTRY_COUNT - 1) {
           pointer_object[AT(placed_count, entry)] = copy_object[entry];
           copy_object[entry] = ABSENT
         }
         copy_position = 0;
         has_copy = false;
         is_copy_current = false;
         restart(placed_count);
         placed_count++;
         check_pointers()
       }
       run run_replica(placed_count - 1)
     }
  :: d_step { placed_count > 1 && end_position[placed_count - 2] == OPEN_END ->
              end_position[placed_count - 2] = log_end }
  /* The collector. */
  :: d_step {
       for (entry : 0 .. ENTRY_COUNT - 1) {
         kept_objects = pending_objects[entry];
         for (other : 0 .. placed_count - 1) {
           kept_objects = kept_objects | BIT(pointer_object[AT(other, entry)])
         }
         stored_objects[entry] = stored_objects[entry] & kept_objects
       }
       check_pointers()
     }
  :: d_step {
       released_count = pointer_position[0];
#ifndef RELEASE_BY_PARENT
       for (other : 1 .. placed_count - 1) {
         released_count =
             (pointer_position[other] < released_count -> pointer_position[other] : released_count)
       }
#endif
       check_pointers()
     }
  od
}
