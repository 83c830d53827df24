# The leader in its writer's zone

## Problem

A commit goes from the writer to the leader, and from there to a follower in another zone. For two writers in three, the leader was in another zone too, so a commit crossed zones twice.
Stock PostgreSQL with a standby crosses once. Nothing told the cluster where a writer is.

## Decisions

| Part | Choice | Rejected |
|---|---|---|
| Stating the zone | `PAGESTORE_ZONE`, the default of `ClientOptions::zone`, so that computes, commands and all three libraries have it without a change of their interfaces | Inferring it from round trips, which differ by less than their noise |
| Where it is kept | Each new writer tells the controller in the background, which stores it in the database's record | In the leader's memory and its pings: every election and every change of the controller would have to carry it |
| When the leader moves | After two consecutive samples of 5 s with appends, and only to a worker from which the balancing of rates would not move it back | When the writer opens: a short command would cause an election, and a compute's takeover would wait for one |
| Reads | Single pages go to a warm replica in the client's zone. One key in 16 stays at the primary as its sample for a cut, and congestion shares them evenly | Moving primaries into the zone, which would leave a database a third of the links |

## Results

`ZonePreferenceTest` counts one election for the move, none in the next three minutes, and one for the return after a failure. The nearer replica gets 15 reads in 16.
**No latency was measured:** the simulator and the benchmark's hosts have the same round trip within and between zones.

## What is left

- A writer that sends to all three replicas was not built or compared.
- A new database's first leader, and a new warm replica, are placed without regard to the zone.
- A writer that states no zone leaves the previous one in place.
