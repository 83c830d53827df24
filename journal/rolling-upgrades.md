# Rolling upgrades

## Problem

Each of three releases needed a stop of all databases ([one attempt without it](bugs/bug-rolling-upgrade-stops-appends.md) stopped appends). Structs
[could gain fields](versioned-codec.md), but messages were decoded at one version, and writers stored the newest format, which excluded a rollback.

## The version of a message

| Option | Verdict |
|---|---|
| Negotiate in each connection's handshake | Requests are encoded and queued before the handshake ends, and plaintext has none. Not built |
| A client starts at its previous version | A short command's first request would lose its new fields silently, and nodes of the next version would refuse it. Not built |
| The lowest version that loses no field | One field that is set too early ends the rollback. Not built |
| **Nodes send the active version; a client starts at its own and learns from replies** | Chosen. A client that is newer than the nodes needs one retry |

The header's timeout never needs more than 37 bits, so 16 of its 64 now carry the active version. Three encodings were nested in messages without a
version: relayed requests, parts of large stream frames, and compressed appends. The rewrite of a request by the access rules was a fourth place.

## The version of stored data

It is one variable of the process, and the default of `encode_versioned` and `encode_tagged`. A parameter would have reached dozens of call sites, some in
thread pools, and one omission would break a rollback. The price is that the simulator cannot run two versions.

A changed format names its `previous_version`. Writing the active version's number does not work: the older program refuses a number above that format's own.

**How nodes learn it.** My first design polled etcd. A node that lags could then load a manifest of the new version, and publish it again without the new
field. Raising the version upon reading newer data closes that gap, but lets one wrongly written object activate the whole cluster. So every frame of a node
states it, and a controller reads it from etcd before it takes a term. Routes and log entries arrive in such frames, and an outage of etcd changes nothing.

**Activation** has three steps, because neither order of two is safe. With etcd first, its loss would forget a version whose data exists. With the object
first, a refused activation would take effect at the next recovery. So a transaction that is conditional on the last registration excludes older programs,
then the object is stored, and then etcd's active version rises. The object is separate from the cluster's backup, which a recovery can do without.

Version 7 is the first that rolls. Version 6 was on the public main branch, and its data keeps its layout.

## Test

| Option | Cost |
|---|---|
| A hook that lowers the program's version | Nothing, but both sides have the same structs, so a wrong version decodes. Not built |
| **`pagestore_next`: compile again only the files that name three changed structs** | About ten files and a link. In CI |
| **A full build with 12 changed structs in 6 formats** | 50 CPU-minutes with its tests. `scripts/check-rolling-upgrade.sh` |

Both run an upgrade, a rollback, an upgrade in another order and the activation: 21 restarts under the history checker, with splits. Each ran once on a loaded machine.

| Program | Calls | Failed | Longest append | Longest read |
|---|---|---|---|---|
| `pagestore_next` | 47,456 | 0 | 272 ms | 334 ms |
| Full build | 37,603 | 0 | 374 ms | 707 ms |

That test takes 137 s, much of it in `node wait`. No test sends a relayed request, a stream frame in parts or a compressed append between two versions on
purpose. The cost for each frame, two atomic loads, was not measured.

## Duplicate messages

Seven types are merged into those that they extended: `AwaitRoute`, `CreateDatabaseForImport`, `HoldLease`, `ReleaseHeldLease`, `ListLeases`, `ReplaceWriter`
and `ReadStoredLog`. `ReadLog` no longer hides findings for the sake of old clients. `CompressibleAppend` still extends `Append`. The mark `.quarantine` in
a manifest's name and `parse_legacy_cause` remain, because stored data has them.

## Independent test

New tests cover relayed requests and a 16 MiB chunk between shard and log servers of two versions, an activation while etcd is paused or the store
is absent, and a recovery from the archive by the next version's program. All passed. `pagestore_next` changes neither `RelayRequest` nor `StreamFrame`, so
they detect a wrong version number there, but not a wrong layout.

Only read, not run between versions: compressed appends state the version of their encoding; the tail spool uses `encode_versioned`; compute files are fields
of the log's state; encoded routes stay in memory. The spool's `pieces` and a journal frame's directory have no version of their own, so a change of
either must raise the enclosing format.

The changed tests of `PSCB`, bit flips, later manifests and late changes are as strict as before. Three security tests failed, because `ReadTarget` had gained
a commit proof. For the same reason, two cases of `test_unread_replies.py` sent only malformed requests, and passed. They now check one reply first.

The main test failed in one of three runs on a loaded machine: `scrub` exited with `unavailable` after about 4 minutes, and its table was not kept. The probable
cause is that each split's new shards make it repeat the pass, at most 8 times, and a pass at 8 MiB/s outlasts the 8 s between splits. With one program
and a split every 1.5 s, a scrub took 0.3 s at `--rate-mib=1000`, and had not finished after about 80 s at the default rate. The test used the higher rate
until [the scrub was fixed](bugs/bug-scrub-repeats-after-each-split.md).
