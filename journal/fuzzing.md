# Fuzzing

## Problem

The log acknowledges a record before any shard applies it, and keeps it. A record that crashes the
router or redo would therefore crash them again after every restart, together with every other
database on those servers. Unit tests cover only the malformed inputs that their author thought of.

## Design

| Question | Choice | Reason |
|---|---|---|
| How does a mutated record pass its CRC? | `wal_fuzz` takes bare records, and writes page headers, links and CRCs itself. Two bit flips and a truncation follow. | Repairing a raw stream in place cannot survive an inserted byte, which moves every later page header. A flag that skips the CRC would leave the production path unfuzzed. |
| Replay a mutated stream, or mutate one change and its page? | One change and its page | A page ready for a split is hundreds of records away from an empty one, and a corrupt page is an input too. |
| Where does a mutation go? | A custom mutator picks the header, a line pointer, an item's start, the special space or the change | A typical input is 8,192 bytes of page and under 100 bytes of change. |
| Which sanitizers? | AddressSanitizer, UndefinedBehaviorSanitizer and `_GLIBCXX_ASSERTIONS`; each payload of a change gets its own allocation | Most overruns would stay inside the page or the record, where AddressSanitizer sees nothing. |
| Where do seeds come from? | A stock server, at test time | It takes about 4 seconds, and the seeds follow changes of the stored form. |

## Results

| Fuzzer | Core seconds | Inputs | Failures |
|---|---|---|---|
| `redo_fuzz` | 1,080, of which 480 with value profiles | 20.2 million | 0 |
| `wal_fuzz` | 1,320, of which 720 with the router | 6.3 million | 0 |
| `message_fuzz` | 840 | 77.5 million | 0 |
| `map_page_fuzz` | 600 | 1.0 million | 0 |
| `piece_fuzz` | 600 after the fix | 31.8 million | 1 |

`piece_fuzz` failed after 50,310 inputs: `PieceReader` added a stored LSN difference without checking
for overflow, and so returned pieces with decreasing LSNs. It now returns `kCorruption`.

## Can the fuzzers fail?

So few failures could also mean that the inputs reach nothing. Three checks were removed, one at a
time, and each fuzzer started from its seeds:

| Removed check | Inputs until the failure | Detected by |
|---|---|---|
| A B-tree posting list lies within its tuple | 3,726 | `std::span` assertion |
| BRIN `pages_per_range` is not 0 | 19,628 | UndefinedBehaviorSanitizer |
| Block reference IDs ascend | 4,243 | `std::array` assertion |

`make test` runs 150,000 inputs of `redo_fuzz` and 20,000 of `wal_fuzz`.

The seeds and the corpus of a 100-second run covered 97% of the lines and 96% of the branches of redo,
the page operations and the WAL readers. Several of the missed lines needed a particular bit of a WAL
page header, which a flip at a uniform offset rarely hits, so a flip can now name a page header.

## Not covered

LZ4 and zstd are system libraries without instrumentation. Nothing detects a use of uninitialized
memory except the comparison of two redo runs. Layer files, manifests, the log journal and RPC frames
have no fuzzer.
