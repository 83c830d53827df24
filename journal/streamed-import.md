# Importing archives and live servers

An import needed a plain-format backup, so a scratch copy as large as the database. Every check of the import reads a
directory: the manifest, `pg_control`, the state files and the WAL.

| Option | Outcome |
|---|---|
| A file system interface below all checks | Not built: a compressed archive and a socket have no random access |
| Extract everything except relation files, which become holes of the right size; stream only their pages | Chosen. The checks run unchanged on that directory |
| One pass over tar files | Not built. `pg_control`, which says whether pages have checksums, is the last entry of `base.tar`, and a key can be imported only once. Tar files are read twice; the first pass seeks over uncompressed relation files |
| A pipe from `pg_basebackup --pgdata=-` | Not built: the same problem, and it refuses tablespaces |
| `BASE_BACKUP` over libpq | Chosen for servers. `SHOW` gives the settings first, and the manifest is compared after the last page |

A wrong guess: that a tablespace missing after a restore was lost by the new reader. PostgreSQL 15 skips all of
`pg_tblspc` when it writes a `tablespace_map`, which the tar format requests, so in-place tablespaces are in no archive and
not in the manifest. The import from a server requests no map, and gets them.

The speed was not measured.
