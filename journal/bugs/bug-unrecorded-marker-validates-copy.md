# Under load, an outdated copy became the cluster's object store

**Found by** an independent test of these fixes, by a model.

**Symptom.** The S3 address switched to a copy that was 10 s old while 16 workers uploaded. In 2 of 6 runs the cluster continued on the copy, and then
refused the real store.

**Cause.** A check accepted any marker later than the one in etcd. A worker that was advancing the marker at the switch put its new one into the copy. It
ignored that one itself, but every other worker took it for proof.

**First fix.** Such a copy has a marker older than the required one, and none beyond the next. The real store looks the same only to a worker whose marker is out
of date, after an interrupted advance has left an old marker behind. So in that case the worker reads etcd again, and refuses the store if the marker is
unchanged. An advance also writes no marker into a store whose listing fails the check, so unrecorded markers cannot build on each other.

| Other option | Outcome |
|---|---|
| Only the advance requires the recorded marker itself | Uploads to the copy still pass while the unrecorded marker exists, which is for good if its worker is killed |
| Never accept a later marker | Refuses the real store in an outage of etcd, and after a rollback of etcd |

**Test.** `tests/faults/test_unrecorded_store_marker.py` puts the unrecorded marker into the copy itself, since the original race needs many runs.

**Second fix.** The store was still accepted if that read of etcd failed, or if the copy was older than the cluster's first marker. The ambiguity existed
only because an advance removed its predecessor. A store now keeps its last two markers, so the real one always has the required marker or one at least two steps
later, and the direct successor never counts. No read of etcd is needed. An advance also no longer numbers its marker after an unrecorded one. The tests are
`test_unrecorded_marker_does_not_validate_a_copy_in_an_etcd_outage` and `UnrecordedMarkerDoesNotValidateACopyWithoutMarkers`.

**Cost.** A listing in each advance, instead of in one of 64, and one more stored marker.
