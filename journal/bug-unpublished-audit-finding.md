# An audit's finding during an outage is lost at a restart

Found by a model, while it fixed [the same loss for the verifier](bug-restart-drops-unpublished-quarantine.md). Open.

## How it shows

With a planted replay bug and no object store, `pagestore audit` quarantines a page and exits with status 1. The shard's only server
is killed before the store returns. The page is then served until another audit finds it.

## Cause and options

The entry cannot be published, and the shard cannot find it again, because its layers have no evidence. The exchange between
replicas keeps the entry if any other replica with the key survives, but a shard can have just one.

| Option | Outcome |
|---|---|
| A file on the server's disk | Survives a restart in place, but neither the failover after 2 s nor an empty disk |
| etcd if the store is down, and the reverse | Two more paths, and none if both are down |
| A control entry in the log | Durable in every outage in which appends continue, and the right fix. Released clients decode the log's entries, so it needs a new protocol version |

None was built. Repeat `pagestore audit` if a shard server has restarted during an outage in which an audit had findings.

## Test

`test_audit_finding_during_an_outage_survives_a_restart` in `tests/faults/test_undetected_replay_errors.py` is expected to fail.
