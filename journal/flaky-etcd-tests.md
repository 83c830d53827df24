# Two tests that failed once

My first guess for both was a port that a parallel cluster had taken. I found no evidence for it: a running node keeps its
whole block of ports, and `cluster up` reserves blocks until its nodes listen.

## `cluster up` waited 90 s for etcd's TLS handshake

The test's first `cluster up` fails within milliseconds, and killed etcd. A loop of the two commands reproduced the hang with
0.1.0. etcd's data directory then had a log, and etcd listened, answered nothing and logged nothing. That fits a kill between
the creation of the log and the entry that makes the member a voter: it never elects a leader, and the kernel accepts the
connections. A failed `cluster up` now lets a new etcd finish its start before killing it.

## A foreign etcd was not refused for 60 s

A worker that starts before the first controller has a term knows position 0, which every history contains. Its next check comes
3 s later. If etcd was replaced before that, an idle shard server adopted the foreign history, logged nothing, and kept running,
so the wait for all nodes to exit timed out. Such a worker now compares the cluster's UUID. A simulator test has the scenario.
