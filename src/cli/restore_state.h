// Copies the state outside relation files from the store into a data directory.
#pragma once

#include <set>

#include "admin/snapshot/restore_point.h"
#include "postgres/data_directory.h"
#include "postgres/state/slru_segments.h"

namespace pagestore {

// Returns those of ids that pg_xact has as committed. Unless unknown_ids is null, it receives those
// whose page is absent.
Task<Result<std::set<uint32_t>>> read_committed_ids(SnapshotReader& reader, std::set<uint32_t> ids,
                                                    std::set<uint32_t>* unknown_ids = nullptr);

// Returns the IDs of the prepared transactions and their subtransactions.
Task<Result<std::vector<uint32_t>>> read_prepared_ids(SnapshotReader& reader,
                                                      const postgres::ControlState& state,
                                                      std::span<const ForkListing> state_forks);

// Returns the member of a multixact that updates its row, or 0 if there is none.
Task<Result<uint32_t>> read_updater_id(SnapshotReader& reader, const postgres::ControlState& state,
                                       uint32_t multixact_id);

// Returns a 64-bit ID from which on no transaction has ended or is prepared. It is at most
// get_unused_transaction_id(state).
Task<Result<uint64_t>> read_first_unfinished_id(SnapshotReader& reader,
                                                const postgres::ControlState& state,
                                                std::span<const ForkListing> state_forks);

// Returns the content of the file, which is shorter than segment if the base backup lacked a page.
Task<Result<Bytes>> read_slru_segment(SnapshotReader& reader, const postgres::ControlState& state,
                                      const postgres::SlruSegment& segment);

// Writes the SLRU segments, and the files among the state forks. Does not sync. Unless
// deferred_segments is null, it receives the segments that can be read later, which are not
// written.
Task<Status> restore_state_files(SnapshotReader& reader,
                                 const postgres::DataDirectoryWriter& writer,
                                 const postgres::ControlState& state,
                                 std::span<const ForkListing> forks, uid_t server_user_id,
                                 std::vector<postgres::SlruSegment>* deferred_segments);

}  // namespace pagestore
