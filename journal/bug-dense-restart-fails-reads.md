# Restarts in a dense fleet fail reads

Found by the benchmark `fleet-restart.toml`. Open; [dense-restarts.md](dense-restarts.md) and [unreleased-work.md](unreleased-work.md#open) have the earlier attempts.

## How it shows

1,133 to 29,683 reads failed, and commits took up to 39 s.

## Cause

Not established. A restarted shard server replays the unflushed log of all its databases at once, and a restarted log server catches up on all its logs.
Both probably compete with the appends for a log worker.

## Options

Give each active shard a second replica before a planned stop, or bound the sum of a worker's unflushed tails.

## Tests

`ReadCapacityTest.ReadsContinueAfterRestartOfServerWithManyActiveDatabases` expects the failure. It shows only the first mechanism, with 30 databases, and with
limited links in place of CPU. A cost model for the log workers failed no read: it charged for a catch-up only after that had been sent.
