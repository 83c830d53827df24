#include "compute/files/data_directory.h"

#include "compute/cache/relation_file.h"
#include "compute/files/local_file.h"
#include "compute/files/path_rules.h"
#include "compute/images/process_title.h"
#include "compute/metrics.h"
#include "postgres/wal_files.h"

namespace pagestore::compute {

using fuse::Attributes;
using fuse::EntryName;
using fuse::NodeId;

namespace {

// A read-only handle of a relation with data checksums. PostgreSQL opens relations for writing
// unless it copies them. A copy also reads the pages that are dirty in shared buffers, whose
// version in the store changes, so the kernel's cache could join the halves of two versions.
constexpr uint64_t kCopyHandle = 1;
// Recovery's handle of a complete WAL segment, and the only one that uses the kernel's cache.
// Recovery reads one page at a time, so it needs the kernel's read-ahead.
constexpr uint64_t kRecoveryHandle = 2;
// Plus the ID of the process that has opened a WAL segment for writing.
constexpr uint64_t kFirstWriterHandle = 3;

bool is_synced_read_only_path(std::string_view path) {
  return path == kAutomaticSettingsPath || path == "standby.signal";
}

}  // namespace

Attributes DataDirectory::make_attributes(const Node& node) const {
  Attributes attributes{};
  attributes.st_ino = node.id;
  attributes.st_mode = node.mode;
  attributes.st_nlink = node.link_count;
  attributes.st_uid = parts_.owner.user_id;
  attributes.st_gid = parts_.owner.group_id;
  attributes.st_size = node.content ? node.content->get_size() : 0;
  attributes.st_blksize = kPageSize;
  attributes.st_blocks = (attributes.st_size + S_BLKSIZE - 1) / S_BLKSIZE;
  attributes.st_atim = attributes.st_mtim = attributes.st_ctim = node.modification_time;
  return attributes;
}

Attributes DataDirectory::add_reference(Node& node) const {
  ++node.kernel_reference_count;
  return make_attributes(node);
}

std::optional<Lsn> DataDirectory::parse_wal_path(std::string_view path) const {
  constexpr std::string_view kPrefix = "pg_wal/";
  if (!path.starts_with(kPrefix)) return std::nullopt;
  const auto name = postgres::parse_segment_file_name(path.substr(kPrefix.size()));
  if (!name || !name->suffix.empty()) return std::nullopt;
  return name->get_start_lsn(parts_.wal.get_start_cursor().segment_size);
}

std::optional<uint32_t> DataDirectory::parse_database_oid(const std::string& directory_path) const {
  const auto segment = postgres::parse_segment_path(directory_path + "/0", get_major_version());
  return segment ? std::optional(segment->fork_id.relation.directory.database_oid) : std::nullopt;
}

bool DataDirectory::has_database_directory(uint32_t database_oid) const {
  const std::string name = std::to_string(database_oid);
  if (tree_.find_node("base/" + name) != nullptr) return true;
  const Node* tablespaces = tree_.find_node("pg_tblspc");
  if (tablespaces == nullptr) return false;
  for (const auto& [oid, tablespace] : tablespaces->children) {
    for (const auto& [version, directory] : tablespace->children) {
      if (directory->find_child(name) != nullptr) return true;
    }
  }
  return false;
}

Lsn DataDirectory::get_oldest_wal_lsn() const {
  if (const Node* directory = tree_.find_node("pg_wal")) {
    for (const auto& [name, node] : directory->children) {
      if (const std::optional<Lsn> lsn = parse_wal_path(node->path)) return *lsn;
    }
  }
  return kMaxLsn;
}

std::shared_ptr<FileContent> DataDirectory::create_content(const std::string& path) const {
  const CacheContext& context = parts_.cache.get_context();
  if (const auto segment = postgres::parse_segment_path(path, get_major_version())) {
    return std::make_shared<RelationFile>(parts_.cache, *segment, 0);
  }
  if (const std::optional<Lsn> lsn = parse_wal_path(path)) {
    return std::make_shared<WalSegment>(parts_.wal, *lsn);
  }
  if (is_temporary_path(path))
    return std::make_shared<TemporaryFile>(context.scheduler, context.local_space, context.on_loss);
  if (auto check_write = make_write_check(tree_, path, parts_.saved_files == nullptr)) {
    return std::make_shared<CheckedFile>(context.scheduler, parts_.state_blocks, context.on_loss,
                                         std::move(check_write));
  }
  return std::make_shared<LocalFile>(context.scheduler, parts_.state_blocks, context.on_loss);
}

Reply<> DataDirectory::check_change(std::string_view path) const {
  if (parts_.saved_files == nullptr &&
      is_promotion_path(path, parts_.wal.get_start_cursor().timeline))
    return refuse_change("the promotion of a replica", "start a compute without --read-only");
  return check_changeable(path);
}

// PostgreSQL creates the init fork after the main fork.
void DataDirectory::mark_unlogged_files(const postgres::ForkSegment& new_segment) {
  const RelationId& relation = new_segment.fork_id.relation;
  if (tree_.find_node(postgres::get_segment_path({{relation, Fork::kInit}}, get_major_version())) ==
      nullptr)
    return;
  for (const Fork fork : {Fork::kMain, Fork::kFsm, Fork::kVm}) {
    for (postgres::ForkSegment segment{{relation, fork}};
         const Node* node = tree_.find_node(get_segment_path(segment, get_major_version()));
         ++segment.segment_number) {
      dynamic_cast<RelationFile&>(*node->content).mark_unlogged();
    }
  }
}

// check_oid_reuse can create a removed directory again.
bool DataDirectory::can_cache_missing_name(const EntryName& name) const {
  const auto oid = parse_database_oid(tree_.get_node(name.parent_id).get_child_path(name.name));
  return !oid || !removed_oids_.contains(*oid);
}

Task<Reply<Attributes>> DataDirectory::look_up_entry(EntryName name) {
  const Node& directory = tree_.get_node(name.parent_id);
  if (!co_await parts_.catalog.load_relation(directory.get_child_path(name.name)))
    co_return ErrorReply(std::errc::io_error);
  if (Node* node = directory.find_child(name.name)) co_return add_reference(*node);
  co_return ErrorReply(std::errc::no_such_file_or_directory);
}

// A failed CREATE DATABASE logs the removal of each directory of its OID that exists, so this
// function creates those that the store has.
Task<Reply<>> DataDirectory::check_oid_reuse(uint32_t database_oid) {
  auto directories = co_await parts_.catalog.list_stored_directories(database_oid);
  if (!directories) co_return ErrorReply(std::errc::io_error);
  bool has_former_relations = false;
  for (const DirectoryId& directory : *directories) {
    const std::string path = postgres::get_directory_path(directory, get_major_version());
    // No relation can be created in a dropped tablespace.
    if (tree_.find_node(path.substr(0, path.rfind('/'))) == nullptr) continue;
    tree_.add_directory(path);
    has_former_relations = true;
  }
  if (!has_former_relations) co_return {};
  co_return refuse_change(
      fmt::format("the reuse of oid={} after an interrupted statement has removed its files",
                  database_oid),
      "repeat the statement, since its failure logs the removal");
}

// The kernel has looked up the name.
Task<Reply<Attributes>> DataDirectory::create_node(EntryName name, mode_t mode,
                                                   std::string /*link_target*/) {
  Node& directory = tree_.get_node(name.parent_id);
  const std::string path = directory.get_child_path(name.name);
  if (S_ISLNK(mode)) {
    co_return refuse_change(
        fmt::format("the symbolic link {}", path),
        "create tablespaces with allow_in_place_tablespaces = on and LOCATION ''");
  }
  if (const Reply<> reply = check_change(path); !reply) co_return ErrorReply(reply.error());
  const auto segment = postgres::parse_segment_path(path, get_major_version());
  if (segment && !S_ISREG(mode)) co_return ErrorReply(std::errc::operation_not_permitted);
  if (parts_.saved_files != nullptr) {
    // Only CREATE DATABASE makes the first directory of an OID. No strategy's records remove the
    // former relations from the other tablespaces of the store, or from the buffers of a replica.
    if (const auto oid = parse_database_oid(path);
        oid && removed_oids_.contains(*oid) && !has_database_directory(*oid)) {
      reused_oids_.insert(*oid);
    }
    // Only STRATEGY WAL_LOG starts with this file.
    if (name.name == "PG_VERSION" && directory.children.empty())
      parts_.template_check.start_copy(directory.path);
  }
  // The statement flushes the WAL before its first relation, and so any record of the removal.
  if (segment) {
    if (const uint32_t oid = segment->fork_id.relation.directory.database_oid;
        reused_oids_.erase(oid) != 0) {
      if (const Reply<> reply = co_await check_oid_reuse(oid); !reply)
        co_return ErrorReply(reply.error());
    }
    const Reply<> reply = co_await parts_.template_check.check_copy(directory.path);
    if (!reply) co_return ErrorReply(reply.error());
  }
  Node& node = tree_.create_node(mode, S_ISREG(mode) ? create_content(path) : nullptr);
  tree_.add_entry(directory, name.name, node);
  if (segment) mark_unlogged_files(*segment);
  co_return add_reference(node);
}

// The path of a relation file or a WAL segment selects its content. PostgreSQL renames only the
// directories of slots, which have no subdirectories.
Reply<> DataDirectory::add_name(Node& node, const EntryName& name) {
  Node& directory = tree_.get_node(name.parent_id);
  const std::string new_path = directory.get_child_path(name.name);
  if (node.path == kNewSettingsPath && new_path == kAutomaticSettingsPath &&
      parts_.saved_files != nullptr) {
    parts_.saved_files->include_settings();
    tree_.add_entry(directory, name.name, node);
    return {};
  }
  for (const std::string& path : {node.path, new_path}) {
    if (const Reply<> reply = check_change(path); !reply) return reply;
    if (postgres::parse_segment_path(path, get_major_version()) ||
        (!node.content && !path.starts_with("pg_replslot/"))) {
      return ErrorReply(std::errc::operation_not_supported);
    }
  }
  if (const Node* replaced = directory.find_child(name.name);
      replaced != nullptr && !replaced->children.empty()) {
    return ErrorReply(std::errc::directory_not_empty);
  }
  if (parse_wal_path(new_path)) {
    // PostgreSQL has closed the empty file, although that request may not have arrived.
    node.content = create_content(new_path);
    node.bypasses_kernel_cache = true;
  }
  tree_.add_entry(directory, name.name, node);
  return {};
}

Task<Reply<Attributes>> DataDirectory::create_hard_link(NodeId node_id, EntryName name) {
  Node& node = tree_.get_node(node_id);
  co_return add_name(node, name).map([&] { return add_reference(node); });
}

Task<Reply<>> DataDirectory::rename_entry(EntryName old_name, EntryName new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) co_return ErrorReply(std::errc::invalid_argument);
  Node& old_directory = tree_.get_node(old_name.parent_id);
  const Reply<> reply = add_name(*old_directory.children.at(old_name.name), new_name);
  if (reply) tree_.remove_entry(old_directory, old_name.name);
  co_return reply;
}

