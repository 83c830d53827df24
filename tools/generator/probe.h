// Reads that are chosen while the log is generated, with their expected results.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/lsn.h"
#include "base/page_key.h"

namespace pagestore::generator {

enum class ProbeKind : uint8_t {
  kAppendedPage,  // A page that this append changes; a kSkewedPage if it changes none.
  kSkewedPage,    // A heap or index page, with the distribution of the writes.
  kUncachedPage,  // A kSkewedPage that misses the compute's cache.
  kMapPage,       // A VM or FSM page.
  kSize,          // The size of a fork, which may not exist.
  kStaticPage,    // A uniformly chosen page of the static tables; a kSkewedPage if there are none.
  kHotPage,       // The most popular heap page of a table.
  kVmPage,        // The VM page of a random heap page.
  kFsmPage,       // The FSM leaf of a random heap page.
};
constexpr size_t kProbeKindCount = 9;

struct Probe {
  PageKey key;
  // postgres::compute_page_digest of the page, or the block count for a size key. Empty if the fork
  // of a size key does not exist.
  std::optional<uint32_t> expected_value;
  Lsn modified_lsn;  // The end of the last record that refers to the page; 0 if it is not tracked.
};

struct ProbeCounts {
  std::array<uint32_t, kProbeKindCount> by_kind{};
  uint32_t scan_count = 0;
  uint32_t pages_per_scan = 0;
};

struct ProbeSet {
  std::array<std::vector<Probe>, kProbeKindCount> by_kind;  // Each in random order.
  std::vector<std::vector<Probe>> scans;                    // Consecutive heap pages.
};

}  // namespace pagestore::generator
