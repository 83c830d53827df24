#include "cli/restore_content.h"

#include "cli/restore_state.h"
#include "postgres/state/saved_stop.h"

namespace pagestore {

Task<Result<RestoreContent>> read_restore_content(SnapshotReader& reader,
                                                  postgres::ForkScope scope) {
  reader.omit_failed_fsm_keys();
  RestoreContent content;
  CO_ASSIGN_OR_RETURN(content.state, co_await read_control_state(reader));
  CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(content.state));
  content.system_identifier = backup.system_identifier;
  content.major_version = backup.major_version;
  if (backup.has_data_checksums) content.checksums = {content.state.backup_start_lsn};
  CO_ASSIGN_OR_RETURN(const std::vector<ForkListing> forks, co_await reader.list_forks(scope));
  for (const ForkListing& fork : forks) {
    const bool is_state = postgres::is_state_relation(fork.fork_id.relation);
    (is_state ? content.state_forks : content.relation_forks).push_back(fork);
  }
  if (postgres::has_saved_stop(content.state))
    content.saved_relations = list_saved_relations(content.relation_forks);
  co_return content;
}

Task<Result<Bytes>> write_restore_content(SnapshotReader& reader,
                                          const postgres::DataDirectoryWriter& writer,
                                          const RestoreContent& content,
                                          const postgres::RestorePoint& point, uid_t server_user_id,
                                          std::vector<postgres::SlruSegment>* deferred_segments) {
  CO_RETURN_IF_ERROR(co_await restore_state_files(
      reader, writer, content.state, content.state_forks, server_user_id, deferred_segments));
  CO_RETURN_IF_ERROR(co_await export_forks(reader, writer, content.relation_forks,
                                           content.checksums, content.saved_relations));
  co_return write_startup_files(writer, content.state, point);
}

}  // namespace pagestore
