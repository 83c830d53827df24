/* The page hash of the oracle and of the C++ adapter. It equals hash_masked_page of common.py. */
#pragma once
#include <isa-l/crc.h>
#include <stdint.h>
#include <string.h>

static inline uint32_t hash_masked_page(const uint8_t* page, uint32_t fork) {
  static const uint8_t zeros[8192] = {0};
  uint8_t masked[8192];
  memcpy(masked, page, 8192);
  memset(masked + 8, 0, 2);
  if (fork == 1 || fork == 2) {
    if (fork == 1) memset(masked + 24, 0, 4);
    if (memcmp(masked, zeros, 8) == 0 && memcmp(masked + 24, zeros, 8192 - 24) == 0) return 0;
  } else {
    unsigned lower = masked[12] | masked[13] << 8, upper = masked[14] | masked[15] << 8;
    if (24 <= lower && lower <= upper && upper <= 8192) memset(masked + lower, 0, upper - lower);
  }
  return memcmp(masked, zeros, 8192) == 0 ? 0 : crc32_gzip_refl(0, masked, 8192);
}
