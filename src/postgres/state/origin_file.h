// The file in which PostgreSQL saves the progress of replication origins.
#pragma once

#include <string_view>

#include "base/bytes.h"

namespace pagestore::postgres {

constexpr std::string_view kOriginFilePath = "pg_logical/replorigin_checkpoint";

// Returns the entries of the StateKind::kReplicationOrigins relation, up to the last that is set.
Result<Bytes> parse_origin_file(ByteSpan content);

// The inverse of parse_origin_file.
[[nodiscard]] Bytes make_origin_file(ByteSpan entries);

// content is that of the file.
[[nodiscard]] size_t count_origins(ByteSpan content);

}  // namespace pagestore::postgres
