#include "protocol/server_record.h"

#include <algorithm>
#include <sstream>

#include "base/quote.h"

namespace pagestore::compute {

Result<std::optional<ServerRecord>> ServerRecord::find_in_files(const ComputeFiles& files) {
  const auto file = std::ranges::find(files.files, kServerRecordPath, &ComputeFiles::File::path);
  if (file == files.files.end()) return std::nullopt;
  ServerRecord record;
  uint32_t lease_ms = 0;
  std::istringstream text(file->content);
  if (!(text >> record.server_id >> lease_ms) || record.server_id == 0) {
    return make_error(ErrorCode::kCorruption, "the log's file {} has the invalid content {}",
                      kServerRecordPath, quote_text(file->content));
  }
  record.lease = lease_ms * 1ms;
  text >> record.namespace_id;
  return record;
}

std::string ServerRecord::format_text() const {
  return fmt::format("{} {} {}\n", server_id,
                     std::chrono::ceil<std::chrono::milliseconds>(lease).count(), namespace_id);
}

}  // namespace pagestore::compute
