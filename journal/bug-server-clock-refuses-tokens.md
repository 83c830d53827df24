# A server whose clock is ahead refuses valid tokens

Found by an independent test of the operator's tools, by a model. Open.

## How it showed

The clock of one log or shard server was ahead by more than the remaining validity of a client's token, and by less than that of the nodes'
tokens. Appends or reads there failed with the final error `unauthenticated`. The server stayed ready, and kept its leaderships and shards.
No data is lost, and correcting the clock ends it.

## Cause

Each server checks the expiry on its own clock, and nothing compares clocks.

## Options

None has been tried.

| Option | Difficulty |
|---|---|
| Check the expiry on the controller's time | One wrong clock then refuses the tokens, or accepts expired ones, on all servers |
| The client treats the refusal as transient | It still has only that leader or primary |
| Pings carry the time, and a server far from the median counts as unhealthy | The likely fix. It needs a new message, and a threshold that does not empty servers whose error is harmless |

## Tests

`tests/faults/test_server_clock.py`, expected to fail.
