#include "compute/saved_files.h"

#include "base/log.h"
#include "client/follower_mark.h"
#include "compute/archive_mode.h"
#include "compute/path_rules.h"
#include "compute/slot_state.h"
#include "runtime/retry.h"
#include "wal_server/log_reader.h"
#include "wal_server/timelines.h"

namespace pagestore::compute {
namespace {

using Files = std::vector<ComputeFiles::File>;

// Returns false if the file does not exist.
Task<Result<bool>> append_file(FileTree& tree, std::string path, Files& files) {
  const Node* node = tree.find_node(path);
  const std::shared_ptr<FileContent> content = node != nullptr ? node->content : nullptr;
  if (content == nullptr) co_return false;
  const auto parts = co_await content->read_bytes(0, content->get_size());
  if (!parts) co_return make_error(ErrorCode::kIoError, "cannot read {} from the cache", path);
  files.push_back({std::move(path)});
  for (const Buffer& part : *parts) files.back().content += to_text(part);
  co_return true;
}

std::vector<std::string> list_paths(FileTree& tree, std::string_view directory_path) {
  std::vector<std::string> paths;
  if (const Node* directory = tree.find_node(directory_path)) {
    for (const auto& [name, node] : directory->children)
      paths.push_back(directory->get_child_path(name));
  }
  return paths;
}

Task<Result<Files>> collect_slot_files(FileTree& tree) {
  Files files;
  for (const std::string& path : list_paths(tree, kSlotDirectory)) {
    if (path.ends_with(".tmp")) continue;  // The slot is being created or dropped.
    CO_ASSIGN_OR_RETURN(const bool exists, co_await append_file(tree, path + "/state", files));
    if (!exists) continue;
    const auto slot = SlotState::parse_file(to_bytes(files.back().content));
    if (!slot || slot->persistency != SlotState::kPersistent) {
      files.pop_back();
      continue;
    }
    // Without it, a decoder skips the transactions that end before it has built another snapshot.
    const uint64_t lsn = slot->restart_lsn.value;
    CO_RETURN_IF_ERROR(co_await append_file(
        tree, fmt::format("pg_logical/snapshots/{:X}-{:X}.snap", lsn >> 32, lsn & UINT32_MAX),
        files));
  }
  for (const std::string& path : list_paths(tree, kMappingDirectory))
    CO_RETURN_IF_ERROR(co_await append_file(tree, path, files));
  co_return files;
}

Lsn find_restart_lsn(const Files& files) {
  Lsn lsn = kMaxLsn;
  for (const auto& [path, content] : files) {
    const auto slot = SlotState::parse_file(to_bytes(content));
    if (path.starts_with(kSlotDirectory) && slot && slot->restart_lsn != Lsn{})
      lsn = std::min(lsn, slot->restart_lsn);
  }
  return lsn;
}

// PostgreSQL writes the file with one call.
Reply<> check_slot_write(bool is_replica, uint64_t offset, ByteSpan bytes) {
  const auto slot = offset == 0 ? SlotState::parse_file(bytes) : std::nullopt;
  if (slot && slot->persistency == SlotState::kTemporary) return {};
  if (is_replica) return refuse_change("a persistent slot on a replica", "create a temporary slot");
  if (slot && slot->database_oid != 0) return {};
  return refuse_change("a persistent physical slot",
                       "stream from `pagestore wal serve`, or create a temporary slot");
}

Reply<> check_size(std::string_view path, uint64_t size, uint64_t max_size) {
  if (size <= max_size) return {};
  log_warning("saved_file_too_large", {{"path", path}, {"size", size}, {"max_size", max_size}});
  return ErrorReply(std::errc::no_space_on_device);
}

// PostgreSQL writes the file with one call.
Reply<> check_settings_write(uint64_t offset, ByteSpan bytes) {
  if (const Reply<> reply = check_archive_mode_setting(to_text(bytes)); !reply) return reply;
  return check_size(kAutomaticSettingsPath, offset + bytes.size(), kMaxComputeFileBytes / 8);
}

}  // namespace

// The two limits leave room for the slots, whose writes a checkpoint cannot do without.
CheckedFile::WriteCheck make_write_check(FileTree& tree, std::string_view path, bool is_replica) {
  if (is_slot_state_path(path)) return std::bind_front(check_slot_write, is_replica);
  if (path == kNewSettingsPath) {
    return check_settings_write;
  }
  if (!path.starts_with(kMappingDirectory) || is_replica) return nullptr;
  return [&tree](uint64_t /*offset*/, ByteSpan bytes) {
    uint64_t size = bytes.size();
    for (const std::string& other_path : list_paths(tree, kMappingDirectory)) {
      const auto& content = tree.find_node(other_path)->content;
      size += other_path.size() + (content ? content->get_size() : 0);
    }
    return check_size(kMappingDirectory, size, kMaxComputeFileBytes / 2);
  };
}

bool SavedFiles::has_slots() const {
  return std::ranges::any_of(
      saved_.files, [](const auto& file) { return file.path.starts_with(kSlotDirectory); });
}

Lsn SavedFiles::get_restart_lsn() const { return find_restart_lsn(saved_.files); }

std::string SavedFiles::load_settings(std::string_view restored_content,
                                      const postgres::ServerParameters& parameters) {
  std::optional<std::string_view> saved_content;
  for (const auto& [path, content] : saved_.files) {
    if (path == kAutomaticSettingsPath) saved_content = content;
  }
  includes_settings_ = saved_content.has_value();
  return settings_.make_initial_content(restored_content, saved_content, parameters, has_slots(),
                                        wal_server::is_copy(database_.get_route()));
}

Task<Status> SavedFiles::save_changes(FileTree& tree) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  ComputeFiles next;
  CO_ASSIGN_OR_RETURN(next.files, co_await collect_slot_files(tree));
  if (includes_settings_) {
    CO_ASSIGN_OR_RETURN(
        const bool exists,
        co_await append_file(tree, std::string(kAutomaticSettingsPath), next.files));
    if (exists) next.files.back().content = settings_.make_saved_content(next.files.back().content);
  }
  std::ranges::copy_if(saved_.files, std::back_inserter(next.files), [](const auto& file) {
    return file.path == kIncompleteRecordPath || file.path == kServerRecordPath;
  });
  co_return co_await save_next_version(std::move(next));
}

