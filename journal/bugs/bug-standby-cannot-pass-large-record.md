# No reader of WAL could pass a record above 16 MiB

**Found by** two independent tests of the compute, by models.

**Symptom.** A standby, a replica, `pg_receivewal` and a logical slot could not pass such a record. A prepared transaction of 24 MB could not be committed, and stopped all checkpoints.

**Cause.** The log [abridges](../large-records.md) such a record, so its raw bytes were stored nowhere.

**Fix.** An abridged chunk has a trailer with the raw chunk, compressed in blocks of 1 MiB that each have a CRC. The shards' decoders skip it, and `LogReader` expands one block at a time.

| Option | Outcome |
|---|---|
| Zeros for the omitted bytes | A slot would get wrong rows |
| The raw record in several entries | The only form without a limit. Not built, for the [same reasons](../large-records.md#options) as before |
| Only the compressed raw chunk | Every decoder would expand up to 1 GB that it does not need, and the abridged form is still needed above the limit of an entry |
| The raw bytes in skippable frames of zstd, which 0.3.0 would ignore | Its frame reader refuses stored bytes that exceed their content |
| **A trailer whose marker stands in the position of a frame's size** | Kept. Release 0.3.0 stops reading frames there, so it decodes these chunks, and no version must be activated |

**Tests.** `test_every_reader_passes_an_incompressible_record_of_100_mb` in `tests/compute/test_large_records.py`, and the tests of the trailer in `AbridgedChunkTest`.

**Cost.** The log, its archive and the leader's memory hold the compressed record, where they held almost nothing of a logical message or an old row. One that exceeds 16 MiB after
compression needs the worker's one bulk permit. With the default budget, the leader's `VmHWM` for 100 MB of random bytes rose from 176 to 842 MiB, and the statement took 1.5 s
instead of 0.7 s, in one run each on a loaded machine.

My first limit was a fixed 256 MiB. A leader with a budget of 512 MiB then took 442 MiB for 100 MB, and 792 MiB for 250 MB, so under a cgroup one statement could have
ended each leader in turn. The limit is now also a quarter of the budget, which `test_raw_wal_of_an_incompressible_record_fits_the_budget` checks. Several workers that receive
such records at once can still exceed it.

A chunk of incompressible page images has nothing to omit, so it was stored twice, and two tests of a nearly full log disk timed out. The log now stores such a chunk raw.

**What remains.** [Readers multiply the memory](bug-readers-of-large-record-exceed-memory.md). A chunk that would exceed that limit with its trailer is stored without it, as are those that a log server of 0.3.0 or earlier has received. Readers get an error there.
`tests/compute/test_record_without_raw_wal.py` shows that for a slot, with 36 MiB of random bytes and a budget of 128 MiB, and is expected to fail. It passes with 20 MiB.
