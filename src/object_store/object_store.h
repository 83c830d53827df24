#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/io_class.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace pagestore {

struct ObjectInfo {
  std::string name;
  uint64_t byte_count = 0;
};

// The content of an upload: the file at path, or content if path is empty.
struct UploadSource {
  Buffer content;
  std::string path;
  bool may_link = false;  // As link_file does.
  // If set, an upload that reads the file fails if it has another CRC. A link reads nothing.
  std::optional<uint32_t> file_crc;
};

// Durable, immutable objects, for one worker. Names consist of [a-z0-9._-] and '/'. Every call
// retries transient failures for a bounded time, then returns kUnavailable or kTimeout; a failed
// write may still take effect, even later. Writes are atomic, and visible once they return.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual Task<Status> put(std::string name, Buffer content) = 0;
  // Stores the content of a file of the worker's Disk, in bounded memory.
  virtual Task<Status> put_file(std::string name, std::string path) = 0;
  // The first half of an upload. The object may have gone to a foreign server or an outdated copy,
  // so nothing may rely on it until confirm_uploads has succeeded for it.
  virtual Task<Status> put_unconfirmed(std::string name, UploadSource source);
  // Returns one status for each name. The requests follow the directories, not the names.
  virtual Task<std::vector<Status>> confirm_uploads(std::vector<std::string> names);
  // Both return kNotFound for a missing object, and kCorruption for one that a working store cannot
  // read. A range past the end is cut short. io_class and expected_bytes only schedule the
  // transfer.
  virtual Task<Result<Buffer>> get(std::string name, IoClass io_class = IoClass::kCommit,
                                   size_t expected_bytes = 0) = 0;
  virtual Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count,
                                         IoClass io_class = IoClass::kRead) = 0;
  // Returns every object whose name starts with prefix, which ends in '/', sorted by name.
  virtual Task<Result<std::vector<ObjectInfo>>> list(std::string prefix) = 0;
  // Cheaper than list, and needs no write, but a foreign server behind a load balancer can answer
  // it. The absence of an object from the result proves nothing.
  virtual Task<Result<std::vector<ObjectInfo>>> list_unconfirmed(std::string prefix) {
    return list(std::move(prefix));
  }
  // Succeeds only if the object exists now. A failure proves nothing.
  virtual Task<Status> check_object_exists(std::string name) {
    CO_RETURN_IF_ERROR(co_await get_range(std::move(name), 0, 1));
    co_return {};
  }
  // Succeeds if the object does not exist.
  virtual Task<Status> remove(std::string name) = 0;
  // Like remove for each name, in any order. After a failure, any of the objects can remain.
  virtual Task<Status> remove_objects(std::vector<std::string> names);
  // Removes the temporary files under prefix, whatever their age. Running uploads there may fail.
  virtual Task<Status> remove_partial_uploads(std::string /*prefix*/) { co_return {}; }
  // Makes the next get_range notice that the object has been removed or replaced by others.
  virtual void close_object(const std::string& /*name*/) {}
  // From now on, calls fail with kUnavailable if they reach a server or a file system that lacks
  // the object identity_name. A get of that object itself returns kNotFound.
  virtual void require_identity(const std::string& /*identity_name*/) {}

  // Returns true if the objects are files on the file system of directory, which need not exist.
  // A copy of an object there would be neither faster nor safer than the object.
  virtual Task<bool> shares_file_system(std::string /*directory*/) { co_return false; }
  // Like put_file, but the object may be a hard link to the file, which must not be written again.
  virtual Task<Status> link_file(std::string name, std::string path) {
    return put_file(std::move(name), std::move(path));
  }
  // Like put_file, or link_file with may_link, for a file that the log can restore. The object can
  // be in an outdated copy of the store, until check_object_exists finds it after a later put.
  virtual Task<Status> put_provisional_file(std::string name, std::string path, bool may_link) {
    return may_link ? link_file(std::move(name), std::move(path))
                    : put_file(std::move(name), std::move(path));
  }
  // Opens an object of such a store for reading. It stays readable after its removal.
  virtual Task<Result<std::shared_ptr<File>>> open_object(std::string name, bool /*is_direct*/) {
    co_return make_error(ErrorCode::kInvalidArgument, "object={} is not a file", name);
  }
};

// Return kInvalidArgument for other characters, and for a path component that is empty or starts
// with '.'. A prefix is empty or a valid name followed by '/'.
Status validate_object_name(std::string_view name);
Status validate_object_prefix(std::string_view prefix);

// Returns kCorruption unless crc, that of the bytes read from source.path, is the expected one.
Status check_source_crc(const UploadSource& source, uint32_t crc);

[[nodiscard]] std::vector<std::string> get_object_names(const std::vector<ObjectInfo>& objects);

// Returns true if an upload has failed because the store's disk or quota is full.
[[nodiscard]] bool is_store_full(const Error& error);

// location is a directory, or http(s)://HOST:PORT/BUCKET[/PREFIX] for the S3 API with credentials
// in AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and, optionally, AWS_REGION.
Result<std::unique_ptr<ObjectStore>> open_object_store(Runtime& runtime,
                                                       const std::string& location);

}  // namespace pagestore
