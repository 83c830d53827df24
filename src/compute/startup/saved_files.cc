#include "compute/startup/saved_files.h"

#include <absl/strings/str_split.h>

#include "base/compression.h"
#include "base/log.h"
#include "base/parse_number.h"
#include "base/test_hook.h"
#include "client/source_record.h"
#include "compute/archive_mode.h"
#include "compute/files/path_rules.h"
#include "compute/startup/slot_state.h"
#include "runtime/retry.h"
#include "wal_server/log_reader.h"
#include "wal_server/timelines.h"

namespace pagestore::compute {
namespace {

// The limits of the other files leave kSlotTargetBytes for the slots, whose writes cannot be
// refused.
constexpr size_t kMaxSettingsBytes = kMaxComputeFileBytes / 8;
constexpr size_t kMaxMappingBytes = kMaxComputeFileBytes / 2;
constexpr size_t kSlotTargetBytes = 340 * kKiB;
constexpr size_t kMaxSlotCount = 1000;  // Each takes up to 300 bytes without its snapshot.
// For the incomplete record, the server record and the slot owner, which can be added later.
constexpr size_t kReservedBytes = 4 * kKiB;

std::shared_ptr<FileContent> find_content(FileTree& tree, std::string_view path) {
  const Node* node = tree.find_node(path);
  return node != nullptr ? node->content : nullptr;
}

Task<Status> read_content(std::shared_ptr<FileContent> content, ComputeFiles::File& file) {
  const auto parts = co_await content->read_bytes(0, content->get_size());
  if (!parts) co_return make_error(ErrorCode::kIoError, "cannot read {} from the cache", file.path);
  for (const Buffer& part : *parts) file.content += to_text(part);
  co_return {};
}

// Returns false if the file does not exist.
Task<Result<bool>> append_file(FileTree& tree, std::string path, FileList& files) {
  const std::shared_ptr<FileContent> content = find_content(tree, path);
  if (content == nullptr) co_return false;
  CO_RETURN_IF_ERROR(co_await read_content(content, files.emplace_back(std::move(path))));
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

// Omits the slots that are being created or dropped.
std::vector<std::string> list_slot_directories(FileTree& tree) {
  std::vector<std::string> paths = list_paths(tree, kSlotDirectory);
  std::erase_if(paths, [](const std::string& path) { return path.ends_with(".tmp"); });
  return paths;
}

// Returns the states of the persistent slots and their snapshots, within max_bytes.
Task<Result<FileList>> collect_slot_files(FileTree& tree, const FileList& saved_files,
                                          size_t max_bytes) {
  CO_ASSIGN_OR_RETURN(FileList states, co_await read_slot_states(tree));
  std::erase_if(states, [](const auto& file) {
    const auto slot = SlotState::parse_file(to_bytes(file.content));
    return !slot || slot->persistency != SlotState::kPersistent;
  });
  const auto find_saved_file = [&saved_files](const std::string& path) {
    const auto file = std::ranges::find(saved_files, path, &ComputeFiles::File::path);
    return file != saved_files.end() ? &*file : nullptr;
  };
  // A checkpoint can remove a snapshot from the tree during the reads below.
  std::map<std::string, std::shared_ptr<FileContent>> new_snapshots;
  const auto find_snapshot_size = [&](const std::string& path) -> std::optional<size_t> {
    if (const auto* file = find_saved_file(path)) return file->content.size();
    const auto& content = new_snapshots[path] = find_content(tree, path);
    return content ? std::optional(content->get_size()) : std::nullopt;
  };
  FileList files = select_slot_files(std::move(states), saved_files, find_snapshot_size,
                                     {std::min(kSlotTargetBytes, max_bytes), max_bytes});
  for (ComputeFiles::File& file : files) {
    if (file.path.starts_with(kSlotDirectory)) continue;
    if (const auto* saved_file = find_saved_file(file.path)) {
      file.content = saved_file->content;
    } else {
      CO_RETURN_IF_ERROR(co_await read_content(new_snapshots.at(file.path), file));
    }
  }
  co_return files;
}

// PostgreSQL writes the file with one call.
Reply<> check_slot_write(bool is_replica, size_t other_slot_count, uint64_t offset,
                         ByteSpan bytes) {
  const auto slot = offset == 0 ? SlotState::parse_file(bytes) : std::nullopt;
  if (slot && slot->persistency == SlotState::kTemporary) return {};
  if (is_replica) return refuse_change("a persistent slot on a replica", "create a temporary slot");
  if (!slot || slot->database_oid == 0) {
    return refuse_change("a persistent physical slot",
                         "stream from `pagestore wal serve`, or create a temporary slot");
  }
  if (other_slot_count < kMaxSlotCount) return {};
  log_warning("too_many_slots", {{"max_slot_count", kMaxSlotCount}});
  return ErrorReply(std::errc::no_space_on_device);
}

Reply<> check_size(std::string_view path, uint64_t size, uint64_t max_size) {
  if (size <= max_size) return {};
  log_warning("saved_file_too_large", {{"path", path}, {"size", size}, {"max_size", max_size}});
  return ErrorReply(std::errc::no_space_on_device);
}

// PostgreSQL writes the file with one call.
Reply<> check_settings_write(uint64_t offset, ByteSpan bytes) {
  if (const Reply<> reply = check_archive_mode_setting(to_text(bytes)); !reply) return reply;
  return check_size(kAutomaticSettingsPath, offset + bytes.size(), kMaxSettingsBytes);
}

}  // namespace

Task<Result<FileList>> read_slot_states(FileTree& tree) {
  FileList files;
  for (const std::string& path : list_slot_directories(tree))
    CO_RETURN_IF_ERROR(co_await append_file(tree, path + "/state", files));
  co_return files;
}

std::optional<Lsn> find_source_checkpoint(const FileList& files, uint64_t active_writer_epoch) {
  const auto file = std::ranges::find(files, kSourceCheckpointPath, &ComputeFiles::File::path);
  if (file == files.end()) return std::nullopt;
  const std::pair<std::string, std::string> fields = absl::StrSplit(file->content, ' ');
  if (active_writer_epoch > parse_number<uint64_t>(fields.second).value_or(UINT64_MAX))
    return std::nullopt;
  return Lsn{parse_number<uint64_t>(fields.first).value_or(0)};
}

CheckedFile::WriteCheck make_write_check(FileTree& tree, std::string_view path, bool is_replica) {
  if (is_slot_state_path(path)) {
    const bool is_creation = path.ends_with(".tmp/state.tmp");
    return std::bind_front(check_slot_write, is_replica,
                           is_creation ? list_slot_directories(tree).size() : 0);
  }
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
    return check_size(kMappingDirectory, size, kMaxMappingBytes);
  };
}

bool SavedFiles::has_slots() const {
  return std::ranges::any_of(
      saved_.files, [](const auto& file) { return file.path.starts_with(kSlotDirectory); });
}

Lsn SavedFiles::get_restart_lsn() const { return find_restart_lsn(saved_.files); }

Task<Status> SavedFiles::adopt_slots(postgres::WalCursor log_end) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  if (is_test_hook_active("defect.compute.keep_slot_owner")) {  // As release 0.3.0 does.
    slot_owner_ = SlotOwner::find_in_files(saved_.files).value_or(SlotOwner{});
    co_return {};
  }
  slot_owner_ = {writer_epoch_, log_end.end_lsn};
  CO_ASSIGN_OR_RETURN(const bool is_outdated, co_await retry(scheduler_, {}, [&] {
                        return has_wal_of_other_server(database_, saved_.files, log_end);
                      }));
  ComputeFiles next{.files = saved_.files};
  if (is_outdated) invalidate_slots(next.files, "a server without the slot has written the log");
  co_return co_await save_next_version(std::move(next));
}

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
  if (includes_settings_) {
    CO_ASSIGN_OR_RETURN(
        const bool exists,
        co_await append_file(tree, std::string(kAutomaticSettingsPath), next.files));
    if (exists) next.files.back().content = settings_.make_saved_content(next.files.back().content);
  }
  for (const std::string& path : list_paths(tree, kMappingDirectory)) {
    // A refused write leaves an empty file.
    if (const auto content = find_content(tree, path); content && content->get_size() != 0)
      CO_RETURN_IF_ERROR(co_await append_file(tree, path, next.files));
  }
  size_t free_bytes = kMaxComputeFileBytes - kReservedBytes;
  for (const auto& [path, content] : next.files)
    free_bytes -= std::min(free_bytes, get_saved_size(path, content.size()));
  CO_ASSIGN_OR_RETURN(FileList slot_files,
                      co_await collect_slot_files(tree, saved_.files, free_bytes));
  std::ranges::move(slot_files, std::back_inserter(next.files));
  std::ranges::copy_if(saved_.files, std::back_inserter(next.files), [](const auto& file) {
    return file.path == kIncompleteRecordPath || file.path == kServerRecordPath ||
           file.path == kNoStockClientsPath || file.path == kSourceCheckpointPath;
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

Task<Status> SavedFiles::save_statistics(FileTree* tree) {
  FileList files;
  if (tree != nullptr)
    CO_RETURN_IF_ERROR(co_await append_file(*tree, std::string(kStatisticsPath), files));
  if (files.empty()) co_return co_await replace_file(kSavedStatisticsPath, std::nullopt);
  Bytes frame;
  append_frame(frame, to_bytes(files.front().content), Compression::kZstd);
  if (const size_t size = encode_tagged(saved_).size() + frame.size();
      size > kMaxComputeFileBytes - kReservedBytes) {
    co_return make_error(ErrorCode::kOverloaded,
                         "with compressed_size={}, the saved files exceed the limit of {} bytes",
                         frame.size(), kMaxComputeFileBytes);
  }
  co_return co_await replace_file(kSavedStatisticsPath, std::string(to_text(frame)));
}

Task<Status> SavedFiles::remove_source_marks() {
  CO_RETURN_IF_ERROR(co_await replace_file(kFollowerMarkPath, std::nullopt));
  co_return co_await replace_file(kSourceMarkPath, std::nullopt);
}

Task<Status> SavedFiles::save_source_checkpoint(std::optional<Lsn> lsn) {
  return replace_file(
      kSourceCheckpointPath,
      lsn ? std::optional(fmt::format("{} {}", lsn->value, writer_epoch_)) : std::nullopt);
}

Task<Status> SavedFiles::adopt_stock_clients(bool starts_timeline) {
  if (is_test_hook_active("defect.compute.ignore_stock_clients")) co_return {};
  const ComputeFiles::File mark{std::string(kNoStockClientsPath),
                                std::to_string(writer_epoch_ - 1)};
  co_return co_await save_stock_clients(!starts_timeline &&
                                        std::ranges::count(saved_.files, mark) == 0);
}

bool SavedFiles::may_have_stock_clients() const {
  return std::ranges::count(saved_.files, kNoStockClientsPath, &ComputeFiles::File::path) == 0;
}

Task<Status> SavedFiles::save_stock_clients(bool may_exist) {
  return replace_file(kNoStockClientsPath,
                      may_exist ? std::nullopt : std::optional(std::to_string(writer_epoch_)));
}

Task<Status> SavedFiles::replace_file(std::string_view path, std::optional<std::string> content) {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  ComputeFiles next{.files = saved_.files};
  std::erase_if(next.files, [path](const auto& file) { return file.path == path; });
  if (content) next.files.push_back({std::string(path), std::move(*content)});
  co_return co_await save_next_version(std::move(next));
}

Task<Status> SavedFiles::save_next_version(ComputeFiles next) {
  std::erase_if(next.files, [](const auto& file) { return file.path == kSlotOwnerPath; });
  if (find_restart_lsn(next.files) != kMaxLsn)
    next.files.push_back({std::string(kSlotOwnerPath), slot_owner_.format_text()});
  if (next.files == saved_.files) co_return {};
  next.version = saved_.version + 1;
  if (const Lsn lsn = get_segment_start(find_restart_lsn(next.files));
      lsn == get_first_needed_lsn() && !has_outdated_index_) {
    next.first_needed_index = saved_.first_needed_index;
  } else if (lsn != kMaxLsn) {
    CO_ASSIGN_OR_RETURN(next.first_needed_index, co_await retry(scheduler_, {}, [&] {
                          return wal_server::find_log_index(database_, lsn);
                        }));
  }
  CO_RETURN_IF_ERROR(co_await retry(
      scheduler_, {}, [&] { return database_.save_compute_files(writer_epoch_, next); }));
  saved_ = std::move(next);
  has_outdated_index_ = false;
  co_return {};
}

}  // namespace pagestore::compute
