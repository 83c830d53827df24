#include "postgres/page_checksum.h"

#include "postgres/page.h"

namespace pagestore::postgres {
namespace {

// The page is a matrix of 32-bit words, and each column is hashed separately.
using Row = std::array<uint32_t, 32>;

// These and the multiplier are fixed by the page format.
constexpr Row kSeeds{
    0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
    0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
    0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
    0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756};
constexpr uint32_t kMultiplier = 0x01000193;

[[gnu::always_inline]] inline void mix_row(Row& hashes, const Row& row) {
  for (size_t column = 0; column < row.size(); ++column) {
    const uint32_t word = hashes[column] ^ row[column];
    hashes[column] = word * kMultiplier ^ word >> 17;
  }
}

// SSE2 has no multiplication of 32-bit words.
[[gnu::target("sse4.2")]] uint32_t hash_page(const uint8_t* page) {
  Row hashes = kSeeds;
  Row first_row = load<Row>(page);
  first_row[kPageChecksumOffset / sizeof(uint32_t)] &= ~uint32_t{UINT16_MAX};
  mix_row(hashes, first_row);
  for (size_t offset = sizeof(Row); offset < kPageSize; offset += sizeof(Row)) {
    mix_row(hashes, load<Row>(page + offset));
  }
  mix_row(hashes, {});
  mix_row(hashes, {});
  uint32_t combined = 0;
  for (const uint32_t hash : hashes) combined ^= hash;
  return combined;
}

}  // namespace

uint16_t compute_page_checksum(const uint8_t* page, BlockNumber block) {
  return (hash_page(page) ^ block) % UINT16_MAX + 1;
}

void set_page_checksums(BlockNumber first_block, MutableByteSpan pages, Lsn first_changed_lsn) {
  for (size_t index = 0; index < pages.size() / kPageSize; ++index) {
    uint8_t* page = &pages[index * kPageSize];
    const Lsn page_lsn{std::rotl(load<uint64_t>(page), 32)};
    if (load<uint16_t>(page + kPageUpperOffset) == 0 || page_lsn < first_changed_lsn) continue;
    store(page + kPageChecksumOffset, compute_page_checksum(page, first_block + index));
  }
}

}  // namespace pagestore::postgres
