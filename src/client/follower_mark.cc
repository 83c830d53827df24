#include "client/follower_mark.h"

#include <algorithm>

#include "base/parse_number.h"

namespace pagestore {
namespace {

bool is_mark(const ComputeFiles::File& file) { return file.path == kFollowerMarkPath; }

Task<Status> save_mark(Database& database, uint64_t writer_epoch, std::string_view path,
                       std::string content) {
  CO_ASSIGN_OR_RETURN(ComputeFiles files, co_await database.get_compute_files());
  std::erase_if(files.files, [path](const auto& file) { return file.path == path; });
  files.files.push_back({std::string(path), std::move(content)});
  ++files.version;
  CO_RETURN_IF_ERROR(co_await database.save_compute_files(writer_epoch, files));
  co_return {};
}

}  // namespace

bool has_follower_mark(const ComputeFiles& files, uint64_t active_writer_epoch) {
  const auto mark = std::ranges::find_if(files.files, is_mark);
  return mark != files.files.end() &&
         active_writer_epoch <= parse_number<uint64_t>(mark->content).value_or(UINT64_MAX);
}

Task<Status> save_follower_mark(Database& database, uint64_t writer_epoch) {
  return save_mark(database, writer_epoch, kFollowerMarkPath, std::to_string(writer_epoch));
}

bool has_source_mark(const ComputeFiles& files) {
  return std::ranges::count(files.files, kSourceMarkPath, &ComputeFiles::File::path) != 0;
}

Task<Status> save_source_mark(Database& database, uint64_t writer_epoch) {
  return save_mark(database, writer_epoch, kSourceMarkPath, "");
}

}  // namespace pagestore
