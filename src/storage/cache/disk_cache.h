// Local copies of layer files. They are sparse and never synced: every block is checked against
// its CRC when it is read, and fetched from a peer or the object store if it fails.
//
// Objects on the cache's own file system are read in place instead. A new file is then local only
// until it is unpinned, and its upload is a hard link.
#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <set>

#include "integrity/finding_log.h"
#include "object_store/object_store.h"
#include "protocol/manifest_copy_messages.h"
#include "protocol/shard_messages.h"
#include "runtime/io_scheduler.h"
#include "runtime/synchronization.h"
#include "storage/cache/peer_source.h"
#include "storage/format/layer_format.h"
#include "storage/storage_metrics.h"
#include "storage/storage_options.h"

namespace pagestore::storage {

// A range of an object, from its request until its bytes are in the local file.
struct RangeFetch {
  uint64_t offset = 0;
  uint64_t end = 0;
  Signal finished;
  bool is_from_peer = false;  // Until the fetch turns to the object store.
  std::optional<Result<Buffer>> chunks;
};

// The first evidence that a stored object is corrupt or missing.
struct FileDamage {
  TimePoint time;
  std::string cause;
  bool is_outdated = false;  // The object has passed a scrub since its last failure.
};

// The unverified content of one chunk of a local file. It is short if the file is.
struct CachedChunk {
  uint64_t offset = 0;
  size_t byte_count = 0;
  Buffer bytes;
  bool may_be_absent = false;  // Zeros then mean that it was never fetched.
};

// One object, shared by all shards of a worker that refer to it. Used on the loop's thread only.
class LayerFile {
 public:
  LayerFile(Scheduler& scheduler, uint64_t id, std::string path)
      : id_(id), path_(std::move(path)), path_mutex_(scheduler, 1) {}

  // Unique within the worker.
  [[nodiscard]] uint64_t get_id() const { return id_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] bool is_uploaded() const { return is_uploaded_; }
  void mark_as_uploaded() { is_uploaded_ = true; }
  // Returns true from a provisional upload until DiskCache::confirm_upload has succeeded.
  [[nodiscard]] bool is_provisional() const { return is_provisional_; }
  // The damage of a summary layer loses nothing, so DiskCache reports it as kUnavailable.
  void mark_as_summary() { is_summary_ = true; }
  // Returns true if the file was written here, is not published, and has no intact copy.
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  [[nodiscard]] bool has_local_bytes() const { return local_bytes_ > 0; }
  // Returns TimePoint::max() if no fetch has started.
  [[nodiscard]] TimePoint get_first_fetch_time() const { return first_fetch_time_; }
  [[nodiscard]] bool has_completed_fetch() const { return has_completed_fetch_; }
  // Returns true if the object store, and no peer, has served the last read that missed.
  [[nodiscard]] bool is_fetched_from_store() const { return is_fetched_from_store_; }
  // Returns the start of a point read's first fetch after the last success, or TimePoint::max().
  [[nodiscard]] TimePoint get_unanswered_fetch_time() const { return unanswered_fetch_time_; }
  // Returns null unless a read of the stored object has failed for good.
  [[nodiscard]] const FileDamage* get_damage() const { return damage_.get(); }
  // Returns true if the whole stored object has passed a check for this LogRelease::attempt_id. Any
  // check satisfies attempt_id=0.
  [[nodiscard]] bool is_read_back(uint64_t attempt_id) const {
    return attempt_id == 0 ? !read_back_ids_.empty()
                           : std::ranges::count(read_back_ids_, attempt_id) > 0;
  }
  void record_read_back(uint64_t attempt_id) {
    if (read_back_ids_.size() == kMaxReadBackIdCount) read_back_ids_.erase(read_back_ids_.begin());
    read_back_ids_.push_back(attempt_id);
  }

 private:
  friend class DiskCache;

  // The logs of several relatives can be released at once.
  static constexpr size_t kMaxReadBackIdCount = 32;

  uint64_t id_;
  std::string path_;
  std::string name_;
  uint64_t byte_count_ = 0;
  uint32_t crc_ = 0;  // Of a file that is written here.
  bool is_uploaded_ = true;
  bool is_provisional_ = false;
  bool is_pinned_ = false;
  bool is_summary_ = false;
  bool is_covered_ = false;  // From DiskCache::mark_covered until its next use.
  bool is_obsolete_ = false;
  TimePoint min_removal_time_;
  bool is_lost_ = false;
  uint8_t failed_upload_count_ = 0;
  bool has_completed_fetch_ = false;
  bool is_fetched_from_store_ = false;
  TimePoint first_fetch_time_ = TimePoint::max();
  TimePoint unanswered_fetch_time_ = TimePoint::max();
  std::unique_ptr<FileDamage> damage_;
  std::vector<uint64_t> read_back_ids_;

