# After a rename, a database's token could neither restore nor mount it

Found by an independent test of upgrades and operations, by a model. Fixed.

**Symptom.** `restore` and a new `mount` with the token failed with `permission denied` under either name, while `page get`, `export` and `verify` worked.

**Cause.** Clients request a route again by the name in that route, which is the new one: in `src/admin/snapshot/restore_point.cc` and `retention_retry.h`, in `src/client/client.cc`
and in `src/sdk/writer_announcer.cc`. `src/node/access_rules.cc` accepted only the token's name.

**Fix.** A request for a route that states the token's ID may have any name. The handler finds only a database with both, so the token learns nothing about other names.
A fix in the servers covers all four callers, and the clients of 0.3.0.

**Tests.** `tests/security/test_token_after_rename.py`.

**Cost.** None.
