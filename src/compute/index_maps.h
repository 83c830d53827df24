// Gives the store the free space maps of indexes after a clean shutdown. No record describes them,
// so each start would otherwise forget the free pages until the next VACUUM.
#pragma once

#include "client/writer.h"
#include "compute/files/mounted_directory.h"

namespace pagestore::compute {

// Appends images of the written pages of each logged map that lists no partly used page, if it or
// the store's version lists free pages.
Task<Status> append_index_maps(MountedDirectory& directory, Database& database, Writer& writer);

}  // namespace pagestore::compute
