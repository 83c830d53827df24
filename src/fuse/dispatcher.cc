#include "fuse/dispatcher.h"

#include "net/thread_pool.h"

namespace pagestore::fuse {
namespace {

constexpr double kCacheTimeoutSeconds = 10 * 365 * 24 * 3600;
// The kernel copies a reply within the system call. A smaller one costs less than a wake-up.
constexpr size_t kMinOffloadedReplyBytes = 64 * kKiB;

Dispatcher& get_dispatcher(fuse_req_t request) {
  return *static_cast<Dispatcher*>(fuse_req_userdata(request));
}

FileSystem& get_file_system(fuse_req_t request) { return get_dispatcher(request).file_system; }

void send_cancellation(fuse_req_t request) { fuse_reply_err(request, EIO); }

template <typename T, typename Sender>
Task<> await_reply(fuse_req_t request, Task<Reply<T>> operation, Sender send_value) {
  std::unique_ptr<fuse_req, decltype(&send_cancellation)> pending(request, send_cancellation);
  const Reply<T> reply = co_await operation;
  if (!reply) {
    fuse_reply_err(pending.release(), static_cast<int>(reply.error()));
  } else if constexpr (std::is_void_v<T>) {
    send_value(pending.release());
  } else {
    send_value(pending.release(), *reply);
  }
}

template <typename T, typename Sender>
void start_operation(fuse_req_t request, Task<Reply<T>> operation, Sender send_value) {
  std::optional<TaskGroup>& loop_tasks = get_dispatcher(request).tasks;
  TaskGroup blocking_tasks;
  (loop_tasks ? *loop_tasks : blocking_tasks)
      .spawn(await_reply(request, std::move(operation), send_value));
  CHECK(blocking_tasks.get_task_count() == 0, "an operation of a blocking file system suspended");
}

void send_success(fuse_req_t request) { fuse_reply_err(request, 0); }

fuse_entry_param make_entry(const Attributes& attributes) {
  return {.ino = attributes.st_ino,
          .attr = attributes,
          .attr_timeout = kCacheTimeoutSeconds,
          .entry_timeout = kCacheTimeoutSeconds};
}

void send_entry(fuse_req_t request, const Attributes& attributes) {
  const fuse_entry_param entry = make_entry(attributes);
  fuse_reply_entry(request, &entry);
}

void send_attributes(fuse_req_t request, const Attributes& attributes) {
  fuse_reply_attr(request, &attributes, kCacheTimeoutSeconds);
}

fuse_file_info make_file_info(const OpenResult& result) {
  return {.direct_io = result.bypasses_kernel_cache, .keep_cache = true, .fh = result.handle};
}

void initialize_connection(void* user_data, fuse_conn_info* connection) {
  const MountOptions& options = static_cast<Dispatcher*>(user_data)->options;
  connection->want &=
      ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_HANDLE_KILLPRIV);
  if (options.has_writeback_cache) connection->want |= FUSE_CAP_WRITEBACK_CACHE;
  connection->max_background = connection->congestion_threshold = kMaxConcurrentRequestCount;
  connection->max_readahead = std::min(connection->max_readahead, options.max_read_ahead_bytes);
}

// The kernel caches an entry without a node as a missing name.
Task<Reply<Attributes>> look_up_optional_entry(FileSystem& file_system, EntryName name) {
  const Reply<Attributes> reply = co_await file_system.look_up_entry(name);
  if (!reply && reply.error() == std::errc::no_such_file_or_directory &&
      file_system.can_cache_missing_name(name)) {
    co_return Attributes{};
  }
  co_return reply;
}

void look_up_entry(fuse_req_t request, NodeId parent_id, const char* name) {
  start_operation(request, look_up_optional_entry(get_file_system(request), {parent_id, name}),
                  send_entry);
}

void release_references(fuse_req_t request, NodeId node_id, uint64_t reference_count) {
  get_file_system(request).release_references(node_id, reference_count);
  fuse_reply_none(request);
}

void get_attributes(fuse_req_t request, NodeId node_id, fuse_file_info* info) {
  const auto io_caller_id =
      info != nullptr ? std::optional(fuse_req_ctx(request)->pid) : std::nullopt;
  start_operation(request, get_file_system(request).get_attributes(node_id, io_caller_id),
                  send_attributes);
}

void set_attributes(fuse_req_t request, NodeId node_id, Attributes* values, int mask,
                    fuse_file_info* /*info*/) {
  AttributeChange change;
  if ((mask & FUSE_SET_ATTR_MODE) != 0) change.mode = values->st_mode;
  if ((mask & FUSE_SET_ATTR_UID) != 0) change.user_id = values->st_uid;
  if ((mask & FUSE_SET_ATTR_GID) != 0) change.group_id = values->st_gid;
  if ((mask & FUSE_SET_ATTR_SIZE) != 0) change.size = values->st_size;
  if ((mask & FUSE_SET_ATTR_ATIME) != 0) change.access_time = values->st_atim;
  if ((mask & FUSE_SET_ATTR_MTIME) != 0) change.modification_time = values->st_mtim;
  start_operation(request, get_file_system(request).set_attributes(node_id, change),
                  send_attributes);
}

void read_link(fuse_req_t request, NodeId node_id) {
  start_operation(request, get_file_system(request).read_link(node_id),
                  [](fuse_req_t pending, const std::string& target) {
                    fuse_reply_readlink(pending, target.c_str());
                  });
}

void create_node(fuse_req_t request, NodeId parent_id, const char* name, mode_t mode,
                 dev_t /*device*/) {
  start_operation(request, get_file_system(request).create_node({parent_id, name}, mode, ""),
                  send_entry);
}

void create_directory(fuse_req_t request, NodeId parent_id, const char* name, mode_t mode) {
  create_node(request, parent_id, name, mode | S_IFDIR, 0);
}

void create_symbolic_link(fuse_req_t request, const char* target, NodeId parent_id,
                          const char* name) {
  start_operation(
      request,
      get_file_system(request).create_node({parent_id, name}, S_IFLNK | ACCESSPERMS, target),
      send_entry);
}

void create_hard_link(fuse_req_t request, NodeId node_id, NodeId parent_id, const char* name) {
  start_operation(request, get_file_system(request).create_hard_link(node_id, {parent_id, name}),
                  send_entry);
}

void remove_entry(fuse_req_t request, NodeId parent_id, const char* name) {
  start_operation(request, get_file_system(request).remove_entry({parent_id, name}), send_success);
}

void rename_entry(fuse_req_t request, NodeId old_parent_id, const char* old_name,
                  NodeId new_parent_id, const char* new_name, unsigned flags) {
  start_operation(request,
                  get_file_system(request).rename_entry({old_parent_id, old_name},
                                                        {new_parent_id, new_name}, flags),
                  send_success);
}

void open_file(fuse_req_t request, NodeId node_id, fuse_file_info* info) {
  start_operation(
      request, get_file_system(request).open_file(node_id, info->flags, fuse_req_ctx(request)->pid),
      [](fuse_req_t pending, const OpenResult& result) {
        const fuse_file_info opened = make_file_info(result);
        fuse_reply_open(pending, &opened);
      });
}

void create_file(fuse_req_t request, NodeId parent_id, const char* name, mode_t mode,
                 fuse_file_info* info) {
  start_operation(request,
                  get_file_system(request).create_file({parent_id, name}, mode | S_IFREG,
                                                       info->flags, fuse_req_ctx(request)->pid),
                  [](fuse_req_t pending, const CreatedFile& file) {
                    const fuse_entry_param entry = make_entry(file.attributes);
                    const fuse_file_info opened = make_file_info(file.open_result);
                    fuse_reply_create(pending, &entry, &opened);
                  });
}

void close_file(fuse_req_t request, NodeId node_id, fuse_file_info* info) {
  get_file_system(request).close_file({node_id, info->fh});
  send_success(request);
}

void send_parts(fuse_req_t request, const std::vector<Buffer>& parts) {
  std::vector<iovec> segments;
  segments.reserve(parts.size());
  for (const Buffer& part : parts)
    segments.push_back({const_cast<uint8_t*>(part.data()), part.size()});
  fuse_reply_iov(request, segments.data(), static_cast<int>(segments.size()));
}

void send_content(fuse_req_t request, const std::vector<Buffer>& parts) {
  Dispatcher& dispatcher = get_dispatcher(request);
  size_t byte_count = 0;
  for (const Buffer& part : parts) byte_count += part.size();
  if (!dispatcher.tasks || byte_count < kMinOffloadedReplyBytes) return send_parts(request, parts);
  {
    const std::lock_guard lock(dispatcher.reply_mutex);
    ++dispatcher.offloaded_reply_count;
  }
  ThreadPool::get_foreground_pool().submit([&dispatcher, request, parts] {
    send_parts(request, parts);
    const std::lock_guard lock(dispatcher.reply_mutex);
    if (--dispatcher.offloaded_reply_count == 0) dispatcher.replies_sent.notify_all();
  });
}

void read_file(fuse_req_t request, NodeId node_id, size_t size, off_t offset,
               fuse_file_info* info) {
  start_operation(request, get_file_system(request).read_file({node_id, info->fh}, offset, size),
                  send_content);
}

void write_file(fuse_req_t request, NodeId node_id, const char* bytes, size_t size, off_t offset,
                fuse_file_info* info) {
  start_operation(request,
                  get_file_system(request).write_file({node_id, info->fh}, offset,
                                                      Buffer::copy_from(to_bytes({bytes, size}))),
                  [size](fuse_req_t pending) { fuse_reply_write(pending, size); });
}

void sync_file(fuse_req_t request, NodeId node_id, int is_data_only, fuse_file_info* info) {
  start_operation(request,
                  get_file_system(request).sync_file({node_id, info->fh}, is_data_only != 0),
                  send_success);
}

void open_directory(fuse_req_t request, NodeId node_id, fuse_file_info* /*info*/) {
  start_operation(
      request, get_file_system(request).open_directory(node_id), [](fuse_req_t pending) {
        const fuse_file_info opened{.fh = ++get_dispatcher(pending).last_directory_handle};
        fuse_reply_open(pending, &opened);
      });
}

using Listing = std::span<const DirectoryEntry>;

Task<Reply<Listing>> load_listing(Dispatcher& dispatcher, OpenFile directory, bool is_new_pass,
                                  pid_t caller_id) {
  if (is_new_pass) {
    auto entries = co_await dispatcher.file_system.list_directory(directory.node_id, caller_id);
    if (!entries) co_return ErrorReply(entries.error());
    entries->insert(entries->begin(),
                    {{".", directory.node_id, S_IFDIR}, {"..", kRootNodeId, S_IFDIR}});
    const std::lock_guard lock(dispatcher.listings_mutex);
    dispatcher.listings[directory.handle] = std::move(*entries);
  }
  const std::lock_guard lock(dispatcher.listings_mutex);
  co_return Listing(dispatcher.listings[directory.handle]);
}

// An offset is an index in the listing.
void read_directory(fuse_req_t request, NodeId node_id, size_t capacity, off_t offset,
                    fuse_file_info* info) {
  const auto send_entries = [capacity, offset](fuse_req_t pending, Listing entries) {
    std::vector<char> buffer(capacity);
    size_t size = 0;
    for (size_t index = offset; index < entries.size(); ++index) {
      const DirectoryEntry& entry = entries[index];
      const Attributes attributes{.st_ino = entry.node_id, .st_mode = entry.mode};
      const size_t entry_size = fuse_add_direntry(pending, buffer.data() + size, capacity - size,
                                                  entry.name.c_str(), &attributes, index + 1);
      if (entry_size > capacity - size) break;
      size += entry_size;
    }
    fuse_reply_buf(pending, buffer.data(), size);
  };
  start_operation(request,
                  load_listing(get_dispatcher(request), {node_id, info->fh}, offset == 0,
                               fuse_req_ctx(request)->pid),
                  send_entries);
}

void close_directory(fuse_req_t request, NodeId /*node_id*/, fuse_file_info* info) {
  {
    Dispatcher& dispatcher = get_dispatcher(request);
    const std::lock_guard lock(dispatcher.listings_mutex);
    dispatcher.listings.erase(info->fh);
  }
  send_success(request);
}

void sync_directory(fuse_req_t request, NodeId node_id, int /*is_data_only*/,
                    fuse_file_info* /*info*/) {
  start_operation(request, get_file_system(request).sync_directory(node_id), send_success);
}

void get_statistics(fuse_req_t request, NodeId /*node_id*/) {
  start_operation(request, get_file_system(request).get_statistics(),
                  [](fuse_req_t pending, const Statistics& statistics) {
                    fuse_reply_statfs(pending, &statistics);
                  });
}

// After the success, the kernel drops the range from its cache. See KernelCache.
void allocate_range(fuse_req_t request, NodeId /*node_id*/, int /*mode*/, off_t /*offset*/,
                    off_t /*size*/, fuse_file_info* /*info*/) {
  const bool is_invalidation =
      fuse_req_ctx(request)->pid == get_dispatcher(request).invalidator_thread_id;
  fuse_reply_err(request, is_invalidation ? 0 : EOPNOTSUPP);
}

}  // namespace

const fuse_lowlevel_ops& get_request_handlers() {
  static constexpr fuse_lowlevel_ops kHandlers{
      .init = initialize_connection,
      .lookup = look_up_entry,
      .forget = release_references,
      .getattr = get_attributes,
      .setattr = set_attributes,
      .readlink = read_link,
      .mknod = create_node,
      .mkdir = create_directory,
      .unlink = remove_entry,
      .rmdir = remove_entry,
      .symlink = create_symbolic_link,
      .rename = rename_entry,
      .link = create_hard_link,
      .open = open_file,
      .read = read_file,
      .write = write_file,
      .release = close_file,
      .fsync = sync_file,
      .opendir = open_directory,
      .readdir = read_directory,
      .releasedir = close_directory,
      .fsyncdir = sync_directory,
      .statfs = get_statistics,
      .create = create_file,
      .fallocate = allocate_range,
  };
  return kHandlers;
}

}  // namespace pagestore::fuse
