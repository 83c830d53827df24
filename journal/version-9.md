# Version 9, and the clusters of earlier releases

## Problem

Release 0.4.0 (ef6f69b9, version 8) worked beside 0.3.0, and ran with version 7 active until an operator activated 8. That took 14 checks of the active version, kept four
known issues open, and would have made every new design work in three modes. But a stopped cluster of any release must still start, and those have version 7 active, or none recorded.

## Options

| Option | Result |
|---|---|
| Require an upgrade through 0.4.0 | Refused: data of every release must open in every later one |
| Run with version 7 active, but refuse the programs of 0.3.0 | Keeps all 14 checks and the known issues, and allows a rollback that nobody can do node by node |
| Activate version 9 at once | An operator could no longer go to 0.4.0 instead, and it gains nothing |
| **The first node activates version 8** | Chosen. It takes the three steps of any activation, so a crash between them is harmless, and the next node finishes them |

## A cluster that is still running

An operator who starts one new node beside running nodes of 0.3.0 would exclude them. Nothing would be lost, because frames and records carry their versions, but the cluster would stop.

- Probing the registered addresses fails: a node of 0.3.0 answers a request of version 8 with `unavailable`, which is also the result for a closed port, and `cluster up` gives those addresses to the new nodes.
- The active controller of every release renews its term in etcd four times a second. So the node reads the term, waits 2 s, and excludes the earlier programs on the condition that the term is unchanged.
  It refuses to start otherwise. This costs 2 s once. A cluster whose controllers alone are stopped passes the check.

`has_predecessor`, by which a compute waits for one without a server record, stays: computes of 0.4.0 read that field.

## A wrong guess

The first version read the version record twice more at every start. That changes nothing in production, but 17 scripted simulations failed: they expect database ID 1, and a creation that
arrives before the servers have registered is repeated with ID 2. Seven of the eight seeds that were expected to fail passed. A normal start now makes the same requests as before, and
those tests wait for the registrations.

## The build

`-gline-tables-only -gdwarf-4` emits full debug information, because the later flag wins. In the other order:

| | Before | After |
|---|---|---|
| `build/pagestore` | 560 MB | 172 MB |
| `build/` | 8.9 GB | 2.8 GB |
| Cold build on 32 cores | 123 CPU-minutes | 95 CPU-minutes, in 3 min 20 s |

The figures before are from a review on another machine of the same kind. Each is one run.
