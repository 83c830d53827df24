#include "log/archive/archive_release.h"

#include <ranges>

#include "integrity/finding_log.h"

namespace pagestore {
namespace {

// After a revert of the log's disks, an object of the abandoned history can end at a lower LSN than
// the present entry at its last index. A read of that entry compares all objects that have it.
Task<Status> check_objects_agree(Archive& archive, DatabaseId database_id, uint64_t index) {
  const auto payloads = co_await archive.read_payloads(database_id, index, 1);
  if (!payloads && !is_damage(payloads.error())) co_return Failure(payloads.error());
  co_return {};
}

Task<Result<std::vector<Archive::ObjectRange>>> list_releasable_objects(Archive& archive,
                                                                        ReleaseLogRequest request,
                                                                        uint64_t first_index,
                                                                        uint64_t swept_index) {
  std::vector<Archive::ObjectRange> releasable;
  for (uint64_t index = swept_index;;) {
    CO_ASSIGN_OR_RETURN(const auto objects,
                        co_await archive.list_objects(
                            request.database_id, index == 0 ? std::nullopt : std::optional(index)));
    bool has_retained_object = false;
    uint64_t max_last_index = 0;
    for (auto next = objects.begin(); next != objects.end();) {
      const Archive::ObjectRange& object = *next++;
      const bool has_overlap = object.last_index <= max_last_index ||
                               (next != objects.end() && next->first_index <= object.last_index);
      max_last_index = std::max(max_last_index, object.last_index);
      if (object.last_index < first_index ||
          (object.last_index < request.first_index && object.last_lsn < request.retention_lsn)) {
        if (has_overlap && object.last_index >= first_index) {
          CO_RETURN_IF_ERROR(
              co_await check_objects_agree(archive, request.database_id, object.last_index));
        }
        releasable.push_back(object);
      } else {
        has_retained_object = true;
      }
    }
    if (index == 0 || has_retained_object) co_return releasable;
    index = archive.get_directory_end(index) + 1;
    if (index >= request.first_index) co_return releasable;
  }
}

}  // namespace

uint64_t find_archived_start(std::span<const Archive::ObjectRange> objects, uint64_t end_index) {
  uint64_t start_index = end_index;
  for (const Archive::ObjectRange& object : std::views::reverse(objects)) {
    if (object.last_index + 1 >= start_index)
      start_index = std::min(start_index, object.first_index);
  }
  return start_index;
}

Task<Result<ReleaseRange>> find_release_range(Archive& archive, ReleaseLogRequest request,
                                              uint64_t first_index) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await list_releasable_objects(archive, request, first_index,
                                                       std::max<uint64_t>(1, first_index - 1)));
  ReleaseRange range{first_index, first_index};
  for (const auto& object : objects) {
    range.end_index = std::max(range.end_index, object.last_index + 1);
  }
  if (std::ranges::count(objects, first_index - 1, &Archive::ObjectRange::last_index) > 0) {
    CO_ASSIGN_OR_RETURN(const auto all_objects,
                        co_await archive.list_objects(request.database_id, std::nullopt));
    range.first_index = find_archived_start(all_objects, first_index);
  }
  co_return range;
}

Task<Result<uint64_t>> release_archive(Archive& archive, ReleaseLogRequest request,
                                       uint64_t first_index, uint64_t swept_index,
                                       FirstIndexCommitter commit_first_index) {
  CO_ASSIGN_OR_RETURN(auto objects,
                      co_await list_releasable_objects(archive, request, first_index, swept_index));
  for (const auto& object : objects) first_index = std::max(first_index, object.last_index + 1);
  CO_ASSIGN_OR_RETURN(first_index, co_await commit_first_index(first_index));
  CO_RETURN_IF_ERROR(co_await archive.remove_objects(std::move(objects)));
  // An object that straddles first_index is in the same directory.
  co_return std::max<uint64_t>(1, first_index - 1);
}

}  // namespace pagestore
