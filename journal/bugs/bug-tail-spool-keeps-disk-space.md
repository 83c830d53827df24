# The tail spool kept its files on a full disk

Read in the code by an [independent test](../tail-spool.md#independent-test), and reproduced in the simulator, by models.

**Symptom.** A flush failed for lack of space that the spool held. The file of a replica that stayed closed after a restart was neither counted nor removed.

**Cause.** Only the disk cache reacted to a failed write, and only a replica's replay read a file's size and end.

**Fix.** After a failed write of a layer, the spool removes its files and writes none for 5 minutes. Each sweep reads up to 256 files of an earlier process, counts them, and removes those that a manifest covers.

**Cost.** Those files are read once more. A restart soon after a failed write replays from the log servers.

**Tests.** `TailSpoolTest` in `src/controller/restart_test.cc`. It shows the eviction; its flush had not succeeded within 5 s, which was not traced.
