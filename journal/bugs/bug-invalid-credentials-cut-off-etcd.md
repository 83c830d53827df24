# Invalid credential files cut a running node off from etcd

Found by an independent test of the operator's tools, by a model.

## How it showed

A renewal had copied `node.crt` but not `node.key`. The node kept its previous credentials for its peers, but after a restart of
etcd every connection to it failed.

## Cause

libcurl got the paths, and read the files for each connection without the validation of the reload.

## Fix

The files for etcd are part of the validated set, including the optional `etcd-*` ones, and libcurl gets their content. The etcd client
starts a reload on the thread pool at most once a second, so a change applies from a following request.

## Tests

`tests/security/test_etcd_credentials.py`.

## Cost

Each request to etcd copies a few kilobytes. A node with invalid `etcd-*` files fails at its start instead of retrying.
