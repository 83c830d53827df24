# An overlay lost its unfetched pages after its lease had expired

**Found by** reading, by a model. Reproduced. **Fixed** by new defaults.

## How it showed

An overlay without `--copy` stayed unmounted for longer than its lease of a day, as over a weekend, and retention passed its LSN. `mount` then failed. With `--local-only` its writes were readable, and other pages failed with `EIO`.

## The wrong proof

This file said that no fix is possible: a clone is discarded by deleting its directory, which the cluster cannot tell from an unmount, so it keeps the LSN of both forever or drops both. A second reading agreed.
The proof assumed that a clone needs the cluster for its whole life. If every clone copies its pages, it needs the cluster for seconds to hours, and only a clone that is discarded within that time leaves a lease behind.
That costs space, which an operator can see and free. The other error cost data.

## Fix

The copy is the default, under a lease of 200 years, which the commands print as `until its release`. `--temporary` selects the former behavior, and `--lease-duration` needs it.

The default brought three problems of its own:

| Problem | Options | Choice |
|---|---|---|
| The mount must end its lease after the copy, but has only a `read` token, and `release-lease` needs `admin` | Let `read` release leases: any reader could then destroy another's clone. Keep a secret in the overlay and its hash in the holder: needs a new request, and a write before an earlier overlay can mount on a full disk. Let the last request shorten the lease | The last. It applies only to holders with the prefix `mount-copy:`, and stops at a day, so a hostile reader can at worst bring back the former default. A finished copy retains history for a day, as before |
| A copy of a large database fills the disk, which also fails the clone's writes | Pause the copy at some free share, which adds a limiter; refuse | A new overlay that does not fit is refused, and the error names `--temporary`. An existing one always mounts |
| A controller of version 8 refuses more than 30 days, and never shortens a lease | 30 days would keep history for a month after every finished copy | A day, with a warning, until version 9 is active |

A duration instead of a flag keeps the stored record as it is. It is 200 years because nanoseconds overflow at 292.
The holder is computed from the host name and the path, not stored in the overlay: two copies of one overlay directory would otherwise share a lease, which the first to finish would shorten.

## What remains

A lease stays until its release if the overlay is deleted or moved before its copy has finished, or if the mount cannot shorten it and is never started again. A lease limit of the database bounds all of that.

## Tests

`tests/mount/test_default_copy.py` stalls the copy on a full disk. `RetentionRulesTest` has the rule for shortening, and a lease that outlasts eight years.
They replace `test_overlay_mounts_after_expiry_of_lease`, which asked for a lease of 4 s and expected it not to expire.
