# `scrub` repeats its pass after each split

Open. [The upgrade test](../rolling-upgrades.md#independent-test) once saw it exit with `unavailable` after about 4 minutes, and avoids that with `--rate-mib=1000`.

A scrub of 0.5 MB at `--rate-mib=1` took 1 s. With 60 splits in its first 24 s it took 77 s, and succeeded. The cause is inferred: a split's new shards make the command
repeat the pass, and each of them verifies the inherited layers again.

## Test

`test_scrub_during_splits.py` expects that the command is still running after 20 splits. It does not reproduce the exit with an error.
