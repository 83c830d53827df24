#include "controller/databases/stored_byte_counter.h"

#include "log/archive/archive_release.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

// Half of the requests that the S3 client admits at least.
constexpr size_t kMaxConcurrentListingCount = 64;
// Of docs/formats.md, apart from the archive.
constexpr std::array kDirectoryNames{"shards", "epochs", "record"};

}  // namespace

Task<Result<uint64_t>> StoredByteCounter::count_bytes(DatabaseId database_id, uint64_t first_index,
                                                      uint64_t last_index) {
  forget_directories(database_id, first_index);
  const uint64_t entry_count = log_options_.archive_directory_entry_count;
  const uint64_t first_number = std::min(first_index, last_index) / entry_count;
  const size_t directory_count = last_index / entry_count + 1 - first_number;
  uint64_t byte_count = 0;
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      scheduler_, kDirectoryNames.size() + directory_count, kMaxConcurrentListingCount,
      [&](size_t index) {
        if (index < kDirectoryNames.size()) {
          return add_prefix_bytes(
              fmt::format("databases/{}/{}/", database_id, kDirectoryNames.at(index)), byte_count);
        }
        const uint64_t number = first_number + index - kDirectoryNames.size();
        return add_directory_bytes(database_id, number * entry_count, byte_count);
      }));
  co_return byte_count;
}

void StoredByteCounter::forget_directories(DatabaseId database_id, uint64_t max_start_index) {
  directory_bytes_.erase(directory_bytes_.lower_bound({database_id, 0}),
                         directory_bytes_.upper_bound({database_id, max_start_index}));
}

Task<Status> StoredByteCounter::add_prefix_bytes(std::string prefix, uint64_t& byte_count) {
  CO_ASSIGN_OR_RETURN(const auto objects, co_await object_store_.list_unconfirmed(prefix));
  for (const ObjectInfo& object : objects) byte_count += object.byte_count;
  co_return {};
}

Task<Status> StoredByteCounter::add_directory_bytes(DatabaseId database_id, uint64_t start_index,
                                                    uint64_t& byte_count) {
  if (const auto known = directory_bytes_.find({database_id, start_index});
      known != directory_bytes_.end()) {
    byte_count += known->second;
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await archive_.list_unconfirmed(database_id, start_index));
  uint64_t directory_bytes = 0;
  for (const Archive::ObjectRange& object : objects) directory_bytes += object.byte_count;
  if (find_archived_start(objects, archive_.get_directory_end(start_index) + 1) == start_index) {
    directory_bytes_[{database_id, start_index}] = directory_bytes;
  }
  byte_count += directory_bytes;
  co_return {};
}

}  // namespace pagestore
