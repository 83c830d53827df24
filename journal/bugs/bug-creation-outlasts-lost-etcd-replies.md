# Lost replies of etcd made a creation time out

Found by `TermTest.LostRepliesOfEtcdNeitherDuplicateNorLoseDatabases`, after unrelated changes had shifted its random numbers.

## How it showed

With 20% of etcd's replies lost, 2 of 40 creations failed after 120 s. A later commit passed again, only by chance.

## Cause

A creation waits for the database's first backup. The checks of etcd and of the object store have grown to about ten requests, and one failure
restarts the backup. So about one attempt in ten succeeded, and the pauses between attempts grew to 5 s. I first suspected a deadlock of the
store's markers, but the debug log had only failed attempts.

## Fix

The pauses end at 500 ms, which allows over 200 attempts. Repeating each read would also change how fast the other users of those checks notice an outage.

## Test

The same.

## Cost

During an outage, each unfinished creation makes up to ten times as many attempts.
