# Three kinds of valid backups and archives were refused

Found by independent tests of the import and of `wal append`, by a model. Fixed, except for a repacked archive without a manifest.

| Input | Cause | Fix | Test |
|---|---|---|---|
| A plain backup that spans `CREATE TABLESPACE ... LOCATION` | It has only the link, which names the source's live directory. The files there were not in the manifest | The import does not follow a link of which the manifest lists no file. The WAL [must then create it](bug-unlisted-tablespace-is-skipped.md) | `tests/oracle/test_tablespace_created_during_backup.py` |
| A WAL archive that starts with an earlier cluster's segments, as after `pg_upgrade` | The identity came from the first file | Leading segments with another system identifier are ignored if they end at or below the log's end, and a segment of the right cluster follows | `IgnoresSegmentsOfAnEarlierClusterOnlyBeforeTheCursor` in `src/wal_source/segment_reader_test.cc` |
| A tar archive that was repacked with a blocking factor above 20 | Its padding looks like zeroed members | It is accepted if the archives have every file of a manifest [with checksums](bug-zeroed-tar-without-checksums-is-imported.md) | `test_large_blocking_factor_needs_every_file_of_the_manifest` |

Both Python tests fail with release 0.3.0, which refuses their valid backups. The C++ test fails with the change of `segment_directory.cc` reverted.

## Rejected options

- **Ignore every foreign segment.** A flipped bit in the header of the last segment would then shorten the archive without an error under `--complete-segments`. A foreign segment after the log's end is still refused.
- **Accept any padding beside a manifest.** The verification tolerates a missing configuration file, so zeros in place of the last members could drop `postgresql.auto.conf`.

## What remains

Without a manifest, nothing distinguishes long padding from lost members, so that archive is still refused, with an error that names the blocking factor.
The history files of an earlier cluster do not name their cluster, so its later timelines need `--timeline`.

## Cost

`wal append` reads the header of each leading foreign segment.
