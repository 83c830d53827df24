# A tar archive with a zeroed end was imported if its manifest had no checksums

Found by an independent test of [the fix that accepts long padding](bug-valid-backups-and-archives-refused.md), by a model. It was a regression of that fix, and was never released. Fixed.

**Symptom.** A backup had `--manifest-checksums=NONE`, and a tablespace's archive was zeroed from within its last file to its end. The import succeeded, and the restored table had 0 of 5,000 rows. With CRC-32C it was refused.

**Cause.** The only lost member was an empty directory, which no manifest lists. So every file was present, and the zeros counted as padding.

**Fix.** Long padding needs a manifest with checksums.

**Test.** `test_long_padding_is_refused_without_checksums` in `tests/oracle/test_truncated_tar_archive.py`.

**Cost and limit.** A valid archive with a blocking factor above 20 is refused without checksums. Without them, nothing shows zeros that leave every header intact.
