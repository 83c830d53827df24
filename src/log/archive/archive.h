#pragma once

#include <deque>

#include "integrity/scrub_pacer.h"
#include "log/archive/object_prefetcher.h"
#include "log/log_options.h"
#include "protocol/log_entry.h"
#include "runtime/byte_semaphore.h"

namespace pagestore {

// Committed entries in the object store, as objects named
//
//   databases/<id>/log/<directory number>/<first index>-<last index>-<last LSN>
//
// The name determines the entries, so any number of replicas, zombies included, may write at once;
// objects may overlap. Only a revert of the log's disks leaves objects of another history. Each
// archived entry is also in one of the present history, so a read compares all objects that hold
// its first entry. An object is a 4-byte index size, the index in an envelope, and the
// payloads, each in a frame of base/compression.h. Version 1 has no frames.
class Archive {
 public:
  struct ObjectRange {
    std::string name;
    uint64_t first_index = 0;
    uint64_t last_index = 0;
    Lsn last_lsn;
    uint64_t byte_count = 0;  // Known only from a listing.
  };

  Archive(Scheduler& scheduler, ObjectStore& store, const LogOptions& options)
      : scheduler_(scheduler), store_(store), options_(options) {}

  // Returns the highest index that may share an object with index.
  [[nodiscard]] uint64_t get_directory_end(uint64_t index) const;

  [[nodiscard]] ObjectRange make_range(DatabaseId database_id, uint64_t first_index,
                                       const LogPosition& last_position) const;

  // Stores the consecutive entries that end at last_position. A read may return them decompressed.
  Task<Status> write_object(DatabaseId database_id, LogPosition last_position,
                            std::vector<Buffer> payloads);
  // The same, but the object with the returned name still needs ObjectStore::confirm_uploads.
  Task<Result<std::string>> write_unconfirmed_object(DatabaseId database_id,
                                                     LogPosition last_position,
                                                     std::vector<Buffer> payloads);

  // Returns at least one verified payload, and about max_bytes, or kNotFound. Returns kUnavailable
  // if two objects disagree on the entry at first_index.
  Task<Result<std::vector<Buffer>>> read_payloads(DatabaseId database_id, uint64_t first_index,
                                                  size_t max_bytes);
  // The same, for an index up to archived_index, which has been archived. If the read continues a
  // recent one, it requests the following objects ahead. See journal/archive-read-ahead.md.
  Task<Result<std::vector<Buffer>>> scan_payloads(DatabaseId database_id, uint64_t first_index,
                                                  size_t max_bytes, uint64_t archived_index);

  // Lists the directory that holds index, or every directory. The result is sorted by first index.
  Task<Result<std::vector<ObjectRange>>> list_objects(DatabaseId database_id,
                                                      std::optional<uint64_t> index);
  // Like list_objects for one directory, but cheaper. The result can omit objects.
  Task<Result<std::vector<ObjectRange>>> list_unconfirmed(DatabaseId database_id, uint64_t index);
  // Returns kCorruption unless the index and every payload of the object are intact.
  Task<Status> verify_object(DatabaseId database_id, ObjectRange range, ScrubPacer& pacer);
  // The same with a single request. Decompresses only the entry at the index of committed_position,
  // if the object has it, and returns kCorruption if that entry is of another history.
  Task<Status> read_back_object(DatabaseId database_id, ObjectRange range,
                                LogPosition committed_position);
  Task<Status> remove_objects(std::vector<ObjectRange> objects);

 private:
  struct OpenObject;
  using OpenObjectPtr = std::shared_ptr<const OpenObject>;

  // Where a call of scan_payloads has ended.
  struct Scan {
    DatabaseId database_id = DatabaseId::kNone;
    uint64_t next_index = 0;
    TimePoint time;
    uint64_t byte_count = 0;  // Of all its reads.
    // A listing that has followed the upload of every entry from next_index to last_listed_index.
    std::vector<ObjectRange> ranges;
    uint64_t last_listed_index = 0;
  };

  Task<Result<std::vector<Buffer>>> continue_scan(Scan& scan, size_t max_bytes,
                                                  uint64_t archived_index);
  [[nodiscard]] OpenObjectPtr find_recent_object(DatabaseId database_id, uint64_t index) const;
  [[nodiscard]] std::string get_directory(DatabaseId database_id, uint64_t index) const;
  static std::vector<ObjectRange> parse_objects(const std::vector<ObjectInfo>& objects);
  // Returns the entries on which all intact objects of ranges that hold first_index agree.
  Task<Result<std::vector<Buffer>>> read_covering_object(DatabaseId database_id,
                                                         std::vector<ObjectRange> ranges,
                                                         uint64_t first_index, size_t max_bytes,
                                                         bool is_scan = false);
  // head is a prefix of the object.
  static Result<OpenObjectPtr> parse_head(DatabaseId database_id, ObjectRange range,
                                          const Buffer& head);
  static Status check_content(DatabaseId database_id, ObjectRange range, const Buffer& content,
                              const LogPosition& committed_position);
  Task<Result<OpenObjectPtr>> open_object(DatabaseId database_id, ObjectRange range,
                                          bool is_scan = false);
  Task<Result<std::vector<Buffer>>> read_object(OpenObjectPtr object, uint64_t first_index,
                                                size_t max_bytes, bool is_scan = false);
  // Only a scan uses prefetched objects, so that every check reads the store.
  Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count,
                                 bool is_scan);

  Scheduler& scheduler_;
  ObjectStore& store_;
  const LogOptions& options_;
  ByteSemaphore large_read_bytes_{scheduler_, options_.max_large_reply_bytes};
  // Each was the only object with an entry that has been read, so it is of the present history.
  std::deque<OpenObjectPtr> recent_objects_;
  std::deque<Scan> scans_;  // Oldest first.
  ObjectPrefetcher prefetcher_{scheduler_, store_, options_.max_large_reply_bytes / 4};
};

}  // namespace pagestore
