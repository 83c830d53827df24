# An outage of the object store stops small appends while the journal has space

**Found by** a test of memory budgets during such an outage. Open. [A packed index](../packed-entry-index.md) has since raised the limit twelvefold; the rest of this entry predates it.

**Symptom.** A log worker of 128 MiB refuses appends with `overloaded` after 84,000 entries, in the test with about 40 MB of WAL.
Nothing is lost, and appends resume with the store. A larger `--memory-mib` raises the limit by 650 entries for each MiB.

**Cause.** Each unarchived entry has a slot in memory, and the limit keeps those within the budget.

**Why it is open.** [A design exists](../unreleased-work.md#appends-stop-or-slow-down) that moves the slots of old entries into the journal. It changes the journal's
format, its recovery, its cleaning and the repair of entries, which risks acknowledged data for the sake of a delay. It was not ported.

**A spill file would need no new format.** That option was studied, but not built, because it has three parts in the code that decides elections and commits:

- `Replica::get_state` and `get_slot` return references and cannot fail, and a slot shares its map and voters with others. Spilled slots must be returned by value, be read
  synchronously, and be rewritten when the cleaner or a repair moves an entry.
- `JournalReplay` collects every entry in a `std::map` before any replica exists. Unless it spills too, a restart in the outage exceeds the budget at each attempt, which is worse
  than refused appends.
- The limits of leaders, followers and the cleaner use one count, which would have to distinguish resident from spilled slots, also when the disk is full.

**Test.** `test_small_appends_continue_while_the_journal_has_space` in `tests/faults/test_availability_limits.py` was expected to fail.
`PackedIndexFaultTest.AppendsContinueDuringAStoreOutageWhileTheJournalHasSpace` expects the failure at the raised limit.
