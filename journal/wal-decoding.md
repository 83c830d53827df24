# Decoding WAL

## Problem

At 120 MB/s a TPC-B log without full-page images has 1.7 million records/s. The log leader decodes each record to validate
it, and the router decodes it again. At the target of 60 ns per record, one pass costs a tenth of a core.

## Design

Two callers need the same checks: the decoder gets whole chunks, and the chunker gets arbitrary slices. Letting the chunker
call the decoder again after each slice would be quadratic in the size of a record, and records of 100 MB exist. Waiting
for the stated record size instead would hang on a record whose continuation was overwritten after a crash. Neither was
built. Both callers use one resumable state machine (`RecordReader`), which visits each byte once and copies only the
records that cross a page boundary. Its buffer grows as bytes arrive, so a false record size allocates nothing.

Zeros where a record should start count as the end of the WAL only if the buffered rest of the page is zero too. Otherwise
one zeroed size field would end the log silently.

## Measurements

Input: `pgbench -s 5`, 150,000 transactions, `full_page_writes=off`; 928,196 records of 69 bytes on average. Command:
`build/wal_speed`. AMD EPYC virtual machine shared with other builds. The same program runs in a fast or a slow mode about
1.7 times apart (probably a busy sibling hardware thread), so the table gives both ends, including runs of an equivalent
loop in a temporary program.

| Stage | ns per record |
|---|---|
| Decode with effects, no CRC | 35 to 66 |
| With CRC, two ISA-L calls (first version) | 54 to 98 |
| With CRC, scalar instructions up to 256 bytes | 40 to 83 |
| Decode and `append_block_change` | 50 to 90 |
| Decode and `WalWriter::append_record` | 55 to 112 |

The target is met in the fast mode and missed in the slow one. A stored change averages 32.8 bytes.

## What was tried

- **Scalar CRC for short records.** The CRC covers the body and then the header, which takes two library calls, and the
  library was the largest entry in the profile. It added 20 to 42 ns per record; the scalar loop adds 4 to 11 ns. Kept.
- **Wrong guess.** In the first alternating runs the build with the scalar CRC took 60 ns *without* a CRC and the other
  35 ns, which looked like an effect of code layout. Further runs showed both builds in both modes.
- **Filling `BlockEffect` and `BlockTag` in place**, and not loading two adjacent LSNs as one vector, where the profile showed
  store-forwarding stalls. The first gained about 2 ns (60 to 58, slow mode); the others were within the noise. Kept.
- Not tried: removing the three or four indirect calls per record by specializing the decoder for heap records.
