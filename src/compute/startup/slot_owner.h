// A logical slot keeps catalog rows and wal_level only on the server that has it. So it can decode
// only WAL that computes have written.
#pragma once

#include "client/database.h"
#include "compute/startup/slot_files.h"

namespace pagestore::compute {

// The entry of a log's ComputeFiles that names the last compute with the saved slots. A compute of
// release 0.3.0 removes it with its first save.
constexpr std::string_view kSlotOwnerPath = "pg_wal/slot_owner";

// The first record of each compute of release 0.3.0. PostgreSQL writes none.
constexpr uint8_t kXlogNoOperation = 0x20;

struct SlotOwner {
  [[nodiscard]] static std::optional<SlotOwner> find_in_files(const FileList& files);
  [[nodiscard]] std::string format_text() const;

  uint64_t writer_epoch = 0;
  Lsn start_lsn;  // The end of the log before the first append of writer_epoch.
};

// Returns true if a writer without the valid slots of files has appended since their last save.
// Each compute must call it, and save the outcome, before its first append.
Task<Result<bool>> has_wal_of_other_server(Database& database, const FileList& files,
                                           postgres::WalCursor log_end);

}  // namespace pagestore::compute
