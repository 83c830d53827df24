#include "mount/overlay_directory.h"

#include <sys/file.h>
#include <unistd.h>

#include "base/blocking_file.h"
#include "base/codec.h"
#include "postgres/control_file.h"

namespace pagestore::mount {
namespace {

namespace fs = std::filesystem;

constexpr Format kDescriptionFormat{"PSOV", 6, 2};
constexpr std::string_view kDescriptionName = "description";
constexpr Format kUncheckedKeysFormat{"PSOU", 1};
constexpr std::string_view kUncheckedKeysName = "unchecked-keys";
// Is created before anything else, and becomes the description by a rename.
constexpr std::string_view kCreationMarkerName = "pagestore-overlay.incomplete";

Status write_new_file(const fs::path& path, ByteSpan content, uint64_t size) {
  ASSIGN_OR_RETURN(const auto file,
                   BlockingFile::open(path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW));
  RETURN_IF_ERROR(file.write_at(0, content));
  return file.set_size(size);
}

Result<OverlayDescription> decode_description(const Buffer& stored) {
  const auto content = remove_envelope({kDescriptionFormat.magic, 1}, stored);
  if (!content) return decode_versioned<OverlayDescription>(kDescriptionFormat, stored);
  // A zero byte encodes the empty value of each of the 3 fields that version 1 lacks.
  const std::string extended = std::string(to_text(content->bytes)).append(3, '\0');
  return decode<OverlayDescription>(Buffer::copy_from(to_bytes(extended)));
}

}  // namespace

std::vector<SegmentOrigin> OverlayDescription::list_segments() const {
  std::vector<SegmentOrigin> segments;
  uint64_t bitmap_offset = 0;
  for (const auto& [fork_id, block_count] : forks) {
    for (uint64_t block = 0; block < block_count; block += postgres::kBlocksPerSegment) {
      segments.push_back({make_page_key(fork_id, block),
                          std::min<BlockNumber>(block_count - block, postgres::kBlocksPerSegment),
                          bitmap_offset});
      bitmap_offset += segments.back().get_bitmap_size();
    }
  }
  return segments;
}

std::string OverlayDescription::make_segment_path(const SegmentOrigin& origin) const {
  const postgres::ForkSegment segment{origin.first_key.get_fork_id(),
                                      origin.first_key.block / postgres::kBlocksPerSegment};
  return get_segment_path(segment, *major_version == 0 ? 15 : *major_version);
}

uint64_t OverlayDescription::get_bitmap_size() const {
  uint64_t size = 0;
  for (const SegmentOrigin& segment : list_segments()) size += segment.get_bitmap_size();
  return size;
}

Result<OverlayDirectory> OverlayDirectory::lock(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  RETURN_IF_ERROR(make_status(error, "create", path));
  fs::path canonical_path = fs::canonical(path, error);
  RETURN_IF_ERROR(make_status(error, "resolve", path));
  const auto handle = SystemFile::open(canonical_path, O_RDONLY | O_DIRECTORY);
  error = handle ? check_system_call(::flock((*handle)->get_descriptor(), LOCK_EX | LOCK_NB))
                 : handle.error();
  if (error == std::errc::operation_would_block) {
    return make_error(ErrorCode::kConflict, "overlay_directory={} is mounted by another process",
                      path.string());
  }
  RETURN_IF_ERROR(make_status(error, "lock", path));
  return OverlayDirectory(std::move(canonical_path), *handle);
}

Result<std::optional<OverlayDescription>> OverlayDirectory::read_description() const {
  const fs::path path = path_ / kDescriptionName;
  Result<Bytes> stored = read_whole_file(path);
  if (!stored && stored.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (!stored) return Failure(stored.error());
  auto description = decode_description(std::move(*stored));
  if (!description) {
    return wrap_error(description.error(), "{}: {}", path.string(), description.error().message);
  }
  if (!description->has_bitmap_checksums) {  // upgrade_format can have been interrupted.
    ASSIGN_OR_RETURN(const auto bitmap_file, BlockingFile::open(get_bitmap_path()));
    ASSIGN_OR_RETURN(const uint64_t size, bitmap_file.get_size());
    description->has_bitmap_checksums = size > description->get_bitmap_size();
  }
  return std::move(*description);
}

Result<bool> OverlayDirectory::is_complete() const {
  const fs::path control_path = get_data_path() / postgres::kControlFilePath;
  std::error_code error;
  const bool has_control_file = fs::exists(control_path, error);
  RETURN_IF_ERROR(make_status(error, "read", get_data_path()));
  if (!has_control_file || fs::equivalent(control_path, get_control_path(), error)) {
    return has_control_file;
  }
  // A copy of a complete overlay has lost the link, and so has one in which a tool has replaced it.
  ASSIGN_OR_RETURN(const std::optional<std::string> path, find_incomplete_segment());
  if (!path) return true;
  return make_error(
      ErrorCode::kConflict,
      "{} exists, although {} has not been copied; remove the former, and mount again",
      control_path.string(), (get_data_path() / *path).string());
}

Result<std::optional<std::string>> OverlayDirectory::find_incomplete_segment() const {
  ASSIGN_OR_RETURN(const std::optional<OverlayDescription> description, read_description());
  if (!description) return std::nullopt;
  const auto file = SystemFile::open(get_bitmap_path(), O_RDONLY);
  if (!file) return Failure(make_status(file.error(), "open", get_bitmap_path()).error());
  BitmapFile bitmap_file(*file, description->has_bitmap_checksums);
  for (const SegmentOrigin& origin : description->list_segments()) {
    std::string path = description->make_segment_path(origin);
    std::vector<uint8_t> bitmap(origin.get_bitmap_size());
    RETURN_IF_ERROR(make_status(bitmap_file.load_bitmap(origin.bitmap_offset, bitmap), "read",
                                get_bitmap_path()));
    std::error_code error;
    const uint64_t file_bytes = fs::file_size(get_data_path() / path, error);
    if (error == std::errc::no_such_file_or_directory) continue;
    RETURN_IF_ERROR(make_status(error, "read", get_data_path() / path));
    const uint64_t block_count = std::min<uint64_t>(origin.block_count, file_bytes / kPageSize);
    for (uint64_t block = 0; block < block_count; ++block) {
      if ((bitmap[block / 8] >> block % 8 & 1) == 0) return path;
    }
  }
  return std::nullopt;
}

Result<postgres::DataDirectoryWriter> OverlayDirectory::start_creation(
    uint16_t major_version) const {
  std::error_code error;
  if (fs::exists(path_ / kCreationMarkerName, error)) {
    fs::remove_all(get_data_path(), error);
    RETURN_IF_ERROR(make_status(error, "remove", get_data_path()));
  } else {
    RETURN_IF_ERROR(postgres::DataDirectoryWriter::create_private(path_, major_version));
    RETURN_IF_ERROR(write_new_file(path_ / kCreationMarkerName, {}, 0));
    RETURN_IF_ERROR(make_status(handle_->sync_data(), "sync", path_));
  }
  return postgres::DataDirectoryWriter::create_private(get_data_path(), major_version);
}

Status OverlayDirectory::write_unchecked_keys(const std::set<PageKey>& keys) const {
  const fs::path path = path_ / kUncheckedKeysName;
  if (keys.empty()) {
    std::error_code error;
    fs::remove(path, error);  // Of an interrupted creation.
    return make_status(error, "remove", path);
  }
  const Buffer stored =
      encode_versioned(kUncheckedKeysFormat, std::vector(keys.begin(), keys.end()));
  return write_new_file(path, stored, stored.size());
}

Result<std::set<PageKey>> OverlayDirectory::read_unchecked_keys() const {
  const fs::path path = path_ / kUncheckedKeysName;
  Result<Bytes> stored = read_whole_file(path);
  if (!stored && stored.error().code == ErrorCode::kNotFound) return std::set<PageKey>();
  if (!stored) return Failure(stored.error());
  const auto keys =
      decode_versioned<std::vector<PageKey>>(kUncheckedKeysFormat, std::move(*stored));
  if (!keys) return wrap_error(keys.error(), "{}: {}", path.string(), keys.error().message);
  return std::set(keys->begin(), keys->end());
}

Status OverlayDirectory::finish_creation(const OverlayDescription& description,
                                         ByteSpan control_file,
                                         const fuse::FileOwner& owner) const {
  const Bytes cells = encode_bitmap_cells(0, std::vector<uint8_t>(description.get_bitmap_size()));
  RETURN_IF_ERROR(write_new_file(get_bitmap_path(), cells, cells.size()));
  RETURN_IF_ERROR(write_new_file(get_control_path(), control_file, control_file.size()));
  const Buffer stored = encode_versioned(kDescriptionFormat, description);
  RETURN_IF_ERROR(write_new_file(path_ / kCreationMarkerName, stored, stored.size()));
  RETURN_IF_ERROR(owner.take_ownership(path_));
  RETURN_IF_ERROR(sync_file_system());
  std::error_code error;
  fs::rename(path_ / kCreationMarkerName, path_ / kDescriptionName, error);
  if (!error) error = check_system_call(::fsync(handle_->get_descriptor()));
  return make_status(error, "create", path_ / kDescriptionName);
}

Status OverlayDirectory::replace_file(const fs::path& path, ByteSpan content) const {
  const fs::path temporary_path = path_ / "replacement";
  Status status = write_new_file(temporary_path, content, content.size());
  if (status) status = sync_file_system();
  if (status) {
    status = make_status(check_system_call(::rename(temporary_path.c_str(), path.c_str())),
                         "replace", path);
  }
  if (status) return sync_file_system();
  ::unlink(temporary_path.c_str());
  return status;
}

Status OverlayDirectory::upgrade_format(OverlayDescription description) const {
  // The version changes first, so that no earlier release takes the checksums for bits.
  RETURN_IF_ERROR(
      replace_file(path_ / kDescriptionName, encode_versioned(kDescriptionFormat, description)));
  ASSIGN_OR_RETURN(const Bytes bitmap, read_whole_file(get_bitmap_path()));
  if (bitmap.size() != description.get_bitmap_size()) {
    return make_error(ErrorCode::kCorruption, "{} has size={}, expected {}",
                      get_bitmap_path().string(), bitmap.size(), description.get_bitmap_size());
  }
  RETURN_IF_ERROR(replace_file(get_bitmap_path(), encode_bitmap_cells(0, bitmap)));
  description.has_bitmap_checksums = true;
  return replace_file(path_ / kDescriptionName, encode_versioned(kDescriptionFormat, description));
}

Status OverlayDirectory::store_missing_name(const std::string& database_name) const {
  if (database_name.empty()) return {};
  ASSIGN_OR_RETURN(auto description, read_description());
  if (!description || !description->database_name.empty()) return {};
  description->database_name = database_name;
  return replace_file(path_ / kDescriptionName, encode_versioned(kDescriptionFormat, *description));
}

Status OverlayDirectory::sync_entries() const {
  return make_status(check_system_call(::fsync(handle_->get_descriptor())), "sync", path_);
}

Status OverlayDirectory::sync_file_system() const {
  return make_status(check_system_call(::syncfs(handle_->get_descriptor())),
                     "sync the file system of", path_);
}

}  // namespace pagestore::mount
