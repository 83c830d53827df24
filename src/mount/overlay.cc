#include "mount/overlay.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/log.h"
#include "postgres/control_file.h"

namespace pagestore::mount {
namespace {

namespace fs = std::filesystem;
using postgres::kControlFilePath;

bool is_missing_file(std::error_code error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory;
}

}  // namespace

Overlay::Overlay(OverlayDirectory directory, PageSource source,
                 std::shared_ptr<LocalFile> bitmap_file, bool has_bitmap_checksums)
    : directory_(std::move(directory)),
      data_path_(directory_.get_data_path()),
      source_(std::move(source)),
      bitmap_file_(std::move(bitmap_file), has_bitmap_checksums) {}

Result<std::unique_ptr<Overlay>> Overlay::open(OverlayDirectory directory,
                                               const OverlayDescription& description,
                                               PageSource source) {
  bool has_bitmap_checksums = description.has_bitmap_checksums;
  if (!has_bitmap_checksums) {
    // A full disk still mounts.
    if (const Status status = directory.upgrade_format(description); !status) {
      log_warning("overlay_not_upgraded",
                  {{"error", status.error()}, {"effect", "the next mount tries again"}});
    }
    ASSIGN_OR_RETURN(const auto stored_description, directory.read_description());
    has_bitmap_checksums = stored_description.value_or(description).has_bitmap_checksums;
  } else if (const Status status = directory.store_missing_name(description.database_name);
             !status) {
    log_warning("overlay_name_not_stored", {{"error", status.error()}});
  }
  // A killed process can have left a name or bits that are readable but not durable.
  RETURN_IF_ERROR(directory.sync_entries());
  const auto bitmap_file = SystemFile::open(directory.get_bitmap_path(), O_RDWR);
  RETURN_IF_ERROR(make_status(bitmap_file ? (*bitmap_file)->sync_data() : bitmap_file.error(),
                              "open, as the owner of the mount,", directory.get_bitmap_path()));
  // A write to a local page must not need space for its bit. A full disk still mounts.
  std::ignore = ::posix_fallocate((*bitmap_file)->get_descriptor(), 0,
                                  static_cast<off_t>((*bitmap_file)->get_size().value_or(0)));
  std::unique_ptr<Overlay> overlay(
      new Overlay(directory, std::move(source), *bitmap_file, has_bitmap_checksums));
  ASSIGN_OR_RETURN(overlay->is_complete_, directory.is_complete());
  if (overlay->is_complete_) return overlay;
  for (const SegmentOrigin& origin : description.list_segments()) {
    overlay->entries_[description.make_segment_path(origin)].origin = origin;
  }
  return overlay;
}

std::string Overlay::get_local_path(std::string_view path) const {
  if (path == kControlFilePath && !is_complete_) return directory_.get_control_path();
  return fmt::format("{}/{}", data_path_, path);
}

std::optional<std::string> Overlay::find_external_entry(std::string_view path) const {
  const fs::path control_path = kControlFilePath;
  if (path != control_path.parent_path().native()) return std::nullopt;
  std::error_code error;
  if (fs::exists(data_path_ / control_path, error)) return std::nullopt;
  if (!fs::exists(get_local_path(kControlFilePath), error)) return std::nullopt;
  return control_path.filename();
}

std::error_code Overlay::check_removable(std::string_view path) const {
  const bool is_pinned = !is_complete_ && path == fs::path(kControlFilePath).parent_path().native();
  return is_pinned ? make_error_code(std::errc::device_or_resource_busy) : std::error_code();
}

SystemResult<OverlayFile> Overlay::open_file(std::string_view path, int flags, mode_t mode) {
  const auto open_local_file = [&](int local_flags) {
    return SystemFile::open(get_local_path(path), local_flags | O_NOFOLLOW, mode)
        .map([](std::shared_ptr<SystemFile> file) { return OverlayFile{std::move(file)}; });
  };
  const auto position = entries_.find(path);
  if (position == entries_.end()) return open_local_file(flags);

  Entry& entry = position->second;
  const std::lock_guard lock(entry.mutex);
  if ((flags & O_CREAT) != 0) {
    if (const auto error = release_path_if_removed(path, entry)) return tl::unexpected(error);
  }
  if (entry.is_independent) return open_local_file(flags);
  // A read stores the pages that it fetches.
  SystemResult<OverlayFile> file = open_local_file((flags & ~(O_ACCMODE | O_CREAT)) | O_RDWR);
  if (!file) return file;
  if (!entry.segment) {
    auto segment = InheritedSegment::load(entry.origin, source_, bitmap_file_, *file->local_file);
    if (!segment) return tl::unexpected(segment.error());
    entry.segment = std::move(*segment);
  }
  file->segment = entry.segment;
  return file;
}

// If the inherited file has been removed, sets all its bits, so that no later file at path inherits
// a page. Requires entry.mutex.
std::error_code Overlay::release_path_if_removed(std::string_view path, Entry& entry) {
  if (entry.is_independent) return {};
  struct stat attributes{};
  if (const auto error = check_system_call(::lstat(get_local_path(path).c_str(), &attributes));
      error ? !is_missing_file(error) : S_ISREG(attributes.st_mode)) {
    return error;
  }
  // If a crash undid the removal, the bits would declare the holes of the old file local.
  if (const auto error = sync_parent_directories(path)) return error;
  if (entry.segment) entry.segment->detach_bitmap();
  const std::vector<uint8_t> bitmap(entry.origin.get_bitmap_size(), UINT8_MAX);
  const std::error_code error = bitmap_file_.store_bitmap(entry.origin.bitmap_offset, bitmap);
  entry.is_independent = !error;
  return error;
}

std::error_code Overlay::sync_parent_directories(std::string_view path) const {
  for (fs::path parent = path; !parent.empty();) {
    parent = parent.parent_path();
    const auto directory = SystemFile::open(get_local_path(parent.native()), O_RDONLY);
    const std::error_code error =
        directory ? check_system_call(::fsync((*directory)->get_descriptor())) : directory.error();
    if (error && !is_missing_file(error)) return error;
  }
  return {};
}

// Has no effect if the file has been removed.
std::error_code Overlay::copy_segment(std::string_view path, Entry& entry) {
  const SystemResult<OverlayFile> file = open_file(path, O_RDONLY);
  if (!file) {
    const std::lock_guard lock(entry.mutex);
    return entry.is_independent || is_missing_file(file.error()) ? std::error_code() : file.error();
  }
  if (!file->segment) return {};
  const BlockRange range{0, entry.origin.block_count};
  if (const auto error = file->fetch_blocks(range)) return error;
  if (const auto error = file->segment->store_bits(*file->local_file, range)) return error;
  const std::lock_guard lock(entry.mutex);
  entry.is_independent = true;
  entry.segment = nullptr;
  return {};
}

std::error_code Overlay::copy_subtree(std::string_view path) {
  for (auto position = entries_.lower_bound(path);
       position != entries_.end() && position->first.starts_with(path); ++position) {
    auto& [entry_path, entry] = *position;
    if (entry_path.size() > path.size() && entry_path[path.size()] != '/') continue;
    if (const auto error = copy_segment(entry_path, entry)) return error;
    const std::lock_guard lock(entry.mutex);
    if (const auto error = release_path_if_removed(entry_path, entry)) return error;
  }
  return {};
}

Status Overlay::copy_remaining_pages(const std::stop_token& stop_token) {
  if (is_complete_) return {};
  Status status;
  std::vector<std::string_view> failed_paths;
  for (auto& [path, entry] : entries_) {
    if (stop_token.stop_requested()) return make_error(ErrorCode::kUnavailable, "copy stopped");
    // A page that stays unreadable must not leave the later files dependent on the lease.
    if (const auto error = copy_segment(path, entry)) {
      status = make_status(error, "copy", path);
      if (error != std::errc::io_error) break;
      failed_paths.push_back(path);
    }
  }
  // This fetches single pages, so the intact files come first. The next call repeats a failure.
  for (const std::string_view path : failed_paths) {
    if (stop_token.stop_requested()) break;
    const SystemResult<OverlayFile> file = open_file(path, O_RDONLY);
    if (file && file->segment) std::ignore = file->segment->copy_readable_blocks(*file->local_file);
  }
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(sync_file_system());  // Makes the removals durable.
  // So that the bitmap still proves the completion when PostgreSQL has reused such a path.
  for (auto& [path, entry] : entries_) {
    const std::lock_guard lock(entry.mutex);
    RETURN_IF_ERROR(make_status(release_path_if_removed(path, entry), "release", path));
  }
  const fs::path control_path = fs::path(data_path_) / kControlFilePath;
  const auto error =
      check_system_call(::link(directory_.get_control_path().c_str(), control_path.c_str()));
  if (error != std::errc::file_exists) RETURN_IF_ERROR(make_status(error, "create", control_path));
  RETURN_IF_ERROR(make_status(sync_parent_directories(kControlFilePath), "sync", control_path));
  is_complete_ = true;
  return {};
}

Status Overlay::sync_file_system() {
  const std::lock_guard lock(sync_mutex_);
  if (const Status status = directory_.sync_file_system(); !status) {
    log_error("overlay_sync_failed", {{"error", status.error()},
                                      {"effect", "the root directory fails until the next mount"}});
    sync_status_ = status;
  }
  return sync_status_;
}

Status Overlay::sync_all_files() {
  RETURN_IF_ERROR(sync_file_system());
  for (auto& [path, entry] : entries_) {
    if (entry.is_independent || !entry.segment || !entry.segment->has_unsynced_bits()) continue;
    const SystemResult<OverlayFile> file = open_file(path, O_RDONLY);
    if (!file && is_missing_file(file.error())) continue;
    RETURN_IF_ERROR(make_status(file ? file->sync_data() : file.error(), "sync", path));
  }
  return {};
}

}  // namespace pagestore::mount
