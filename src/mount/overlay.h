// A data directory that consists of local files and the pages of a source.
#pragma once

#include <atomic>
#include <map>
#include <stop_token>

#include "mount/overlay_directory.h"
#include "mount/overlay_file.h"

namespace pagestore::mount {

// Every `path` is relative to the data directory, and has no symbolic link before its last
// component. Operations that are not declared here act on get_local_path(path). Thread-safe.
class Overlay {
 public:
  static Result<std::unique_ptr<Overlay>> open(OverlayDirectory directory,
                                               const OverlayDescription& description,
                                               PageSource source);

  [[nodiscard]] std::string get_local_path(std::string_view path) const;
  // Returns true if the file at path may be, or have been, an inherited segment.
  [[nodiscard]] bool is_inherited_path(std::string_view path) const {
    return entries_.contains(path);
  }
  // Returns the name of an entry of the directory at path that its local directory lacks.
  [[nodiscard]] std::optional<std::string> find_external_entry(std::string_view path) const;

  // Returns EBUSY for the directory of pg_control while that file is outside of it. Its replacement
  // would bring another pg_control, on which PostgreSQL could start without the mount.
  [[nodiscard]] std::error_code check_removable(std::string_view path) const;

  // flags and mode are those of open(2), without O_TRUNC. The file must not outlive the overlay.
  SystemResult<OverlayFile> open_file(std::string_view path, int flags, mode_t mode = 0);

  // Makes the files at and below path, present and future ones, independent of the source. Bitmaps
  // are found by path, so this must precede a rename or a link, for both of its paths.
  [[nodiscard]] std::error_code copy_subtree(std::string_view path);

  // Copies all remaining pages, and makes the local data directory one that PostgreSQL starts.
  // Can be repeated after a failure or a stop request.
  Status copy_remaining_pages(const std::stop_token& stop_token);
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  // Syncs the local file system. After a failure every call fails, because the kernel reports a
  // lost write only once.
  Status sync_file_system();

  // Makes all writes durable. No other operation may be running.
  Status sync_all_files();

 private:
  struct Entry {
    SegmentOrigin origin;
    std::mutex mutex;                           // Guards the rest, and the creation of the file.
    std::shared_ptr<InheritedSegment> segment;  // Null until the first open.
    bool is_independent = false;                // All bits are set and durable.
  };

  Overlay(OverlayDirectory directory, PageSource source, std::shared_ptr<LocalFile> bitmap_file,
          bool has_bitmap_checksums);

  [[nodiscard]] std::error_code release_path_if_removed(std::string_view path, Entry& entry);
  [[nodiscard]] std::error_code sync_parent_directories(std::string_view path) const;
  [[nodiscard]] std::error_code copy_segment(std::string_view path, Entry& entry);

  const OverlayDirectory directory_;
  const std::string data_path_;
  const PageSource source_;
  BitmapFile bitmap_file_;
  std::map<std::string, Entry, std::less<>> entries_;  // By path. The keys never change.
  std::atomic<bool> is_complete_ = false;
  std::mutex sync_mutex_;
  Status sync_status_;  // Guarded by sync_mutex_.
};

}  // namespace pagestore::mount
