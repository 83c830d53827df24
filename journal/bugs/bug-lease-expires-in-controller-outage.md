# A running command lost its lease in an outage of the controllers

**Found by** a model that read the code, and then reproduced.

**Symptom.** The controllers were down for more than 20 s during an `export`. After their return, retention passed its LSN before it had renewed its lease, and
it failed with `LSN too old`.

**Cause.** A lease expired although no controller could have renewed it.

**Fix.** For 15 s after the start of a term, or after 5 s without a commit to etcd, a controller keeps the expired leases whose holders had announced a renewal.
Stopping all retention for that time was simpler, but delays every database at each takeover.

**Test.** `LeaseClockTest.RunningHolderCanRenewItsLeaseAfterAnOutage`. The reproduction on real processes takes over 30 s, and pauses the command for 5 s.

**Cost.** After a takeover, the lease of a command that has ended can hold retention for 15 s more, without being listed.
