#include "client/source_record.h"

#include <algorithm>

#include "base/parse_number.h"
#include "base/test_hook.h"

namespace pagestore {

bool has_source_mark(const ComputeFiles& files, uint64_t active_writer_epoch) {
  return std::ranges::any_of(files.files, [active_writer_epoch](const ComputeFiles::File& file) {
    // A follower of release 0.4.0 has saved its epoch, because a compute of 0.3.0 leaves the mark.
    return (file.path == kSourceMarkPath || file.path == kFollowerMarkPath) &&
           active_writer_epoch <= parse_number<uint64_t>(file.content).value_or(UINT64_MAX);
  });
}

Task<Status> record_source(Client& client, Database& database, uint64_t writer_epoch,
                           std::string_view mark_path) {
  if (const DatabaseRoute& route = database.get_route();
      route.import_state->source == SourceState::kPresent || shows_source_in_log(route)) {
    co_return {};
  }
  if (is_test_hook_active("defect.source.omit_record")) co_return {};  // As release 0.3.0 does.
  if (client.get_cluster_version() >= 9) {
    const RecordSourceRequest request{database.get_route().database_id};
    CO_RETURN_IF_ERROR(co_await client.call_controller(request));
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(ComputeFiles files, co_await database.get_compute_files());
  std::erase_if(files.files, [mark_path](const auto& file) { return file.path == mark_path; });
  files.files.push_back({std::string(mark_path)});
  ++files.version;
  CO_RETURN_IF_ERROR(co_await database.save_compute_files(writer_epoch, files));
  co_return {};
}

}  // namespace pagestore
