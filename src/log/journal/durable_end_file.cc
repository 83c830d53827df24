#include "log/journal/durable_end_file.h"

#include <algorithm>

#include "base/codec.h"
#include "log/journal/segment_reader.h"

namespace pagestore {
namespace {

struct DurableEndRecord {
  static constexpr uint32_t kMagic = 0x454A5350;  // "PSJE"
  static constexpr uint32_t kVersion = 1;

  uint32_t magic = kMagic;
  uint32_t version = kVersion;
  SegmentEnd end;
  uint32_t disk_id = 0;
  uint32_t crc = 0;  // Of the preceding fields.

  [[nodiscard]] ByteSpan get_bytes() const {
    return {reinterpret_cast<const uint8_t*>(this), sizeof(*this)};
  }
  [[nodiscard]] uint32_t compute_crc() const {
    return compute_crc32c(get_bytes().first(offsetof(DurableEndRecord, crc)));
  }
};
static_assert(sizeof(DurableEndRecord) == 32);

}  // namespace

Task<Result<SegmentEnd>> DurableEndFile::load_end(
    Scheduler& scheduler, std::vector<std::shared_ptr<File>> reference_files) {
  file_ = nullptr;
  const auto file = co_await disk_.open(get_path(), {.is_direct = true});
  if (!file && file.error().code == ErrorCode::kNotFound) co_return SegmentEnd{};
  CO_RETURN_IF_ERROR(file);
  CO_ASSIGN_OR_RETURN(const Buffer block,
                      co_await read_first_block(scheduler, **file, std::move(reference_files)));
  DurableEndRecord record{.magic = 0};
  if (block.size() >= sizeof(record)) record = load<DurableEndRecord>(block.data());
  if (record.magic != DurableEndRecord::kMagic || record.crc != record.compute_crc()) {
    co_return make_error(ErrorCode::kCorruption, "the record fails its CRC: path={}", get_path());
  }
  if (record.version != DurableEndRecord::kVersion) {
    co_return make_error(ErrorCode::kUnsupportedFormat,
                         "unsupported journal format: path={} version={} supported_version={}",
                         get_path(), record.version, DurableEndRecord::kVersion);
  }
  if (record.disk_id != disk_id_) co_return SegmentEnd{};
  // A killed process may have renamed the file without syncing its name.
  CO_RETURN_IF_ERROR(co_await disk_.sync_directory(directory_));
  file_ = *file;
  co_return record.end;
}

Task<Status> DurableEndFile::store_end(SegmentEnd end) {
  DurableEndRecord record{.end = end, .disk_id = disk_id_};
  record.crc = record.compute_crc();
  Bytes bytes(kDirectIoAlignment);
  std::ranges::fill(bytes, 0);
  std::ranges::copy(record.get_bytes(), bytes.data());
  const Buffer block = std::move(bytes);
  if (file_ != nullptr && co_await file_->write_durably(0, {block})) co_return {};
  co_return co_await replace_file(block);
}

Task<Status> DurableEndFile::replace_file(Buffer block) {
  const std::string temporary_path = get_path() + ".new";
  CO_RETURN_IF_ERROR(co_await disk_.remove(temporary_path));
  CO_ASSIGN_OR_RETURN(
      auto file, co_await disk_.open(temporary_path, {.creates_file = true, .is_direct = true}));
  CO_RETURN_IF_ERROR(co_await file->write_durably(0, {std::move(block)}));
  file_ = nullptr;
  CO_RETURN_IF_ERROR(co_await disk_.rename(temporary_path, get_path()));
  CO_RETURN_IF_ERROR(co_await disk_.sync_directory(directory_));
  file_ = std::move(file);
  co_return {};
}

}  // namespace pagestore
