#include "net/space_reclaimer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <thread>

#include "net/device_budget.h"
#include "net/thread_pool.h"

namespace pagestore {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kShrinkStepBytes = kMiB;
// The rate is the backlog divided by this, so it follows the average rate of removals.
constexpr Duration kDrainDuration = 5s;
constexpr Duration kMaxShrinkInterval = 20ms;
// Lets an open() that found the file's name before the removal complete.
constexpr Duration kOpenGracePeriod = 500ms;
constexpr size_t kMaxQueuedFileCount = 512;
constexpr uint64_t kMinAvailableBytes = 2 * kGiB;

// The kernel grants a write lease only on a file that is open nowhere else.
bool is_only_reference(int descriptor) {
  // A broken lease sends this signal, which is ignored by default, instead of SIGIO.
  return ::fcntl(descriptor, F_SETSIG, SIGURG) == 0 &&
         ::fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0 &&
         ::fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
}

bool has_spare_space(int descriptor) {
  struct statvfs attributes{};
  return ::fstatvfs(descriptor, &attributes) == 0 &&
         attributes.f_bavail * attributes.f_frsize >= kMinAvailableBytes;
}

class SpaceReclaimer {
 public:
  struct RemovedFile {
    int descriptor = -1;
    uint64_t length_bytes = 0;
    uint64_t step_count = 0;  // By its allocated bytes; a file of the disk cache is sparse.
    DeviceBudget* budget = nullptr;
    TimePoint removal_time;

    [[nodiscard]] bool needs_pacing() const {
      return budget->is_journal_active(Clock::now()) && has_spare_space(descriptor);
    }
  };

  SpaceReclaimer() {
    start_service_thread("reclaimer", ThreadRole::kBlockingIo, [this] { reclaim_files(); });
  }

  // Returns false if the queue is full.
  bool add_file(const RemovedFile& file) {
    const std::lock_guard lock(mutex_);
    if (files_.size() == kMaxQueuedFileCount) return false;
    files_.push_back(file);
    queued_step_count_ += file.step_count;
    file_added_.notify_one();
    return true;
  }

 private:
  [[noreturn]] void reclaim_files() {
    while (true) {
      std::unique_lock lock(mutex_);
      file_added_.wait(lock, [this] { return !files_.empty(); });
      const RemovedFile file = files_.front();
      files_.pop_front();
      lock.unlock();
      shrink_file(file);
      ::close(file.descriptor);
      queued_step_count_ -= file.step_count;
    }
  }

  void shrink_file(const RemovedFile& file) {
    std::this_thread::sleep_until(file.removal_time + kOpenGracePeriod);
    for (uint64_t step_count = file.step_count;
         step_count > 0 && file.needs_pacing() && is_only_reference(file.descriptor);) {
      const TimePoint start_time = Clock::now();
      std::this_thread::sleep_until(
          file.budget->reserve_step(DeviceBudget::kStepBytes, start_time));
      // An unaligned length would make the file system rewrite the last block.
      const uint64_t length_bytes =
          file.length_bytes / file.step_count * --step_count / (64 * kKiB) * (64 * kKiB);
      if (::ftruncate(file.descriptor, static_cast<off_t>(length_bytes)) != 0) return;
      std::this_thread::sleep_until(
          start_time +
          std::min<Duration>(kMaxShrinkInterval, kDrainDuration / queued_step_count_.load()));
    }
  }

  std::mutex mutex_;
  std::condition_variable file_added_;
  std::deque<RemovedFile> files_;
  std::atomic<uint64_t> queued_step_count_ = 0;  // Includes the file that is being truncated.
};

bool queue_removed_file(int descriptor) {
  struct stat attributes{};
  if (::fstat(descriptor, &attributes) != 0 || attributes.st_nlink != 0) return false;
  const SpaceReclaimer::RemovedFile file{
      .descriptor = descriptor,
      .length_bytes = static_cast<uint64_t>(attributes.st_size),
      .step_count = static_cast<uint64_t>(attributes.st_blocks) * S_BLKSIZE / kShrinkStepBytes,
      .budget = &DeviceBudget::get_for_device(attributes.st_dev),
      .removal_time = Clock::now()};
  if (file.step_count == 0 || !file.needs_pacing()) return false;
  static auto* const reclaimer = new SpaceReclaimer;
  return reclaimer->add_file(file);
}

}  // namespace

void close_and_reclaim(int descriptor) {
  if (!queue_removed_file(descriptor)) ::close(descriptor);
}

}  // namespace pagestore
