# A cut-off or paused compute answered from the state before its successor

A documented limit of [the fencing](../compute-fencing.md), which the history test of computes measured: 6.8 s with a timeout of 8 s. Fixed.

## How it showed

A compute is paused, or loses its network. A successor commits after 1 s. The old server answers its own clients without those
commits for up to `--store-timeout` + 0.5 s. For 250 ms after a failover of the log, the successor also missed a reachable predecessor.

## Cause

The successor took 1 s of silence, or a closed connection, for the end of its predecessor. It knew both only from the leader's memory.

## Fix

Before a compute starts PostgreSQL, it saves a *server record* in the log's state, with its timeout. A successor replaces that record,
and starts its own server, only after one of these proofs:

| Proof | Covers |
|---|---|
| The record is gone | A clean stop, after which the compute removes it |
| The leader has the predecessor's report that its server has exited | A reachable predecessor. It is fenced, so it cannot change the log |
| An abstract socket, which the compute, its watchdog and every PostgreSQL process keep open, is free in the same boot and network namespace | A kill, or a crash of PostgreSQL, followed by a start on the same machine |
| 9/8 of the recorded timeout and the 0.5 s of the termination have elapsed since the successor's first append | Everything else |

| Option | Why not |
|---|---|
| A closed connection as the proof of a kill | A proxy, a firewall and the client's own timeout close connections too, while the server runs |
| Wait for the successor's own timeout | The predecessor's can be longer |
| Count from the last announcement that the leader has heard | Not built. It would spare the wait when a machine has failed long ago, but needs the times of appends and of earlier leaders too |
| A short lease, apart from `--store-timeout` | Every failover of the log would end PostgreSQL |

My first model passed although a successor replaced the record before its wait, because all computes had one timeout. A third compute
then waits for the second one's timeout, which can be shorter than the first one's.

## Tests

`tests/compute/test_stale_server.py`, and `spec/compute_lease.pml`.

## Cost

[Standbys](../compute-failover.md) have since shortened these waits. After the loss of a machine, a reboot, a partition, a pause, or a kill with a start in another network namespace, the successor serves after 23.1 s
with the default timeout, where it took at most 1 s. That wait starts with the successor, however long ago the predecessor has failed. A lower
`--store-timeout` shortens it. A reachable predecessor on another machine causes the same wait until version 8 is active, or if the leader changes just after its report.
Each start and each clean stop commit one more entry.

## What remains

- A compute of release 0.3.0 saves no record, so its successor waits as that release did. `tests/compute/test_released_predecessor.py` removes the record of a present compute, and is expected to fail.
- If the watchdog is frozen together with PostgreSQL, as in a paused or suspended virtual machine, a query can be answered between the
  thaw and the termination. Unmodified PostgreSQL answers from its buffers without a call that could be refused.
  `test_resumed_machine_answers_no_query_from_before_its_successor` in `tests/compute/test_paused_predecessors.py` pauses the compute and its watchdog, and is expected to fail.
  A second reader, a model, agreed. A kernel timer that kills the watchdog could pass that test, but a hypervisor can stop the guest's clocks too. Only a proxy that asks the log before each query would be safe.
- Two machines that were cloned from one memory image have one boot ID, so the socket proves nothing between them.
- For 250 ms after a failover, the leader can miss a running writer that is not a compute, which a compute then fences without `--replace-writer`.
  That writer gets `fenced`, and loses no acknowledged append. A follower is protected by the check that the log ends with its source's shutdown checkpoint.

## A delay

An independent test of this fix, by a model, started two computes within 0.2 s beside a running one. The winner waited 23 s for a server that had exited. By the code, the loser reports
an ID that no record has, which replaces the real report in the leader's single entry (`src/log/writer_connections.h`). Fixed: a compute whose record the log has refused reports no exit.
`test_report_of_a_fenced_successor_keeps_that_of_the_predecessor` orders these steps with pauses. A loser that is fenced during its wait reports nothing, so it must
find the exit before the fencing.