Task<Reply<>> DataDirectory::remove_entry(EntryName name) {
  Node& directory = tree_.get_node(name.parent_id);
  const std::string path = directory.get_child_path(name.name);
  if (const Reply<> reply = check_change(path); !reply) co_return reply;
  if (!co_await parts_.catalog.load_directory(path)) co_return ErrorReply(std::errc::io_error);
  if (!directory.children.at(name.name)->children.empty())
    co_return ErrorReply(std::errc::directory_not_empty);
  parts_.template_check.cancel_copy(path);
  if (const auto oid = parse_database_oid(path)) {
    removed_oids_.insert(*oid);
    reused_oids_.erase(*oid);
  }
  tree_.remove_entry(directory, name.name);
  co_return {};
}

void DataDirectory::release_references(NodeId node_id, uint64_t reference_count) {
  tree_.release_references(tree_.get_node(node_id), reference_count);
}

std::vector<NodeId> DataDirectory::list_files_over_quota() const {
  std::vector<NodeId> node_ids;
  std::ranges::copy_if(open_node_ids_, std::back_inserter(node_ids), [this](NodeId node_id) {
    const Node& node = tree_.get_node(node_id);
    return !node.bypasses_kernel_cache && node.content->exceeds_quota();
  });
  return node_ids;
}

