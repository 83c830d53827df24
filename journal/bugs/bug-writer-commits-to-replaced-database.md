# After `--from-archive`, an open writer committed to `NAME-lost-ID`

Found on real processes by an independent test of the core, by a model.

## How it showed

A recovery from an older copy replaced a database whose log had all its replicas. A writer that reached no controller got the route from a log server. Its next 101 appends were acknowledged, and no read returned them.

## Cause

Only the controller's lookup by name and ID stopped the writer. The leader did not know that its database was replaced.

## Fix

A leader whose database has the suffix `-lost-ID` with its own ID refuses writers and appends with `fenced`, also repeated ones. It first reads the name from etcd, so a writer can start right after a rename.

A new writer epoch alone would not stop a client that opens another writer with its old route. A check in the client would miss earlier clients, and one whose leader has the same address as before.

## Test and cost

`test_leader_of_a_replaced_database_refuses_writers` in `tests/faults/test_replaced_databases.py`. A compute on `NAME-lost-ID` needs a rename first. So does any database that was given such a name.
