# Six small differences between the clients and their documents

Found by an independent test of the clients, by a model. Fixed. Each has a test in `tests/clients/test_client_contracts.py`.

| How it showed | Cause | Fix |
|---|---|---|
| `wal follow` logged the password of `port= password=X`, and a part of a URI's password with `/` or `@` | libpq takes it for another option's value, and only syntax errors were hidden | A connection error is hidden if another option has `password=`, or in a URI an `@`. Hiding it whenever there is a password would hide every ordinary cause |
| A token for a Latin-1 database name got `permission denied` | JSON replaced the byte | Such a token also has the claim `database_base64`. Existing tokens for such names must be created again |
| A read at the highest LSN reported `wal_level=minimal` | That LSN is the value for "none" | The comparison excludes it |
| A Python read of block 2^32 raised `CORRUPTION` | The error of the server's decoder was passed on | The client checks each key, and raises `INVALID_ARGUMENT` |
| A Python append in parts outlasted `retry_seconds` | Each part had its own deadline | The parts share one |
| After a key rotation, Python got `UNAUTHENTICATED` | It read the files once | Each new connection reads them, and keeps the previous values if they are invalid |

The token's file was at first an ordinary field of `Credentials`. An existing test showed that a copy with a weaker token then
used the file's token, so only `load_files` sets it.

## Cost

A very large Python append needs a `retry_seconds` that covers all of it. A new Python connection parses the CA file.