// A writeback cannot be refused without losing it, so this is how a cached write gets ENOSPC.
Task<Reply<Attributes>> DataDirectory::get_attributes(NodeId node_id,
                                                      std::optional<pid_t> io_caller_id) {
  const Node& node = tree_.get_node(node_id);
  if (io_caller_id && !node.bypasses_kernel_cache && node.content &&
      node.content->refuse_cached_io(*io_caller_id)) {
    get_metrics().quota_refusals.Increment();
    co_return ErrorReply(std::errc::no_space_on_device);
  }
  co_return make_attributes(node);
}

Task<Reply<Attributes>> DataDirectory::set_attributes(NodeId node_id,
                                                      fuse::AttributeChange change) {
  Node& node = tree_.get_node(node_id);
  if (change.user_id || change.group_id) co_return ErrorReply(std::errc::operation_not_permitted);
  if (const std::shared_ptr<FileContent> content = node.content; change.size) {
    Reply<> reply = check_change(node.path);
    if (reply) reply = co_await content->set_size(*change.size);
    if (!reply) co_return ErrorReply(reply.error());
  }
  if (change.mode) node.mode = (node.mode & S_IFMT) | (*change.mode & ACCESSPERMS);
  node.modification_time = change.modification_time.value_or(node.modification_time);
  co_return make_attributes(node);
}

