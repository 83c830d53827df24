#include "metadata/position_file.h"

#include "metadata/record_file.h"

namespace pagestore {
namespace {

constexpr const char* kFileName = "/etcd-position";
constexpr Format kFirstFormat{"PSHP", 1};  // A bare HistoryPosition.

struct SavedPosition {
  static constexpr Format kFormat{"PSHP", 2};

  // The envelope's CRC does not cover its version. This copy tells a damaged version, with which
  // the node can run, from that of a later release, with which it must stop.
  uint32_t format_version = kFormat.version;
  HistoryPosition position;
};

Result<HistoryPosition> decode_position(const Buffer& bytes) {
  if (auto position = decode_versioned<HistoryPosition>(kFirstFormat, bytes)) return position;
  Result<SavedPosition> saved = decode_versioned<SavedPosition>(SavedPosition::kFormat, bytes);
  if (!saved && saved.error().code == ErrorCode::kUnsupportedFormat) {
    const size_t header_bytes = add_envelope(SavedPosition::kFormat, {}).size();
    const auto content =
        decode<SavedPosition>(bytes.get_slice(header_bytes, bytes.size() - header_bytes));
    if (content && content->format_version == SavedPosition::kFormat.version) saved = content;
  }
  RETURN_IF_ERROR(saved);
  return saved->position;
}

}  // namespace

Task<Result<std::optional<HistoryPosition>>> load_position_file(Disk& disk, std::string directory) {
  return load_record_file<HistoryPosition>(disk, directory + kFileName, decode_position);
}

Task<Status> store_position_file(Disk& disk, std::string directory, HistoryPosition position) {
  return store_record_file(disk, directory + kFileName, SavedPosition{.position = position});
}

}  // namespace pagestore
