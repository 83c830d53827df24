# A DNS timeout for the S3 host blocked all requests to etcd

Found by an independent stress test, by a model. Fixed.

## How it showed

S3 was down, and queries for its name got no response. The failover of a log then took 40 s instead of 1 s.

## Cause

One thread runs all HTTP transfers of a process. When the connect timeout ends a transfer that is still resolving, libcurl joins the
thread that is in `getaddrinfo`.

## Fix

`CURLOPT_QUICK_EXIT` makes libcurl detach that thread. A separate transfer thread for etcd would still block on one unresolvable name
among the etcd endpoints.

## Tests and cost

`test_failover_continues_during_dns_timeouts` in `tests/faults/test_store_outages.py`. The build needs libcurl 7.87. During a DNS outage,
each attempt leaves a sleeping thread until the resolver's own timeout.
