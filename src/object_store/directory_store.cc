#include "object_store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <future>
#include <map>
#include <set>

#include "net/file_handle.h"
#include "object_store/directory_job_runner.h"
#include "runtime/concurrency.h"
#include "runtime/synchronization.h"

namespace pagestore {

namespace {

namespace fs = std::filesystem;

// Uploads are written one such chunk at a time, and past the kernel's cache so that they evict
// nothing.
constexpr size_t kCopyChunkBytes = 512 * kKiB;
constexpr size_t kWholeObject = std::numeric_limits<size_t>::max();
constexpr size_t kMaxConcurrentRemovalCount = 16;
constexpr size_t kMaxOpenFileCount = 64;
constexpr Duration kOpenFileLifetime = 1s;
constexpr size_t kMaxKnownDirectoryCount = 4096;
// No object name starts with '.'.
constexpr std::string_view kTemporaryPrefix = ".upload-";
constexpr auto kAbandonedUploadAge = 1h;
// How long the start of a worker waits for a file system that does not respond.
constexpr Duration kStartTimeout = 3s;

using FileHandlePtr = std::shared_ptr<FileHandle>;

// Removes abandoned uploads on the way, or all uploads. Files may disappear concurrently.
Result<std::vector<ObjectInfo>> scan_files(const std::string& root, const std::string& prefix,
                                           bool removes_all_uploads, bool& has_removed_entry) {
  std::vector<ObjectInfo> objects;
  std::error_code error;
  fs::recursive_directory_iterator entry(root + "/" + prefix, error);
  if (error == std::errc::no_such_file_or_directory && fs::is_directory(root, error))
    return objects;
  for (; !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    std::error_code entry_error;
    std::string name = entry->path().string().substr(root.size() + 1);
    if (entry->path().filename().string().starts_with(kTemporaryPrefix)) {
      const auto write_time = entry->last_write_time(entry_error);
      if (!entry_error && (removes_all_uploads ||
                           fs::file_time_type::clock::now() - write_time > kAbandonedUploadAge)) {
        fs::remove(entry->path(), entry_error);
      }
    } else if (entry->is_regular_file(entry_error) && validate_object_name(name)) {
      const uint64_t byte_count = entry->file_size(entry_error);
      if (!entry_error) objects.push_back({std::move(name), byte_count});
    }
    std::error_code link_error;  // A dangling link gives the same error in every scan.
    has_removed_entry |= entry_error && !fs::is_symlink(entry->path(), link_error);
    if (entry_error && entry_error != std::errc::no_such_file_or_directory) {
      return make_io_error("stat", entry->path(), entry_error.value());
    }
  }
  if (error) return make_io_error("list directory", root + "/" + prefix, error.value());
  std::ranges::sort(objects, {}, &ObjectInfo::name);
  return objects;
}

// A scan can miss both a removed object and its successor, which would look like an empty prefix.
Result<std::vector<ObjectInfo>> list_files(const std::string& root, const std::string& prefix,
                                           bool removes_all_uploads) {
  while (true) {
    bool has_removed_entry = false;
    Result<std::vector<ObjectInfo>> objects =
        scan_files(root, prefix, removes_all_uploads, has_removed_entry);
    if (!objects || !objects->empty() || !has_removed_entry) return objects;
  }
}

// Returns the device of path, or of its nearest ancestor that exists.
dev_t find_device(const std::string& path) {
  std::error_code error;
  struct stat attributes{};
  fs::path ancestor = fs::absolute(path, error);
  while (::stat(ancestor.c_str(), &attributes) != 0 && ancestor.has_relative_path()) {
    ancestor = ancestor.parent_path();
  }
  return attributes.st_dev;
}

// One descriptor of root serves all lookups, so they cannot reach different mounts.
Status check_objects_exist(const std::string& root, const std::vector<std::string>& names) {
  const int descriptor = ::open(root.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_io_error("open", root, errno);
  Status status;
  for (const std::string& name : names) {
    if (struct stat attributes{}; ::fstatat(descriptor, name.c_str(), &attributes, 0) != 0) {
      const int error_number = errno;
      status = make_io_error("stat", fs::path(root) / name, error_number);
    }
  }
  ::close(descriptor);
  return status;
}

template <typename T>
Result<T> convert_to_store_error(Result<T> result) {
  if (!result) result.error().code = ErrorCode::kUnavailable;
  return result;
}

// Direct I/O needs whole blocks; the caller cuts the file to its length afterwards.
std::vector<Buffer> pad_chunk(const Buffer& chunk) {
  static constexpr std::array<uint8_t, kDirectIoAlignment> kZeros{};
  return {chunk, Buffer(nullptr, ByteSpan(kZeros).first(-chunk.size() % kDirectIoAlignment))};
}

Result<FileHandlePtr> open_handle(const std::string& path, OpenOptions options) {
  ASSIGN_OR_RETURN(FileHandlePtr file, FileHandle::open(path, options));
  file->set_close_pool(ThreadPool::get_object_store_pool());
  return file;
}

// Like FileHandle::read. While a journal is active on the device, the whole of a large object is
// read in small consecutive steps. The kernel's read-ahead would queue all of it ahead of commits.
Result<Buffer> read_in_steps(const FileHandlePtr& file, uint64_t offset, size_t byte_count) {
  DeviceBudget& budget = file->get_budget();
  if (offset != 0 || byte_count != kWholeObject ||
      !budget.is_journal_active(std::chrono::steady_clock::now())) {
    return file->read(offset, byte_count);
  }
  ASSIGN_OR_RETURN(uint64_t file_size, file->get_size());
  if (file_size <= kCopyChunkBytes) return file->read(offset, byte_count);
  ASSIGN_OR_RETURN(const FileHandlePtr direct_file,
                   open_handle(file->get_path(), {.is_direct = true}));
  ASSIGN_OR_RETURN(file_size, direct_file->get_size());  // An upload can have replaced the file.
  const IoBuffer content(file_size, /*is_aligned=*/false);
  size_t read_bytes = 0;
  while (read_bytes < file_size) {
    constexpr size_t kStepBytes = DeviceBudget::kStepBytes;
    ASSIGN_OR_RETURN(const Buffer step, direct_file->read(read_bytes, kStepBytes));
    const size_t copied_bytes = std::min(step.size(), file_size - read_bytes);
    std::copy_n(step.begin(), copied_bytes, &content.bytes[read_bytes]);
    read_bytes += copied_bytes;
    if (step.size() < kStepBytes) break;
  }
  return content.get_prefix(read_bytes);
}

Result<std::string> create_root(const std::string& root_directory) {
  std::error_code error;
  fs::create_directories(root_directory, error);
  const fs::path root = error ? fs::path() : fs::canonical(root_directory, error);
  if (error) return make_io_error("open object store", root_directory, error.value());
  return root.string();
}

// Only local files, and objects on the local file system, are accessed through the worker's Disk.
class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(SystemRuntime& runtime, std::string root)
      : runtime_(runtime),
        disk_(runtime.get_disk()),
        jobs_(runtime),
        root_(std::move(root)),
        close_timer_(runtime) {}

  Task<Status> put(std::string name, Buffer content) override {
    return put_unconfirmed(std::move(name), {.content = std::move(content)});
  }

  Task<Status> put_file(std::string name, std::string path) override {
    return put_unconfirmed(std::move(name), {.path = std::move(path)});
  }

  Task<Status> link_file(std::string name, std::string path) override {
    return put_unconfirmed(std::move(name), {.path = std::move(path), .may_link = true});
  }

  Task<Status> put_unconfirmed(std::string name, UploadSource source) override {
    std::shared_ptr<File> file;
    if (!source.path.empty()) {
      CO_ASSIGN_OR_RETURN(file, co_await disk_.open(source.path, {}));
    }
    co_return co_await upload(std::move(name), {std::move(source), std::move(file)});
  }

  Task<Result<Buffer>> get(std::string name, IoClass /*io_class*/,
                           size_t /*expected_bytes*/) override {
    CO_ASSIGN_OR_RETURN(const FileHandlePtr file, co_await open_for_reading(name));
    co_return co_await read_object(std::move(name), file, 0, kWholeObject);
  }

  Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count,
                                 IoClass /*io_class*/) override {
    const auto entry = open_files_.find(name);
    FileHandlePtr file = entry == open_files_.end() ? nullptr : entry->second;
    if (file == nullptr) {
      CO_ASSIGN_OR_RETURN(file, co_await open_for_reading(name));
      keep_file_open(name, file);
    }
    co_return co_await read_object(std::move(name), std::move(file), offset, byte_count);
  }

