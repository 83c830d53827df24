// Recognizes archives whose files are not plain segments, so that none is taken for a shorter one.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace pagestore::wal_source {

// Returns kInvalidArgument if a segment or history file exists only compressed, or only with the
// name or in the subdirectory that a backup tool gives it. names are the sorted entries of
// directory.
Status check_plain_file_names(const std::filesystem::path& directory,
                              std::span<const std::string> names);

// Returns kInvalidArgument if first_bytes, of the file at path, have a compression's magic number.
Status check_uncompressed_content(const std::filesystem::path& path, ByteSpan first_bytes);

}  // namespace pagestore::wal_source
