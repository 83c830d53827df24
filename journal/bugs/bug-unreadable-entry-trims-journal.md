# One unreadable journal entry drops all earlier ones without a read-back

Suspected by reading, and reproduced on real processes by a model.

## How it shows

An archived entry is unreadable in one journal while the object store and the peers do not answer. That journal drops every entry up to it. An earlier archive object is damaged, and the other two disks are later replaced.
The entries of that object are then lost.

## Cause

`repair_entry` took each failed fetch for a release, and trimmed so that a follower would get a snapshot.

## Fix

It trims at once only below the committed first index. Otherwise the object store must have answered that it lacks the entry, and `ArchiveVerifier::request_trim` first reads back the earlier entries.
After an I/O error, the entry must also stay unreadable for a minute.

A direct call of `verify_entries` would deadlock: it holds the log's mutex while it uploads, and the upload reads the same entry. So a task does it. The upload of a damaged object now ends before the lost entry, or it could never succeed.

## Cost

A follower that needs an unreadable entry waits for the end of an outage of the object store, if no peer has the entry.

## Tests

`UnreadableEntryTest`.
