// The files of one worker's base runs and delta runs. A file is written once and never synced.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "base/metrics.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"
#include "storage/newest/run.h"
#include "storage/newest/run_markers.h"
#include "storage/storage_options.h"

namespace pagestore::storage {

class RunFiles {
 public:
  class Writer;

  RunFiles(Runtime& runtime, const StorageOptions& options)
      : runtime_(runtime),
        options_(options),
        directory_(options.cache_directory + "-newest"),
        markers_(runtime, options.metadata_store) {}

  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  // Returns DatabaseId::kNone if local_name, an entry of the directory, is not that of a run.
  [[nodiscard]] static DatabaseId parse_local_name(std::string_view local_name);

  Task<RunMarkers::ConfirmedIds> list_markers() { return markers_.list_markers(); }
  // Returns the run in a file of an earlier process. Removes the file if it has no intact index, or
  // if none of `markers` confirms it.
  Task<Result<RunPtr>> load_run(std::string local_name, const RunMarkers::ConfirmedIds& markers);
  // Returns the input of Run::decode_blocks. The caller keeps run alive.
  Task<Result<Buffer>> read_blocks(const Run& run, std::span<const RunBlock> selected_blocks);
  void remove_file(DatabaseId database_id, uint64_t file_id);

 private:
  using FilePtr = std::shared_ptr<File>;
  struct Entry {
    FilePtr handle;
    std::list<uint64_t>::iterator open_entry;  // Valid unless handle is null.
  };

  [[nodiscard]] std::string make_path(DatabaseId database_id, uint64_t file_id) const;
  Future<Result<FilePtr>> open_file(std::string path, bool creates_file = false);
  // The first call also creates the directory.
  Task<Result<FilePtr>> create_file(std::string path);
  // Has no effect if the file has been removed.
  void keep_open(uint64_t file_id, FilePtr handle);
  Task<Result<Buffer>> read_extent(File& file, uint64_t offset, size_t byte_count) const;
  Task<Result<RunPtr>> read_index(std::string path, const RunMarkers::ConfirmedIds& markers);

  Runtime& runtime_;
  const StorageOptions& options_;
  std::string directory_;
  RunMarkers markers_;
  absl::btree_map<uint64_t, Entry> files_;
  std::list<uint64_t> open_file_ids_;  // Least recently used first.
  Counter& written_bytes_ = get_counter("storage_written_bytes_total", "Bytes of new layer files.",
                                        {{"cause", "newest_cache"}});
};

// Removes its file on destruction, unless keep_file has been called.
class RunFiles::Writer {
 public:
  Writer(RunFiles& files, const RunHeader& header);
  Writer(const Writer&) = delete;
  ~Writer();

  // Work on the thread pool shares the builder, but does not overlap a call of another method.
  [[nodiscard]] const std::shared_ptr<RunBuilder>& get_builder() const { return builder_; }
  Task<Status> write_finished_blocks();
  Task<Result<RunPtr>> finish_run();
  void keep_file() { is_kept_ = true; }

 private:
  RunFiles& files_;
  DatabaseId database_id_;
  uint64_t file_id_;
  std::shared_ptr<RunBuilder> builder_;
  FilePtr handle_;
  uint64_t byte_count_ = 0;
  bool is_kept_ = false;
};

// Writes the union of `runs`, which are adjacent and oldest first. older_runs are all runs before
// them, and supply the bases that replace their longest chains by images.
Task<Result<RunPtr>> write_merged_run(Scheduler& scheduler, RunFiles& files,
                                      RunFiles::Writer& writer, std::vector<RunPtr> runs,
                                      std::vector<RunPtr> older_runs);

}  // namespace pagestore::storage
