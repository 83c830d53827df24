# `VACUUM` does not always end the quarantine of an FSM leaf

Found by an independent test of [an earlier fix](bug-fsm-slot-of-failed-version.md), by a model. That fix has caused it.
Fixed for `restore` and `mount`, and open for reads of the leaf.

## How it shows

A heap page has a wrong free space, and its table is vacuumed before the evidence arrives. The page is readable after its next
image, but the leaf stays refused after further runs of `VACUUM`, and `restore` fails. No answer is wrong.

## Cause

The leaf's entry ends with an image above the heap page's failed interval. PostgreSQL logs one only when it changes the leaf, which is
already current in the source.

## Options

| Option | Objection |
|---|---|
| End the entry at the page's last change, by `pd_lsn` of replay and of the image | Written, and dropped before it ran: any change after `VACUUM`, such as the test's aborted `DELETE`, defeats it |
| End it at replay's last slot update | The evidence does not tell where replay went wrong. A missed insertion after the leaf's image would give a wrong slot |
| Undo the leaf's quarantine | Serves a wrong page, which is worse |

A rewrite of the table, such as `VACUUM FULL`, always ends it.

## Fix

A data directory needs a valid FSM and not an exact one: PostgreSQL treats a missing fork or an empty page as no known free space, and `VACUUM`
fills them again. `restore` and `mount` now omit an FSM page or size that a failed verification makes unreadable, and log `fsm_omitted`. They find
those keys by bisection of a failed request, so a healthy database costs no further read. Damaged or lost layers still fail both commands, because
a repair can bring them back. `export` promises exact pages, and still fails.

## What remains

Two logs can end in the same heap page and the same evidence, with the error before the leaf's image in one and after it in the other. The leaf
is right only in the first, so it stays refused in both.

## Tests

`tests/faults/test_restore_without_failed_fsm.py` and `tests/mount/test_failed_fsm.py`.
`test_vacuum_ends_the_quarantine_of_an_fsm_leaf_that_is_current` is expected to fail.
