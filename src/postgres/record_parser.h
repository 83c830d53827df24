// Parses and validates the content of one record.
#pragma once

#include <array>

#include "postgres/wal_decoder.h"
#include "postgres/wal_version.h"

namespace pagestore::postgres {

// Both functions return the cause of a defect as a string literal, or nullptr.

// Sets every field of record except the LSNs from bytes, a whole record without page headers.
// record borrows from bytes and blocks. bytes lacks omitted_size bytes of the main data.
[[nodiscard]] const char* parse_record(ByteSpan bytes,
                                       std::array<BlockReference, kMaxBlockReferences>& blocks,
                                       WalRecord& record, size_t omitted_size = 0);

// Validates the record's type and shape, and replaces effects. Leaves effects.state empty.
[[nodiscard]] const char* derive_effects(const WalVersion& version, const WalRecord& record,
                                         RecordEffects& effects);

}  // namespace pagestore::postgres
