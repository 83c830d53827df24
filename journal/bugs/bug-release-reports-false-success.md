# `release-lease` reported success although it released nothing

**Found by** a model that evaluated release 0.2.1 as a user.

**Symptom.** With a wrong LSN, or without the `--holder` of a mount, the command printed the leases and exited with status 0. The history stayed for a day.
The API answered 200.

**Cause.** The controller's request is idempotent, and the command passed its result on.

| Option | Result |
|---|---|
| The controller returns `not found` | The retry after a lost reply, or after "in effect, but not in the backup yet", would report that for a successful release |
| Store a token of each release | A new stored format, for a message |
| List, release in any case, and report by the listing | A lease that is created in between is released by a command that reports failure |
| **List, release only a listed lease, and list again** | Chosen. A lease that remains, as that of a running or killed mount does, is a `conflict` that names its new expiry |

**Tests.** `test_release_of_an_absent_lease_fails`, `tests/mount/test_lease_release.py`, and `tests/admin/test_openapi.py` for the API.

**Cost.** One more request to the controller for each release. A script that releases twice must accept `not found`.
