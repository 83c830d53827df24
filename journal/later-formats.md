# Data of a later release

## The problem

An unknown version was `kCorruption`. A shard with an intact manifest of version 3 was rebuilt from the log, and the collector
then deleted that manifest and its layer. Reading the other formats found siblings: the controller replaced and deleted backups
without reading them, a recovery skipped such a backup as damaged, the scrub rewrote such an archive object, and a log worker
overwrote its `etcd-position`.

## Damage or a later version

`kUnsupportedFormat` is returned only after the checksums have matched. A journal header's CRC and a manifest pointer's CRC
cover the version. The envelope's own CRC did not, and I first assumed that this would not matter.

| Attempt | Result |
|---|---|
| Refuse every higher version whose content matches its CRC | 3 of 200 simulator seeds failed. In the one that I traced, a flipped bit made `etcd-position` version 257, and its log server never started again |
| Extend the envelope's CRC to the version | Not built: every format would need a new version, and the data of 0.1.0 would remain ambiguous |
| Reserve the versions that differ from the current one in a single bit of value 16 or more, and repeat the version inside `etcd-position` | 0 of 1,000 seeds failed, but a flip of one of the four low bits was refused and not repaired, and the archive's test of every byte needed an exception |
| **Cover the version from version 3 on** | Chosen. 0.1.0 stored only versions 1 and 2, which differ in two bits, so no format needs a new version and the second row's reasons were wrong. All 32 flips of versions 1 to 8 are damage, and the exceptions are gone |

## Layer files

A read does not fetch a layer's header, which would add a request to each cold file. Only a manifest names a layer, and a
`static_assert` keeps the manifest's version at or above the layer's. The scrub, which reads the whole file, checks the header too.