  TimePoint check_time_;               // Of the last scrub of the local copy, or write to it.
  bool is_from_previous_run_ = false;  // Any chunk may be present.
  uint64_t first_hole_offset_ = 0;     // Valid with is_from_previous_run_.
  std::vector<bool> present_chunks_;
  // Of the present chunks as they were written, so that damage on this disk does not reach a peer.
  std::vector<uint32_t> chunk_crcs_;
  std::vector<std::shared_ptr<RangeFetch>> fetches_;
  uint64_t local_bytes_ = 0;
  uint64_t eviction_count_ = 0;
  std::optional<std::list<LayerFile*>::iterator> recency_entry_;
  std::shared_ptr<File> handle_;
  std::list<LayerFile*>::iterator open_entry_;
  Semaphore path_mutex_;  // Orders the opening and the removal of path_.
};

using LayerFilePtr = std::shared_ptr<LayerFile>;

// Like get_slice, but cut short at the end of bytes.
[[nodiscard]] inline Buffer get_available_slice(const Buffer& bytes, size_t offset,
                                                size_t byte_count) {
  if (offset >= bytes.size()) return {};
  return bytes.get_slice(offset, std::min(byte_count, bytes.size() - offset));
}

enum class ReadPattern : uint8_t { kPoint, kScan };

// Callers hold a LayerFilePtr to the file during each call.
class DiskCache {
 public:
  // Starts to register the files that a previous run left in options.cache_directory.
  DiskCache(Runtime& runtime, ObjectStore& object_store, const StorageOptions& options,
            StorageMetrics& metrics, FindingLog& findings);
  ~DiskCache();

  // Returns the file of an object in the object store.
  [[nodiscard]] LayerFilePtr get_file(const std::string& name, uint64_t byte_count);
  // Returns the bytes from the start of the first block to the end of the last, which are all
  // verified. Returns kNotFound if the object has been deleted.
  Task<Result<Buffer>> read_blocks(LayerFile& file, std::span<const IndexEntry> blocks,
                                   ReadPattern pattern, IoClass io_class = IoClass::kRead);
  Task<Result<Buffer>> read_block(LayerFile& file, BlockReference block,
                                  ReadPattern pattern = ReadPattern::kPoint,
                                  IoClass io_class = IoClass::kRead);
  // Returns the unverified local bytes of extents, for which has_blocks is true, as
  // File::read_in_background does. After an error or a mismatch, the caller uses read_blocks.
  Task<Result<RangeContents>> read_unverified(LayerFile& file, std::vector<BlockExtent> extents,
                                              IoClass io_class);
  // Returns true if the blocks are read in place, or have been stored locally by this process.
  [[nodiscard]] bool has_blocks(const LayerFile& file, std::span<const IndexEntry> blocks) const;

  // Starts to fetch the absent chunks in [offset, end) from the object store, as far as the
  // worker's memory for that permits. Returns the bytes of the new requests.
  uint64_t start_read_ahead(LayerFile& file, uint64_t offset, uint64_t end);
  // Returns how far a reader should be ahead at most.
  [[nodiscard]] uint64_t get_read_ahead_distance() const;

  // As in StorageEngine; in disk_cache_peers.cc.
  void set_peer_source(PeerSource& peers) { peers_ = &peers; }
  Task<Result<Buffer>> read_cached_range(ReadCachedRangeRequest request);

  // For scrub and repair; in disk_cache_repair.cc.
  void mark_damaged(LayerFile& file, const Error& cause);
  // The same for damage that has been known for `age`.
  void restore_damage(LayerFile& file, std::string cause, Duration age);
  static void mark_damage_outdated(LayerFile& file) { file.damage_->is_outdated = true; }
  // Returns the local chunks in a range that starts at a chunk.
  Task<std::vector<CachedChunk>> read_cached_chunks(LayerFile& file, uint64_t offset,
                                                    size_t byte_count);
  // Replaces such a range, whose local copy is corrupt, from the object store.
  Task<Status> refetch_range(LayerFile& file, uint64_t offset, size_t byte_count);
  // Returns the unverified local bytes of part, or kNotFound.
  Task<Result<Buffer>> read_cached_part(ObjectPart part);