  Task<Result<std::vector<ObjectInfo>>> list(std::string prefix) override {
    CO_RETURN_IF_ERROR(validate_object_prefix(prefix));
    co_return convert_to_store_error(co_await jobs_.run_job([root = root_, prefix] {
      return list_files(root, prefix, /*removes_all_uploads=*/false);
    }));
  }

  Task<Status> check_object_exists(std::string name) override {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    co_return convert_to_store_error(
        co_await jobs_.run_job([root = root_, name] { return check_objects_exist(root, {name}); }));
  }

  Task<Status> remove_partial_uploads(std::string prefix) override {
    CO_RETURN_IF_ERROR(validate_object_prefix(prefix));
    co_return convert_to_store_error(co_await jobs_.run_job([root = root_, prefix]() -> Status {
      RETURN_IF_ERROR(list_files(root, prefix, /*removes_all_uploads=*/true));
      return {};
    }));
  }

  void close_object(const std::string& name) override { open_files_.erase(name); }

  void require_identity(const std::string& identity_name) override {
    identity_name_ = identity_name;
  }

  // Not synced: an object that returns after a power loss is garbage again.
  Task<Status> remove(std::string name) override {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    Status status = co_await remove_file(get_path(name));
    open_files_.erase(name);
    co_return convert_to_store_error(std::move(status));
  }

