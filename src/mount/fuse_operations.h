// Translates the requests of libfuse into operations on an overlay.
#pragma once

#define FUSE_USE_VERSION 312
#include <fuse.h>

#include "mount/overlay.h"
#include "mount/read_ahead.h"

namespace pagestore::mount {

// The private_data of fuse_new.
struct FuseState {
  Overlay& overlay;
  ReadAhead read_ahead;
};

[[nodiscard]] const fuse_operations& get_fuse_operations();

}  // namespace pagestore::mount
