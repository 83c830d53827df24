// Translates the requests of libfuse into operations on an overlay.
#pragma once

#define FUSE_USE_VERSION 312
#include <fuse.h>

#include "mount/overlay.h"
#include "mount/read_ahead.h"

namespace pagestore::mount {

// A request that waits for the store occupies a thread and, in the kernel, a slot for background
// requests. It must not delay local requests, so this is far above PostgreSQL's usual session
// count.
constexpr unsigned kMaxConcurrentRequestCount = 16384;

// The private_data of fuse_new.
struct FuseState {
  Overlay& overlay;
  ReadAhead read_ahead;
};

[[nodiscard]] const fuse_operations& get_fuse_operations();

}  // namespace pagestore::mount