  Task<Status> remove_objects(std::vector<std::string> names) override {
    co_return co_await run_concurrently(runtime_, names.size(), kMaxConcurrentRemovalCount,
                                        [&](size_t index) { return remove(names[index]); });
  }

  Task<bool> shares_file_system(std::string directory) override {
    const Result<bool> is_shared = co_await jobs_.run_job(
        [root = root_, directory]() -> Result<bool> {
          return find_device(root) == find_device(directory);
        },
        kStartTimeout);
    co_return is_shared.value_or(false);
  }

  Task<Result<std::shared_ptr<File>>> open_object(std::string name, bool is_direct) override {
    return open_existing<std::shared_ptr<File>>(std::move(name),
                                                [this, is_direct](const std::string& path) {
                                                  return disk_.open(path, {.is_direct = is_direct});
                                                });
  }

 private:
  struct OpenSource : UploadSource {
    std::shared_ptr<File> file;  // That of path, or null.
  };

  [[nodiscard]] std::string get_path(const std::string& name) const { return root_ + "/" + name; }

  // Returns kNotFound only if the root exists.
  template <typename Handle, typename Opener>
  Task<Result<Handle>> open_existing(std::string name, Opener open_path) {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    Result<Handle> file = co_await open_path(get_path(name));
    if (file || file.error().code != ErrorCode::kNotFound) co_return convert_to_store_error(file);
    CO_RETURN_IF_ERROR(co_await check_root());
    // An outage can have ended just before that check.
    file = co_await open_path(get_path(name));
    if (file || file.error().code != ErrorCode::kNotFound) co_return convert_to_store_error(file);
    co_return file;
  }

  Task<Result<FileHandlePtr>> open_for_reading(std::string name) {
    return open_existing<FileHandlePtr>(std::move(name), [this](const std::string& path) {
      return jobs_.run_job(std::bind_front(open_handle, path, OpenOptions{}));
    });
  }

  Task<Status> remove_file(std::string path) {
    return jobs_.run_job(std::bind_front(remove_blocking, std::move(path)));
  }

  Task<Status> sync_directory(std::string directory) {
    return jobs_.run_job(std::bind_front(sync_directory_blocking, std::move(directory)));
  }

  // A missing root is an outage, and says nothing about the objects.
  Task<Status> check_root() { co_return convert_to_store_error(co_await sync_directory(root_)); }

  // Returns kCorruption if the range stays unreadable through a new descriptor while writes
  // succeed, as with a bad sector. Any other error is an outage.
  Task<Result<Buffer>> read_object(std::string name, FileHandlePtr file, uint64_t offset,
                                   size_t byte_count) {
    Result<Buffer> bytes =
        co_await jobs_.run_job(std::bind_front(read_in_steps, file, offset, byte_count));
    if (bytes) co_return bytes;
    open_files_.erase(name);
    CO_RETURN_IF_ERROR(co_await check_writable());
    CO_ASSIGN_OR_RETURN(file, co_await open_for_reading(name));
    bytes = co_await jobs_.run_job(std::bind_front(read_in_steps, file, offset, byte_count));
    if (bytes) co_return bytes;
    CO_RETURN_IF_ERROR(co_await check_writable());
    co_return make_error(ErrorCode::kCorruption, "object={} is unreadable at offset={}: {}", name,
                         offset, bytes.error().message);
  }

  [[nodiscard]] std::string make_temporary_path(const std::string& directory) {
    return fmt::format("{}/{}{:016x}", directory, kTemporaryPrefix, runtime_.get_random());
  }

  // Unlike a read, a write cannot be answered from the kernel's cache.
  Task<Status> check_writable() {
    const std::string path = make_temporary_path(root_);
    const Status status =
        co_await create_file(path, {{.content = Buffer::copy_from(to_bytes(path))}});
    (void)co_await remove_file(path);
    co_return convert_to_store_error(status);
  }

  void keep_file_open(const std::string& name, FileHandlePtr file) {
    if (open_files_.size() == kMaxOpenFileCount) {
      open_files_.erase(std::next(open_files_.begin(), runtime_.get_random() % kMaxOpenFileCount));
    }
    if (open_files_.empty()) close_timer_.start(kOpenFileLifetime, [this] { open_files_.clear(); });
    open_files_[name] = std::move(file);
  }

