# An import that failed in its creation step left its database

Found by an independent test of the operator's tools, by a model.

## How it showed

`database create --from-base-backup` timed out during an outage of the object store. The unfinished database stayed and kept its name,
and the error did not advise `database delete`.

## Cause

The cleanup covered only the import. A failed creation returns no database ID, although its record can exist.

## Fix

After a transient failure, the client looks the database up by its request token, and deletes it. Deleting by name could hit a database of
another command. The controller cannot give up by itself, as it does not know whether the client will repeat its request.

## Tests

`tests/simulation/failed_import_test.cc`. With real processes the case takes 150 s.

## Cost

One more field in `CreateDatabaseForImportRequest`. In an outage the deletion takes effect at once, but the command waits another 30 s for its
backup, and then advises `database delete`.
