# A replaced controller took the object store for an outdated copy

Found by seed 9007725 of the simulator, at commit 25f2c4b8. Fixed. Release 0.3.0 has the same order of reads.

## How it showed

A controller stopped with `the object store may be an outdated copy of this cluster's`, although the store was intact. That message advises a recovery of the metadata. No data was affected.

## Cause

A term's first backup listed the store's backups, and then read the name of the last recorded one from etcd. A controller that had been replaced, and had not noticed that yet, could read the name of
a backup that its successor had stored after the listing. In the seed, an outage of the store had kept both controllers at their first backup.

## Fix

The name is read before the listing, also when a database's backup is discarded. The check of the store's markers has the former order too, but treats its failure as a conflict and repeats it.

## Test

`TermTest.ControllerThatIsReplacedDuringItsFirstBackupStaysAStandby` pauses a controller at each millisecond of its first backup. My first version passed without the fix: with an etcd that always answers in 1 ms,
the resumed controller noticed its replacement first. With latencies of 1 to 30 ms it failed in the second of its 200 rounds.
