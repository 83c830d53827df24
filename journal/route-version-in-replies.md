# Replies carry the route's version

## Problem

An independent check of the promises, by a model, killed a shard server while etcd was down. A busy C++ client waited 0.4 s, and clients with few reads waited 12 to 14 s, until etcd returned.
They had fetched the route before the warm replica existed. No error announces a new replica, so the client polled a controller after each 512 reads, and without etcd no controller answers.

## Options

| Option | Verdict |
|---|---|
| Poll by time | 30,000 clients would load the controller for nothing. Not built |
| The server pushes routes | Clients share an endpoint, which has one handler for each type. Not built |
| The route in the reply, when the request's version is older | Every pipelined read would get a copy. Not built |
| **The version in the reply, and the route from the server that has replied** | Chosen. Two varints for each reply, and one request for each client and change. It replaced both polling intervals |

That does not help a client that was idle between the creation of the replica and the failure: its route names only the dead server. So while no seed answers, it asks the members of the database's log in turn.

## What failed

- `GetRoute` finds a database by name, which a rename changes and a token fixes. `GetRouteCopy` takes only the ID.
- A log replica drops the shards and the map of its route to save memory. The first version returned that route, and clients then took every key's owner for retired. The simulator's tests found it at once.
  A replica now also keeps the encoded route. Its size was not measured; by the format it is under 1 KB for 8 shards.

## Tests

`RouteCopyTest`: one read learns of the replica within 10 ms without a controller, and an idle client's first read after the failure takes under 300 ms.

On real processes, the scenario of the problem had a longest Python read of 10.6 s before the change, in one run, and of 0.01 s or less in two runs after it.
