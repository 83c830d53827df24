// What a database's record states about the server that its base backup and its WAL come from.
#pragma once

#include <cstdint>

namespace pagestore {

// Whether a server outside the cluster has written the database's WAL, and so can have later
// commits. A compute has taken over from it once the log is on the database's own timeline
// (protocol/own_timeline.h), so the state never returns from kPresent. The numbers are stored.
enum class SourceState : uint8_t {
  kUnrecorded = 0,  // The database predates version 9; see client/source_record.h.
  kNone = 1,
  kPresent = 2,
};

// Whether the stored files of the base backup have passed the filter of secrets. The numbers are
// stored.
enum class StoredFileState : uint8_t {
  kUnchecked = 0,  // The database predates version 9.
  kFiltered = 1,
  kUnfiltered = 2,
};

struct ImportState {
  SourceState source = SourceState::kUnrecorded;
  StoredFileState files = StoredFileState::kUnchecked;

  friend bool operator==(const ImportState&, const ImportState&) = default;
};

}  // namespace pagestore
