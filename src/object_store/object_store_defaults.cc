// What a store does that has no requests for several objects.
#include "object_store/object_store.h"

namespace pagestore {

Status check_source_crc(const UploadSource& source, uint32_t crc) {
  if (source.file_crc.value_or(crc) == crc) return {};
  return make_error(ErrorCode::kCorruption,
                    "the source of an upload fails its CRC: path={} crc={:08x} expected_crc={:08x}",
                    source.path, crc, *source.file_crc);
}

Task<Status> ObjectStore::put_unconfirmed(std::string name, UploadSource source) {
  if (source.path.empty()) return put(std::move(name), std::move(source.content));
  return source.may_link ? link_file(std::move(name), std::move(source.path))
                         : put_file(std::move(name), std::move(source.path));
}

Task<std::vector<Status>> ObjectStore::confirm_uploads(std::vector<std::string> names) {
  std::vector<Status> statuses;
  statuses.reserve(names.size());
  for (std::string& name : names) statuses.push_back(co_await check_object_exists(std::move(name)));
  co_return statuses;
}

Task<Status> ObjectStore::remove_objects(std::vector<std::string> names) {
  for (std::string& name : names) CO_RETURN_IF_ERROR(co_await remove(std::move(name)));
  co_return {};
}

}  // namespace pagestore
