#pragma once

#include <limits>
#include <map>
#include <set>

#include "runtime/disk.h"
#include "simulation/event_loop.h"
#include "simulation/simulated_inode.h"

namespace pagestore {

struct DiskFaults {
  // Each operation takes a uniformly distributed time, so concurrent operations are reordered.
  Duration min_latency = 100us;
  Duration max_latency = 100us;
  // The device serves reads and writes in the order of their arrival, before their latency. Each
  // occupies it for its bytes and for one operation.
  double bytes_per_second = std::numeric_limits<double>::infinity();
  double operations_per_second = std::numeric_limits<double>::infinity();
  double cached_read_probability = 0;  // That a buffered read is ready at once.
  double read_failure_probability = 0;
  // That a write, sync or change of a directory fails. A failed write may take effect unsynced.
  double write_failure_probability = 0;
  // Writes that would extend the total size of the files beyond this fail.
  uint64_t capacity_bytes = std::numeric_limits<uint64_t>::max();
};

enum class CrashKind : uint8_t {
  kProcessKill,  // Completed writes stay in the kernel's cache, and peers see connections close.
  kPowerLoss,    // Each unsynced change is kept, dropped or torn, and peers are not notified.
  kPowerLossDroppingAllUnsynced,
};

// A copy of a disk's files.
struct DiskSnapshot {
  std::set<std::string> directories;
  std::map<std::string, SimulatedInode> files;
};

// The in-memory file system of one node. The root and the current directory exist.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(Scheduler& scheduler, EventLoop& loop) : scheduler_(scheduler), loop_(loop) {}

  Future<Result<std::shared_ptr<File>>> open(std::string path, OpenOptions options) override;
  Future<Result<std::vector<std::string>>> list_directory(std::string directory) override;
  Future<Status> create_directories(std::string directory) override;
  Future<Status> sync_directory(std::string directory) override;
  Future<Status> rename(std::string old_path, std::string new_path) override;
  Future<Status> remove(std::string path) override;

  [[nodiscard]] DiskFaults& get_faults() { return faults_; }

  // The following act at once, and are subject to no fault.
  [[nodiscard]] std::vector<std::string> get_file_paths() const;
  [[nodiscard]] uint64_t get_used_bytes() const;
  Result<Buffer> read_file(const std::string& path) const;
  // Replaces the file durably, and creates its directories.
  void write_file(const std::string& path, const Buffer& content);
  void add_directories(const std::string& directory);
  // The file exists and offset is below its size.
  void flip_bit(const std::string& path, uint64_t offset, int bit_index = 0);
  // Both act on an existing file. Its open handles see the new content, or keep the old one.
  void replace_content(const std::string& path, const Buffer& content);
  void unlink_file(const std::string& path);
  // Returns what would remain after a power loss that drops every unsynced change.
  [[nodiscard]] DiskSnapshot take_snapshot() const;
  // Open files keep their former content, so these two belong after a crash of the node.
  void restore_snapshot(const DiskSnapshot& snapshot);
  void wipe() { restore_snapshot({}); }

  // Called by SimulatedNode::crash.
  void handle_crash(CrashKind kind);

 private:
  class OpenFile;
  using InodePtr = std::shared_ptr<SimulatedInode>;
  using FileMap = std::map<std::string, InodePtr>;

  // Atomically removes one name and adds another. Either path may be empty.
  struct NameChange {
    std::string removed_path;
    std::string added_path;
    InodePtr inode;

    void apply_to(FileMap& files) const;
  };

  // Runs action after the disk's latency, unless the operation is chosen to fail.
  template <typename Action>
  auto start_operation(const std::string& path, double failure_probability, Action action,
                       Duration queue_delay = {});
  // Returns the time until the device has transferred byte_count more bytes.
  Duration enqueue_transfer(size_t byte_count);
  Future<Status> start_change(const std::string& path, const InodePtr& inode,
                              std::vector<SimulatedInode::Change> changes);
  Status check_capacity(const std::string& path, const SimulatedInode& inode,
                        const std::vector<SimulatedInode::Change>& changes) const;
  Status check_directory(const std::string& directory) const;
  [[nodiscard]] std::vector<std::string> get_entry_names(const std::string& directory) const;
  void change_name(NameChange change);

  Scheduler& scheduler_;
  EventLoop& loop_;
  DiskFaults faults_;
  TimePoint idle_time_;  // When the device has served its queue.
  std::set<std::string> directories_;
  FileMap files_;
  FileMap durable_files_;
  std::vector<NameChange> unsynced_name_changes_;
  std::map<uint64_t, std::pair<InodePtr, std::vector<SimulatedInode::Change>>> changes_in_flight_;
  uint64_t last_change_id_ = 0;
};

}  // namespace pagestore
