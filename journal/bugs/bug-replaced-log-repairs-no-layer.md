# After `--from-archive`, the complete archive repairs no inherited layer

Found on real processes by an independent test of recovery, by a model.

## How it shows

All disks are lost, and one bit of a stored layer has flipped. The recovery succeeds, but each `scrub` and `restore` fails with `a repair has not finished`.

## Cause

The recovered database is a branch of `NAME-lost-ID`. A repair read an ancestor's log only through its leader, which a lost log never has.

## Fix

`open_ancestor_log` reads the archive directly if the ancestor is deleted, or if it has no leader and another record names it as replaced. The deletion of `NAME-lost-ID` [keeps that archive](bug-parent-deletion-loses-branch-pages.md) until a read-back.

Reading the archive first for every ancestor would be less code. But above the archived index, an object can be of a history that a revert has abandoned, and only the leader knows.
A search by LSN must also refuse an archive that ends too early. "The last entry" is right only for a live log.

## What remains

`database branch` of the recovered database below its own branch point still asks the lost log's leader, and fails.

## Test

`test_archive_of_a_replaced_database_repairs_its_successor`.
