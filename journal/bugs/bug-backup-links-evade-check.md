# The owner of a backup could make its import store foreign files

**Found by** a review of the known limits, by a model, and reproduced. Fixed.

**Symptom.** A relation file that became a symbolic link after the import's first checks was read with the operator's rights. A link in `pg_tblspc`, or a link in place of `base.tar`,
could name another user's data. A `read` token then got that content.

**Cause.** The import checked a path, and opened it later. It followed the permitted links to any target.

**Fix.** `open_backup_file` checks the path and the owner of the opened descriptor. Behind a permitted link, a file must belong to the owner of the link and of its parents in the backup, unless that owner
is root or the operator. `openat2` with `RESOLVE_BENEATH` was not taken, because it refuses absolute links within the backup.

**Tests.** `tests/oracle/test_links_in_backups.py`. Its first version resolved the command's descriptors with `os.path.realpath`, which by its code raises if one is closed meanwhile.

**Cost.** A tablespace with another owner than its backup is refused.

**Limits.** Backups with one owner are not protected from each other, and the operator must control the path of the backup's directory.
