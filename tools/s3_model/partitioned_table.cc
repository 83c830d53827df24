#include "tools/s3_model/partitioned_table.h"

#include <algorithm>

#include "base/bytes.h"

namespace pagestore::s3_model {
namespace {

// The namespaces within a backend.
const std::string kContentPrefix = "c";
const std::string kIndexPrefix = "i";

// Returns the first three components of key with their slashes, or "" if it has fewer.
std::string_view get_partition(std::string_view key) {
  size_t length = 0;
  for (int count = 0; count < 3; ++count) {
    length = key.find('/', length) + 1;
    if (length == 0) break;
  }
  return key.substr(0, length);
}

class PartitionedTable final : public ObjectTable {
 public:
  explicit PartitionedTable(std::vector<std::unique_ptr<ObjectTable>> backends)
      : backends_(std::move(backends)) {}

  Status put_object(const std::string& key, std::string content,
                    uint64_t listed_byte_count) override {
    RETURN_IF_ERROR(select_backend(key).put_object(kContentPrefix + key, std::move(content), 0));
    return put_index_entry(key, listed_byte_count);
  }

  Result<ObjectRange> get_range(const std::string& key, uint64_t offset,
                                uint64_t byte_count) override {
    return select_backend(key).get_range(kContentPrefix + key, offset, byte_count);
  }

  Status remove_object(const std::string& key) override {
    RETURN_IF_ERROR(select_backend(get_partition(key)).remove_object(kIndexPrefix + key));
    return select_backend(key).remove_object(kContentPrefix + key);
  }

  Result<std::vector<ObjectEntry>> list_objects(const std::string& prefix,
                                                const std::string& start_key,
                                                size_t max_count) override {
    const std::string_view partition = get_partition(prefix);
    std::vector<ObjectEntry> entries;
    for (const std::unique_ptr<ObjectTable>& backend : backends_) {
      if (!partition.empty() && backend.get() != &select_backend(partition)) continue;
      ASSIGN_OR_RETURN(
          const std::vector<ObjectEntry> found,
          backend->list_objects(kIndexPrefix + prefix, kIndexPrefix + start_key, max_count));
      entries.insert(entries.end(), found.begin(), found.end());
    }
    std::ranges::sort(entries, {}, &ObjectEntry::key);
    entries.resize(std::min(entries.size(), max_count));
    for (ObjectEntry& entry : entries) entry.key.erase(0, kIndexPrefix.size());
    return entries;
  }

  Status put_part(const std::string& key, const std::string& upload_id, uint32_t part_number,
                  std::string content) override {
    return select_backend(key).put_part(kContentPrefix + key, upload_id, part_number,
                                        std::move(content));
  }

  Result<uint64_t> finish_upload(const std::string& key, const std::string& upload_id,
                                 const std::vector<uint32_t>& part_numbers) override {
    ASSIGN_OR_RETURN(const uint64_t byte_count, select_backend(key).finish_upload(
                                                    kContentPrefix + key, upload_id, part_numbers));
    if (!part_numbers.empty()) RETURN_IF_ERROR(put_index_entry(key, byte_count));
    return byte_count;
  }

 private:
  ObjectTable& select_backend(std::string_view hashed_text) {
    return *backends_[compute_crc32c(to_bytes(hashed_text)) % backends_.size()];
  }

  Status put_index_entry(const std::string& key, uint64_t byte_count) {
    return select_backend(get_partition(key)).put_object(kIndexPrefix + key, "", byte_count);
  }

  const std::vector<std::unique_ptr<ObjectTable>> backends_;
};

}  // namespace

std::unique_ptr<ObjectTable> make_partitioned_table(
    std::vector<std::unique_ptr<ObjectTable>> backends) {
  CHECK(!backends.empty());
  return std::make_unique<PartitionedTable>(std::move(backends));
}

}  // namespace pagestore::s3_model
