# A restored server created its socket in the source's data directory

**Found by** an independent test of the durability and mount fixes, by a model.

**Symptom.** The source had its data directory in `unix_socket_directories`. The restored server put its socket and lock file
there.

**Cause.** The setting was missing from those that a restore detaches.

**Fix.** A backup does not say where the source's data directory was. So every directory outside the restored one is replaced
by `.`, except `/tmp`, `/run/postgresql` and `/var/run/postgresql`. Only commenting the line out would select the default,
which most users cannot write, and the server would not start.

**Test.** `tests/restore/test_socket_directory.py`.

**Cost.** Clients that expect another custom socket directory need the setting again. A warning names it.
