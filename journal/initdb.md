# Creating a database without a PostgreSQL server

**Problem.** A compute needs catalogs and a control file, and only an import provided them. A first user therefore needed another server.

| Option | Result |
|---|---|
| Import the directory of `initdb` directly | Not built. It has no `backup_label`, and the import takes a shutdown checkpoint within a backup for a diverged history. Each check of the import, the log and the validation would need an exception |
| Write a label and a `BACKUP_END` record into that directory | Not built. It needs an invented online checkpoint too, and the result is no longer WAL that PostgreSQL wrote |
| **Start a temporary server, and import its `pg_basebackup` and WAL** | Chosen. The database is an ordinary import |

The temporary server listens only on a socket in a private directory, with its own `pg_hba.conf`, so that `--auth` can require a password.
The children name that directory as `/proc/self/fd/N`. A path would fail if root's `TMPDIR` is private, has a comma, or exceeds the 107 bytes of a socket address.

Authentication is that of `initdb`, which trusts local users. Peer authentication would refuse `psql -U postgres` from every user but one.
The locale is `C.UTF-8` and not the environment's, which the machine of a later compute may lack.

**Failure.** The test of SIGTERM hung. The command sent SIGINT to its server between `fork` and `exec`, where the command's own handler consumed it.
Signals are now blocked until the child has reset its handlers.

## Independent test

By a model. Nothing broke with `--no-locale`, LATIN1, ICU, 64 MB segments, peer authentication, a relative `--pwfile`, `--owner=nobody`, a retention of 0, or two concurrent
commands for one name; each database passed `verify`. `--encoding=LATIN1` also needs `--locale`, as the error of `initdb` says. Faults during the import were not tried.
