# A sealed shard served a page that its successor had quarantined

Found by an independent test of the quarantine, by a model. Fixed, apart from [a delay](bug-quarantine-delivery-delay.md).

## How it showed

A wrong record, a split or a merge, and then the page's next image. The child quarantined the page from an LSN below the
cutover. The parent owns that LSN, and `page get` and `restore` returned the wrong row from it.

## Cause

A failure was recorded only in the store that found it. The parent never receives the evidence.

## Fix

`QuarantineExchange` sends a replica's failures to every replica of every shard with an overlapping range. It repeats them until
all have them and the primaries have published them, and again when a manifest is loaded or the recipients change. Before a sealed
shard serves a page, it also needs a response from the last second of each later shard with that key. That covers a parent that
was down or cut off, and a child that has restarted and stays closed. The first response lists the child's pending keys, and the
parent has those verified before it serves them.

| Option | Outcome |
|---|---|
| An entry in the log | A sealed shard does not follow the log, and released clients decode its entries |
| A list in etcd, sent with the routes | Unavailable in an outage, and the route's encoding is the clients' |
| Sending alone | A restarted parent answers before the next repetition |
| Sending, and one request when the parent opens | My first version. A parent that was cut off from its child served the page during the whole partition |
| Sending, and a request each second | Chosen |

Three rules keep the exchange from doing harm. Entries of a loaded manifest are sent only after the primary's recheck, so the false
ones of release 0.1.0 do not reach a shard that could not disprove them. A manifest remembers its last 4,096 released entries, so a
slower replica cannot quarantine a repaired key again. A recipient that has not yet ingested the failed version does not rebuild
it, because the rebuild would take the ingest for a repair.

## Tests

`test_sealed_shard_refuses_a_page_that_its_successor_has_failed` and
`test_sealed_shard_that_is_cut_off_from_its_child_stops_serving` in `tests/faults/test_quarantine.py`;
`tests/simulation/quarantine_exchange_test.cc`.

## Cost

Availability: a page read below a cutover waits, or fails with `unavailable`, while a later shard with that key has no reachable
primary or cannot load its manifest. FSM reads already had such a dependency. These reads also keep the later shards open, and
one read a second waits for a round trip. Two message types between nodes, 331 and 332. The speed was not measured.
