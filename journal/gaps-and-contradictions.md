# Gaps between the brief, the manual and the product

A model that had written none of the code listed every promise of the brief and of the manual of 0.2.0. It found nine places where the manual
promises less than the brief, and eighteen where it contradicts itself. Each was decided in one of four ways: a bug that is fixed, a known issue with a
test, a correction of text about behavior that is right, or a stated limit that only a new feature would remove.

## Less than the brief

| # | Finding | Outcome |
|---|---|---|
| 1 | A call can last 30 s during a first catch-up, and P5 omitted the cutover | **Text.** P5 names the cutover. A server answers or refuses each request within 5 s. The library repeats a refusal until the caller's deadline, because [giving up earlier](bugs/bug-read-times-out-before-deadline.md) was itself a bug |
| 2 | Barriers reach shards that own no page of the relation | **Limit.** Exact routing needs durable relation sizes in the log. The barrier changes no page there |
| 3 | An FSM slot after a quarantine | **[Bug](bugs/bug-fsm-slot-of-failed-version.md)** |
| 4 | Stock WAL has no digests | **[Bug](bugs/bug-replay-errors-without-evidence.md)** |
| 5 | The log rebuilds only within the retention window | **Limit.** The brief allows an error in place of a rebuild. More needs a second copy of each object |
| 6 | No large split or 100,000 seeds on the present split protocol | **Missing measurements.** docs/scaling.md and docs/faults.md say which release each run used |
| 7 | Reads fail with 30,000 databases, and with data larger than memory | **Bugs:** [route polling](bugs/bug-route-polling-overloads-controller.md), [cache misses](bugs/bug-unbounded-cache-misses.md) |
| 8 | The manual lacked the cost of verification | **Text.** docs/integrity.md has it |
| 9 | No stateless compute | **Limit.** It needs a patch of PostgreSQL |

## Contradictions

| # | Finding | Outcome |
|---|---|---|
| 1 | "Byte for byte", with five masked fields | **Text.** The brief masks hint fields, and the README now links to them |
| 2 | A split stalled commits | **[Bug](bugs/bug-commits-stall-after-split.md)** |
| 3 | Reads "continue" in an outage of etcd, but ingest pauses at 45% of the disk | **[Bug](bugs/bug-long-etcd-outage-stops-ingest.md)** |
| 4 | Two intact log replicas do not elect after a restart | **[Known issue](bugs/bug-restarted-leader-needs-third-replica.md)** |
| 5 | Only transient errors, but damage gives `corruption` | **Text.** The fault model already said that an unrepairable object fails its reads, as P4 requires |
| 6 | "Other pages are unaffected" by `corruption` | **Text** for FSM pages and barrier files, on which other pages do depend. A **[bug](bugs/bug-merged-quarantine-ranges.md)** for merged ranges |
| 7 | "Zeros are never substituted", but an import zeroes an invalid map page | **Text.** Stock recovery does the same, so P2 requires it |
| 8 | Chunks of "any size", but a limit of 288 MiB | **Text** for the limit, which excludes a chunk's largest record. A **[known issue](bugs/bug-large-record-exceeds-memory-budget.md)** for records that are kept whole |
| 9 | Servers exceed their memory budget | Fixed for connections and [excess appends](bugs/bug-excess-appends-exceed-memory-budget.md). A **known issue** for [large records](bugs/bug-large-record-exceeds-memory-budget.md) |
| 10 | Python leaves a silent server after 2 s, or after 0.3 s | **Text.** The delay grows from the second to the first |
| 11 | `timeout` also stood for an unreachable store or shard | **[Bug](bugs/bug-read-times-out-before-deadline.md)** |
| 12 | "Every connection uses TLS" | **Text.** The same page listed the exceptions, all but the follower's metrics |
| 13 | "No option takes a secret", but `--source` does | **Text.** Every command overwrites it, and every kind of import skips key files |
| 14 | A restore "needs `--from-base-backup`" | **Text** |
| 15 | The alert for aborted splits blamed a catch-up | **Text** of the alert |
| 16 | What a recovery keeps omitted merges, `set-retention` and `release-lease` | **Text.** `test_recovery_keeps_the_last_command` shows that it keeps them |
| 17 | The table of scopes omitted two rights of `admin` | **Text** |
| 18 | "No label names a database", but the follower's do | **Text.** It holds for nodes |

## Independent check

A model that had not written these changes found the first wording of contradictions 1 and 5 incomplete, which is corrected. It disagrees on gaps 1 and 2:
in its reading, a library call that waits 30 s breaks P5, and a barrier for a shard without pages breaks P6. Neither promise was qualified in 0.2.1.
The [architecture](../docs/architecture.md#promises) now states the exception for barriers beside P6.
