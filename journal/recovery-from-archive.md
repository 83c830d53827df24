# Recovery from the object store alone

## Problem

After the loss of two log disks, the runbook's only remedy was to delete the database, although the store had its layers and all but the last minutes of its log.

## Options

They were reasoned, not measured.

| Option | Verdict |
|---|---|
| Restart the log under its ID at the archive's end | Copies nothing. But indexes and LSNs get a second meaning: for a surviving replica, a returning archiver, objects beyond a gap, open clients, and branches that were cut above that end. [One such mix](newest-version-cache.md#markers-in-etcd) had just served wrong pages |
| The same without appends, then an ordinary branch | The surviving replica must be erased first, and three steps need crash handling |
| Replay the archive into layers within the command | A second host for the storage engine, with FSM reads between shards, on one machine for all databases |
| Branch at the backup, then append the archive as a client | The database is writable while it is still short, also after a crash of the command |
| **Branch at the backup, and store the later entries as the branch's archive** | Shards replay it like any log, in parallel. The log needs one addition: an empty one starts from a state in its record |

The copy keeps only appends and findings, and numbers them anew. So splits, merges, memberships and writers after the backup need no handling: the new database has the backup's shards.
Each append passes the leader's validation again, which also yields the log's state. Without usable layers, the copy starts at the first entry, and the result is no branch.

The design named the newest LSN that all shards can reconstruct as the branch point. Here that LSN is the end of the new log, and the branch point is lower.

## Decisions

- **The former database stays, renamed.** Deleting it would remove its archive before anyone has read the inherited layers back, and returning disks can still yield the lost commits. The cost is one deletion for each database.
- **It is an option of `metadata recover`.** That command already starts the generation that stops former publishers and collectors. So the loss of one log's majority restarts all nodes.
- **Each run reserves new IDs.** With IDs by position, a paused run could have written one database's entries under the ID that the next run gives to another.

## Limits

The command copies the log since each database's last backup through one process. It needs one archived entry at or above the retention LSN, so retention [waits for the archive](bugs/bug-retention-passes-archive.md).

## Independent test

The tests are in `tests/faults/test_archive_recovery.py` and `tests/upgrade`.

| Find | Fix |
|---|---|
| **Wrong answer.** A quarantined page was served again if its bad record was archived, but its evidence and finding were not. A manifest had the failure, but the recovery cut manifests at the branch point, or ignored them | The failures of the newest manifests, and of shards that were created after the backup, are appended to the copy as findings |
| With only a part of an import archived, the command reported success without a warning, and the new database was empty | The database counts as not recoverable, and keeps its name |
| The runbook's `scrub` failed on the renamed databases. The existing test deleted them first | The runbook scrubs by name. It also names shard servers in `--lost`, because a scrub calls every server that is not lost |

These passed unchanged: an import with a released log and a split, compared with stock recovery after a kill of all nodes and again after further
appends; an unvalidated import; an empty database; a finding in the copied log; a killed and repeated command on nodes with other names; and a recovery by
the next version's program, followed by a rollback.

A finding that was only on the lost disks is lost with them. Not tested: S3,
and more failures than one finding holds.

## Failures that only a relative has published

**Wrong answer, suspected by reading and then reproduced.** A finding in a shared version goes to each branch's log, but causes no archiving, and the branch may not have published since. Its successor served the page that
its parent's successor refused. The recovery now reads the manifests of each family with a lost log once, and gives each successor the failures up to the LSN that it shares with their database.
Those include the failures that a relative has released, because a rebuild there does not change the shared layer.

My first test passed without the fix, since the branch's open shard had published the finding. `test_finding_of_a_relative_survives` reverts that publication.

An independent test, by a model, found no defect. A child and a grandchild without a publication of their own refused the page, also after a second recovery, after the parent's deletion, and with the manifests of an earlier
sibling overwritten. That sibling served its page. The change for a copied FSM key was only read.
