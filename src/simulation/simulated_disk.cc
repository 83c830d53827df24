#include "simulation/simulated_disk.h"

#include <algorithm>

#include "base/error_reason.h"

namespace pagestore {

namespace {

// Removes repeated and trailing slashes and a leading "./".
std::string normalize_path(std::string_view path) {
  if (path.starts_with("./")) path.remove_prefix(2);
  std::string normalized;
  for (const char character : path) {
    if (character != '/' || !normalized.ends_with('/')) normalized += character;
  }
  if (normalized.ends_with('/') || normalized == ".") normalized.pop_back();
  return normalized;
}

std::string get_parent_directory(const std::string& path) {
  const size_t slash_index = path.rfind('/');
  return slash_index == std::string::npos ? "" : path.substr(0, slash_index);
}

Failure make_not_found_error(const std::string& path) {
  return make_error(ErrorCode::kNotFound, "no such file or directory: path={}", path);
}

}  // namespace

Duration SimulatedDisk::enqueue_transfer(size_t byte_count) {
  const double seconds = static_cast<double>(byte_count) / faults_.bytes_per_second +
                         1 / faults_.operations_per_second;
  if (seconds == 0) return {};
  const TimePoint now = loop_.get_time();
  idle_time_ = std::max(idle_time_, now) + std::chrono::round<Duration>(seconds * 1s);
  return idle_time_ - now;
}

template <typename Action>
auto SimulatedDisk::start_operation(const std::string& path, double failure_probability,
                                    Action action, Duration queue_delay) {
  const Promise<std::invoke_result_t<Action>> promise(scheduler_);
  RandomSource& random = loop_.get_random_source();
  const Duration latency =
      queue_delay + random.draw_duration(faults_.min_latency, faults_.max_latency);
  if (random.draw_boolean(failure_probability)) {
    scheduler_.start_timer(latency, [promise, path] {
      promise.set_value(make_error(ErrorCode::kIoError, "simulated disk failure: path={}", path));
    });
  } else {
    scheduler_.start_timer(
        latency, [promise, action = std::move(action)]() mutable { promise.set_value(action()); });
  }
  return promise.get_future();
}

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, std::string path, InodePtr inode, bool is_direct)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)), is_direct_(is_direct) {}

  Future<Result<Buffer>> read(uint64_t offset, size_t byte_count) override {
    auto action = [inode = inode_, offset, byte_count]() -> Result<Buffer> {
      return inode->get_content().read(offset, byte_count);
    };
    if (!is_direct_ &&
        disk_.loop_.get_random_source().draw_boolean(disk_.faults_.cached_read_probability)) {
      return make_ready_future(action());
    }
    return disk_.start_operation(path_, disk_.faults_.read_failure_probability, std::move(action),
                                 disk_.enqueue_transfer(byte_count));
  }

  Future<Status> write(uint64_t offset, std::vector<Buffer> buffers) override {
    return start_write(offset, std::move(buffers), false);
  }

  Future<Status> write_durably(uint64_t offset, std::vector<Buffer> buffers) override {
    return start_write(offset, std::move(buffers), true);
  }

  Future<Status> sync() override {
    return disk_.start_operation(path_, disk_.faults_.write_failure_probability,
                                 [inode = inode_, change_count = inode_->get_change_count()] {
                                   inode->sync_through(change_count);
                                   return Status();
                                 });
  }

  Future<Status> resize(uint64_t byte_count) override {
    return disk_.start_change(path_, inode_, {{.offset = byte_count}});
  }

  Future<Result<uint64_t>> get_size() override {
    return disk_.start_operation(
        path_, disk_.faults_.read_failure_probability,
        [inode = inode_]() -> Result<uint64_t> { return inode->get_content().get_size(); });
  }

 private:
  void check_alignment(uint64_t offset, size_t byte_count) const {
    CHECK(!is_direct_ || (offset | byte_count) % kDirectIoAlignment == 0,
          "unaligned direct I/O: path={} offset={} byte_count={}", path_, offset, byte_count);
  }

  Future<Status> start_write(uint64_t offset, std::vector<Buffer> buffers, bool is_durable) {
    std::vector<SimulatedInode::Change> changes;
    uint64_t end_offset = offset;
    for (Buffer& buffer : buffers) {
      const uint64_t buffer_offset = std::exchange(end_offset, end_offset + buffer.size());
      changes.push_back({buffer_offset, std::move(buffer), is_durable});
    }
    check_alignment(offset, end_offset - offset);
    return disk_.start_change(path_, inode_, std::move(changes));
  }

  SimulatedDisk& disk_;
  std::string path_;
  InodePtr inode_;
  bool is_direct_;
};

