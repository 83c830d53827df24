# Unlogged relations across a clean stop

## Problem

Stock PostgreSQL empties unlogged tables only after a crash. A compute emptied them at every start: 0 of 1,000 rows after a clean restart, found by a review by a model. A move-in emptied them too.
The manual called that a limit, but a planned restart or a move is what an operator does not expect to lose rows.

## Where the pages go

| Option | Objection |
|---|---|
| Refuse to create unlogged relations | Applications and `pg_restore` use them |
| The log's compute files | They hold 1 MiB, and a branch, a restore and the archive lack them |
| Opaque WAL records that the next start reads | The start would read up to the whole quota, and each stop would repeat it. The log would have to retain them |
| A new state relation | A new record type in every router, so it would need version 9, and its own drops and copies |
| Images in the relation's own forks (chosen) | Redo replaces `pd_lsn`, and the store keeps outdated pages after a crash |

The chosen records are stock ones, so every shard, replica and standby of version 8 replays them. Drops and copies of databases already cover those forks. The next start reads nothing in advance, and the next stop appends only what has changed.
For a table of 1,000 pages, the first stop appends 1,004 pages, a stop without changes 0, and one after the deletion of a row 5: the maps are written whole, because no record sets their size.
A database without unlogged relations appends nothing.

## Whether they are valid

The stop ends with a second shutdown checkpoint, whose padding has a checksum of its own LSN, its timeline and the base backup's start. The control page keeps the last checkpoint, so any reader at any LSN can test it.
That is why branches, restores, mounts and recoveries agree without further code. Each input voids the mark in one case:

| Input | Case |
|---|---|
| LSN | The next start copies the checkpoint with its padding, also in release 0.4.0 |
| Timeline | A promoted standby has emptied its relations, and is followed before its first checkpoint |
| Backup start | Another database imports a base backup of the compute, which omits these forks, and then follows its WAL, which has only the later changes |

## Wrong first ideas

- "The log ends with a shutdown checkpoint" does not prove a clean stop. The start appends one too, and a server can crash after changes that wrote no WAL. The stop reads `pg_control` instead.
- "The log ends with the mark" would lose the tables at a start that fails, for example on a wrong option, because every start appends. So the mark lasts until the next checkpoint, and a failed start appends it again. So does a branch's timeline switch, in the same append.
- A GiST scan detects a concurrent split by comparing the child's split LSN with the parent's `pd_lsn`. An unlogged index takes both from a counter, which restores set to 1,000, while a saved page has a real LSN. The scan would miss the moved rows.
  The counter now starts at the checkpoint's LSN, and the save clears the split LSNs.
- After a crash the store still has the old pages. So the next clean stop also saves the relations that its server never opened.
- `CREATE DATABASE ... STRATEGY FILE_COPY` makes the store copy those old pages. The compute recognized an unlogged file only once its init fork existed, and until then could compare its pages with the store's, and take those for newer.
  A listing now has the init forks first.

## Move-in

The source's rows are in no WAL. The first compute already [has the source's directory](bugs/bug-move-in-misses-restarted-source.md), and refuses it if an unlogged table has pages or an unlogged sequence has advanced.
It could append those files as a stop does. That was not built, because only `pg_control` is proven to match the log, and a copied file need not.

## What is left

- A stock standby that has replayed the images [fails at its promotion](bugs/bug-saved-stop-fails-stock-promotion.md).
- Statistics and the free space maps of indexes can go between the two checkpoints, and be valid under the same mark.
- Saved pages do not count toward `--local-data-mib`, so tables can outgrow it over several starts. Rewriting over 4 GiB more than the quota then replaces the server, which empties them.
- A replica stores the replayed pages within its quota. Beyond that, it is replaced, and starts at the marked checkpoint.

## Tests

`tests/compute/test_unlogged_relations.py` and `SavedStopTest`.
