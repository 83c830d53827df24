# The Python chunker continued into a former timeline's page

Suspected from the code in a review by a model, and then reproduced. Fixed.

## How it showed

The WAL ended exactly with a page, and the next page had its own LSN but a lower timeline, as in a segment that a promotion has recycled.
`cut_wal_chunks` returned that page too. The log server validates each chunk, so this could fail an append, but store nothing wrong.

## Cause

Only the check of the unused tail compared timelines.

## Fix

A page with a lower timeline than its predecessor ends the WAL, as in the C++ reader.

## Tests

`tests/clients/test_wal_page_boundaries.py`, which changes the page headers of a stock server's segment.

## Cost

None. If the content starts at such a page, the function cannot know the timeline, and the log refuses the chunk.
