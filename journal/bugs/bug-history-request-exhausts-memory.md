# One read request takes gigabytes

Found by an independent test of the clients, by a model.

## How it showed

A `read` token sent `GetFsmUpdates` with 4,096 equal keys and `includes_overwritten`, for a table of 500,000 rows. A server of 512 MiB grew to
2,050 MiB in 44 s. The whole reply would have had 2.6 GB.

## Cause

The limit on keys bounds a reply only if each result is small. Three are not: the updates of a slot group and the versions of `Explain` grow with the
history, and an error can quote a quarantine's cause of 256 KB. The connection's quota counted 8 KiB for a reply of updates or sizes.

## Fix

- A request for histories reads one key at a time. If it has several keys and their results pass 4 MiB, it fails with `invalid argument`, and says to
  request one key at a time. The C++ client always does that for histories, so no FSM read is refused.
- A key's error is cut at 2 KiB.
- The quota counts 16 MiB for `GetFsmUpdates`, as for `Explain`, and 2 KiB for each size. Otherwise thousands of requests of one key would do the same harm.

Removing duplicate keys would have ended only this input. Paged replies would change the protocol of released clients.

## Cost and limits

The history of one key is still built whole. A client's connection has at most eight such requests in progress. An FSM leaf that a backup copied in
mid-write needs one request for each stripe instead of each shard.

The first fix missed `GetFsmUpdates` without `includes_overwritten`, whose results are small but whose searches are not. An independent test, by a model, reached
2.4 times the budget with four connections. Such a request now searches 3 keys at a time instead of 32, which slows cold FSM reads with very small stripes.
That bound was for each connection; there is now [one for each database](bug-connections-exceed-memory-budget.md).

## Tests

`tests/clients/test_history_requests.py`. The cut of errors and the quota have no test.
