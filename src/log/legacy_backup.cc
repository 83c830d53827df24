#include "log/legacy_backup.h"

#include "base/codec.h"
#include "log/entry_reader.h"
#include "postgres/state/control_state.h"
#include "postgres/state/state_keys.h"

namespace pagestore {
namespace {

// Returns the first page run of the committed entry, or nullopt if it has none.
Task<Result<std::optional<ImportChunk::PageRun>>> read_first_run(ReplicaPtr replica,
                                                                 uint64_t index) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await read_committed_entries(replica, index, 1));
  if (entries.empty())
    co_return make_error(ErrorCode::kUnavailable, "the replica has left the log");
  const auto* chunk = entries.front()->find_content<ImportChunk>();
  if (chunk == nullptr || chunk->runs.empty()) co_return std::nullopt;
  co_return chunk->runs.front();
}

// The control page starts the state pages. They precede the relation pages of a directory, and
// follow those of a live server. Returns an empty buffer if the log lacks the page.
Task<Result<Buffer>> read_control_page(ReplicaPtr replica) {
  const uint64_t first_index = replica->get_committed_state().tail.first_index;
  const uint64_t last_index = replica->get_commit_index();
  for (const bool is_forward : {true, false}) {
    for (uint64_t offset = 0; first_index + offset <= last_index; ++offset) {
      const uint64_t index = is_forward ? first_index + offset : last_index - offset;
      CO_ASSIGN_OR_RETURN(const auto run, co_await read_first_run(replica, index));
      if (!run) continue;
      if (run->first_key == postgres::kControlKey) co_return run->pages;
      if (!postgres::is_state_relation(run->first_key.relation)) break;
    }
  }
  co_return Buffer();
}

}  // namespace

Task<Result<std::optional<postgres::PendingBackup>>> read_legacy_backup(ReplicaPtr replica) {
  const uint32_t timeline = replica->get_committed_state().tail.cursor.timeline;
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_control_page(replica));
  if (page.empty()) co_return std::nullopt;
  const auto state = load<postgres::ControlState>(page.data());
  const auto file = postgres::parse_control_content(state.get_backup_control_content());
  if (!file) co_return std::nullopt;
  const bool is_from_standby = file->is_in_archive_recovery;
  co_return postgres::PendingBackup{
      .start_lsn = state.backup_start_lsn,
      .end_timeline = is_from_standby ? std::max(timeline, file->min_recovery_timeline) : timeline,
      .has_end_record = is_from_standby ? 0U : 1U};
}

}  // namespace pagestore
