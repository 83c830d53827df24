#include <absl/time/clock.h>
#include <unistd.h>

#include <atomic>
#include <map>
#include <mutex>

#include "base/blocking_file.h"
#include "tools/s3_model/object_table.h"

namespace pagestore::s3_model {
namespace {

constexpr size_t kMaxInMemoryBytes = 4096;
constexpr uint64_t kMinPartBytes = 5 * kMiB;

// The content of an object or of one of its parts. Readers keep it alive after a removal.
struct Extent {
  ~Extent() {
    if (!path.empty()) ::unlink(path.c_str());
  }

  Status read_at(uint64_t offset, std::span<char> output) const {
    if (path.empty()) {
      content.copy(output.data(), output.size(), offset);
      return {};
    }
    ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path));
    RETURN_IF_ERROR(
        file.read_at(offset, {reinterpret_cast<uint8_t*>(output.data()), output.size()}));
    return {};
  }

  uint64_t byte_count = 0;
  std::string content;
  std::string path;  // Empty if content holds the bytes.
};
using ExtentPtr = std::shared_ptr<const Extent>;

struct Object {
  std::vector<ExtentPtr> extents;
  uint64_t listed_byte_count = 0;
  int64_t unix_time_ms = absl::ToUnixMillis(absl::Now());
};

// Replaced values are destroyed after the lock is released, because that unlinks their files.
class LocalTable final : public ObjectTable {
 public:
  explicit LocalTable(std::string directory) : directory_(std::move(directory)) {}

  Status put_object(const std::string& key, std::string content,
                    uint64_t listed_byte_count) override {
    ASSIGN_OR_RETURN(ExtentPtr extent, store_extent(std::move(content)));
    Object object{{std::move(extent)}, listed_byte_count};
    const std::lock_guard lock(mutex_);
    std::swap(objects_[key], object);
    return {};
  }

  Result<ObjectRange> get_range(const std::string& key, uint64_t offset,
                                uint64_t byte_count) override {
    std::vector<ExtentPtr> extents;
    if (const std::lock_guard lock(mutex_); objects_.contains(key)) extents = objects_[key].extents;
    if (extents.empty()) return make_error(ErrorCode::kNotFound, "key={} does not exist", key);
    ObjectRange range;
    for (const ExtentPtr& extent : extents) range.object_byte_count += extent->byte_count;
    offset = std::min(offset, range.object_byte_count);
    range.content.resize(std::min(byte_count, range.object_byte_count - offset));
    std::span<char> output = range.content;
    for (const ExtentPtr& extent : extents) {
      const uint64_t skipped_bytes = std::min(offset, extent->byte_count);
      const uint64_t read_bytes = std::min(output.size(), extent->byte_count - skipped_bytes);
      if (read_bytes > 0) RETURN_IF_ERROR(extent->read_at(offset, output.first(read_bytes)));
      offset -= skipped_bytes;
      output = output.subspan(read_bytes);
    }
    return range;
  }

  Status remove_object(const std::string& key) override {
    decltype(objects_)::node_type removed;
    const std::lock_guard lock(mutex_);
    removed = objects_.extract(key);
    return {};
  }

  Result<std::vector<ObjectEntry>> list_objects(const std::string& prefix,
                                                const std::string& start_key,
                                                size_t max_count) override {
    std::vector<ObjectEntry> entries;
    const std::lock_guard lock(mutex_);
    auto next = start_key < prefix ? objects_.lower_bound(prefix) : objects_.upper_bound(start_key);
    for (; next != objects_.end() && next->first.starts_with(prefix) && entries.size() < max_count;
         ++next) {
      entries.push_back({next->first, next->second.listed_byte_count, next->second.unix_time_ms});
    }
    return entries;
  }

  Status put_part(const std::string& key, const std::string& upload_id, uint32_t part_number,
                  std::string content) override {
    ASSIGN_OR_RETURN(ExtentPtr extent, store_extent(std::move(content)));
    const std::lock_guard lock(mutex_);
    std::swap(uploads_[{key, upload_id}][part_number], extent);
    return {};
  }

  Result<uint64_t> finish_upload(const std::string& key, const std::string& upload_id,
                                 const std::vector<uint32_t>& part_numbers) override {
    Object object;
    decltype(uploads_)::node_type upload;
    const std::lock_guard lock(mutex_);
    const std::map<uint32_t, ExtentPtr>& parts = uploads_[{key, upload_id}];
    for (const uint32_t number : part_numbers) {
      const auto part = parts.find(number);
      if (part == parts.end() ||
          (number != part_numbers.back() && part->second->byte_count < kMinPartBytes)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "part_number={} is missing, or is not the last and has under {} bytes",
                          number, kMinPartBytes);
      }
      object.extents.push_back(part->second);
      object.listed_byte_count += part->second->byte_count;
    }
    upload = uploads_.extract({key, upload_id});
    const uint64_t byte_count = object.listed_byte_count;
    if (!part_numbers.empty()) std::swap(objects_[key], object);
    return byte_count;
  }

 private:
  Result<ExtentPtr> store_extent(std::string content) {
    auto extent = std::make_shared<Extent>();
    extent->byte_count = content.size();
    if (content.size() <= kMaxInMemoryBytes) {
      extent->content = std::move(content);
      return extent;
    }
    extent->path = fmt::format("{}/{}-{}", directory_, ::getpid(), file_count_++);
    ASSIGN_OR_RETURN(const BlockingFile file,
                     BlockingFile::open(extent->path, O_WRONLY | O_CREAT | O_TRUNC));
    RETURN_IF_ERROR(file.write_at(0, to_bytes(content)));
    return extent;
  }

  const std::string directory_;
  std::atomic<uint64_t> file_count_ = 0;
  std::mutex mutex_;
  std::map<std::string, Object> objects_;
  // By key and upload ID, and then by part number.
  std::map<std::pair<std::string, std::string>, std::map<uint32_t, ExtentPtr>> uploads_;
};

}  // namespace

std::unique_ptr<ObjectTable> make_local_table(std::string directory) {
  return std::make_unique<LocalTable>(std::move(directory));
}

}  // namespace pagestore::s3_model
