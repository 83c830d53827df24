// Where the model keeps its objects. A key starts with the name of its bucket.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagestore::s3_model {

struct ObjectEntry {
  std::string key;
  uint64_t byte_count = 0;
  int64_t unix_time_ms = 0;
};

struct ObjectRange {
  std::string content;
  uint64_t object_byte_count = 0;
};

// Thread-safe. A change is atomic, and visible when it returns.
class ObjectTable {
 public:
  virtual ~ObjectTable() = default;

  // Listings report listed_byte_count as the object's size.
  virtual Status put_object(const std::string& key, std::string content,
                            uint64_t listed_byte_count) = 0;
  // Returns kNotFound for a missing object. A range past the end is truncated.
  virtual Result<ObjectRange> get_range(const std::string& key, uint64_t offset,
                                        uint64_t byte_count) = 0;
  // Succeeds for a missing object.
  virtual Status remove_object(const std::string& key) = 0;
  // Returns the first max_count objects whose keys start with prefix and exceed start_key.
  virtual Result<std::vector<ObjectEntry>> list_objects(const std::string& prefix,
                                                        const std::string& start_key,
                                                        size_t max_count) = 0;

  virtual Status put_part(const std::string& key, const std::string& upload_id,
                          uint32_t part_number, std::string content) = 0;
  // Stores these parts as the object, drops the upload, and returns the object's size. Without
  // part_numbers it only drops the upload. Returns kInvalidArgument, and keeps the upload, if a
  // part is missing, or is not the last and has less than 5 MiB.
  virtual Result<uint64_t> finish_upload(const std::string& key, const std::string& upload_id,
                                         const std::vector<uint32_t>& part_numbers) = 0;
};

// Keeps keys and small objects in memory, and other objects as unsynced files in directory.
[[nodiscard]] std::unique_ptr<ObjectTable> make_local_table(std::string directory);

}  // namespace pagestore::s3_model
