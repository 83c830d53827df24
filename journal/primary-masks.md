# Every difference between a primary and redo

## Problem

Release 0.1.0 quarantined valid WAL in three ways, and a database with a quarantined page cannot be restored. Its masks
for images taken on a primary were those of PostgreSQL's `wal_consistency_checking`, on the assumption that PostgreSQL's
tests had made them complete. They are not: stock recovery of 15.18 rejects some of its own primary's GiST images. The
random SQL test had missed all three, because it never changed a setting, rarely froze a row with a combo command ID,
and ended before the rate-limited verifier had seen most images.

## Method

For each resource manager I compared the critical sections that write its records in 15.19 with our redo, which tests hold
equal to stock recovery. I added every call of `MarkBufferDirtyHint`, and the commits to those directories since 15.0.
"Run" means that SQL reproduces the false alarm in `tests/oracle/test_false_alarms.py`. The other new rows come from the
source alone, and have unit tests on constructed pages.

| Page | What differs | Why | New |
|---|---|---|---|
| Any | `pd_lsn`, `pd_checksum`, free range | Set after the image is taken, at write time, or never | |
| Any but sequence and generic | `pd_prune_xid`, the three `pd_flags` | Hints; the primary sets all-visible before its record | |
| Heap | `t_cid`, padding, speculative token | Not logged | |
| Heap, not frozen | Visibility bits of `t_infomask` | Hints | |
| Heap, frozen | The two `xmax` hints | Hints | |
| Heap, frozen | `HEAP_COMBOCID` | Redo of `LOCK` resets the command ID; `heap_lock_tuple` does not. Freezing keeps the flag | Run |
| Heap, frozen | `HEAP_MOVED_IN`, `HEAP_MOVED_OFF` | Redo of `LOCK` and `LOCK_UPDATED` clears them, the primary does not. Only rows from before 9.0 | Yes |
| Heap | Offsets of tuples | `heap_force_kill` of `pg_surgery` frees no storage. The next insertion is logged as initializing the page, which the primary does not do | Run |
| B-tree | State of leaf items, `BTP_HAS_GARBAGE`, `BTP_SPLIT_END`, cycle ID | Hints, or not logged | |
| B-tree, half-dead | Left link | `_bt_unlink_halfdead_page` logs a link that it read before it released and retook the leaf's lock | Yes |
| B-tree metapage | `btm_last_cleanup_num_heap_tuples`, `pd_lower` | Redo rebuilds the page; a root split on the primary keeps what a release before `pg_upgrade` stored | Yes |
| Hash | State of items, the dead-tuples flag, content of unused pages | Hints | |
| GiST | State of leaf items, the garbage flag | Hints | |
| GiST | NSN, `F_FOLLOW_RIGHT` | The primary changes the child after the image is taken | |
| GiST | `F_TUPLES_DELETED` | Before 15.20, `VACUUM` and redo set it and `gistprunepage` does not. Our redo never does | Run |
| GIN | Content of deleted pages | Redo initializes a deleted list page; the primary sets one flag | |
| BRIN | The evacuation flag | Hint | |
| SP-GiST, sequence, generic | Nothing more | The SP-GiST metapage changes without WAL, but only applied images refer to it. A sequence is in its logged state when the image is taken | |

These images are no evidence:

- **VM and FSM pages.** VM clears have no block reference, and the primary changes the FSM without WAL.
- **The bucket page of hash `DELETE`.** The primary registers it without a lock, so the image can be torn. The router
  makes no piece for a reference that changes nothing.

One difference stays an alarm, also from the source alone. `CREATE DATABASE ... STRATEGY WAL_LOG` logs every page as a
standard one, so a BRIN range map page loses its entries in any recovery. With `wal_consistency_checking` the page's next
image shows that, and stock recovery stops too.

## `pd_lsn`

`Heap2/VISIBLE` sets the heap page's `pd_lsn` only with checksums or `wal_log_hints`, and a server that replays the record
uses its own setting. After a promotion, or a crash with a changed setting, the primary's `pd_lsn` can thus be one that
the log never assigned.

| Option | Outcome |
|---|---|
| Ignore `pd_lsn` of every all-visible page | Would lose the detection of a missed first change after `VACUUM` |
| Ignore `pd_lsn` for good once the setting changes | Would lose that evidence for the whole database, and stored pieces lack the flag |
| Remember the LSN of the page's last `VISIBLE` record, and accept up to it | Chosen |

The last is stricter than 0.1.0, which ignored all-visible pages without hint logging. A stored image has one flag instead
of the LSN; without the flag, the image's own LSN is the bound. That needed no new format version.

Redo had also followed `PARAMETER_CHANGE`, which no stock recovery does, so that its `pd_lsn` matched neither setting of a
recovering server. It now keeps the base backup's setting.

## A wrong guess

My first rule for `pg_surgery` compacted both pages whenever the image had unreferenced storage. Three tests of the
verifier failed, because their pages have content outside any tuple. The rule now applies only if `pd_upper` differs too.

## Entries that 0.1.0 has stored

Dropping them when the manifest is read would serve the pages that really are wrong. Each new primary instead checks the
entries whose evidence was an image again, with all evidence of all their pieces. That also covers any later mask.

## More than 4,096 failed keys

0.1.0 only reported further keys, and served them. Failing the whole shard would be simplest, but would make 4,097 wrong
pages as bad as losing all. Further keys now become ranges without a cause, and the closest ranges merge beyond 4,096.
A range never spans forks or includes a size, because those keys may never get the image that ends a quarantine.

## The FSM leaf of a quarantined page

A slot's value comes from the last record that updates it, and an image rarely does. The leaf, the FSM's size and so every
restore kept failing after the heap page was readable again. The options were weighed by reasoning.

| Option | Outcome |
|---|---|
| Use the free space of the image that ended the quarantine | Differs from stock recovery even after a false alarm, and from leaves that were imaged before the failure was found. A truncation has no image |
| Write 0, or omit the update | The same differences |
| Refuse only at LSNs inside the quarantine | A truncation reads the leaf just below its own LSN, and retention images it at any LSN, so a refusal there is permanent too |
| **Once the page is readable again, use what redo computes without evidence** | Chosen. It is exact unless the error changed the page's free space, and is the same before and after the failure is found |

A sealed shard never sees the next image, and retention cannot wait for it, so both count as the end.

## A failure that a read finds

A read sees the next record's evidence only while that is in memory. It used to leave the quarantine to the verifier, and a
flush in between let the page be served. Quarantining the page's whole history at once would lose the verifier's narrower
range. The read now quarantines the one version that it knows to be wrong, and the verifier extends the entry downwards.

The first version of that FSM rule also ended the refusal for pages with lost pieces, and counted those as no update. That served wrong FSM pages, which
`CorruptionTest.DamageBeyondTheRetainedLogGivesErrorsAndNoWrongPage` found. A lost piece, or one that cannot be redone, now keeps the leaf refused.