std::optional<IncompleteRecord> SavedFiles::find_incomplete_record() const {
  const auto file =
      std::ranges::find(saved_.files, kIncompleteRecordPath, &ComputeFiles::File::path);
  return file == saved_.files.end() ? std::nullopt : IncompleteRecord::parse_text(file->content);
}

Task<Status> SavedFiles::save_incomplete_record(IncompleteRecord record) {
  return replace_file(kIncompleteRecordPath, record.format_text());
}

Task<Status> SavedFiles::save_server_record(std::optional<ServerRecord> record) {
  return replace_file(kServerRecordPath,
                      record ? std::optional(record->format_text()) : std::nullopt);
}

Task<Status> SavedFiles::remove_follower_mark() {
  return replace_file(kFollowerMarkPath, std::nullopt);
}

Task<Status> SavedFiles::replace_file(std::string_view path, std::optional<std::string> content) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  ComputeFiles next{.files = saved_.files};
  std::erase_if(next.files, [path](const auto& file) { return file.path == path; });
  if (content) next.files.push_back({std::string(path), std::move(*content)});
  co_return co_await save_next_version(std::move(next));
}

Task<Status> SavedFiles::save_next_version(ComputeFiles next) {
  if (next.files == saved_.files) co_return {};
  next.version = saved_.version + 1;
  if (const Lsn lsn = get_segment_start(find_restart_lsn(next.files));
      lsn == get_first_needed_lsn()) {
    next.first_needed_index = saved_.first_needed_index;
  } else if (lsn != kMaxLsn) {
    CO_ASSIGN_OR_RETURN(next.first_needed_index, co_await retry(scheduler_, {}, [&] {
                          return wal_server::find_log_index(database_, lsn);
                        }));
  }
  CO_RETURN_IF_ERROR(co_await retry(
      scheduler_, {}, [&] { return database_.save_compute_files(writer_epoch_, next); }));
  saved_ = std::move(next);
  co_return {};
}

}  // namespace pagestore::compute
