# A second independent test of the operator's tools

A model that had written none of the system tested recoveries, upgrades and node commands on real processes of commit 6b94d952. It found six bugs, all in `metadata recover`.

| Bug | Trigger | Repeats |
|---|---|---|
| [A lagging voter counted as a lost disk](bugs/bug-recovery-counts-lagging-voter-as-lost.md) | A log server hangs at a creation; then another log disk and etcd are lost | 3 of 3 |
| [A merged shard without layers](bugs/bug-recovery-accepts-merge-without-layers.md) | An older copy of the store, and a merge as the log's last entry | 2 of 2, and 4 random runs |
| [A successor without its inherited pages](bugs/bug-successor-lacks-merged-shard.md) | An older copy, a later merge in a branch, and one surviving log disk | 3 of 3 |
| [No warning for a short archive](bugs/bug-archive-ends-below-layers.md) | A copy lacks the end of an archive | 3 of 3 |
| [A skipped database](bugs/bug-archive-recovery-skips-resumed-database.md) | A former `NAME-lost-ID` is in use again at the next `--from-archive` | 2 of 2 |
| [A forgotten finding](bugs/bug-archive-recovery-forgets-unshared-finding.md) | A branch's finding against its parent, then `--from-archive` | 4 of 6 |

## Leads that were tried

| Lead | Test | Result |
|---|---|---|
| `node wait` after a replaced disk | 15 replacements with 250 logs, with paused controllers, etcd or a peer, and with takeovers. The next disk was erased after each return | No loss. The race within one ping was not forced |
| `--lost` of a starting server | The server was paused in its start, 3 times | Accepted once, refused twice. No loss; its logs had two members until its disk was erased |
| A late hand-over | 4 rounds with a paused controller | Not reproduced. No proxy delayed the request |
| etcd's authentication, and S3 with many findings | 6 recoveries on MinIO, with 599 or 9,981 quarantined pages, splits and a branch | No quarantined page was served |
| A finding that starts in a branch | The same test | The branch and its child kept it |
| A writer that continues on `NAME-lost-ID` | Once, without a control | A compute and a library writer both failed. A test of the core [showed it](bugs/bug-writer-commits-to-replaced-database.md) with a cut-off controller |

## Found right

| Test | Count |
|---|---|
| Random operations against a ledger of pages and sizes, with erased and rolled-back disks, older copies and mirrors of the store, interrupted splits and merges, and automatic partitions | 21 runs: 213 disasters (42 with an older copy), 467 successors, 363 branches, 349 splits, 307 merges, 967 scrubs, 170 each of `verify` and `audit`, and 802,440 pages |
| Four of these with nodes of both releases, rollbacks and activation; two also with commands and recoveries of 0.3.0 | 4 of 4 |
| Restores by time across an upgrade, a rollback and an activation under a compute, `branch --time`, and three recoveries | 24 of 24 |

Seven random runs ended early: four at the merged shard, one at a documented refusal, one at an error of the harness, and one at the known `has been retired` within the retention window, which an older copy causes too.
`--from-archive` refused about 50 databases with exit status 1, because they had no archive yet or a window of seconds.

## Not tried, and leads

- Imports other than `--initdb` and a plain backup; relations above 1 GB with `FILE_COPY`; PostgreSQL 16 to 18; `node drain` and `node remove`.
- A copy that keeps `databases/N/unfinished`; two recoveries from copies of one store; a copy from before `version activate`.
- Two leads were shown later: [a pending successor](bugs/bug-successor-stays-pending.md) and [an unnamed database](bugs/bug-recovery-omits-later-database.md).
