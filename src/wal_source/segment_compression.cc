#include "wal_source/segment_compression.h"

#include <algorithm>
#include <array>

#include "base/blocking_file.h"
#include "postgres/wal_files.h"

namespace pagestore::wal_source {
namespace {

namespace fs = std::filesystem;

struct Compression {
  std::string_view name;
  std::string_view extension;
  std::string_view magic;  // Empty if the format has none.
};

constexpr std::array kCompressions{Compression{"gzip", ".gz", "\x1F\x8B"},
                                   Compression{"LZ4", ".lz4", "\x04\x22\x4D\x18"},
                                   Compression{"zstd", ".zst", "\x28\xB5\x2F\xFD"},
                                   Compression{"zstd", ".zstd", ""},
                                   Compression{"bzip2", ".bz2", "BZh"},
                                   Compression{"xz", ".xz", "\xFD\x37\x7A\x58\x5A"},
                                   Compression{"Brotli", ".br", ""},
                                   Compression{"LZMA", ".lzma", ""},
                                   Compression{"LZO", ".lzo", "\x89LZO"},
                                   Compression{"lzip", ".lz", "LZIP"},
                                   Compression{"Snappy", ".snappy", ""}};

Failure make_compression_error(const fs::path& path, const Compression& compression) {
  return make_error(ErrorCode::kInvalidArgument, "{} is compressed with {}; decompress it first",
                    path.string(), compression.name);
}

// Returns the name that PostgreSQL gives to the file, or nullopt unless it is a segment or a
// history file.
std::optional<std::string> find_plain_name(const std::string& name) {
  if (const auto fields = postgres::parse_segment_file_name(name)) {
    if (fields->suffix.find(".backup") != std::string::npos) return std::nullopt;
    return name.substr(0, name.size() - fields->suffix.size());
  }
  std::string prefix = name.substr(0, postgres::get_history_file_name(1).size());
  if (!postgres::parse_history_file_name(prefix)) return std::nullopt;
  return prefix;
}

Status check_suffix(const fs::path& path, std::string_view suffix) {
  constexpr std::string_view kPartialSuffix = ".partial";
  if (suffix.ends_with(kPartialSuffix)) suffix.remove_suffix(kPartialSuffix.size());
  for (const Compression& compression : kCompressions) {
    if (suffix.ends_with(compression.extension)) return make_compression_error(path, compression);
  }
  constexpr size_t kSha1DigitCount = 40;
  if (!suffix.starts_with('-') || suffix.size() != 1 + kSha1DigitCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is named as in a pgBackRest repository; copy the segments with pgbackrest "
                    "archive-get first",
                    path.string());
}

// pgBackRest and Barman group segments by the first 16 digits of their names.
Status check_subdirectory(const fs::path& directory, const std::string& name) {
  const auto fields = postgres::parse_segment_file_name(name + "00000000");
  std::error_code error;
  if (!fields || !fields->suffix.empty() || !fs::is_directory(directory / name, error)) return {};
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_file_names(directory / name));
  RETURN_IF_ERROR(check_plain_file_names(directory / name, names));
  if (names.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} has segments in subdirectories such as {}; copy them and the history files "
                    "into one directory first",
                    directory.string(), name);
}

}  // namespace

Status check_plain_file_names(const fs::path& directory, std::span<const std::string> names) {
  for (const std::string& name : names) {
    RETURN_IF_ERROR(check_subdirectory(directory, name));
    const std::optional<std::string> plain_name = find_plain_name(name);
    if (!plain_name || std::ranges::binary_search(names, *plain_name)) continue;
    RETURN_IF_ERROR(
        check_suffix(directory / name, std::string_view(name).substr(plain_name->size())));
  }
  return {};
}

Status check_uncompressed_content(const fs::path& path, ByteSpan first_bytes) {
  for (const Compression& compression : kCompressions) {
    if (!compression.magic.empty() && to_text(first_bytes).starts_with(compression.magic)) {
      return make_compression_error(path, compression);
    }
  }
  return {};
}

}  // namespace pagestore::wal_source
