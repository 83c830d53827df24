# A mount's read-ahead caused `EIO` on a slow link

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** A table scan on a mount failed with `Input/output error` at 3 Mbit/s, or at 24 Mbit/s with `--read-timeout=3`. The cluster was healthy.

**Cause.** Sixteen fetches of 1 MiB shared the link, and timed out together. `restore` had had the same bug, but its adaptive limit was in the scan that only
`restore`, `export` and `verify` use.

**Fix.** The limit is in `SnapshotReader::get_pages`, and its target follows the read timeout. In an outage the limit falls to 1, so each waiting fetch would add a whole
timeout; failing those together with the running one was [another bug](bug-mount-read-inherits-failure.md).

**Test.** `tests/mount/test_slow_link.py`.

**Cost.** A mount's first scan needs several round trips to reach its full concurrency.
