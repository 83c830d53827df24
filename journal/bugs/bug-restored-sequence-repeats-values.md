# A sequence that was corrupt at a start repeated values after its page was restored

Found by an independent test of [page repairs](bug-sequence-repeats-values-after-restart.md), by a model's reading, and reproduced on real processes.

## How it showed

A sequence had unlogged values, and the layer with its page was damaged beyond repair. A compute started, and logged `page_not_checked`. The object was then restored, and `nextval` returned 9 less than its last value.

## Cause

The repairs skipped a corrupt page on the assumption that no server can read it either. But a restored object, or the rebuild of a quarantined key, makes it readable.

## Fix

A compute refuses every page that its start has skipped, with an error that asks for a restart. That includes the pages of catalogs and indexes. `restore` now fails at such a page, as it would when it copies it.
Refusing the compute's start would have made one lost page stop the whole cluster.
My first version aborted the compute: the page cache assumed that every read of the store suspends, and removed the entries of a refused fetch before their reader had seen them.

An independent test, by a model, found that `restore` then also failed at the page of a dropped sequence, which it does not copy: the repairs read the files of every row version of `pg_class`.
It now fails only at a fork that exists.

## Mounts

A mount made its repairs once, when it created the overlay, and later fetched the restored page without them. Refusing the creation would take away the way to read a damaged database without writing to it.
The overlay now stores the skipped keys, and refuses them. They are in a file of their own, because a field of the description would have worked only after `version activate 8`.

Each later mount of such an overlay repeats the search. If no page is corrupt any more and no inherited fork needs a repair, it serves those pages. Repeating the search without stored keys is not enough:
while a page of `pg_class` is corrupt, `--copy` fetches the unrepaired pages of its sequences, and only the refusal of that catalog page protects them later.

## Tests

`tests/compute/test_unchecked_pages.py`.

## Cost

A page that was corrupt at a compute's start stays unreadable there until the next start. In an overlay it does until the next mount, and for good if a skipped repair was needed; a new overlay reads it.
Overlays that skipped a page before this fix have no list.
