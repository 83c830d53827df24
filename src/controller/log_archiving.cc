#include "controller/log_archiving.h"

#include <ranges>

#include "log/archive.h"
#include "protocol/archive_messages.h"

namespace pagestore {
namespace {

constexpr Duration kCallTimeout = 20s;

}  // namespace

Task<Status> archive_journal_entries(const TermContext& context, DatabaseId database_id,
                                     LogStatus log) {
  const LogOptions options;
  Archive archive(context.runtime, context.object_store, options);
  CO_ASSIGN_OR_RETURN(const auto objects, co_await archive.list_objects(database_id, std::nullopt));
  std::set<uint64_t> first_indexes{log.first_index};
  for (const Archive::ObjectRange& object : objects) {
    first_indexes.insert(std::max(log.first_index, object.last_index + 1));
  }
  // The newest entries come first, because the leader does not tell where its journal starts.
  uint64_t last_index = log.commit_position.index;
  for (const uint64_t first_index : std::views::reverse(first_indexes)) {
    if (first_index > last_index) continue;
    CO_ASSIGN_OR_RETURN(const WorkerId leader, context.find_log_leader(database_id));
    const ReadBackArchiveRequest request{database_id, first_index, last_index};
    CO_ASSIGN_OR_RETURN(const uint64_t read_index,
                        co_await context.call_worker(leader, request, kCallTimeout));
    if (read_index < last_index) break;  // The earlier ones were read back before their trim.
    last_index = first_index - 1;
  }
  co_return {};
}

}  // namespace pagestore
