# `restore` and `export` needed a quorum of the log

Found by an independent test of earlier leads, by a model. Fixed.

## Symptom

With two log servers down both failed after 30 s, although `page get` answered. After the loss of two log disks they are the
way to get the data out.

## Cause

They asked the leader for the log's end and timeline.

## Fix

If the leader has not answered after 5 s, they read the control page at the target, and take the position of its shard as the
end. Shards replay only committed entries. The timeline then comes from the control page. Asking the shards first would be
faster, but they can lag, and cannot tell a target beyond the log from one that is not replayed yet.

## Tests

`test_restore_and_export_need_no_log_leader` in `tests/restore/test_targets.py`.

## Cost

5 s in that outage. The new timeline follows the last one that the shard has replayed.
