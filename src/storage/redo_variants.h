// Switches for the comparisons in journal/eager-redo.md and journal/fsm-values.md.
#pragma once

#include <cstdlib>

#include "storage/value.h"

namespace pagestore {

inline uint32_t read_variant(const char* name) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::strtoul(text, nullptr, 10) : 0;
}

// If not 0, a page is replayed into the page cache after each such number of deltas.
inline const uint32_t kEagerDeltaCount = read_variant("PAGESTORE_EAGER_DELTAS");
inline const bool kPushesFsmUpdates = read_variant("PAGESTORE_PUSH_FSM") != 0;
// Every lookup of an FSM update replays the heap page.
inline const bool kOmitsFsmIndex = read_variant("PAGESTORE_NO_FSM_INDEX") != 0;

struct FsmEvent {
  PageKey key;
  Lsn lsn;
  uint16_t value = 0;  // The slot's value plus one, or 0 if the page is not tracked.
};

// All events of one store in (start_lsn, end_lsn].
struct FsmEventBatch {
  Lsn start_lsn;
  Lsn end_lsn;
  std::vector<FsmEvent> events;
};

}  // namespace pagestore
