# One chain of transactions for the controller

## Problem

Two controllers can both believe that they are active, and a transaction whose reply is lost may take
effect at any later time. In a published incident of another system, one controller aborted a split
while the other completed it, which left no shards at all. The controller also keeps 30,000 records in
memory, and has to know whether they equal etcd's.

## Options

Only the last was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| An etcd lease, compared in each transaction | The shortest default lease is 2 s, which is the whole budget for a takeover. It does not tell whether a timed-out transaction took effect |
| A term key that is written once and compared in each transaction | Safe against the other controller, but after a timeout the controller must fence its own delayed transaction and read the records again |
| Every transaction compares and rewrites the term key | Transactions are serial |

In the chain, a repetition is harmless, because all attempts compare the same revision. After a
conflict, one read of the term key distinguishes "my first attempt succeeded", "another condition
failed" and "I was replaced". The writes double as the heartbeat, and an empty transaction proves that
the memory is current, so a restarting worker can ask the controller's index instead of listing all
databases.

Batching removes the objection. In the simulator, 30,000 creations of two edits each took 720
transactions, and new leaders for 1,000 logs took 23.

## Addresses

The first plan took a route's addresses from the node records, with the highest revision of all inputs
as the route's revision. That is wrong when the inputs have several writers: a route built from an old
database record (revision 10) and a new node record (20) hides the database record of revision 15 from
every worker that has seen it. So the controller copies each registration into a record of its own
chain. The cost is that a node's new address is unknown while no controller is active.

## Long requests

At first a split was one call with a timeout of 600 s, so a paused controller would have held its
client for that long. A handler now answers `kTimeout` after 1 s and the client repeats the request
with the same token. The tests of a split behind a paused controller, on real processes, take about
4 s each.

## Checks

With `defect.controller.write_without_term`, a resumed controller creates a second database of the
same name. With `defect.controller.decide_split_outside_log`, etcd's map contradicts the log's. The
tests expect both.

Takeover on real processes, three runs at load average 69 on 32 cores, polled every 50 ms: 0.58 to
0.64 s after `kill -9`, and 1.72 to 1.82 s after SIGSTOP.
