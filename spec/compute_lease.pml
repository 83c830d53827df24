/*
 * The hand-over between computes (src/compute/primary_role.cc, server_record.h).
 *
 * No two servers answer queries at one time. The log is one replica, a request and its reply are
 * separate steps, and the clocks have one rate. A compute can pause at any step, while its watchdog
 * keeps the deadline.
 *
 * Each -D switch removes one rule, and the verification must then fail:
 *   NO_WAIT            a successor ignores the server record
 *   SAVE_BEFORE_WAIT   a successor replaces the record before its wait
 *   WAIT_FROM_OPEN     the wait starts with the writer's epoch, not with its first append
 *   START_AT_REPLY     a confirmation counts from its reply
 *   ANY_EXIT_REPORT    the report of another server's exit ends the wait
 *   FORGET_CONTACTS    a new leader, which has heard no writer, counts an unlimited silence
 */
#define COMPUTE_COUNT 3
#define TIMEOUT_TICKS(epoch) (epoch == 1 -> 3 : 2)
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

#ifdef ANY_EXIT_REPORT
#define HAS_EXITED(id) (exited_id != 0)
#else
#define HAS_EXITED(id) (exited_id == id)
#endif

/* The log. A server's ID is the epoch of its compute. */
byte last_epoch;
byte active_epoch;
byte recorded_id;
byte exited_id;
byte silent_ticks; /* Since the election, or the last request that has confirmed a writer. */

/* By epoch. Each count of ticks is the time that remains. */
byte request_ticks[COMPUTE_COUNT + 1];
byte lease_ticks[COMPUTE_COUNT + 1];
byte wait_ticks[COMPUTE_COUNT + 1];
bool is_running[COMPUTE_COUNT + 1];

#define IS_ANSWERING(epoch) (is_running[epoch] && lease_ticks[epoch] > 0)
#define ADVANCE(epoch) \
  DECREMENT(request_ticks[epoch]); DECREMENT(lease_ticks[epoch]); DECREMENT(wait_ticks[epoch])

active proctype run_clock() {
  do
  :: d_step {
       ADVANCE(1); ADVANCE(2); ADVANCE(3);
       silent_ticks = (silent_ticks < TIMEOUT_TICKS(1) -> silent_ticks + 1 : silent_ticks)
     }
#ifdef FORGET_CONTACTS
  :: silent_ticks = TIMEOUT_TICKS(1)
#else
  :: silent_ticks = 0
#endif
  :: assert(IS_ANSWERING(1) + IS_ANSWERING(2) + IS_ANSWERING(3) <= 1)
  od
}

active [COMPUTE_COUNT] proctype run_compute() {
  byte epoch, previous_id;
end_open:
  d_step {
    _pid == last_epoch + 1 ->
    last_epoch++; epoch = last_epoch; previous_id = recorded_id;
    wait_ticks[epoch] = TIMEOUT_TICKS(previous_id)
  }
end_append:
  d_step {
    epoch == last_epoch ->
    active_epoch = epoch;
#ifndef WAIT_FROM_OPEN
    wait_ticks[epoch] = (silent_ticks < TIMEOUT_TICKS(previous_id) ->
                         TIMEOUT_TICKS(previous_id) - silent_ticks : 0);
#endif
#ifdef SAVE_BEFORE_WAIT
    recorded_id = epoch;
#endif
  }
#ifndef NO_WAIT
  previous_id == 0 || wait_ticks[epoch] == 0 || HAS_EXITED(previous_id);
#endif
end_save:
  d_step { epoch == last_epoch -> recorded_id = epoch; previous_id = 0 }
  is_running[epoch] = true;
  do
  :: d_step { epoch == active_epoch -> request_ticks[epoch] = TIMEOUT_TICKS(epoch); silent_ticks = 0 }
#ifdef START_AT_REPLY
     d_step { lease_ticks[epoch] = TIMEOUT_TICKS(epoch); request_ticks[epoch] = 0 }
#else
     d_step { lease_ticks[epoch] = request_ticks[epoch]; request_ticks[epoch] = 0 }
#endif
  :: is_running[epoch] = false; break
  od;
  if
  :: d_step { epoch == last_epoch -> recorded_id = 0 }
  :: exited_id = epoch
  fi
}
