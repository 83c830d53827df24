# A candidate that could not win its election was never replaced

Found by an independent test of the log, by a model. Fixed.

## How it showed

One follower could not reach etcd, or had a full or frozen disk. After a pause of the leader for 1 s it was appointed, and the
log stopped with `lacks a quorum`, while every server was shown as up. The rebalancer caused the same without any failover,
`database create` hung on such a server, and so did a candidate that could not reach one needed voter.

## Cause

A candidate asked for a successor only if it reached no peer. Its reads of etcd and its write of etcd's position were retried
without end, and a ping reports only the journal's health, which a stopped log never tests.

## Fix

- An election that completes no step for 3 s asks for a successor, whatever the cause. So does an appointed worker that has
  not been able to create its replica for 3 s. The election itself continues, and the rules of the quorum are unchanged.
- The timeout doubles after each three epochs without an entry, up to 24 s. A fixed timeout would rotate for ever on a slow etcd.
- Before the rebalancer or the log balancer replaces a working leader, it asks the target (`CheckCandidateRequest`), which must
  have caught up, have room in its journal, read etcd and write its disk.

Reporting a server without etcd as unhealthy was rejected: an outage of etcd would then make every server count as down, and it
would miss the partial partition.

## Tests

`tests/faults/test_log_elections.py`: the first three tests. `LogProgressTest.CandidateThatMissesOneNeededVoterAsksForSuccessor`.

## Cost

A failover to such a server takes 3 s more, or up to 24 s after a long series of failed elections. A log that lacks a quorum although
two members are up now causes one write to etcd every 24 s.
