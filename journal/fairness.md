# Fairness between databases

## Problem

A worker served reads in the order of arrival. With commit 9180add, in plaintext, on 4 reserved vCPUs of
a loaded VM, a neighbour of a database with 512 reads in flight had these p99s in three runs each:

| The busy database reads | Neighbour alone, us | Beside it, us |
|---|---|---|
| Cached pages | 999 to 1,951 | 5,247 to 8,575 |
| Twice the page cache; the neighbour's pages are cached | 107 to 455 | 38,399 to 47,615 |
| From the device, as does the neighbour | 359 to 435 | 45,055 to 58,879 |

The loop handled a whole receive buffer before it polled again, and the ring took 256 operations.

## Design

- **Deficit round robin with priority for sparse flows,** as in FQ-CoDel. Plain round robin would make
  a light database wait for one turn of every busy one. A rate limit would need a setting, and would
  waste an idle worker. Turns are charged by the clock, because reads differ in cost by a factor of 100.
- **Two quanta.** A cached read takes 20 us end to end, so twice its p99 leaves room for turns of about
  12 us. Those send two to four replies with each system call. Turns therefore last 200 us unless there
  is somebody to yield to.
- **Slots that expire.** A plain bound on the reads in progress could deadlock FSM reads, which wait
  for other reads, and would cap a database that reads from S3 at a few hundred a second.
- **Queues for each database in the page cache.** Sparing a small database's entries in one shared queue
  would have made a single eviction walk past thousands of them. Equal shares alone would let 30,000 idle
  databases hold the cache, hence the idle time.

My first version made every flow yield to any other. Background FSM reads are a flow, so a database
would have throttled its own single reads. Batches now yield to single reads, but not the reverse.

## Result

Single runs of 1 s at a load average of about 70, with that first version:

| The busy database reads | Neighbour's p50 alone and beside it, us | Its p99, us | The busy one, reads/s |
|---|---|---|---|
| Cached pages | 19, 29 | 60, 287 | 134,000 |
| From the device; the neighbour's pages are cached | 19, 44 | 55, 583 | 12,000 |
| From the device, as does the neighbour | 125, 259 | 2,367, 2,335 | 13,000 |

The tails in these runs are a twentieth of those above or less, but a cached neighbour's p99 was not within twice its own.
I could not separate the scheduler's share from the machine's noise: in other runs the p99 alone ranged
from 55 us to 2 ms. Three kinds of work are outside a turn: parsing a burst of requests, completing up
to 8 device reads, and writing a reply of 16 pages.

The full benchmark at a load average of 120 to 150 gave ratios of 11, 3.5 and 20, against 6.7, 371 and
149 before. The busy database's p99 and Valkey's also had stalls of several milliseconds then.

The cost is real. With 8 slots on a congested device, the busy database's cold reads fell to 13,000/s
from the 41,000 to 50,000/s that it has alone.

## A backlog that earned its own turns

Once the backlog had a guaranteed share of the loop, a cached neighbour's p99 beside 512 cached reads was 3.6 to 3.8 ms, or 19 times its own, on an
idle VM. Parsing and sending those reads counted as other work. That takes about four times as long as serving them, so each long turn earned another.
The share now excludes 15 us for each admitted request while a flow has to yield. On a busy machine the neighbour's p50 fell from 3 ms to 86 us, which is its p50 alone.
Its p99 has not been measured again on an idle one.

The other cases in that run, as medians of three runs of 1 s:

| Slots, and a charge for the work after a device read | `cache`: p99 ratio; the busy database's reads/s | `device` |
|---|---|---|
| 8, none | 3.35; 18,900 | 2.56; 14,400 |
| 8, 10 us | 3.86; 16,700 | 2.78; 9,600 |
| 3, 10 us | 1.69; 13,200 | 4.12; 8,900 |

The charge gained nothing. Fewer slots helped a cached neighbour, but not one that reads from the device, and cost the busy database a fifth of its reads. The limit stays at 8.
