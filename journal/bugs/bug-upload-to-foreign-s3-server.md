# Uploads that reached a foreign S3 server counted as stored

Found by an independent test of faults under load, by a model.

## How it showed

For 15 s a TCP load balancer sent new connections to a second, empty MinIO with the same bucket and keys. Up to 7 archive
objects and 42 layers went there. Journals were released and manifests published, so acknowledged WAL and pages were lost.

## Cause

The identity object was read before and after each upload, but all requests shared a pool of connections. Both checks could
take an old connection, and the upload a new one. A listing and a "not found" were believed on the same evidence. A directory
store had the same gap if it was unmounted and mounted again within one upload.

## Fix

| Option | Result |
|---|---|
| Read the object back | That request can reach the foreign server too |
| Compare response headers or addresses | A balancer has one address, and no header names a store on every server |
| **Read the identity on each connection before its first request** | Built first. It covers reads, listings and removals, and nothing reaches the foreign server. It misses an HTTP balancer, which routes each request by itself |
| A multipart upload with a part copied from the identity | Not built: interrupted uploads need a lifecycle rule, and I could not try an empty part on Amazon S3 |
| **A receipt** | Added for HTTP balancers. The server copies the identity object to `NAME~RANDOM`, which only the cluster's store can do. One listing must then show both keys |

libcurl cannot be told which connection to use. Each verified connection therefore has a connection cache of its own, and its
later requests refuse to open a socket. A directory store looks up the new object and the identity through one descriptor of
its root.

What remained: behind a balancer of single requests, or with a server that closes each connection after one response, a read,
listing or removal could still reach the foreign server. Only the separate checks around it apply then. A receipt for those
would make reads need a writable store. No such request releases data.

## Tests

`tests/faults/test_foreign_s3_server.py`, for both kinds of balancer. My first balancer closed the connection of every
upload, so the fixed program correctly stored nothing and the test timed out. It now does so once for each object. The check
of the directory store has no test of its own.

## Cost

One GET for each new connection. Each S3 upload takes three more requests in sequence, a copy, a listing and a removal, which
triples the requests that are billed as writes. Their latency was not measured. The server must support `CopyObject`. A crash
can leave an empty receipt, which a listing removes once its object is gone.

## Diverted reads

A proxy that answered reads of layers with `NoSuchKey`, as an empty server would, made `scrub` report intact layers as lost. `NoSuchKey` and
an empty listing are now believed only after a listing that shows a new receipt. If that lists the object, the read is repeated, and
after four attempts it is `kUnavailable`. No read-only request can prove this, because one listing cannot show both the identity and a
distant key. A store that refuses the receipt, because it is full, read-only or throttling, gets only the second listing.

That costs three more requests for each missing object. A diverted removal leaves garbage. `tests/faults/test_undetected_wrong_store.py` has the tests.

## Diverted listings that are not empty

Those were still believed, although a foreign server holds the diverted uploads. With a proxy that omitted the first object from the listing of an
archive, `scrub` reported that no object holds those entries. A recovery could have chosen an old backup in the same way.

| Option | Result |
|---|---|
| Confirm only where a caller concludes something from an absence | That is nearly every caller, and a new one would be wrong by default |
| **Confirm every listing, and let a caller opt out** | Chosen. A read of the archive lists without a receipt, and confirms only before it fails, so a successful read needs no write |

The earlier receipt had two defects that a confirmation of every listing would have exposed. It sorted last, so it proved only the last page. Each page
now has its own, as its first key, and continues with `start-after`, since a continuation token lets a server answer from a cache. And each listing removed the
receipts of concurrent ones as garbage. It now removes only those that are 30 s older than its own, on the server's clock. `metadata recover` requires an
identity object from its first listing on, instead of from its second phase.

**Tests.** `test_diverted_nonempty_listing_is_not_taken_for_a_lost_object`. `ListReturnsMoreThanOnePageSortedWithSizes` has eight concurrent listings of two pages.
The change of the recovery has no test of its own.

**Cost.** A copy and a removal for each page of 1,000 keys. A listing fails while the server leaves writes unanswered.

## Refused receipts

If the server refused the receipt, the longer of two listings was believed. I had argued that failing instead would stop the deletion that frees a full store.
That was wrong twice: the receipt had no retry, so a single status 500 selected this path, and a deletion does not need a complete listing.

| Option | Result |
|---|---|
| Retry, and believe the listing only after status 507 or 403 | A full foreign server gives the same responses, and `scrub` reports an intact object as lost |
| **Retry and pace the receipt like any write, and then fail** | Chosen. The deletion of a database first removes what an unconfirmed listing shows, and ends only after a confirmed one. Its check of the cluster's backup needs that backup in the listing |

Status 507 is no longer retried, so a full store fails at once, as a full directory does.

Two documented behaviors of S3 also broke the receipts, as proxies showed:

- A page can be truncated before its first key, for example after many delete markers. The listing then started again with a new receipt, without end. If the page
  had only the receipt, the rest was believed without one. Both now follow the tokens, and need a receipt that sorts after every name.
  A foreign server would have to answer a middle page with a token that the cluster's server accepts; no request can exclude that.
- `CopyObject` can report an error in a body with status 200. That was parsed after the retries had ended, so one `InternalError` failed a recovery, and `SlowDown` was not paced.
  A copy now succeeds only with a `CopyObjectResult`.

**Tests.** `tests/faults/test_s3_receipts.py`, and `ReceiptTest` in `src/object_store/s3_receipt_test.cc`.

**Cost.** A full or read-only store fails listings and reads of absent objects. Each pass of a deletion makes one more listing.

## Independent test

A model checked the argument about continuation tokens by reading the code, without a run. An unconfirmed empty page only starts the listing again from the last confirmed name,
and `~` sorts after every valid name, so a foreign last page is always detected. The remainder covers the first page as well as the middle ones. It needs all of: a page that is cut
before its first key, a balancer that mixes two stores, a truncated page under the same prefix in the foreign one, and a token that both accept. An empty foreign store returns no token.

## Why the remainder has no fix

S3 may cut a page before its first key, and a continuation token is opaque. Such a page has no key, so it is the same from any server: an empty list and a token. Take a store with delete markers between
two keys A and C, and one with an object B there, behind a balancer that gives that page to a foreign store with the former content. The client gets equal responses from both, also for any repetition that the balancer treats alike.
A receipt cannot confirm the page, since the server may cut it before the receipt too. So a client either believes the second listing, or fails the first, and with it every versioned bucket with many delete markers.

The second reader agreed only for a server that may cut any page. If only long runs of delete markers cut one, a fix exists: after a page without a key, list each longer prefix by itself, with its own
receipt, and follow no token. That was not built.

`test_foreign_page_with_an_accepted_token_is_not_believed` in `tests/faults/test_s3_receipts.py` is expected to fail. With MinIO, whose token is an encoded key, `scrub` reports an intact object as lost.

A later review, by a model, considered refusing a first page that lacks even its receipt. `TruncatedPageTest` requires that page to be believed, since a bucket whose receipts leave delete markers returns it.
The descent into longer prefixes does not end on that server either, and both leave the empty middle pages. Neither was built.
