#include "base/trace.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <span>

#include "base/log.h"

namespace pagestore {
namespace {

struct TraceRecord {
  uint64_t event;
  int64_t time_ns;
  std::array<uint64_t, 3> arguments;
};

constexpr size_t kMaxRecordCount = (size_t{96} << 20) / sizeof(TraceRecord);
constexpr size_t kFileBytes = kMaxRecordCount * sizeof(TraceRecord);

std::atomic<uint64_t> mapped_bytes = 0;

// The mapping is shared, so the records outlast a kill. Returns no records after an error.
std::span<TraceRecord> map_trace_file() {
  const std::string path = fmt::format("{}/{}.trace", trace_directory, ::gettid());
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  void* address = MAP_FAILED;
  if (descriptor >= 0 && ::fallocate(descriptor, 0, 0, kFileBytes) == 0) {
    address = ::mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                     descriptor, 0);
  }
  if (address == MAP_FAILED) {
    log_warning("trace_file_unavailable", {{"path", path}, {"errno", errno}});
  }
  if (descriptor >= 0) ::close(descriptor);
  if (address == MAP_FAILED) return {};
  mapped_bytes += kFileBytes;
  return {static_cast<TraceRecord*>(address), kMaxRecordCount};
}

}  // namespace

const char* const trace_directory = std::getenv("PAGESTORE_TRACE_DIRECTORY");

uint64_t get_trace_bytes() { return mapped_bytes; }

void write_trace_event(TraceEvent event, uint64_t first, uint64_t second, uint64_t third) {
  thread_local std::span<TraceRecord> free_records = map_trace_file();
  if (free_records.empty()) return;
  free_records.front() = {static_cast<uint64_t>(event),
                          std::chrono::steady_clock::now().time_since_epoch().count(),
                          {first, second, third}};
  free_records = free_records.subspan(1);
}

}  // namespace pagestore
