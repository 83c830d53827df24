#include "postgres/backup_manifest.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/blocking_file.h"

namespace pagestore::postgres {
namespace {

using nlohmann::json;

// The nesting depth of the elements of "Files" and "WAL-Ranges".
constexpr int kEntryDepth = 2;

Result<std::string> read_path(const json& entry) {
  if (!entry.contains("Encoded-Path")) return entry.at("Path").get<std::string>();
  // A path that is not valid UTF-8, or any path with --manifest-force-encode.
  const auto digits = entry.at("Encoded-Path").get<std::string>();
  if (entry.contains("Path") || digits.size() % 2 != 0 ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kCorruption, "invalid Encoded-Path={}", digits);
  }
  return absl::HexStringToBytes(digits);
}

Status add_file(const json& entry, BackupManifest& manifest) {
  ASSIGN_OR_RETURN(const std::string path, read_path(entry));
  const BackupManifest::FileEntry file{
      .size = entry.at("Size").get<uint64_t>(),
      .algorithm = entry.value("Checksum-Algorithm", "NONE"),
      .checksum_digits = absl::AsciiStrToLower(entry.value("Checksum", ""))};
  if (manifest.files.emplace(path, file).second) return {};
  return make_error(ErrorCode::kCorruption, "duplicate path {}", path);
}

Status add_wal_range(const json& entry, BackupManifest& manifest) {
  ASSIGN_OR_RETURN(const Lsn start_lsn, parse_lsn(entry.at("Start-LSN").get<std::string>()));
  ASSIGN_OR_RETURN(const Lsn end_lsn, parse_lsn(entry.at("End-LSN").get<std::string>()));
  const auto timeline = entry.at("Timeline").get<uint32_t>();
  if (timeline <= manifest.start_timeline) {
    manifest.start_lsn = start_lsn;
    manifest.start_timeline = timeline;
  }
  if (timeline >= manifest.end_timeline) {
    manifest.end_lsn = end_lsn;
    manifest.end_timeline = timeline;
  }
  return {};
}

// The checksum covers every line but the last, which states it.
Status check_own_checksum(std::string_view text, const std::string& stated_digits) {
  if (text.ends_with('\n')) text.remove_suffix(1);
  ASSIGN_OR_RETURN(BackupChecksum checksum, BackupChecksum::create("SHA256"));
  checksum.add_bytes(to_bytes(text.substr(0, text.rfind('\n') + 1)));
  const std::string digits = checksum.finish_digits();
  if (digits == absl::AsciiStrToLower(stated_digits)) return {};
  return make_error(ErrorCode::kCorruption,
                    "manifest checksum mismatch: Manifest-Checksum={} computed={}", stated_digits,
                    digits);
}

// Throws json::exception for a missing field or a wrong type.
Result<BackupManifest> parse_manifest(std::string_view text) {
  BackupManifest manifest;
  Status status;
  // Discards each entry once it is read, so that no document tree of every file is built.
  const auto consume_entry = [&](int depth, json::parse_event_t event, const json& value) {
    if (depth != kEntryDepth || event != json::parse_event_t::object_end) return true;
    if (status) {
      status =
          value.contains("Timeline") ? add_wal_range(value, manifest) : add_file(value, manifest);
    }
    return false;
  };
  const json document = json::parse(text, consume_entry);
  if (const json& version = document.at("PostgreSQL-Backup-Manifest-Version"); version == 2) {
    manifest.system_identifier = document.at("System-Identifier").get<uint64_t>();
  } else if (version != 1) {
    return make_error(ErrorCode::kCorruption, "manifest version={}, expected 1 or 2",
                      version.dump());
  }
  RETURN_IF_ERROR(check_own_checksum(text, document.at("Manifest-Checksum").get<std::string>()));
  RETURN_IF_ERROR(status);
  if (manifest.end_lsn >= manifest.start_lsn) return manifest;
  return make_error(ErrorCode::kCorruption, "it has no valid entry in WAL-Ranges");
}

}  // namespace

Status BackupManifest::FileEntry::compare_checksum(const std::filesystem::path& path,
                                                   BackupChecksum& checksum) const {
  const std::string digits = checksum.finish_digits();
  if (digits == checksum_digits) return {};
  return make_error(ErrorCode::kCorruption,
                    "checksum mismatch: {} has {}={}, but backup_manifest has {}", path.string(),
                    algorithm, digits, checksum_digits);
}

Result<BackupManifest> read_backup_manifest(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const Bytes bytes, read_whole_file(path));
  std::string cause;
  try {
    Result<BackupManifest> manifest = parse_manifest(to_text(bytes));
    if (manifest) return manifest;
    cause = manifest.error().message;
  } catch (const json::exception& exception) {
    cause = exception.what();
  }
  return make_error(ErrorCode::kCorruption, "cannot parse {}: {}", path.string(), cause);
}

}  // namespace pagestore::postgres
