# A removed controller overwrote the registration of its replacement

Found by an independent test of these fixes, by a model.

## How it showed

A controller that has been restarted before is paused and removed, and another starts with its name. The first one resumes, and is then stopped.
`/v1/cluster` lists the running replacement as down, because the registration has the address of the stopped process.

## Cause

`node remove` deletes the registration, so the replacement gets incarnation 1. `maintain_controller_registration` takes a lower incarnation for that of an earlier
process, and overwrites it. The replacement takes the higher one for that of a later process, and leaves it.

## Fix

A controller restores its registration only if there is none, or that of a removed server.

## Test

`tests/admin/test_replaced_controller.py`.

## Cost

None.
