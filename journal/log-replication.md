# Elections and recovery of the log

## Problem

Raft assumes that a disk never forgets. Here one disk per log may be lost or rolled back, and 30,000
idle logs must cost nothing, so the controller appoints leaders and replicas recover after each start.

## Decisions

**The promised epoch is not stored.** A replica reads it from etcd at each start anyway, because its
disk may be old, and etcd's epoch is at least any that it has promised. A fence therefore needs no
disk write. The same argument requires a read from etcd when a worker joins a log: the route that
announces the join may have been delayed past an earlier membership and a restart.

**The leader's handshake is the recovery handshake.** Each replica has a random instance ID. A leader
that sees a new one notes its own last index, and the replica counts again when it has that index
durably. An idle leader cannot notice a restart, so recovering replicas ask for the handshake.

**Creation.** Three options:

| Option | Why not |
|---|---|
| Only epoch 1 may start an empty log | A crash of the first leader leaves the database unusable |
| The route lists the initial members | Written first. It needs a second member list, and a rule for when to clear it |
| The route has `is_created` (chosen) | The controller must not replace members before it sets the flag |

With the first draft a new replica was recovering like any other, so creation needed all three
servers. A replica that joins an uncreated log after its own start has nothing to forget, and now
counts at once.

**A quorum for four voters.** Accepting any three answers of four, recovering or not, looks safe,
since they meet each majority twice. It is not: an entry committed by two voters of the *next*
membership of three is met only once, perhaps on the rolled-back disk. This was rejected on paper.

## What the fault test found

The first 30 seeds passed. Of the first 2,000, eight did not become available again, and one lost
committed entries.

- **Lost entries (seed 1912).** A had left the log and dropped its copy, B was rolled back to empty, and
  C had missed the change of membership. A was then added again. It answered "incomplete", which counts
  as the one lost disk, so B and C elected under C's old membership, without D, which had the entries.
  The flag had been added for exactly this case, but only the case of two returning members had been
  thought through. The rule that excuses a lost voter now also needs every member of the route.
- **A leader dropped from the route** (2 seeds) stopped reporting, so no successor was appointed.
- **A corrupt entry that had been released** (1 seed) existed nowhere, and a learner waited for it for
  ever. An unreadable entry that is archived is now trimmed, and the learner gets a snapshot.
- Five seeds were a defect of the test's appointer, which compared route revisions for equality.

Four planted defects are caught within the first ten seeds. Committing an earlier epoch's entry by
counting was not caught in 2,000 seeds: a writer appends to each new leader at once, which closes the
window. That schedule (figure 8 of the Raft paper) is now scripted, and the Promela model finds it too.
