# Independent test of summary layers and read-ahead

A model that had written none of the code ran this test on real processes. It covers [summary layers](summary-layers.md), [packed index leaves](packed-index-leaves.md),
reads by sector, and the [read-ahead](transfers.md). Without a planted replay defect, no page was wrong or stale.

## What held

| Runs | Load and faults | Check |
|---|---|---|
| 16 of 35 to 110 s, with 6 GB of generated WAL | Images, long chains of deltas, heap inserts, truncations, drops, re-creations and chains of database copies. Splits, merges, migrations, partitions, branches at old LSNs, retention, leases, kills, pauses and empty disks. Flipped bits, truncation and deletion of summaries, their cached copies and layers. `metadata recover`, also from the archive, and the deletion of a parent | 2.2 million page reads, and the sizes, against a model at random old and recent LSNs; `verify` for FSM pages; `scrub` |
| 7 seeds of the random SQL workload on PostgreSQL 15 | Splits, merges, kills, a branch, retention up to a lease, empty disks, and the deletion of 60% of the summaries | `export` against stock recovery at three LSNs, FSM and VM included; `verify`; `scrub` |
| 2 of 60 s against the S3 model, with disk caches of 64 and 1,024 MiB | Four sequential readers of 110 MB at five LSNs. Kills, empty disks, damaged cache files, and a store that fails or does not answer for 2 s | 1.2 million page reads, none failed; `verify`; the last process stayed within 0.81 of its 128 MiB |

- Three of the 16 runs went from release 0.4.0 to this code, back, and forward again under load, and then activated version 9. No summary object existed before the activation,
  and 0.4.0 read everything after the rollback. The two with `force.storage.summaries` had 37 and 40 summaries afterwards.
- Fourteen runs used that hook, and had up to 148 summaries. Two used the shipped program with 128 MiB: one had 5 summaries, and the other ended before its first was stored.
- A summary does not hide a failed verification. `test_quarantine_of_summaries.py` checks that for evidence after the summary, and for unchecked evidence below it against the source of a copied page.

## What failed

[A page stays quarantined although only a summary had its wrong image](bugs/bug-quarantine-outlasts-wrong-summary.md). That needs a bug in replay first.
The same entry shows that wrong images now outlast the fix of such a bug for nearly every page, and not only for those with 256 deltas.

## Other observations

- With the cache of 64 MiB, the server fetched at least 6.2 GB for 2.4 GB of pages read, merges included. Release 0.4.0 was not measured, so the share of the read-ahead is unknown.
- In one run with that cache size, compactions and retention failed for 0.1 s with `fetch_count=64 ranges are being fetched`.
- After `metadata recover --from-archive`, a `scrub` of all databases failed in both runs, because a `NAME-lost-ID` had not ingested its log. The manual's procedure scrubs each successor by name.

## The changed tests

| Change | As strict? |
|---|---|
| `test_newest_cache.py` by `test_summary_layers.py` | No. It damaged, swapped and replaced files, while the new test only deletes objects. The storage model damages summaries, and the runs above did so on real processes. The test of a reverted cluster concerned the cache's markers, and has no successor |
| `WarmReplicaCachesStripesThatItsPrimaryReadsOnce` | Its mechanism is gone. `SecondaryFetchesOnlyLiveLayers` covers the prefetch |
| The storage model and the simulator | They lose the comparison of each cached answer with the layers, and still compare every answer with their model. They gain summaries, more barriers and a planted defect |
| The tests of the merge policy and of `MissQueue` | Yes. Only the cases with the cache are gone |
| `ConcurrentColdReadsFetchEachChunkOnce` | Stricter: each byte once, instead of four times |

## Not tried

Default flush sizes and data above 1 GB; a confirmed merge of covered layers, which needs over 256 layers in one shard; layers that are lost for good below a summary; a running compute;
PostgreSQL 16 to 18; real PostgreSQL WAL across the upgrade; MinIO or Amazon S3; devices with sectors of another size; sanitizers. Kills were at random times, and none was placed inside a summary's merge by a hook.
