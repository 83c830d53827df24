// Gives the store the free space maps of indexes after a clean shutdown. No record describes them,
// so each start would otherwise forget the free pages until the next VACUUM.
#pragma once

#include "client/writer.h"
#include "compute/files/mounted_directory.h"

namespace pagestore::compute {

// Appends images of the written pages of each logged map that has free pages, and no partly used
// one. Sends no request if there is none.
Task<Status> append_index_maps(MountedDirectory& directory, Database& database, Writer& writer);

}  // namespace pagestore::compute
