#include "mount/overlay_file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "base/log.h"
#include "base/test_hook.h"

namespace pagestore::mount {
namespace {

namespace fs = std::filesystem;
using fuse::Attributes;
using fuse::Reply;
using Handle = std::shared_ptr<const SharedFile>;

// A listing gives the kernel no reference, and readdir(3) may skip an entry with the number 0.
constexpr fuse::NodeId kUnknownNodeId = UINT32_MAX;

fuse::ErrorReply make_failure(std::error_code error) {
  return fuse::ErrorReply(static_cast<std::errc>(error.value()));
}

Reply<> make_reply(std::error_code error) { return error ? make_failure(error) : Reply<>(); }

fuse::OpenResult create_handle(Handle file) {
  return {.handle = std::bit_cast<uint64_t>(new Handle(std::move(file)))};
}

const Handle& get_handle(fuse::OpenFile file) { return *std::bit_cast<Handle*>(file.handle); }

// Returns null unless the node is open with one of access_modes.
Handle find_open_file(Node& node,
                      std::initializer_list<int> access_modes = {O_RDWR, O_RDONLY, O_WRONLY}) {
  const std::lock_guard lock(node.file_mutex);
  for (const int access_mode : access_modes) {
    if (Handle file = node.files.at(access_mode).lock()) return file;
  }
  return nullptr;
}

// Returns the file of a concurrent open, if there is one, in place of file.
Handle share_file(Node& node, int access_mode, const SharedFile& file) {
  const std::lock_guard lock(node.file_mutex);
  Handle shared = node.files.at(access_mode).lock();
  if (!shared) node.files.at(access_mode) = shared = std::make_shared<SharedFile>(file);
  return shared;
}

SystemResult<Handle> open_node(Overlay& overlay, Node& node, const std::string& path,
                               int access_mode) {
  const auto open_with_mode = [&](int mode) {
    return overlay.open_file(path, mode).map([&](const OverlayFile& file) {
      return share_file(node, mode, {file, overlay.is_inherited_path(path)});
    });
  };
  // O_RDWR serves every later handle, but the permissions may allow only access_mode.
  const SystemResult<Handle> file = open_with_mode(O_RDWR);
  return file || access_mode == O_RDWR ? file : open_with_mode(access_mode);
}

void set_removed_file(Node& node, Handle file) {
  const std::lock_guard lock(node.file_mutex);
  node.removed_file.swap(file);
}

bool has_removed_file(Node& node) {
  const std::lock_guard lock(node.file_mutex);
  return node.removed_file != nullptr;
}

// Precedes the removal of path. Afterwards, a node that could not be opened fails with ESTALE.
void retain_file(Overlay& overlay, Node& node, const std::string& path) {
  std::error_code error;
  const fs::file_status status = fs::symlink_status(overlay.get_local_path(path), error);
  if (!fs::is_regular_file(status) && !fs::is_directory(status)) return;
  set_removed_file(node, open_node(overlay, node, path, O_RDONLY).value_or(nullptr));
}

// Archivers take missing blocks for zeros, and a new st_ctime for a change.
void hide_fetches(Attributes& attributes) {
  attributes.st_blocks = (attributes.st_size + S_BLKSIZE - 1) / S_BLKSIZE;
  attributes.st_ctim = attributes.st_mtim;
}

// Changes all attributes but the size, of descriptor if local_path is null.
std::error_code change_metadata(int descriptor, const char* local_path,
                                const fuse::AttributeChange& change) {
  const bool has_path = local_path != nullptr;
  int result = 0;
  if (change.mode) {
    result = has_path ? ::chmod(local_path, *change.mode) : ::fchmod(descriptor, *change.mode);
  }
  if (result == 0 && (change.user_id || change.group_id)) {
    const uid_t user_id = change.user_id.value_or(-1);
    const gid_t group_id = change.group_id.value_or(-1);
    result = has_path ? ::lchown(local_path, user_id, group_id)
                      : ::fchown(descriptor, user_id, group_id);
  }
  if (result == 0 && (change.access_time || change.modification_time)) {
    constexpr timespec kUnchanged{.tv_nsec = UTIME_OMIT};
    const std::array times{change.access_time.value_or(kUnchanged),
                           change.modification_time.value_or(kUnchanged)};
    result = has_path ? ::utimensat(AT_FDCWD, local_path, times.data(), AT_SYMLINK_NOFOLLOW)
                      : ::futimens(descriptor, times.data());
  }
  return check_system_call(result);
}

}  // namespace

std::error_code OverlayFileSystem::sync_local_path(const std::string& local_path) {
  if (const auto file = SystemFile::open(local_path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK)) {
    const std::error_code error = (*file)->sync_all();
    if (error != std::errc::invalid_argument) return error;
  }
  // A link, a special file and an unreadable file have no descriptor that can be synced.
  return overlay_.sync_file_system() ? std::error_code() : make_error_code(std::errc::io_error);
}

std::error_code OverlayFileSystem::sync_directory_entry(const std::string& path) {
  return sync_local_path(fs::path(overlay_.get_local_path(path)).parent_path());
}

Reply<Attributes> OverlayFileSystem::add_entry(const LockedPath& directory, const EntryName& name) {
  const std::string path = directory.get_child_path(name.name);
  Attributes attributes{};
  const auto error = check_system_call(::lstat(overlay_.get_local_path(path).c_str(), &attributes));
  if (error) return make_failure(error);
  if (overlay_.is_inherited_path(path)) hide_fetches(attributes);
  attributes.st_ino = nodes_.add_reference(name);
  return attributes;
}

Task<Reply<Attributes>> OverlayFileSystem::look_up_entry(EntryName name) {
  const auto directory = nodes_.lock_path(name.parent_id);
  if (!directory) co_return make_failure(directory.error());
  co_return add_entry(*directory, name);
}

Task<Reply<Attributes>> OverlayFileSystem::create_node(EntryName name, mode_t mode,
                                                       std::string link_target) {
  if (S_ISREG(mode)) {
    const auto file = co_await create_file(name, mode, O_RDWR, /*caller_id=*/0);
    if (!file) co_return fuse::ErrorReply(file.error());
    close_file({file->attributes.st_ino, file->open_result.handle});
    co_return file->attributes;
  }
  if (S_ISCHR(mode) || S_ISBLK(mode)) {
    co_return fuse::ErrorReply(std::errc::operation_not_permitted);
  }
  const auto directory = nodes_.lock_path(name.parent_id);
  if (!directory) co_return make_failure(directory.error());
  const std::string path = directory->get_child_path(name.name);
  const auto create_local_node = [&](const std::string& local_path) {
    if (S_ISDIR(mode)) return ::mkdir(local_path.c_str(), mode & ALLPERMS);
    if (S_ISLNK(mode)) return ::symlink(link_target.c_str(), local_path.c_str());
    return ::mknod(local_path.c_str(), mode, 0);
  };
  std::error_code error = S_ISDIR(mode) ? std::error_code() : overlay_.copy_subtree(path);
  if (!error) error = check_system_call(create_local_node(overlay_.get_local_path(path)));
  if (!error) error = sync_directory_entry(path);
  if (error) co_return make_failure(error);
  co_return add_entry(*directory, name);
}

// The descriptor of the creation is writable even if mode is not.
Task<Reply<fuse::CreatedFile>> OverlayFileSystem::create_file(EntryName name, mode_t mode,
                                                              int flags, pid_t /*caller_id*/) {
  const auto directory = nodes_.lock_path(name.parent_id);
  if (!directory) co_return make_failure(directory.error());
  const std::string path = directory->get_child_path(name.name);
  const auto file = overlay_.open_file(path, O_RDWR | O_CREAT | (flags & O_EXCL), mode);
  std::error_code error = file ? file->local_file->sync_all() : file.error();
  if (!error) error = sync_directory_entry(path);
  if (error) co_return make_failure(error);
  const Reply<Attributes> attributes = add_entry(*directory, name);
  if (!attributes) co_return fuse::ErrorReply(attributes.error());
  const Handle shared = share_file(*nodes_.get_node(attributes->st_ino), O_RDWR,
                                   {*file, overlay_.is_inherited_path(path)});
  co_return fuse::CreatedFile{*attributes, create_handle(shared)};
}

// Early minor versions of PostgreSQL 15 rename a new WAL segment with link(2) and unlink(2). The
// kernel caches each name separately, so other links, which may last, are refused.
Task<Reply<Attributes>> OverlayFileSystem::create_hard_link(NodeId node_id, EntryName name) {
  const auto source = nodes_.lock_path(node_id);
  if (!source) co_return make_failure(source.error());
  const auto directory = nodes_.lock_path(name.parent_id, *source);
  if (!directory) co_return make_failure(directory.error());
  const std::string path = directory->get_child_path(name.name);
  if (!source->path.starts_with("pg_wal/") || !path.starts_with("pg_wal/")) {
    co_return fuse::ErrorReply(std::errc::operation_not_permitted);
  }
  std::error_code error = check_system_call(
      ::link(overlay_.get_local_path(source->path).c_str(), overlay_.get_local_path(path).c_str()));
  if (!error) error = sync_directory_entry(path);
  if (error) co_return make_failure(error);
  co_return add_entry(*directory, name);
}

void OverlayFileSystem::release_references(NodeId node_id, uint64_t reference_count) {
  nodes_.release_references(node_id, reference_count);
}

Task<Reply<>> OverlayFileSystem::remove_entry(EntryName name) {
  const std::shared_ptr<Node> node = nodes_.find_child(name);
  const std::error_code error = nodes_.remove_entry(name, [&](const std::string& path) {
    if (const auto refusal = overlay_.check_removable(path)) return refusal;
    retain_file(overlay_, *node, path);
    return check_system_call(std::remove(overlay_.get_local_path(path).c_str()));
  });
  Reply<> reply = make_reply(error);
  if (reply) reply = co_await sync_directory(name.parent_id);
  if (!reply) set_removed_file(*node, nullptr);
  co_return reply;
}

Task<Reply<>> OverlayFileSystem::rename_entry(EntryName old_name, EntryName new_name,
                                              unsigned flags) {
  const bool is_exchange = (flags & RENAME_EXCHANGE) != 0;
  const std::shared_ptr<Node> target = nodes_.find_child(new_name);
  const auto rename_path = [&](const std::string& old_path, const std::string& new_path) {
    std::error_code error = overlay_.check_removable(old_path);
    if (!error) error = overlay_.check_removable(new_path);
    if (!error) error = overlay_.copy_subtree(old_path);
    if (!error) error = overlay_.copy_subtree(new_path);
    if (error) return error;
    if (!is_exchange) retain_file(overlay_, *target, new_path);
    return check_system_call(::renameat2(AT_FDCWD, overlay_.get_local_path(old_path).c_str(),
                                         AT_FDCWD, overlay_.get_local_path(new_path).c_str(),
                                         flags));
  };
  Reply<> reply = make_reply(nodes_.rename_entry(old_name, new_name, is_exchange, rename_path));
  if (reply) {
    reply = co_await sync_directory(new_name.parent_id);
    if (reply) reply = co_await sync_directory(old_name.parent_id);
    if (!reply) {
      // After an error the kernel keeps the old names, which would lead to the renamed files.
      nodes_.refuse_paths();
      log_warning(
          "rename_not_synced",
          {{"name", new_name.name}, {"effect", "every path fails with EIO until the next mount"}});
    }
  }
  if (!reply) set_removed_file(*target, nullptr);
  co_return reply;
}

Task<Reply<Attributes>> OverlayFileSystem::get_attributes(NodeId node_id,
                                                          std::optional<pid_t> /*io_caller_id*/) {
  Attributes attributes{};
  std::error_code error;
  if (const Handle file = find_open_file(*nodes_.get_node(node_id))) {
    error = check_system_call(::fstat(file->local_file->get_descriptor(), &attributes));
    if (file->has_inherited_path) hide_fetches(attributes);
  } else if (const auto locked = nodes_.lock_path(node_id)) {
    error = check_system_call(::lstat(overlay_.get_local_path(locked->path).c_str(), &attributes));
    if (overlay_.is_inherited_path(locked->path)) hide_fetches(attributes);
  } else {
    error = locked.error();
  }
  if (error) co_return make_failure(error);
  attributes.st_ino = node_id;
  co_return attributes;
}

std::error_code OverlayFileSystem::set_metadata(NodeId node_id,
                                                const fuse::AttributeChange& change) {
  if (const Handle file = find_open_file(*nodes_.get_node(node_id))) {
    const auto error = change_metadata(file->local_file->get_descriptor(), nullptr, change);
    return error ? error : file->local_file->sync_all();
  }
  const auto locked = nodes_.lock_path(node_id);
  if (!locked) return locked.error();
  const std::string local_path = overlay_.get_local_path(locked->path);
  const auto error = change_metadata(-1, local_path.c_str(), change);
  return error ? error : sync_local_path(local_path);
}

Task<Reply<Attributes>> OverlayFileSystem::set_attributes(NodeId node_id,
                                                          fuse::AttributeChange change) {
  if (change.size) {
    const auto file = open_shared_file(node_id, O_WRONLY);
    const std::error_code error = file ? (*file)->set_size(*change.size) : file.error();
    if (error) co_return make_failure(error);
  }
  if (change.mode || change.user_id || change.group_id || change.access_time ||
      change.modification_time) {
    if (const auto error = set_metadata(node_id, change)) co_return make_failure(error);
  }
  co_return co_await get_attributes(node_id, false);
}

Task<Reply<std::string>> OverlayFileSystem::read_link(NodeId node_id) {
  const auto locked = nodes_.lock_path(node_id);
  if (!locked) co_return make_failure(locked.error());
  std::error_code error;
  const fs::path target = fs::read_symlink(overlay_.get_local_path(locked->path), error);
  if (error) co_return make_failure(error);
  co_return target.native();
}

// For a bind mount of pg_wal: PostgreSQL and `sync -f` open the root just before syncfs(2).
Task<Reply<>> OverlayFileSystem::open_directory(NodeId node_id) {
  if (node_id != fuse::kRootNodeId || overlay_.sync_file_system()) co_return Reply<>();
  co_return fuse::ErrorReply(std::errc::io_error);
}

Task<Reply<std::vector<fuse::DirectoryEntry>>> OverlayFileSystem::list_directory(
    NodeId node_id, pid_t /*caller_id*/) {
  const auto directory = nodes_.lock_path(node_id);
  if (!directory) co_return make_failure(directory.error());
  const std::optional<std::string> external_name = overlay_.find_external_entry(directory->path);
  const std::string local_path = overlay_.get_local_path(directory->path);
  dirent** local_entries = nullptr;
  const int entry_count = ::scandir(local_path.c_str(), &local_entries, nullptr, nullptr);
  if (const auto error = check_system_call(entry_count)) co_return make_failure(error);
  std::vector<fuse::DirectoryEntry> entries;
  if (external_name) entries.push_back({*external_name, kUnknownNodeId, S_IFREG});
  for (dirent* entry : std::span(local_entries, entry_count)) {
    const std::string name = entry->d_name;
    if (name != "." && name != ".." && name != external_name) {
      entries.push_back({name, kUnknownNodeId, static_cast<mode_t>(DTTOIF(entry->d_type))});
    }
    std::free(entry);
  }
  std::free(static_cast<void*>(local_entries));
  co_return entries;
}

Task<Reply<>> OverlayFileSystem::sync_directory(NodeId node_id) {
  const auto directory = nodes_.lock_path(node_id);
  if (!directory && directory.error().value() == ESTALE)
    co_return Reply<>();  // Its removal is durable.
  if (!directory) co_return make_failure(directory.error());
  if (is_test_hook_active("fault.mount.directory_sync"))
    co_return fuse::ErrorReply(std::errc::io_error);
  co_return make_reply(sync_local_path(overlay_.get_local_path(directory->path)));
}

Task<Reply<fuse::Statistics>> OverlayFileSystem::get_statistics() {
  fuse::Statistics statistics{};
  const auto error = check_system_call(::statvfs(overlay_.get_local_path("").c_str(), &statistics));
  if (error) co_return make_failure(error);
  co_return statistics;
}

SystemResult<Handle> OverlayFileSystem::open_shared_file(NodeId node_id, int access_mode) {
  const std::shared_ptr<Node> node = nodes_.get_node(node_id);
  if (Handle file = find_open_file(*node, {O_RDWR, access_mode})) return file;
  const auto locked = nodes_.lock_path(node_id);
  if (!locked) return tl::unexpected(locked.error());
  return open_node(overlay_, *node, locked->path, access_mode);
}

Task<Reply<fuse::OpenResult>> OverlayFileSystem::open_file(NodeId node_id, int flags,
                                                           pid_t /*caller_id*/) {
  // The kernel still has the name of a removed node if the sync of the removal has failed.
  if (const auto locked = nodes_.lock_path(node_id);
      !locked && !has_removed_file(*nodes_.get_node(node_id))) {
    co_return make_failure(locked.error());
  }
  const auto file = open_shared_file(node_id, std::min(flags & O_ACCMODE, O_RDWR));
  if (!file) co_return make_failure(file.error());
  co_return create_handle(*file);
}

void OverlayFileSystem::close_file(fuse::OpenFile file) { delete &get_handle(file); }

Task<Reply<std::vector<Buffer>>> OverlayFileSystem::read_file(fuse::OpenFile file, uint64_t offset,
                                                              size_t byte_count) {
  const OverlayFile& overlay_file = *get_handle(file);
  read_ahead_.record_read(overlay_file, BlockRange::cover_bytes(offset, byte_count));
  Bytes bytes;
  bytes.resize(byte_count);
  const SystemResult<size_t> size = overlay_file.read_at(offset, bytes);
  if (!size) co_return make_failure(size.error());
  bytes.resize(*size);
  std::vector<Buffer> parts;
  parts.emplace_back(std::move(bytes));
  co_return parts;
}

Task<Reply<>> OverlayFileSystem::write_file(fuse::OpenFile file, uint64_t offset, Buffer bytes) {
  co_return make_reply(get_handle(file)->write_at(offset, bytes));
}

Task<Reply<>> OverlayFileSystem::sync_file(fuse::OpenFile file, bool is_data_only) {
  const OverlayFile& overlay_file = *get_handle(file);
  // The name of an inherited file is durable from the start.
  co_return make_reply(is_data_only || overlay_file.segment ? overlay_file.sync_data()
                                                            : overlay_file.local_file->sync_all());
}

}  // namespace pagestore::mount