  // Returns a new empty file. It is pinned: it stays on the disk while it has a reference.
  [[nodiscard]] LayerFilePtr create_file(const std::string& name);
  // file_crc covers the whole file, bytes included.
  Task<Status> append_to_file(LayerFile& file, Buffer bytes, uint32_t file_crc, IoClass io_class);
  // Stores the file in the object store, and fails if it has copied damaged bytes.
  // is_provisional selects ObjectStore::put_provisional_file.
  Task<Status> upload_file(LayerFile& file, bool is_provisional = false);
  // Like upload_file, but the file counts as uploaded only after its caller has confirmed that
  // upload and called LayerFile::mark_as_uploaded.
  Task<Status> upload_unconfirmed_file(LayerFile& file);
  // Follows an upload that is not provisional. Marks the file as lost if its object is missing.
  Task<Status> confirm_upload(LayerFile& file);
  void unpin_file(LayerFile& file);

  // Deletes the local copies without a reference that have not been scrubbed since start_time.
  void evict_unscrubbed_files(TimePoint start_time);
  // local_name is an entry of the cache directory. The second has no effect on a pinned file.
  [[nodiscard]] static DatabaseId parse_local_name(std::string local_name);
  void erase_local_file(const std::string& local_name);

  // Tells that a shard is dropping its reference. The local copy of an obsolete file is deleted
  // once no reference remains.
  void release_file(LayerFile& file, bool is_obsolete);
  // Tells that only reads at old LSNs still need the file. It is then evicted first, and as soon as
  // the cache is half full, so that a prefetch finds space for the live layers.
  void mark_covered(LayerFile& file);
  // Deletes the released files that are obsolete or pinned and have no reference. Returns true if
  // it should be called again.
  bool remove_unused_files();

  // Counts a failed local write, or a failed request to the object store or to etcd.
  void record_io_failure() { ++io_failure_count_; }
  [[nodiscard]] uint64_t get_io_failure_count() const { return io_failure_count_; }
  [[nodiscard]] uint64_t get_append_failure_count() const { return append_failure_count_; }
  // Returns the age of the oldest local read or write in progress, or zero.
  [[nodiscard]] Duration get_pending_io_duration() const;
  [[nodiscard]] size_t get_fetch_count() const { return fetch_count_; }
  // Orders this worker's I/O on the cache's device. Reads of IoClass::kRead never wait for it.
  [[nodiscard]] IoScheduler& get_device() { return device_; }
  [[nodiscard]] bool reads_in_place() const { return reads_in_place_; }
  [[nodiscard]] uint64_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] FileCacheState get_file_state(const std::string& object_name,
                                              uint64_t byte_count) const;
  // Returns true if byte_count more bytes need no eviction.
  [[nodiscard]] bool has_space(uint64_t byte_count) const {
    return used_bytes_ + byte_count <= get_capacity();
  }
  [[nodiscard]] uint64_t get_pinned_bytes() const { return pinned_bytes_; }

 private:
  struct Extent {
    uint64_t offset = 0;
    uint64_t end = 0;
  };
  // A part of a read. It is in the local file if fetch is null.
  struct ReadPart {
    Extent extent;
    std::shared_ptr<RangeFetch> fetch;
  };

