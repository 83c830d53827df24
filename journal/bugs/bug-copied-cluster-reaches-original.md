# A copied local cluster read and wrote the log of its running original

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After `cp -a` of a stopped cluster and a start of both, the copy's pages had rows that were written only to the
original. With `cluster start-node`, an append to the copy was acknowledged by the original's log servers and stayed in its log.

**Cause.** The copy got new ports, but its etcd kept the old addresses until each node had registered and the controller had
adopted that. Those addresses belonged to the original, with the same CA, names, disk UUIDs and database IDs.

**Options.**

- A new CA for the copy does nothing for `--plaintext`, and ends the tokens of a cluster that was only moved. A copy cannot be
  told from a move, and if the copy starts first, it is the original that has to change its ports.
- An instance ID in the handshake between nodes protects the nodes, but the copy's controller would still give clients the
  original's addresses.
- Chosen: the stale addresses are never served. When no node of a cluster runs, the starter starts etcd alone, rewrites the
  addresses in its node and server records, and then starts the rest. It needs no marker, so an interrupted start repeats it.

A sibling: only nodes in an occupied block of ports moved, so a copy could take the ports of the original's stopped nodes, to
which the original keeps sending. Now all nodes move if one has to.

**Tests.** `tests/cluster/test_copied_cluster.py`. The first version of the ingest test passed without the fix, because with
generated WAL the controller won the race; it now also starts the shard servers before the controller.

**Cost.** A restart of a whole local cluster waits for etcd before it starts the other nodes, which waited for it anyway.

**Unrelated clusters.** The first fix left two `--plaintext` clusters unable to tell each other apart if one took a port of the other's
stopped node. A node now starts each connection with its cluster's UUID. The clients' request `BindCluster` could not serve as it was: a controller
refuses with `kNotFound`, which a node could take for a deleted database, and its reply counts as a sign of life in the detection of silent
connections. Nodes therefore send it as a notification, and a foreign node answers with a closing frame. It costs one frame of 65 bytes for each connection.
The tests are `NodeOfAnotherClusterIsUnavailableToNode` and `tests/cluster/test_foreign_plaintext_node.py`, in which release 0.2.1 returns a page at an LSN that only the other cluster has.

**Second attempt.** An independent test of this fix, by a model, started the copy first. It kept the ports, and the original's
running `wal follow` appended a synchronous commit to it. `cluster.json` now identifies its directory, and a
cluster in another directory gets new ports. A move within a file system keeps them. A copy of a file that 0.2.0 saved last cannot be recognized.
A further test found that the inode number alone is equal for two mount points, so the file system's ID is part of it, and that a new
version of the file made the commands of 0.2.0 refuse `--cluster`, so the key is optional in version 2.
A block-level snapshot keeps both numbers, and kept the ports. The file now also has the directory's path, and a directory is a copy if that path
has the same identity on another device. The device number alone would change the ports after a reboot. A snapshot that starts while its original is
unmounted counts as a move.
