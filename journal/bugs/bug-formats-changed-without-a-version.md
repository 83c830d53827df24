# Three stored formats changed without a new version

Found by two independent tests of other fixes, by models.

## How it showed

A cluster stored by commit ae51d2c was started with a later build. Its logs loaded as empty and incomplete, without a message, and elected
no leader. A return to ae51d2c did not help. That commit was no release, but it had been on the public main branch.

## Cause

The rule had been that a format gets one new version for each release, and that later changes extend it. That is wrong once a build with
the version is public. No fixture had data of such a build.

| Format | Fields added in place | Commits | New version |
|---|---|---|---|
| Journal 2 | `LogTail::backup_end_lsn`; findings as entries | 6f7bc9f | 3 |
| Manifest 4 | `damaged_files`, `FailedRange::masks`, `LostRange::filter_words` | 6f7bc9f, 9de75b9 | 5 |
| Database record 3 | A lease's `max_duration_seconds` and `grant_id` | 75fe8aa | 4 |

The loss was silent because `JournalReplay::on_record` called `on_damage` for a record that did not decode. Only the journal logs damage,
and it had found every CRC valid. Damage makes a replica wait for a copy from its peers, but a format error is the same on all three.
`parse_frame` had the same mistake for a directory, and could take it for a torn tail.

A comparison of all structures with those of ae51d2c found no further case. An import's log entry is unchanged. Metadata backups contain
the record and the manifests in their own envelopes. The control page's new part was zeros, which mean that there is no check. The archive,
backup files and `etcd-position` had got new versions, and the new key of `cluster.json` is optional.

## Fix

The earlier numbers mean the layouts of ae51d2c again, and are converted like those of the releases. A record or directory that passes its
CRC but does not decode fails `Journal::open` with `unsupported format`, the path and the version, before any segment changes.

A restart on a full disk no longer continues a segment of an earlier version. Programs check the version of a segment's first frame only,
so an earlier one would have taken the new frames for damage.

| Rejected option | Reason |
|---|---|
| Try both layouts of one number | The encoding has no field tags, so the wrong layout can decode |
| Refuse the data of ae51d2c | Each conversion is short |

## Tests

`fixtures/ae51d2c.tar.zst` and `fixtures/state/ae51d2c.tar.zst` in `tests/compatibility` have an import, a log tail, a lease and a
quarantine. Neither cluster starts without the fix. `test_earlier_formats_are_no_damage.py` checks that no repair hides a failed conversion.
`ReplicaRecordTest`, `ManifestFormatTest` and `DatabaseRecordTest` cover the fields that the fixtures lack, and leases after the fixture's have
expired. `JournalTest.IntactFrameThatDoesNotDecodeIsRefusedAndKept` shows the error.

## Cost

- ae51d2c refuses what this build has written.
- Builds from 6f7bc9f up to this fix wrote the new layouts with the earlier numbers. Their journals are refused and kept. Their manifests, and
  their records with leases, give `corruption`.
- An upgrade on a full disk takes one segment of the journal's reserve. If an earlier build has used that up, writes wait for free space.
- Like a log of 0.2.0, one of ae51d2c lacks the end of a completed backup, which matters only if a backup without a manifest
  [loses its control page](bug-lost-control-page-fails-all-reads.md).
