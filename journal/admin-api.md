# The HTTP port, the admin API and metrics

## The HTTP server

The port served two GET paths with cpp-httplib 0.11 on four threads. The admin API adds bodies, tokens
and requests that last as long as a split. In that library a waiting request holds a thread, so four
splits would block `/health`.

| Option | Outcome |
|---|---|
| Keep the library, and replace its socket handling to bound the bytes and time of a request | Built for TLS, then removed. It still needs a thread for each request |
| Boost.Beast on one thread | Chosen. Its parser has header and body limits, a waiting request is a suspended coroutine, and Boost was already a dependency |

Throughput was not measured: the port is not on the data path.

## Where the API runs

Calling the controller's objects directly would save a loopback request, but would put JSON and
fan-out requests on the loop that detects failures. The API is instead a client on the process's main
thread. That also let the command line's code move to `src/admin` and serve both. It checks tokens
itself, because it sends its requests as a node.

## Lag

Pings report shard activity once a second. At 120 MB/s, a position from such a report would appear up
to 120 MB behind. The API therefore asks the log for its commit LSN first and the shard afterwards,
which can only understate the lag, and does so only for the databases on one page that are in use.

## Metrics that appear late

Most metrics were created at their first use: an idle standby controller exported 3 series, and a log
server 2. `increase()` does not see the step from an absent series to 1, so an alert would have missed
the first journal failure or corruption. All metrics now exist from the start, 42 to 92 series by
role when this was written, and the test of bounded labels requires that the set never changes.
