# An audit's finding during an outage was lost at a restart

Found by a model, while it fixed [the same loss for the verifier](bug-restart-drops-unpublished-quarantine.md). Fixed.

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

## Fix

The third option. The objection was wrong: clients get entries only through `ReadLog`, which can show them an empty membership entry
instead. The auditor appends each finding through the log's leader, after it has told the replicas. A stream frame ends at such an entry and
carries it, as it does a shard map. A replica adds the failure before its position passes the entry, so each pointer either has the
failure in its manifest or precedes the entry. A restarted replica already ingests its log before it serves a page. The manifest's
released failures keep a repaired key from being quarantined again.

## Tests

`test_audit_finding_during_an_outage_survives_a_restart` in `tests/faults/test_undetected_replay_errors.py`, and
`tests/simulation/audit_finding_test.cc`.

## Cost

One log commit for each finding, message types 333 and 334, and archive version 3. `pagestore audit` ends with an error if the log cannot
commit a finding; the background auditor logs `audit_report_failed`. The replicas have the finding even then, but it is durable only with
their next manifest. The same holds for the `audit` command of release 0.2.0.
