#include "compute/wal/wal_buffers.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <fstream>

#include "postgres/wal_format.h"

namespace pagestore::compute {

// The file has the call's number and its arguments, or "running"; see proc(5).
Result<WalBuffers> WalBuffers::locate(pid_t process_id, Lsn lsn, uint32_t segment_size) {
  std::ifstream file(fmt::format("/proc/{}/syscall", process_id));
  std::string number;
  uint64_t descriptor = 0;
  uint64_t address = 0;
  uint64_t byte_count = 0;
  uint64_t offset = 0;
  file >> number >> std::hex >> descriptor >> address >> byte_count >> offset;
  if (number == "running")
    return make_error(ErrorCode::kUnavailable, "process_id={} has not blocked", process_id);
  if (!file || number != std::to_string(SYS_pwrite64) || offset != lsn.value % segment_size) {
    return make_error(ErrorCode::kNotFound, "/proc shows no write of lsn={} by process_id={}", lsn,
                      process_id);
  }
  return WalBuffers(process_id, address, lsn,
                    lsn + (segment_size - offset - postgres::kWalPageSize));
}

Bytes WalBuffers::read_pages(Lsn lsn, size_t byte_count) const {
  if (lsn < start_lsn_ || lsn >= end_lsn_) return {};
  Bytes pages(std::min(byte_count, end_lsn_ - lsn));
  const iovec destination{pages.data(), pages.size()};
  // NOLINTNEXTLINE(performance-no-int-to-ptr): an address in another process.
  const iovec source{reinterpret_cast<void*>(address_ + (lsn - start_lsn_)), pages.size()};
  if (std::cmp_not_equal(::process_vm_readv(process_id_, &destination, 1, &source, 1, 0),
                         pages.size()))
    return {};
  return pages;
}

}  // namespace pagestore::compute
