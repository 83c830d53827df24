# Index leaves in memory

## Problem

A leaf is stored as 48-byte entries and a Bloom filter, and was cached in that form. A page is about one block, so that is 51 bytes for each page:
13.7 GB for a 2 TB shard, whose worker has 9.6 GiB of index cache on 64 GiB. At those proportions, `count_storage_work` showed 0.5 to 2 device reads
of leaves for each read of a client, as soon as reads used the layers.

## Options

| Option | Bytes for a page, with the filter | Result |
|---|---|---|
| The stored form | 51 | |
| Columns of key increment, offset and CRC; `first_lsn` only for continuations | About 15, estimated | Not built, because it is wrong. A block can start with a *base* of the key that ends the previous block. That is no continuation, but a read below the base must choose the previous block, and the index cannot tell this case |
| A new stored format | About 15, estimated | Not built: the layers of earlier releases would need the other form too |
| **Varint differences, with a whole entry every 16** | **19** | Chosen. It is lossless, and no stored byte changes |

A lookup searches the 8 whole entries and then decodes 8 others on average. Roots stay unpacked: every probe of a layer searches one, and they are 1% of the index.
`IndexBlockTest.LeafTakesAtMost20BytesOfMemoryForEachPage` bounds the size.

## Gain

2 TB are 268 million pages, so the base's index takes 5.1 GB (4.7 GiB), which misses the aim of 4 GiB. The filter is 3 of the 19 bytes, and says nothing in a
layer that has every page. The LSN is 4.5, and could go if the format marked the blocks that start a new key.

So a leaf of consecutive pages that all have a base now drops its filter in memory, and has a whole entry every 32. With one leaf in 16 at the boundary of a stripe, the base of 2 TiB takes less than 4 GiB
(`IndexBlockTest`). That test scatters the LSNs over 1 GB of log; over 1 TB they take one more byte for each page, or 0.25 GiB. The index of the later live layers is not included.

With `counts_zipf` and summary layers, index reads are 0.01 to 0.4 for each read of a client ([summary-layers.md](summary-layers.md)). The higher figures are from periods with a
merge into the base, during which the cache has the leaves of both bases. The CPU cost of the decoding was not measured by itself.
