# A late attempt of a command undid a later command

Found by an independent test of the fix of OpenWriter, by a model. Fixed.

## How it showed

A proxy delayed the first attempt of `set-retention --retention=0`. The command's own retry succeeded, then
`set-retention --retention=86400` did, and then the first attempt arrived. Within 20 s the history was deleted. A late
`release-lease` ended a later lease likewise. The same holds for `node drain` after `node undrain`, and `database create`
after `database delete`.

## Cause

`call_controller` repeats requests because they are idempotent. That makes two adjacent copies harmless, but not a copy that
arrives after another change. A closed socket keeps retransmitting, so packet loss is enough.

## Fix

These changes travel in an `OrderedRequest` with a sequence that the active controller has issued. For each subject (a
window, a lease, a server, a name) the controller refuses a sequence once a later one has been admitted, once the change has
succeeded, or once a lease or a deletion has arrived. The refusal carries a new sequence. A live client uses it; an abandoned
attempt has nobody to read it. Sequences contain a random ID of the term, so nothing is stored.

Other options:

- A comparison with the record's etcd revision. Retention samples and placements change it all the time, a command that
  changes nothing does not, and a deleted name has no record.
- Deadlines as wall-clock times would make safety depend on clocks.
- The order of connections would protect old clients too, but a proxy can connect late, and one connection can hold two attempts.

## Remaining

Clients of 0.2.0 send the plain requests, and stay exposed. `database lease` and `shard migrate` were left out at first, because
they delete no data. Their late attempts restored a released lease and undid a later migration, so they are now ordered too.
A late renewal of a mount's lease only holds retention until it expires. A stopping server sends its hand-over once, and a late one only moves
leaders and primaries to other replicas.

## Tests

`tests/clients/test_late_changes.py`, also with a killed command and with a new term.

## Cost

One more round trip for each of these commands, and 128 KiB in the active controller.
