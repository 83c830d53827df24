# A rolling upgrade from 0.2.0 stopped appends

**Found by** two independent tests of unreleased fixes, by models.

**Symptom.** With two of three log servers upgraded, a log took no append. An upgraded sealed shard served no page while its child's
server was not upgraded. The runbook prescribed that order, because the protocol version was still 3.

**Cause.** Several fixes added or renumbered messages between nodes. I had kept version 3 so that released clients keep working,
and overlooked that the version is also what tells an operator to stop all nodes.

**Options.** Keeping both forms of each message would not suffice: a shard that fails over to an old server meets a manifest of
version 4. A plain new version would end every released client for no gain.

**Fix.** The protocol has version 4. A server answers a connection in the version of its frames, and accepts 3 except from a node's
token. Without TLS there are no tokens, and only the old node refuses the new one.

**Test.** `tests/compatibility/test_released_client.py`.

**Cost.** The upgrade needs a stop of all nodes, and clients are upgraded after the nodes.
