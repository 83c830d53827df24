// The files of replication slots, and the choice of those that fit into the state of the log.
#pragma once

#include "base/lsn.h"
#include "protocol/compute_messages.h"

namespace pagestore::compute {

using FileList = std::vector<ComputeFiles::File>;

// Returns the path of the snapshot that PostgreSQL has serialized at lsn. Without it, a decoder
// that starts there skips the transactions that end before it has built another.
[[nodiscard]] std::string get_snapshot_path(Lsn lsn);

// Returns the lowest restart_lsn of the valid slots among files, or kMaxLsn.
[[nodiscard]] Lsn find_restart_lsn(const FileList& files);
[[nodiscard]] bool has_invalidated_slot(const FileList& files);
// Logs cause for each slot that was valid.
void invalidate_slots(FileList& files, std::string_view cause);

// Returns an upper bound of the bytes that the file adds to an encoded ComputeFiles.
[[nodiscard]] size_t get_saved_size(std::string_view path, size_t content_size);

// Both include the state files.
struct SlotSizeLimits {
  size_t target_bytes = 0;  // Beyond this, a snapshot is added only if its slot would be lost.
  size_t max_bytes = 0;
};

// Returns nullopt if there is no such file.
using SnapshotSizeFinder = std::function<std::optional<size_t>(const std::string& path)>;

// Returns the state files of persistent slots, followed by their snapshots without content. A slot
// whose snapshot does not fit gets an earlier restart_lsn from saved_files, or else is invalidated.
[[nodiscard]] FileList select_slot_files(FileList states, const FileList& saved_files,
                                         const SnapshotSizeFinder& find_snapshot_size,
                                         SlotSizeLimits limits);

}  // namespace pagestore::compute
