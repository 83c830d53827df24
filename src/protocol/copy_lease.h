// The lease of an overlay that needs its LSN until it has copied all pages. Since version 9.
#pragma once

#include <cstdint>
#include <string_view>

namespace pagestore {

// A holder with this prefix can request kUnlimitedLeaseSeconds. Its LeaseLsnRequest without
// is_renewed shortens its lease to the requested duration, or to kMinShortenedLeaseSeconds if that
// is longer.
constexpr std::string_view kCopyLeaseHolderPrefix = "mount-copy:";
constexpr uint64_t kUnlimitedLeaseSeconds = 200ULL * 365 * 24 * 3600;
// Any `read` token can name any holder, so it must not be able to end a lease at once.
constexpr uint64_t kMinShortenedLeaseSeconds = 24ULL * 3600;

}  // namespace pagestore
