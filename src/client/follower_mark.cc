#include "client/follower_mark.h"

#include <algorithm>

namespace pagestore {
namespace {

constexpr std::string_view kMarkPath = "pagestore_followed";

bool is_mark(const ComputeFiles::File& file) { return file.path == kMarkPath; }

}  // namespace

bool has_follower_mark(const ComputeFiles& files) {
  return std::ranges::any_of(files.files, is_mark);
}

Task<Result<ComputeFiles>> set_follower_mark(Database& database, uint64_t writer_epoch,
                                             ComputeFiles files, bool is_marked) {
  if (has_follower_mark(files) == is_marked) co_return files;
  std::erase_if(files.files, is_mark);
  if (is_marked) files.files.push_back({std::string(kMarkPath)});
  ++files.version;
  CO_RETURN_IF_ERROR(co_await database.save_compute_files(writer_epoch, files));
  co_return files;
}

}  // namespace pagestore
