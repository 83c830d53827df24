# A read of a long chain of database copies ended every shard server

## How it showed

An independent test of the clients, by a model, found it in 0.2.0. After 200,000 copies, each of the previous one, a read with a
deadline of 0.1 s ended the primary with SIGSEGV, and then its successor.

## Cause

The read had two coroutine frames for each copy. Its cancellation destroyed them recursively.

## Fix

A loop follows the chain down, yields, and notes only the versions with pieces of their own. A second loop replays these upwards.
A limit on the depth would refuse valid WAL, and an iterative destructor would leave the frames' memory and the blocked event
loop.

The same chain took quadratic memory in retention and quadratic time in the lookup of materialized and expired copies. Those are
now linear or logarithmic. While a shard has a quarantine, the check of a value's sources is still quadratic in the length of its
chain.

## Tests

`test_timed_out_read_of_a_chain_of_copies_stops_no_server`, and `CopyChainTest`.

## Cost

A changed copy in the middle of a chain is looked up twice.
