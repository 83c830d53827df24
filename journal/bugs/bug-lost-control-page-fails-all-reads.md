# One lost block with the control page failed every read of a database

## How it showed

An independent test of storage, by a model, found it in 0.2.0. After a bit flip in that block and a restart, 20 of 20 intact pages
on eight shards failed with `corruption`.

## Cause

The first read of each worker looks up the consistency point in the control page, and returned that lookup's error.

## Fix

If the page is corrupt, the worker takes the end of the base backup from the log's leader, and waits for the leader if necessary.
Skipping the check would serve pages from inside the backup.

At first the leader did not know that LSN for a backup without a manifest. The log's state now keeps the LSN of the record that has
ended the backup, which extends journal version 2. Using the log's current end instead would have refused all earlier LSNs. For a database from 0.1.0,
the page is also the only record of a period with `wal_level=minimal`, which page reads then do not refuse. `restore` needs the
page, and fails.

## Tests

`test_lost_control_page_fails_no_other_page`.

## Limit

A backup without a manifest that release 0.2.0 or earlier has imported has its end only in the control page. Once that page and its
log are lost, no LSN is known to be consistent, and reads are refused. That is open:
`test_reads_do_not_need_the_control_page[lost]` is expected to fail, on a cluster that release 0.2.0 has stored.
Copying the LSN from the intact page into the log after an upgrade would cover later losses. It needs a new request, and was not attempted.

## Fix in 0.3.0

[The validation](../database-validation.md) stores the consistency point in the record. If the page is lost before that, `database accept` opens the database from the end of its log.
