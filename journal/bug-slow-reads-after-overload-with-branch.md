# Reads stay slow after an overload, beside a branch (open)

At 4067d703, `simulate_cluster --first-seed 535 --seed-count 1` fails: after the overload, reading every key of the parent takes 11,196 ms. Every answer is right. The run has two shard servers that stay 16 times slower
than normal, a branch with 18 shards, most of them with a warm replica, and one recovery of the metadata. It takes 30 CPU-seconds, where the mean seed takes 0.5.

The cause is not traced. The seed passes at 6d1a0153, which changes the queue of misses and the chain budget, but that can be a shifted trace and not a fix. A guess: the warm replicas that the overload has added
keep the servers saturated, since placement reserves no capacity for them.
