// A primary stores a copy of each ManifestPointer before it publishes it, so that a recovery of the
// metadata keeps the publications after the database's backup. No manifest references a copy, so
// the collector removes it once a backup has that pointer or a later one.
#pragma once

#include "base/codec.h"

namespace pagestore::storage {

constexpr Format kPointerCopyFormat{"PSPC", 1};
constexpr std::string_view kPointerCopyExtension = "pointer";

}  // namespace pagestore::storage
