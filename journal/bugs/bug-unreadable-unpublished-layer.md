# An unreadable sector of an unpublished layer stopped its shard

## How it showed

An independent stress test, by a model, found it in 0.2.0. A layer was flushed during an outage of S3, and one sector of it
returned EIO. The shard never published again. With zeros in that sector it ingested the log again.

## Cause

Only a CRC mismatch marked the file as lost. A directory store also reports an unreadable source of an upload as its own outage,
after which the file was not read at all.

## Fix

Four failed reads of one extent in a row mark the only copy as lost, so the shard rewinds. One error does not, because a rewind
drops everything unpublished. The file is also verified after every eighth failed upload, which costs those reads during an
outage.

## Tests

`test_unreadable_unpublished_layer_is_ingested_again`, with both kinds of store.
