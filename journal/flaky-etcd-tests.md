# Two tests that failed once

My first guess for both was a port that a parallel cluster had taken. I found no evidence for it: a running node keeps its
whole block of ports, and `cluster up` reserves blocks until its nodes listen.

## `cluster up` waited 90 s for etcd's TLS handshake

The test's first `cluster up` fails within milliseconds, and killed etcd. A loop of the two commands reproduced the hang with
0.1.0. etcd's data directory then had a log, and etcd listened, answered nothing and logged nothing. That fits a kill between
the creation of the log and the entry that makes the member a voter: it never elects a leader, and the kernel accepts the
connections. A failed `cluster up` now lets a new etcd finish its start before killing it.

## A foreign etcd was not refused for 60 s

A script that replaces etcd as the test does had two kinds of failure in 51 runs of 0.1.0.

**One or two shard servers kept running (7 runs).** A worker that starts before the first controller has a term knows position
0, which every history contains, and checks again 3 s later. If etcd was replaced before that, it adopted the foreign history.
Such a worker now compares the cluster's UUID. I first took this for the whole explanation.

**No node stopped (1 run).** The controller renewed its term on the condition that the record had the expected revision. Two
clusters that are started alike have similar revisions. When they are equal, the renewal overwrites the foreign term record, after
which that etcd passes every node's check, and nothing is logged. I did not keep the state of that run, so this cause is inferred;
the simulator shows the effect. The renewal now compares the record's value, and every transaction the cluster's UUID.
