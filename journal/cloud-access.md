# Temporary S3 credentials, versioned buckets and etcd users

## Problem

A review on MinIO found that `AWS_SESSION_TOKEN` was ignored and keys were read once, so no IAM role worked. With 20,000 delete markers, three hours
of a busy versioned bucket, the listing of the store's markers took 741 ms instead of 4 ms. An etcd with `auth enable` refused every node.

Everything below ran against MinIO, etcd 3.4.23 and mocks on loopback. Nothing ran against Amazon's services, and no speed was measured.

## Credentials

| Option | Outcome |
|---|---|
| The AWS SDK for C++ | Not built: Debian 12 does not package it, and its default chain probes the instance metadata address |
| `credential_process` | Not built: a server with gigabytes of heap would start a child process under a system call filter |
| Only a file that is read again | Too little: each operator would need an agent |
| **A file, a web identity, a container endpoint or an instance endpoint, each named by AWS's own variable** | Chosen. No address has a default, so `s3://` needs its endpoint too |

Each worker's store refreshes its own credentials, since workers share nothing. That is two STS requests an hour for each worker. A refresh starts with a call, at half of the remaining
lifetime, and no call waits for it unless the credentials have expired. A refusal refreshes them too, at most once a second. The code does not list the errors that mean expiry,
because servers differ.

Two traps were found by reading. A missing token file is `kNotFound`, which a caller would have taken for a missing object. And a source that times out is `kUnavailable`,
which the probe for unreadable objects would have counted as a broken transfer. So the cache maps its errors, and is asked outside that probe.

## Versioned buckets

| Option | Outcome |
|---|---|
| Only document a lifecycle rule | Its shortest period is a day, or 170,000 delete markers under one prefix at the review's rate |
| Reuse fixed names for receipts and markers | Their random names are their proof, and overwrites accumulate versions too |
| Remove every object by version | Defeats the reason for which an operator turns versioning on |
| **Remove empty objects by version** | Chosen. A receipt's version comes with the reply to its copy, at no cost. A marker takes two more HEADs, and an object with data one |

An unversioned bucket gets no further request. If the removal of a version is refused, a plain DELETE follows, so a policy or an object lock stops nothing.
The price: a bucket that is rolled back by its versions lacks the markers of that time, and is refused as the outdated copy that it is.

## etcd

The JSON gateway takes no user from a certificate. With `--client-cert-auth` it even refuses a client whose certificate has a common name. A node's name is therefore now its
organizational unit; hosts were always in the alternative names.

A login costs etcd a bcrypt hash, so all workers of a process share one token, the only state that their clients share. A request whose token is refused was not executed, and is repeated after a login,
unless libcurl has already sent it twice. From memory of etcd's source, a simple token names a log index, for which a restored etcd waits without a reply; so a timeout discards the token as well. No test isolates that case.
"Authentication is not enabled" counts as an empty token, which lets an operator configure the nodes first and enable it without an outage. Not run: JWT tokens, etcd 3.5, and several members with authentication.

## Tests

`tests/faults/test_s3_credentials.py`, `tests/faults/test_versioned_bucket.py`, `tests/security/test_etcd_authentication.py`, and `S3CredentialCacheTest` for the schedule, in simulated time.

## Independent test

The first two rows ran under the history checker, which reported no violation.

| Trial | Outcome |
|---|---|
| Three members of etcd 3.4.23, with simple tokens of 2 s and with JWTs of 3 s: activation, expiry, a pause and a kill of each member, a new role, a restart of all, deactivation | `database create` succeeded after each step, within 5.6 s on a loaded machine. No log had the password |
| Credentials of 9 s from a web identity and from an instance endpoint, with a split every 4 s; then 13 s each of status 403, truncated JSON and no reply | S3 got no expired token during the rotation. Uploads resumed after each outage, and a new marker followed within 16 s |
| A cluster with the certificates of 54e35782 | It works. With authentication, the log names the common name as the cause; after a renewal it works without a restart |

One bug: the instance endpoint's response to the listing of roles became part of the next URL unchecked, and errors quote that URL. A mock that answered with credentials there got them into the log. The role name is now validated.
