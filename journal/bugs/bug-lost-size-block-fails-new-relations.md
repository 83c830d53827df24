# Partly fixed: a lost block of sizes also fails relations that are created later

## How it showed

A second independent test of the core, by a model, found it in 0.2.0. A block of size keys was lost after the log had released its
range. An hour later, the sizes of 8 of 60 new tables failed with `corruption`, and `restore` could not list the forks even after
`VACUUM FULL`. No answer was wrong.

## Cause

A lost range is an interval of hashed keys, and ends for a key at its next base. The creation of a fork is no base, because
recovery also accepts it for a fork that exists. Nothing records which keys the block had, so nothing can show that all of them
have been dropped, and the entry is never removed. It also keeps merges refused and later database copies from being materialized.

## Options

| Option | Objection |
|---|---|
| Treat a creation as a base | A lost size could then be served too small |
| The same only above the consistency point, as the router does for barriers | Right for PostgreSQL's WAL, but not for a writer that repeats a creation. The new relation's other forks have no creation, and still fail, as does the list of forks |
| **Keep the Bloom filter of the block's index leaf in the lost range** | Chosen. Serves nearly all new relations, but not after the loss of the leaf or the file. The list of forks still fails |
| Store all size keys twice | Prevents most cases, and ends none that exists |
| A command with which the operator accepts the loss | The only one that ends the entry. It must be a decision, because the result lacks relations |

## Fix

Until the quarantine, a read skips the damaged block if the leaf's filter lacks its key. The lost range now has a copy of that filter,
so the quarantine refuses no key that was served before it. This holds for pages and for forks without a creation too.
It extends manifest version 4 by up to 6 KiB for each of a shard's first 64 lost ranges.

## What remains

The filter's false positives fail: at 12 bits an item, under 1% of the keys in the range by calculation. A lost leaf or file leaves no filter,
and neither does an entry of an earlier release. Restores and merges still fail, since nothing tells which forks are missing.

## Tests

`test_lost_size_block_fails_no_later_relation` passes for a lost block, and is expected to fail for a lost file.