Future<Status> SimulatedDisk::start_change(const std::string& path, const InodePtr& inode,
                                           std::vector<SimulatedInode::Change> changes) {
  const uint64_t change_id = ++last_change_id_;
  size_t byte_count = 0;
  for (const SimulatedInode::Change& change : changes) {
    if (change.bytes) byte_count += change.bytes->size();
  }
  changes_in_flight_[change_id] = {inode, std::move(changes)};
  const auto apply_changes = [this, path, change_id]() -> Status {
    auto [inode, changes] = std::move(changes_in_flight_.extract(change_id).mapped());
    RETURN_IF_ERROR(check_capacity(path, *inode, changes));
    RandomSource& random = loop_.get_random_source();
    const bool has_failed = random.draw_boolean(faults_.write_failure_probability);
    for (SimulatedInode::Change& change : changes) {
      if (has_failed && random.draw_boolean(0.5)) break;
      change.is_durable &= !has_failed;
      loop_.add_to_trace(change.offset);
      inode->apply_change(std::move(change));
    }
    if (has_failed) return make_error(ErrorCode::kIoError, "simulated disk failure: path={}", path);
    return {};
  };
  return start_operation(path, 0, apply_changes, enqueue_transfer(byte_count));
}

Status SimulatedDisk::check_capacity(const std::string& path, const SimulatedInode& inode,
                                     const std::vector<SimulatedInode::Change>& changes) const {
  if (changes.empty() || faults_.capacity_bytes == DiskFaults().capacity_bytes) return {};
  const SimulatedInode::Change& last = changes.back();
  const uint64_t end_offset = last.offset + (last.bytes ? last.bytes->size() : 0);
  const uint64_t size = inode.get_content().get_size();
  if (end_offset <= size || get_used_bytes() + end_offset - size <= faults_.capacity_bytes) {
    return {};
  }
  return make_error(ErrorCode::kIoError, ErrorReason::kNoSpace, "No space left on device: path={}",
                    path);
}

Status SimulatedDisk::check_directory(const std::string& directory) const {
  if (directory.empty() || directories_.contains(directory)) return {};
  return make_not_found_error(directory);
}

Future<Result<std::shared_ptr<File>>> SimulatedDisk::open(std::string path, OpenOptions options) {
  const double failure_probability =
      options.creates_file ? faults_.write_failure_probability : faults_.read_failure_probability;
  return start_operation(
      path, failure_probability,
      [this, path = normalize_path(path), options]() -> Result<std::shared_ptr<File>> {
        if (!files_.contains(path)) {
          if (!options.creates_file) return make_not_found_error(path);
          RETURN_IF_ERROR(check_directory(get_parent_directory(path)));
          change_name({.added_path = path, .inode = std::make_shared<SimulatedInode>()});
        }
        return std::make_shared<OpenFile>(*this, path, files_.at(path), options.is_direct);
      });
}

std::vector<std::string> SimulatedDisk::get_entry_names(const std::string& directory) const {
  std::vector<std::string> names;
  const auto add_if_child = [&](const std::string& path) {
    if (path.starts_with(directory) && get_parent_directory(path) == directory) {
      names.push_back(path.substr(path.rfind('/') + 1));
    }
  };
  for (const auto& [path, inode] : files_) add_if_child(path);
  for (const std::string& path : directories_) add_if_child(path);
  std::sort(names.begin(), names.end());
  return names;
}

Future<Result<std::vector<std::string>>> SimulatedDisk::list_directory(std::string directory) {
  return start_operation(
      directory, faults_.read_failure_probability,
      [this, directory = normalize_path(directory)]() -> Result<std::vector<std::string>> {
        RETURN_IF_ERROR(check_directory(directory));
        return get_entry_names(directory);
      });
}

Future<Status> SimulatedDisk::create_directories(std::string directory) {
  return start_operation(directory, faults_.write_failure_probability, [this, directory] {
    add_directories(directory);
    return Status();
  });
}

Future<Status> SimulatedDisk::sync_directory(std::string directory) {
  return start_operation(directory, faults_.write_failure_probability,
                         [this, directory = normalize_path(directory)]() -> Status {
                           RETURN_IF_ERROR(check_directory(directory));
                           const auto is_inside = [&](const std::string& path) {
                             return !path.empty() && get_parent_directory(path) == directory;
                           };
                           std::vector<NameChange> remaining_changes;
                           for (NameChange& change : unsynced_name_changes_) {
                             NameChange synced_part{.inode = change.inode};
                             if (is_inside(change.removed_path))
                               synced_part.removed_path.swap(change.removed_path);
                             if (is_inside(change.added_path))
                               synced_part.added_path.swap(change.added_path);
                             synced_part.apply_to(durable_files_);
                             if (!change.removed_path.empty() || !change.added_path.empty()) {
                               remaining_changes.push_back(std::move(change));
                             }
                           }
                           unsynced_name_changes_ = std::move(remaining_changes);
                           return {};
                         });
}

Future<Status> SimulatedDisk::rename(std::string old_path, std::string new_path) {
  return start_operation(
      old_path, faults_.write_failure_probability,
      [this, old_path = normalize_path(old_path), new_path = normalize_path(new_path)]() -> Status {
        if (!files_.contains(old_path)) return make_not_found_error(old_path);
        RETURN_IF_ERROR(check_directory(get_parent_directory(new_path)));
        change_name({old_path, new_path, files_.at(old_path)});
        return {};
      });
}

