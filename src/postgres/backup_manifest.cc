#include "postgres/backup_manifest.h"

#include <nlohmann/json.hpp>

#include "base/blocking_file.h"
#include "base/parse_number.h"

namespace pagestore::postgres {
namespace {

using nlohmann::json;

// The nesting depth of the elements of "Files" and "WAL-Ranges".
constexpr int kEntryDepth = 2;

void add_entry(const json& entry, BackupManifest& manifest) {
  if (const auto end_lsn = parse_lsn(entry.value("End-LSN", ""))) {
    manifest.end_lsn = std::max(manifest.end_lsn, *end_lsn);
  }
  const std::string path = entry.value("Path", "");
  if (path.empty()) return;
  const std::optional<ForkSegment> segment = parse_segment_path(path);
  BackupManifest::FileEntry& file =
      segment ? manifest.relation_files[*segment] : manifest.other_files[path];
  file.size = entry.at("Size").get<uint64_t>();
  if (entry.value("Checksum-Algorithm", "") != "CRC32C") return;
  // The digits are those of the little-endian bytes.
  file.crc = __builtin_bswap32(parse_number<uint32_t>(entry.value("Checksum", ""), 16).value_or(0));
}

}  // namespace

Result<BackupManifest> read_backup_manifest(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const Bytes bytes, read_whole_file(path));
  BackupManifest manifest;
  // Discards each entry once it is read, so that no document tree of every file is built.
  const auto consume_entry = [&](int depth, json::parse_event_t event, const json& value) {
    if (depth != kEntryDepth || event != json::parse_event_t::object_end) return true;
    add_entry(value, manifest);
    return false;
  };
  try {
    std::ignore = json::parse(bytes.begin(), bytes.end(), consume_entry);
  } catch (const json::exception& exception) {
    return make_error(ErrorCode::kCorruption, "cannot parse {}: {}", path.string(),
                      exception.what());
  }
  if (manifest.end_lsn == Lsn{}) {
    return make_error(ErrorCode::kCorruption, "{} has no End-LSN", path.string());
  }
  return manifest;
}

}  // namespace pagestore::postgres