  Task<Status> upload(std::string name, OpenSource source) {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    const std::string directory = fs::path(get_path(name)).parent_path();
    const std::string temporary_path = make_temporary_path(directory);
    Status status = co_await prepare_directory(directory);
    if (status) status = co_await create_file(temporary_path, source);
    if (status)
      status =
          co_await jobs_.run_job(std::bind_front(rename_blocking, temporary_path, get_path(name)));
    if (status) status = co_await sync_directory(directory);
    if (status && !identity_name_.empty()) {
      status = co_await jobs_.run_job([root = root_, identity = identity_name_, name] {
        return check_objects_exist(root, {name, identity});
      });
    }
    open_files_.erase(name);
    if (!status) known_directories_.erase(directory);
    // A rename keeps both names if they are links to one file, as in a repeated upload.
    if (!status || source.may_link) std::ignore = co_await remove_file(temporary_path);
    if (!status && status.error().code == ErrorCode::kCorruption) co_return status;
    co_return convert_to_store_error(std::move(status));
  }

  Task<Status> prepare_directory(std::string directory) {
    if (known_directories_.contains(directory)) co_return Status();
    CO_RETURN_IF_ERROR(co_await check_root());
    CO_RETURN_IF_ERROR(
        co_await jobs_.run_job(std::bind_front(create_directories_blocking, directory)));
    if (known_directories_.size() == kMaxKnownDirectoryCount) known_directories_.clear();
    known_directories_.insert(std::move(directory));
    co_return Status();
  }

  // Copies source if the file system refuses a hard link.
  Task<Status> create_file(std::string path, OpenSource source) {
    if (source.may_link) {
      const auto create_link = [old_path = source.path, path]() -> Result<bool> {
        return ::link(old_path.c_str(), path.c_str()) == 0;
      };
      CO_ASSIGN_OR_RETURN(const bool is_linked, co_await jobs_.run_job(create_link));
      if (is_linked) co_return co_await source.file->sync();
    }
    co_return co_await write_file(std::move(path), std::move(source));
  }

  Task<Status> write_file(std::string path, OpenSource source) {
    const OpenOptions options{.creates_file = true, .is_direct = true, .paces_writes = true};
    CO_ASSIGN_OR_RETURN(const FileHandlePtr file,
                        co_await jobs_.run_job(std::bind_front(open_handle, path, options)));
    uint64_t byte_count = source.content.size();
    uint32_t crc = 0;
    if (source.file) {
      CO_ASSIGN_OR_RETURN(byte_count, co_await source.file->get_size());
    }
    for (uint64_t offset = 0; offset < byte_count; offset += kCopyChunkBytes) {
      const size_t chunk_bytes = std::min(kCopyChunkBytes, byte_count - offset);
      Buffer chunk;
      if (source.file) {
        CO_ASSIGN_OR_RETURN(chunk, co_await source.file->read(offset, chunk_bytes));
        crc = compute_crc32c(chunk, crc);
      } else {
        chunk = source.content.get_slice(offset, chunk_bytes);
      }
      CO_RETURN_IF_ERROR(co_await jobs_.run_job(
          std::bind_front(&FileHandle::write_paced, file, offset, pad_chunk(chunk))));
    }
    CO_RETURN_IF_ERROR(check_source_crc(source, crc));
    CO_RETURN_IF_ERROR(
        co_await jobs_.run_job(std::bind_front(&FileHandle::resize, file, byte_count)));
    co_return co_await jobs_.run_job(std::bind_front(&FileHandle::sync, file));
  }

  Runtime& runtime_;
  Disk& disk_;
  DirectoryJobRunner jobs_;
  const std::string root_;
  std::string identity_name_;  // Empty if any file system is accepted.
  std::set<std::string> known_directories_;
  std::map<std::string, FileHandlePtr> open_files_;
  Timer close_timer_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_directory_store(Runtime& runtime,
                                                          const std::string& root_directory) {
  auto* system_runtime = dynamic_cast<SystemRuntime*>(&runtime);
  if (system_runtime == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "a directory store requires a SystemRuntime");
  }
  std::packaged_task<Result<std::string>()> creation(std::bind_front(create_root, root_directory));
  std::future<Result<std::string>> canonical_root = creation.get_future();
  ThreadPool::get_object_store_pool().submit(std::move(creation));
  // A node must be able to restart while the file system does not respond.
  std::string root = root_directory;
  if (canonical_root.wait_for(kStartTimeout) == std::future_status::ready) {
    ASSIGN_OR_RETURN(root, canonical_root.get());
  }
  return std::make_unique<DirectoryStore>(*system_runtime, std::move(root));
}

}  // namespace pagestore
