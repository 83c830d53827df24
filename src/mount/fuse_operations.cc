#include "mount/fuse_operations.h"

#include <dirent.h>
#include <unistd.h>

#include <cstdio>

namespace pagestore::mount {
namespace {

// Every change passes through the kernel, so its caches never become stale.
constexpr double kCacheTimeoutSeconds = 24 * 3600;

struct OpenHandle {
  OverlayFile file;
  std::optional<std::string> external_entry;  // Of a directory.
  bool has_inherited_path = false;
};

FuseState& get_state() { return *static_cast<FuseState*>(fuse_get_context()->private_data); }

OpenHandle& get_handle(const fuse_file_info* info) { return *std::bit_cast<OpenHandle*>(info->fh); }

int get_descriptor(const fuse_file_info* info) {
  return get_handle(info).file.local_file->get_descriptor();
}

// A path of libfuse starts with a slash.
std::string_view get_relative_path(const char* path) { return path + 1; }

std::string get_local_path(const char* path) {
  return get_state().overlay.get_local_path(get_relative_path(path));
}

int make_reply(std::error_code error) { return -error.value(); }
int make_reply(ssize_t system_call_result) { return system_call_result < 0 ? -errno : 0; }

int sync_local_path(const std::string& local_path) {
  const auto file = SystemFile::open(local_path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  const int reply = file ? make_reply(::fsync((*file)->get_descriptor())) : -EINVAL;
  // A link, a special file and an unreadable file have no descriptor that can be synced.
  if (reply != -EINVAL) return reply;
  return get_state().overlay.sync_file_system() ? 0 : -EIO;
}

// The kernel answers syncfs(2) without a request, so every change is durable before its reply.
// Both take the result of the system call that has made the change, and return the reply.
int sync_attributes(int system_call_result, const char* path, const fuse_file_info* info) {
  if (system_call_result < 0) return -errno;
  return info != nullptr ? make_reply(::fsync(get_descriptor(info)))
                         : sync_local_path(get_local_path(path));
}

int sync_directory_entry(int system_call_result, const char* path) {
  if (system_call_result < 0) return -errno;
  return sync_local_path(std::filesystem::path(get_local_path(path)).parent_path());
}

// The writeback cache stays off: with it, a full disk loses writes that have already returned.
void* initialize_connection(fuse_conn_info* connection, fuse_config* config) {
  connection->want &= ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_AUTO_INVAL_DATA |
                        FUSE_CAP_HANDLE_KILLPRIV | FUSE_CAP_READDIRPLUS);
  connection->max_background = kMaxConcurrentRequestCount;
  // A larger request would make a local page wait for the fetch of its neighbors.
  connection->max_readahead = kPageSize;
  config->entry_timeout = config->attr_timeout = config->negative_timeout = kCacheTimeoutSeconds;
  config->kernel_cache = 1;
  // PostgreSQL removes files and directories that other backends still have open.
  config->hard_remove = 1;
  config->nullpath_ok = 1;
  return &get_state();
}

int get_attributes(const char* path, struct stat* attributes, fuse_file_info* info) {
  const int reply = make_reply(info != nullptr ? ::fstat(get_descriptor(info), attributes)
                                               : ::lstat(get_local_path(path).c_str(), attributes));
  if (reply != 0) return reply;
  if (info != nullptr ? get_handle(info).has_inherited_path
                      : get_state().overlay.is_inherited_path(get_relative_path(path))) {
    // Hides the fetches. Archivers take missing blocks for zeros, and a new st_ctime for a change.
    attributes->st_blocks = (attributes->st_size + S_BLKSIZE - 1) / S_BLKSIZE;
    attributes->st_ctim = attributes->st_mtim;
  }
  return 0;
}

int set_mode(const char* path, mode_t mode, fuse_file_info* info) {
  const int result = info != nullptr ? ::fchmod(get_descriptor(info), mode)
                                     : ::chmod(get_local_path(path).c_str(), mode);
  return sync_attributes(result, path, info);
}

int set_owner(const char* path, uid_t user_id, gid_t group_id, fuse_file_info* info) {
  const int result = info != nullptr ? ::fchown(get_descriptor(info), user_id, group_id)
                                     : ::lchown(get_local_path(path).c_str(), user_id, group_id);
  return sync_attributes(result, path, info);
}

int set_times(const char* path, const timespec times[2], fuse_file_info* info) {
  const int result = info != nullptr ? ::futimens(get_descriptor(info), times)
                                     : ::utimensat(AT_FDCWD, get_local_path(path).c_str(), times,
                                                   AT_SYMLINK_NOFOLLOW);
  return sync_attributes(result, path, info);
}

int set_size(const char* path, off_t size, fuse_file_info* info) {
  if (info != nullptr) return make_reply(get_handle(info).file.set_size(size));
  const auto file = get_state().overlay.open_file(get_relative_path(path), O_WRONLY);
  return make_reply(file ? file->set_size(size) : file.error());
}

int get_file_system_statistics(const char* /*path*/, struct statvfs* statistics) {
  return make_reply(::statvfs(get_local_path("/").c_str(), statistics));
}

int create_directory(const char* path, mode_t mode) {
  return sync_directory_entry(::mkdir(get_local_path(path).c_str(), mode), path);
}

int remove_directory(const char* path) {
  return sync_directory_entry(::rmdir(get_local_path(path).c_str()), path);
}

int remove_file(const char* path) {
  return sync_directory_entry(::unlink(get_local_path(path).c_str()), path);
}

int rename_entry(const char* old_path, const char* new_path, unsigned flags) {
  for (const char* path : {old_path, new_path}) {
    const std::error_code error = get_state().overlay.copy_subtree(get_relative_path(path));
    if (error) return make_reply(error);
  }
  const int result = ::renameat2(AT_FDCWD, get_local_path(old_path).c_str(), AT_FDCWD,
                                 get_local_path(new_path).c_str(), flags);
  const int reply = sync_directory_entry(result, new_path);
  return reply != 0 ? reply : sync_directory_entry(0, old_path);
}

int create_symbolic_link(const char* target, const char* path) {
  const std::error_code error = get_state().overlay.copy_subtree(get_relative_path(path));
  if (error) return make_reply(error);
  return sync_directory_entry(::symlink(target, get_local_path(path).c_str()), path);
}

// Early minor versions of PostgreSQL 15 rename a new WAL segment with link(2) and unlink(2). The
// kernel caches each name separately, so other links, which may last, are refused.
int create_hard_link(const char* old_path, const char* new_path) {
  for (const char* path : {old_path, new_path}) {
    if (!get_relative_path(path).starts_with("pg_wal/")) return -EPERM;
  }
  const int result = ::link(get_local_path(old_path).c_str(), get_local_path(new_path).c_str());
  return sync_directory_entry(result, new_path);
}

// libfuse creates regular files with create_file.
int create_special_file(const char* path, mode_t mode, dev_t /*device*/) {
  if (!S_ISSOCK(mode) && !S_ISFIFO(mode)) return -EPERM;
  const std::error_code error = get_state().overlay.copy_subtree(get_relative_path(path));
  if (error) return make_reply(error);
  return sync_directory_entry(::mknod(get_local_path(path).c_str(), mode, 0), path);
}

int read_symbolic_link(const char* path, char* target, size_t capacity) {
  const ssize_t size = ::readlink(get_local_path(path).c_str(), target, capacity - 1);
  if (size >= 0) target[size] = '\0';
  return make_reply(size);
}

// The kernel implements the other flags: it resolves O_APPEND to an offset.
int open_with_mode(const char* path, mode_t mode, fuse_file_info* info) {
  int flags = info->flags & (O_ACCMODE | O_CREAT | O_EXCL | O_DIRECTORY);
  auto file = get_state().overlay.open_file(get_relative_path(path), flags, mode);
  if (!file) return make_reply(file.error());
  info->fh = std::bit_cast<uint64_t>(new OpenHandle{
      .file = std::move(*file),
      .has_inherited_path = get_state().overlay.is_inherited_path(get_relative_path(path))});
  return 0;
}

int open_file(const char* path, fuse_file_info* info) { return open_with_mode(path, 0, info); }

int close_handle(const char* /*path*/, fuse_file_info* info) {
  delete &get_handle(info);
  return 0;
}

int create_file(const char* path, mode_t mode, fuse_file_info* info) {
  if (const int reply = open_with_mode(path, mode, info); reply != 0) return reply;
  const int reply = sync_directory_entry(::fsync(get_descriptor(info)), path);
  if (reply != 0) close_handle(path, info);
  return reply;
}

int open_directory(const char* path, fuse_file_info* info) {
  if (const int reply = open_file(path, info); reply != 0) return reply;
  get_handle(info).external_entry =
      get_state().overlay.find_external_entry(get_relative_path(path));
  if (!get_relative_path(path).empty()) return 0;
  // For a bind mount of pg_wal: PostgreSQL and `sync -f` open the root just before syncfs(2).
  if (get_state().overlay.sync_file_system()) return 0;
  close_handle(path, info);
  return -EIO;
}

// The kernel takes a short reply for the end of the file. libfuse sends one if it splices from a
// descriptor and that fails after some bytes, so the bytes are read here.
int read_file(const char* /*path*/, char* bytes, size_t size, off_t offset, fuse_file_info* info) {
  const OverlayFile& file = get_handle(info).file;
  get_state().read_ahead.record_read(file, BlockRange::cover_bytes(offset, size));
  const SystemResult<size_t> byte_count =
      file.read_at(offset, {reinterpret_cast<uint8_t*>(bytes), size});
  return byte_count ? static_cast<int>(*byte_count) : make_reply(byte_count.error());
}

int write_file(const char* /*path*/, const char* bytes, size_t size, off_t offset,
               fuse_file_info* info) {
  const std::error_code error = get_handle(info).file.write_at(offset, to_bytes({bytes, size}));
  return error ? make_reply(error) : static_cast<int>(size);
}

int sync_handle(const char* /*path*/, int is_data_only, fuse_file_info* info) {
  const OverlayFile& file = get_handle(info).file;
  // The name of an inherited file is durable from the start.
  if (is_data_only != 0 || file.segment) return make_reply(file.sync_data());
  return make_reply(::fsync(get_descriptor(info)));
}

// Returns all entries at once. libfuse keeps them for the later offsets.
int read_directory(const char* /*path*/, void* buffer, fuse_fill_dir_t add_entry, off_t /*offset*/,
                   fuse_file_info* info, fuse_readdir_flags /*flags*/) {
  dirent** entries = nullptr;
  const int entry_count = ::scandirat(get_descriptor(info), ".", &entries, nullptr, nullptr);
  if (entry_count < 0) return -errno;
  const std::optional<std::string>& external_entry = get_handle(info).external_entry;
  if (external_entry) add_entry(buffer, external_entry->c_str(), nullptr, 0, {});
  for (dirent* entry : std::span(entries, entry_count)) {
    const struct stat attributes{.st_mode = static_cast<mode_t>(DTTOIF(entry->d_type))};
    if (external_entry != entry->d_name) add_entry(buffer, entry->d_name, &attributes, 0, {});
    std::free(entry);
  }
  std::free(static_cast<void*>(entries));
  return 0;
}

}  // namespace

const fuse_operations& get_fuse_operations() {
  static constexpr fuse_operations kOperations{
      .getattr = get_attributes,
      .readlink = read_symbolic_link,
      .mknod = create_special_file,
      .mkdir = create_directory,
      .unlink = remove_file,
      .rmdir = remove_directory,
      .symlink = create_symbolic_link,
      .rename = rename_entry,
      .link = create_hard_link,
      .chmod = set_mode,
      .chown = set_owner,
      .truncate = set_size,
      .open = open_file,
      .read = read_file,
      .write = write_file,
      .statfs = get_file_system_statistics,
      .release = close_handle,
      .fsync = sync_handle,
      .opendir = open_directory,
      .readdir = read_directory,
      .releasedir = close_handle,
      .fsyncdir = sync_handle,
      .init = initialize_connection,
      .create = create_file,
      .utimens = set_times,
  };
  return kOperations;
}

}  // namespace pagestore::mount
