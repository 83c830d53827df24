# The main job of version 9 on separate machines

## Questions

One machine has one disk, no links, and CPUs that servers and the generator share, so it cannot answer these.

1. Where does the time of `main.toml`, `whole_log.toml` and `full_size.toml` go with append admission, summary layers and batched confirmations? [The starting point](separate-machines.md) precedes them.
2. Does [the stream loop](stream-loop.md) raise the read p99 when log servers share no CPU with the readers?
3. What do compressed streams, link priorities and the device scheduler change on the same hosts?

The smallest cluster that answers them is that of the starting point: three log servers, four shard servers, a generator, a controller and six store hosts.
