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

The command copies the log since each database's last backup through one process. It needs one archived entry at or above the retention LSN, so a retention window below the archive's delay can leave no recoverable LSN; it says so.
