#include "recovery/replaced_files.h"

#include "integrity/finding_log.h"

namespace pagestore::recovery {
namespace {

using storage::FileInfo;

constexpr uint64_t kReadBytes = 8 * kMiB;

Task<Status> verify_file(ObjectStore& object_store, FileInfo file) {
  uint32_t crc = 0;
  for (uint64_t offset = 0; offset < file.byte_count; offset += kReadBytes) {
    const size_t byte_count = std::min(kReadBytes, file.byte_count - offset);
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await object_store.get_range(file.name, offset, byte_count));
    crc = compute_crc32c(bytes, crc);
  }
  if (crc == file.crc) co_return {};
  co_return make_error(ErrorCode::kCorruption, "stored layer file fails its CRC: name={}",
                       file.name);
}

}  // namespace

FilesByName list_replaced_files(const storage::Manifest& saved, const storage::Manifest& newer) {
  FilesByName files;
  for (const storage::LayerInfo& layer : saved.layers) {
    layer.visit_files([&](const FileInfo& file) { files.emplace(file.name, file); });
  }
  for (const storage::LayerInfo& layer : newer.layers) {
    layer.visit_files([&](const FileInfo& file) { files.erase(file.name); });
  }
  return files;
}

Task<Result<std::vector<storage::DamagedFile>>> find_damaged_files(ObjectStore& object_store,
                                                                   FilesByName files) {
  std::vector<storage::DamagedFile> damaged_files;
  for (const auto& [name, file] : files) {
    const Status status = co_await verify_file(object_store, file);
    if (status) continue;
    if (!is_damage(status.error())) co_return Failure(status.error());
    damaged_files.push_back({name, status.error().message});
  }
  co_return damaged_files;
}

}  // namespace pagestore::recovery
