// What a Session serves.
#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "base/bytes.h"
#include "runtime/task.h"

namespace pagestore::fuse {

using NodeId = uint64_t;
constexpr NodeId kRootNodeId = 1;

// A failure is the errno value of the caller's system call.
template <typename T = void>
using Reply = tl::expected<T, std::errc>;
using ErrorReply = tl::unexpected<std::errc>;

using Attributes = struct stat;  // st_ino is the NodeId.
using Statistics = struct statvfs;

struct EntryName {
  NodeId parent_id = 0;
  std::string name;
};

struct AttributeChange {
  std::optional<mode_t> mode;
  std::optional<uid_t> user_id;
  std::optional<gid_t> group_id;
  std::optional<uint64_t> size;
  std::optional<timespec> access_time;
  std::optional<timespec> modification_time;
};

struct OpenFile {
  NodeId node_id = 0;
  uint64_t handle = 0;
};

struct OpenResult {
  uint64_t handle = 0;  // Any value. It returns in OpenFile.
  // Each read and write is a request, whose error its caller receives. Excludes shared mappings.
  bool bypasses_kernel_cache = false;
};

struct CreatedFile {
  Attributes attributes{};
  OpenResult open_result;
};

struct DirectoryEntry {
  std::string name;
  NodeId node_id = 0;
  mode_t mode = 0;  // Only the file type is used.
};

// All operations run on one event loop, and any number of them can be suspended; for the
// alternative, see Session::start_blocking. The kernel has checked permissions, and serializes the
// changes of one directory. It caches names, attributes and content indefinitely, so they must
// change only through these operations. Only the destruction of the Session cancels an operation; a
// signal to its caller does not.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Must return false for a name that can appear without a request of the kernel.
  [[nodiscard]] virtual bool can_cache_missing_name(const EntryName& /*name*/) const {
    return true;
  }
  // Each success of these four gives the kernel one reference to the node.
  virtual Task<Reply<Attributes>> look_up_entry(EntryName name) = 0;
  // mode includes the file type. link_target is empty unless that is S_IFLNK.
  virtual Task<Reply<Attributes>> create_node(EntryName name, mode_t mode,
                                              std::string link_target) = 0;
  virtual Task<Reply<Attributes>> create_hard_link(NodeId node_id, EntryName name) = 0;
  // open(2) of a new regular file.
  virtual Task<Reply<CreatedFile>> create_file(EntryName name, mode_t mode, int flags,
                                               pid_t caller_id) {
    const Reply<Attributes> attributes = co_await create_node(std::move(name), mode, "");
    if (!attributes) co_return ErrorReply(attributes.error());
    const Reply<OpenResult> result = co_await open_file(attributes->st_ino, flags, caller_id);
    if (result) co_return CreatedFile{*attributes, *result};
    release_references(attributes->st_ino, 1);
    co_return ErrorReply(result.error());
  }
  // Is not called for the references that remain at an unmount.
  virtual void release_references(NodeId node_id, uint64_t reference_count) = 0;

  // unlink(2) and rmdir(2). The kernel has checked the file type.
  virtual Task<Reply<>> remove_entry(EntryName name) = 0;
  // flags are those of renameat2(2).
  virtual Task<Reply<>> rename_entry(EntryName old_name, EntryName new_name, unsigned flags) = 0;

  // io_caller_id is present if the kernel refreshes its attributes within a read, a write or a seek
  // of that process, which an error then fails.
  virtual Task<Reply<Attributes>> get_attributes(NodeId node_id,
                                                 std::optional<pid_t> io_caller_id) = 0;
  virtual Task<Reply<Attributes>> set_attributes(NodeId node_id, AttributeChange change) = 0;
  virtual Task<Reply<std::string>> read_link(NodeId node_id) = 0;
  virtual Task<Reply<>> open_directory(NodeId /*node_id*/) { co_return Reply<>(); }
  // Is called once for each pass over the directory. Omits "." and "..".
  virtual Task<Reply<std::vector<DirectoryEntry>>> list_directory(NodeId node_id,
                                                                  pid_t caller_id) = 0;
  virtual Task<Reply<>> sync_directory(NodeId node_id) = 0;
  virtual Task<Reply<Statistics>> get_statistics() = 0;

  // flags are those of open(2). The kernel implements O_CREAT, O_TRUNC and O_APPEND.
  virtual Task<Reply<OpenResult>> open_file(NodeId node_id, int flags, pid_t caller_id) = 0;
  virtual void close_file(OpenFile file) = 0;
  // Returns consecutive parts, with fewer than byte_count bytes only at the end of the file.
  virtual Task<Reply<std::vector<Buffer>>> read_file(OpenFile file, uint64_t offset,
                                                     size_t byte_count) = 0;
  virtual Task<Reply<>> write_file(OpenFile file, uint64_t offset, Buffer bytes) = 0;
  virtual Task<Reply<>> sync_file(OpenFile file, bool is_data_only) = 0;
};

}  // namespace pagestore::fuse