  [[nodiscard]] static Extent get_extent(std::span<const IndexEntry> blocks);
  [[nodiscard]] static Extent align_extent(Extent extent, uint64_t alignment);
  [[nodiscard]] bool has_extent(const LayerFile& file, Extent extent) const;
  [[nodiscard]] bool is_read_in_place(const LayerFile& file) const {
    return reads_in_place_ && !file.is_pinned_;
  }
  Task<> register_existing_files();
  LayerFilePtr find_or_add_file(const std::string& local_name);
  Task<Result<std::shared_ptr<File>>> open_file(LayerFile& file);
  Task<Result<std::shared_ptr<File>>> open_local_file(std::string path);
  void close_file(LayerFile& file);
  Task<Result<Buffer>> read_local(LayerFile& file, Extent extent, IoClass io_class,
                                  bool counts_as_use = true);
  // For a file that is not uploaded. Marks it as lost if the read keeps failing.
  Task<Result<Buffer>> read_sole_copy(LayerFile& file, Extent extent, IoClass io_class);
  // In disk_cache_fetch.cc.
  Task<Result<Buffer>> fetch_blocks(LayerFile& file, std::span<const IndexEntry> blocks,
                                    ReadPattern pattern);
  // Starts the fetches that extent lacks. Returns no part if a point read needs another fetch, and
  // max_fetch_count are in progress.
  std::vector<ReadPart> plan_read(LayerFile& file, Extent extent, ReadPattern pattern,
                                  bool asks_peer, bool uses_local_chunks);
  Task<Result<Buffer>> read_part(LayerFile& file, ReadPart part);
  Task<Result<Buffer>> read_parts(LayerFile& file, std::span<const ReadPart> parts);
  // Returns the first chunk in (offset, max_end) that is present or being fetched, or max_end.
  [[nodiscard]] uint64_t find_gap_end(const LayerFile& file, uint64_t offset,
                                      uint64_t max_end) const;
  // Returns the bytes directly before the chunk of offset that are present or being fetched.
  [[nodiscard]] uint64_t measure_preceding_run(const LayerFile& file, uint64_t offset) const;
  std::shared_ptr<RangeFetch> start_fetch(LayerFile& file, Extent chunks, uint64_t required_end,
                                          ReadPattern pattern, bool asks_peer);
  Task<> run_read_ahead(LayerFilePtr file, std::shared_ptr<RangeFetch> fetch);
  Task<Result<Buffer>> fetch_from_store(LayerFile& file, const RangeFetch& fetch, IoClass io_class);
  // Fetches at least required_end - fetch.offset bytes.
  Task<Result<Buffer>> fetch_from_peer(const LayerFile& file, RangeFetch& fetch,
                                       uint64_t required_end, ReadPattern pattern);
  Task<> run_fetch(LayerFilePtr file, std::shared_ptr<RangeFetch> fetch, uint64_t required_end,
                   ReadPattern pattern);
  Task<> store_fetched_bytes(LayerFilePtr file, uint64_t offset, Buffer bytes);
  Task<Status> write_local(LayerFile& file, uint64_t offset, Buffer bytes, IoClass io_class);
  // bytes start at a chunk, or continue the previous write.
  void update_chunk_crcs(LayerFile& file, uint64_t offset, ByteSpan bytes) const;
  // status is that of an upload of file. After a failure, checks whether the local copy is the
  // cause.
  Task<Status> check_failed_upload(LayerFile& file, Status status);
  Task<Status> verify_local_file(LayerFile& file);
  // Returns false if bytes may be a chunk that was never fetched.
  bool report_mismatch(const LayerFile& file, std::span<const IndexEntry> blocks, ByteSpan bytes);
  void report_refetch(const LayerFile& file, uint64_t offset);
  [[nodiscard]] static std::string make_local_name(std::string object_name);
  void set_local_bytes(LayerFile& file, uint64_t byte_count);
  // Evicts the least recently used files until byte_count more bytes fit. Returns false if they
  // do not.
  bool make_space(uint64_t byte_count);
  // Lowers the capacity for a while after a failed write, which may have met a full file system.
  void reduce_capacity();
  [[nodiscard]] uint64_t get_capacity() const;
  void evict_file(LayerFile& file);
  Task<> remove_local_file(LayerFilePtr file);
  [[nodiscard]] LayerFilePtr get_reference(const LayerFile& file) const;

  Runtime& runtime_;
  ObjectStore& object_store_;
  const StorageOptions& options_;
  StorageMetrics& metrics_;
  FindingLog& findings_;
  // A busy event loop looks like a slow device, and so has the minimum window. That leaves merges
  // room beside the reads of misses. See journal/merge-pipeline.md.
  IoScheduler device_{runtime_, {.min_window_bytes = 2 * kMiB}};
  PeerSource* peers_ = nullptr;
  std::map<std::string, LayerFilePtr> files_;  // By path.
  std::set<std::string> released_paths_;       // The candidates of remove_unused_files.
  std::list<LayerFile*> local_files_;          // Least recently used first.
  std::list<LayerFile*> open_files_;           // Likewise.
  std::list<TimePoint> io_start_times_;        // Of local reads and writes in progress.
  uint64_t last_file_id_ = 0;
  uint64_t io_failure_count_ = 0;
  uint64_t append_failure_count_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t pinned_bytes_ = 0;
  uint64_t reduced_capacity_bytes_ = 0;  // Replaces disk_cache_bytes until reduction_end_time_.
  TimePoint reduction_end_time_;
  size_t pending_store_count_ = 0;
  size_t fetch_count_ = 0;  // Without those that read ahead.
  uint64_t read_ahead_bytes_ = 0;
  TimePoint fetch_progress_time_;  // Since then, fetches have waited and the store has served none.
  bool reads_in_place_ = false;
  bool is_directory_listed_ = false;
  Signal directory_listed_;
  TaskGroup tasks_;
};

}  // namespace pagestore::storage
