#include "metadata/position_file.h"

#include <algorithm>

#include "metadata/record_file.h"

namespace pagestore {
namespace {

constexpr const char* kFileName = "/etcd-position";

struct SavedPosition {
  static constexpr Format kFormat{"PSHP", 1};

  HistoryPosition position;
};

// Version 2 is followed by zeros up to the size of one sector, which is written atomically. So is
// version 1 after an interrupted conversion.
constexpr Format kPaddedFormat{SavedPosition::kFormat.magic, 2};
constexpr size_t kSectorBytes = 512;

Result<SavedPosition> decode_position(Buffer bytes) {
  ByteReader reader(bytes);
  std::ignore = reader.read_bytes(kPaddedFormat.magic.size());
  const auto version = reader.read_fixed<uint32_t>();
  if (bytes.size() == kSectorBytes && version <= kPaddedFormat.version) {
    std::ignore = reader.read_fixed<uint32_t>();  // The CRC.
    for (size_t index = 0; index < boost::pfr::tuple_size_v<HistoryPosition>; ++index) {
      std::ignore = reader.read_varint();
    }
    bytes = bytes.get_slice(0, bytes.size() - reader.get_remaining().size());
  }
  return decode_versioned<SavedPosition>(
      version == SavedPosition::kFormat.version ? SavedPosition::kFormat : kPaddedFormat, bytes);
}

// Needs no free space, because the file's first block is allocated.
Task<Status> overwrite_position(Disk& disk, std::string directory, SavedPosition saved) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await disk.open(directory + kFileName, {}));
  // A crash can keep a write without the change of size that it has caused.
  CO_RETURN_IF_ERROR(co_await file->resize(kSectorBytes));
  CO_RETURN_IF_ERROR(co_await file->sync());
  Bytes sector(kSectorBytes);
  std::ranges::fill(sector, 0);
  std::ranges::copy(ByteSpan(encode_versioned(kPaddedFormat, saved)), sector.data());
  CO_RETURN_IF_ERROR(co_await file->write_durably(0, {Buffer(std::move(sector))}));
  co_return co_await disk.sync_directory(directory);  // A failed replacement may have renamed it.
}

}  // namespace

Task<Result<std::optional<HistoryPosition>>> load_position_file(Disk& disk, std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto saved, co_await load_record_file<SavedPosition>(
                                            disk, directory + kFileName, decode_position));
  co_return saved ? std::optional(saved->position) : std::nullopt;
}

Task<Status> store_position_file(Disk& disk, std::string directory, HistoryPosition position) {
  const Status status =
      co_await store_record_file(disk, directory + kFileName, SavedPosition{position});
  if (status || co_await overwrite_position(disk, directory, {position})) co_return {};
  co_return status;
}

}  // namespace pagestore
