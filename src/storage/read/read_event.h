// What a read finds out besides its value. The store decides what follows from it.
#pragma once

#include <variant>

#include "storage/version/layer_set.h"

namespace pagestore::storage {

// The version has failed a check.
struct SuspectVersionEvent {
  PageKey key;
  Lsn lsn;
};

// A value contradicts the piece just after failure.last_lsn, which a read sees only while it is in
// memory. The key has that value from first_wrong_lsn on.
struct FailedVersionEvent {
  FailedKey failure;
  Lsn first_wrong_lsn;
};

// A read replays many pieces or truncations of this dependent key.
struct LongDependentChainEvent {
  PageKey key;
};

// An uncached page has needed the replay of an image's worth of pieces, the last of them at lsn.
struct LongChainEvent {
  PageKey key;
  Lsn lsn;
};

// value is the sealed state of a dependent key at a truncation.
struct ResolvedTruncationEvent {
  PageKey key;
  Lsn lsn;
  ValuePtr value;
};

// A read would have saved byte_count if it had found all newer pieces in layer.
struct MergeSavingsEvent {
  const Layer* layer = nullptr;
  uint32_t byte_count = 0;
};

// An image in an in-memory layer fails its CRC.
struct CorruptImageEvent {};

using ReadEvent =
    std::variant<SuspectVersionEvent, FailedVersionEvent, LongChainEvent, LongDependentChainEvent,
                 ResolvedTruncationEvent, MergeSavingsEvent, CorruptImageEvent>;

// Receives each event at once, so that the cancellation of the read cannot lose it.
class ReadEventSink {
 public:
  virtual ~ReadEventSink() = default;
  virtual void report_event(ReadEvent event) = 0;
};

}  // namespace pagestore::storage