Task<Reply<std::string>> DataDirectory::read_link(NodeId /*node_id*/) {
  co_return ErrorReply(std::errc::invalid_argument);
}

Task<Reply<std::vector<fuse::DirectoryEntry>>> DataDirectory::list_directory(NodeId node_id,
                                                                             pid_t caller_id) {
  const Node& directory = tree_.get_node(node_id);
  if (caller_id != postmaster_id_ && !co_await parts_.catalog.load_directory(directory.path)) {
    co_return ErrorReply(std::errc::io_error);
  }
  std::vector<fuse::DirectoryEntry> entries;
  entries.reserve(directory.children.size());
  for (const auto& [name, node] : directory.children) {
    // A stock server would apply a copy of these, such as full_page_writes = off.
    if (node->path != kDefaultSettingsPath && node->path != kPageImageSettingPath &&
        node->path != kSizeLimitSettingPath) {
      entries.push_back({name, node->id, node->mode});
    }
  }
  // A copy of the directory then has its unlogged files marked from their first write. A comparison
  // could replace their pages with the outdated ones that the store copies.
  std::ranges::partition(
      entries, [](const fuse::DirectoryEntry& entry) { return entry.name.ends_with("_init"); });
  co_return entries;
}

Task<Reply<>> DataDirectory::save_files() {
  if (parts_.saved_files == nullptr) co_return {};
  const Status status = co_await parts_.saved_files->save_changes(tree_);
  if (status) co_return {};
  parts_.cache.get_context().on_loss(status.error());
  co_return ErrorReply(std::errc::io_error);
}

Lsn DataDirectory::get_slot_restart_lsn() const {
  return std::min(slot_restart_lsn_,
                  parts_.saved_files != nullptr ? parts_.saved_files->get_restart_lsn() : kMaxLsn);
}

Task<Reply<>> DataDirectory::update_slot_restart_lsn() {
  const Semaphore::Permit permit = co_await slot_mutex_.acquire();
  const Result<FileList> states = co_await read_slot_states(tree_);
  if (!states) co_return ErrorReply(std::errc::io_error);
  slot_restart_lsn_ = find_restart_lsn(*states);
  co_return {};
}

// This is the last step of ALTER SYSTEM, and of each change of a slot.
Task<Reply<>> DataDirectory::sync_directory(NodeId node_id) {
  if (node_id != fuse::kRootNodeId) {
    if (tree_.get_node(node_id).path != kSlotDirectory) co_return {};
    if (const Reply<> reply = co_await update_slot_restart_lsn(); !reply) co_return reply;
  }
  co_return co_await save_files();
}

Task<Reply<fuse::Statistics>> DataDirectory::get_statistics() {
  const LocalSpace& space = parts_.cache.get_context().local_space;
  fuse::Statistics statistics{};
  statistics.f_bsize = statistics.f_frsize = kPageSize;
  statistics.f_blocks = space.get_quota_bytes() / kPageSize;
  statistics.f_bfree = statistics.f_bavail =
      statistics.f_blocks - std::min(statistics.f_blocks, space.get_used_bytes() / kPageSize);
  statistics.f_namemax = NAME_MAX;
  co_return statistics;
}