Future<Status> SimulatedDisk::remove(std::string path) {
  return start_operation(
      path, faults_.write_failure_probability, [this, path = normalize_path(path)]() -> Status {
        if (files_.contains(path)) change_name({.removed_path = path});
        if (directories_.contains(path) && !get_entry_names(path).empty()) {
          return make_error(ErrorCode::kIoError, "Directory not empty: path={}", path);
        }
        directories_.erase(path);
        return {};
      });
}

void SimulatedDisk::NameChange::apply_to(FileMap& files) const {
  if (!removed_path.empty()) files.erase(removed_path);
  if (!added_path.empty()) files[added_path] = inode;
}

void SimulatedDisk::change_name(NameChange change) {
  change.apply_to(files_);
  unsynced_name_changes_.push_back(std::move(change));
}

std::vector<std::string> SimulatedDisk::get_file_paths() const {
  std::vector<std::string> paths;
  paths.reserve(files_.size());
  for (const auto& [path, inode] : files_) paths.push_back(path);
  return paths;
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [path, inode] : files_) byte_count += inode->get_content().get_size();
  return byte_count;
}

Result<Buffer> SimulatedDisk::read_file(const std::string& path) const {
  const auto file = files_.find(normalize_path(path));
  if (file == files_.end()) return make_not_found_error(path);
  return file->second->get_content().read(0, std::numeric_limits<size_t>::max());
}

void SimulatedDisk::write_file(const std::string& path, const Buffer& content) {
  const std::string normalized_path = normalize_path(path);
  add_directories(get_parent_directory(normalized_path));
  const auto inode = std::make_shared<SimulatedInode>();
  inode->apply_change({.bytes = content, .is_durable = true});
  files_[normalized_path] = durable_files_[normalized_path] = inode;
  for (NameChange& change : unsynced_name_changes_) {
    if (change.removed_path == normalized_path) change.removed_path.clear();
    if (change.added_path == normalized_path) change.added_path.clear();
  }
}

void SimulatedDisk::add_directories(const std::string& directory) {
  for (std::string path = normalize_path(directory); !path.empty();
       path = get_parent_directory(path)) {
    directories_.insert(path);
  }
}

void SimulatedDisk::flip_bit(const std::string& path, uint64_t offset, int bit_index) {
  const auto file = files_.find(normalize_path(path));
  CHECK(file != files_.end() && offset < file->second->get_content().get_size(),
        "path={} offset={}", path, offset);
  file->second->flip_bit(offset, bit_index);
}

void SimulatedDisk::replace_content(const std::string& path, const Buffer& content) {
  SimulatedInode& inode = *files_.at(normalize_path(path));
  inode.apply_change({.offset = content.size()});
  if (!content.empty()) inode.apply_change({.bytes = content});
  inode.sync_through(inode.get_change_count());
}

void SimulatedDisk::unlink_file(const std::string& path) {
  change_name({.removed_path = normalize_path(path)});
}

DiskSnapshot SimulatedDisk::take_snapshot() const {
  DiskSnapshot snapshot{.directories = directories_};
  for (const auto& [path, inode] : durable_files_) {
    snapshot.files.emplace(path, *inode).first->second.lose_unsynced_changes(nullptr);
  }
  return snapshot;
}

void SimulatedDisk::restore_snapshot(const DiskSnapshot& snapshot) {
  directories_ = snapshot.directories;
  files_.clear();
  for (const auto& [path, inode] : snapshot.files) {
    files_[path] = std::make_shared<SimulatedInode>(inode);
  }
  durable_files_ = files_;
  unsynced_name_changes_.clear();
}

void SimulatedDisk::handle_crash(CrashKind kind) {
  RandomSource& random = loop_.get_random_source();
  for (auto& [change_id, operation] : std::exchange(changes_in_flight_, {})) {
    if (random.draw_boolean(0.3)) continue;
    for (SimulatedInode::Change& change : operation.second) {
      change.is_durable = false;
      operation.first->apply_change(std::move(change));
    }
  }
  if (kind == CrashKind::kProcessKill) return;
  const bool keeps_some_changes = kind == CrashKind::kPowerLoss;
  for (const NameChange& change : std::exchange(unsynced_name_changes_, {})) {
    if (keeps_some_changes && random.draw_boolean(0.5)) change.apply_to(durable_files_);
  }
  // Each name gets its own inode, because two surviving names may refer to the same one.
  for (auto& [path, inode] : durable_files_) {
    inode = std::make_shared<SimulatedInode>(*inode);
    inode->lose_unsynced_changes(keeps_some_changes ? &random : nullptr);
    add_directories(get_parent_directory(path));
  }
  files_ = durable_files_;
}

}  // namespace pagestore
