# An independent test of the core of 0.3.0

A model that had written none of the system tested real processes of release 0.3.0. It found no lost record and no wrong answer, and three bugs:
[uncommitted entries](bugs/bug-uncommitted-entries-exceed-memory-budget.md) and [catch-up](bugs/bug-catch-up-exceeds-memory-budget.md) exceed a log server's
memory budget, and [a late upload survives a deletion](bugs/bug-late-upload-survives-deletion.md).

## Found right

| Check | Count |
|---|---|
| [The independent promise check](../tools/promise_check/README.md), with new faults: changed addresses, names and worker counts, copied and damaged disks, one shared disk, descriptor limits, dense barriers and long chains. Its checkers reported 20 of 20 and 12 of 12 planted violations | 20 runs, 538 faults, 5,204,339 answers, 687 splits, 721 merges, 400 migrations |
| Of these, etcd with expiring tokens and changed passwords, roles and permissions | 2 runs, 55 faults |
| FSM and VM pages and sizes of diverging branches under dense truncations and copies, against an undisturbed database that `verify` checks | 8 runs, 570,137 answers. In 2 runs an error of the harness ended the splits and merges early |
| Records with valid CRCs and extreme fields | 3,345 accepted records; no exit |

## Not tried, and leads

- No server ran under a memory cap. The two memory bugs compare `VmHWM` with 1.2 times the budget; no kill by the kernel was observed.
- Two reads of an FSM fork with block numbers up to 2^32 took over 3 s on a loaded machine. Probably `resolve_fork_size` in `src/shard/fsm_replay.cc` reads every absent leaf.
- Does `metadata recover` accept the objects of a late upload? Can a paused controller likewise write the backup of a deleted database after its removal?
- A merge of shards reads all layers of both at once, and `list_forks` builds its whole result. Neither was measured against the budget.
- Not tried: JWT tokens and errors of wall clocks.
