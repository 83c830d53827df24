// Asynchronous files. A crash may lose any part of a write, in units of 512 bytes, until a later
// sync completes, and any change of a directory until sync_directory completes. Concurrent
// operations are unordered. Failures are kNotFound or kIoError, with the path.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace pagestore {

struct FileRange {
  uint64_t offset = 0;
  size_t byte_count = 0;
};

struct RangeContents {
  std::vector<Buffer> buffers;   // One for each range.
  size_t device_read_count = 0;  // The ranges that were not in the kernel's cache.
};

// Stays open until the last reference is gone and its operations have completed.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than byte_count bytes only at the end of the file. Holes read as zeros. The
  // future is ready at once if the bytes are in the kernel's cache.
  virtual Future<Result<Buffer>> read(uint64_t offset, size_t byte_count) = 0;
  // Reads one range after the other, at a cost to the event loop that does not depend on them.
  virtual Task<Result<RangeContents>> read_in_background(std::vector<FileRange> ranges);
  // Writes the concatenation of buffers.
  virtual Future<Status> write(uint64_t offset, std::vector<Buffer> buffers) = 0;
  // Like write, but completes when these bytes are durable.
  virtual Future<Status> write_durably(uint64_t offset, std::vector<Buffer> buffers) = 0;
  // Makes every completed write durable.
  virtual Future<Status> sync() = 0;
  virtual Future<Status> resize(uint64_t byte_count) = 0;
  // Extends an empty file to byte_count zeros, and reserves their space without writing them.
  virtual Future<Status> allocate(uint64_t byte_count) { return resize(byte_count); }
  virtual Future<Result<uint64_t>> get_size() = 0;
  // Returns the size if the file has no hole, or if its file system reports none.
  virtual Future<Result<uint64_t>> find_first_hole() { return get_size(); }
};

// Offsets and total lengths of direct I/O are multiples of this. Addresses need no alignment.
constexpr size_t kDirectIoAlignment = 4096;

struct OpenOptions {
  bool creates_file = false;  // An existing file keeps its content.
  bool is_direct = false;     // Bypasses the kernel's cache.
  // A write stays in the kernel's cache, but completes only when the device has received it. It
  // leaves no dirty pages, whose writeback comes in bursts, and is still not durable.
  bool writes_through = false;
  // File::write shares the device's budget for background I/O while any process makes durable
  // writes to that device. Implied by writes_through.
  bool paces_writes = false;
};

class Disk {
 public:
  virtual ~Disk() = default;

  virtual Future<Result<std::shared_ptr<File>>> open(std::string path, OpenOptions options) = 0;
  // Returns the sorted names of the entries of directory.
  virtual Future<Result<std::vector<std::string>>> list_directory(std::string directory) = 0;
  // Creates directory and its missing parents, durably.
  virtual Future<Status> create_directories(std::string directory) = 0;
  virtual Future<Status> sync_directory(std::string directory) = 0;
  // Replaces new_path atomically.
  virtual Future<Status> rename(std::string old_path, std::string new_path) = 0;
  // Succeeds if path does not exist. The file's space may become free some seconds later.
  virtual Future<Status> remove(std::string path) = 0;
  // Starts the queued operations now, not before the loop polls. For use before a long computation.
  virtual void submit_queued() {}
};

}  // namespace pagestore
