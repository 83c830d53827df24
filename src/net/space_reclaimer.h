// Frees the blocks of removed files gradually. A file system that discards freed blocks otherwise
// stalls a journal on the same device for tens of milliseconds.
#pragma once

namespace pagestore {

// Closes descriptor. If it is the last reference of any process to a large removed file on a device
// with an active journal, a service thread first truncates the file in steps. The file has no name,
// so the end of the process frees the rest. Blocks.
void close_and_reclaim(int descriptor);

}  // namespace pagestore
