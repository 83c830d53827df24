#include "metadata/position_file.h"

#include "metadata/record_file.h"

namespace pagestore {
namespace {

constexpr const char* kFileName = "/etcd-position";

struct SavedPosition {
  static constexpr Format kFormat{"PSHP", 1};

  HistoryPosition position;
};

}  // namespace

Task<Result<std::optional<HistoryPosition>>> load_position_file(Disk& disk, std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto saved,
                      co_await load_record_file<SavedPosition>(disk, directory + kFileName));
  co_return saved ? std::optional(saved->position) : std::nullopt;
}

Task<Status> store_position_file(Disk& disk, std::string directory, HistoryPosition position) {
  return store_record_file(disk, directory + kFileName, SavedPosition{position});
}

}  // namespace pagestore