Task<Reply<fuse::OpenResult>> DataDirectory::open_file(NodeId node_id, int flags, pid_t caller_id) {
  Node& node = tree_.get_node(node_id);
  parts_.template_check.record_open(node.path, caller_id);
  if (const Reply<> reply = co_await parts_.record_open(node, flags, caller_id); !reply)
    co_return ErrorReply(reply.error());
  // PostgreSQL opens these for writing only to sync them, so each write is refused instead.
  const bool is_synced = is_synced_read_only_path(node.path);
  if ((flags & O_ACCMODE) != O_RDONLY && !is_synced) {
    if (const Reply<> reply = check_change(node.path); !reply) co_return ErrorReply(reply.error());
  }
  // Cached and direct access to one file are not coherent. A close writes back the cached pages.
  const CacheContext& context = parts_.cache.get_context();
  auto* const relation = dynamic_cast<RelationFile*>(node.content.get());
  if (relation != nullptr && (flags & O_CREAT) != 0) relation->set_creator_id(caller_id);
  const bool is_copy =
      relation != nullptr && (flags & O_ACCMODE) == O_RDONLY && context.has_checksums();
  if (is_copy && node.open_count != 0 && !node.bypasses_kernel_cache &&
      !co_await context.write_back_file(node.path) && node.link_count != 0) {
    co_return ErrorReply(std::errc::io_error);
  }
  if (node.open_count++ == 0) {
    node.bypasses_kernel_cache = is_synced || node.content->needs_direct_writes();
    open_node_ids_.insert(node_id);
  }
  ++node.kernel_reference_count;  // The kernel can release its references before the close.
  if (is_copy) co_return fuse::OpenResult{.handle = kCopyHandle, .bypasses_kernel_cache = true};
  if (const auto* segment = dynamic_cast<const WalSegment*>(node.content.get())) {
    if ((flags & O_ACCMODE) != O_RDONLY)
      co_return fuse::OpenResult{kFirstWriterHandle + caller_id, node.bypasses_kernel_cache};
    if (segment->can_be_cached() && read_process_kind(caller_id) == ProcessKind::kStartup)
      co_return fuse::OpenResult{.handle = kRecoveryHandle};
  }
  co_return fuse::OpenResult{.bypasses_kernel_cache = node.bypasses_kernel_cache};
}

void DataDirectory::close_file(fuse::OpenFile file) {
  if (--tree_.get_node(file.node_id).open_count == 0) open_node_ids_.erase(file.node_id);
  release_references(file.node_id, 1);
}

Task<Reply<std::vector<Buffer>>> DataDirectory::read_file(fuse::OpenFile file, uint64_t offset,
                                                          size_t byte_count) {
  const std::shared_ptr<FileContent> content = tree_.get_node(file.node_id).content;
  get_metrics().read_requests.Increment();
  if (file.handle == kCopyHandle)
    co_return co_await dynamic_cast<RelationFile&>(*content).read_for_copy(offset, byte_count);
  if (file.handle == kRecoveryHandle)
    co_return co_await dynamic_cast<WalSegment&>(*content).read_for_recovery(offset, byte_count);
  co_return co_await content->read_bytes(offset, byte_count);
}

Task<Reply<>> DataDirectory::write_file(fuse::OpenFile file, uint64_t offset, Buffer bytes) {
  const Node& node = tree_.get_node(file.node_id);
  const std::shared_ptr<FileContent> content = node.content;
  if (is_synced_read_only_path(node.path)) {
    if (const Reply<> reply = check_change(node.path); !reply) co_return reply;
  }
  if (node.bypasses_kernel_cache) {
    if (const Reply<> reply = content->check_write(offset, bytes); !reply) co_return reply;
  }
  if (file.handle >= kFirstWriterHandle)
    parts_.wal.set_writer_id(static_cast<pid_t>(file.handle - kFirstWriterHandle));
  co_return co_await content->write_bytes(offset, std::move(bytes));
}

Task<Reply<>> DataDirectory::sync_file(fuse::OpenFile file, bool /*is_data_only*/) {
  const std::shared_ptr<FileContent> content = tree_.get_node(file.node_id).content;
  if (tree_.get_node(file.node_id).path.starts_with(kMappingDirectory))
    co_return co_await save_files();
  co_return co_await content->sync_content();
}

}  // namespace pagestore::compute
