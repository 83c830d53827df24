# A restart cleared the quarantine's gauge

Found by an independent test of the operator's tools, by a model. Fixed.

## How it showed

After a restart of its server, a quarantined page of an idle database was in neither `storage_quarantine_entries` nor the API, so the
alert resolved. Reads still failed.

## Cause

Both count loaded manifests, and a new process attaches an idle shard without loading its manifest.

## Fix

A manifest with a quarantine is named `*.quarantine.manifest`. A primary whose pointer has such a name opens and loads it, and does
not unload it. A count in the pointer would have changed the formats of etcd, of the backups and of a message that clients decode.

A manifest of release 0.2.0 gets the name at its next publication, which a scrub causes.

## Tests

`test_quarantine_is_reported_after_a_restart_without_a_read` in `tests/faults/test_quarantine_reporting.py`.

## Cost

A shard with a quarantine keeps its manifest in memory.
