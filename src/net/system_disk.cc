#include "net/system_disk.h"

#include <climits>

#include "base/trace.h"
#include "net/file_handle.h"

namespace pagestore {

namespace {

// The event loop copies at most this much for one operation, which takes about 20 microseconds.
constexpr size_t kMaxInlineBytes = 256 * kKiB;

using OperationKind = IoRing::Operation::Kind;

void trace_write(OperationKind kind, TimePoint start_time, size_t byte_count) {
  if (kind != OperationKind::kWriteDurably) return;
  trace_event(TraceEvent::kDurableWrite, start_time.time_since_epoch().count(), byte_count);
}

// Returns nothing if the read would block.
std::optional<size_t> read_cached_bytes(const FileHandle& file, uint64_t offset,
                                        MutableByteSpan output) {
  if (file.is_direct()) return std::nullopt;
  const int flags = file.is_in_memory() ? 0 : RWF_NOWAIT;  // tmpfs refuses the flag.
  size_t read_bytes = 0;
  while (read_bytes < output.size()) {
    const iovec segment{&output[read_bytes], output.size() - read_bytes};
    const ssize_t result =
        ::preadv2(file.get_descriptor(), &segment, 1, offset + read_bytes, flags);
    if (result < 0) return std::nullopt;
    if (result == 0) {
      // Linux 5.9 and 5.10 also return 0 before the end of the file; see readv(2).
      if (offset + read_bytes < file.get_size().value_or(UINT64_MAX)) return std::nullopt;
      break;
    }
    read_bytes += result;
  }
  return read_bytes;
}

Result<RangeContents> read_ranges(const FileHandle& file, const std::vector<FileRange>& ranges) {
  RangeContents contents;
  for (const auto& [offset, byte_count] : ranges) {
    if (!file.is_direct()) {
      const IoBuffer buffer(byte_count, false);
      if (const std::optional<size_t> read_bytes = read_cached_bytes(file, offset, buffer.bytes)) {
        contents.buffers.push_back(buffer.get_prefix(*read_bytes));
        continue;
      }
    }
    ++contents.device_read_count;
    ASSIGN_OR_RETURN(contents.buffers.emplace_back(), file.read(offset, byte_count));
  }
  return contents;
}

class SystemFile final : public File {
 public:
  SystemFile(JobRunner& runner, IoRing* ring, std::shared_ptr<FileHandle> file)
      : runner_(runner), ring_(ring), file_(std::move(file)) {}

  Future<Result<Buffer>> read(uint64_t offset, size_t byte_count) override {
    auto read_blocking = [file = file_, offset, byte_count] {
      return file->read(offset, byte_count);
    };
    if (byte_count > kMaxInlineBytes) return runner_.run_blocking(std::move(read_blocking));
    const FileRange range = file_->align_read({offset, byte_count});
    IoBuffer buffer(range.byte_count, file_->is_direct());
    if (const std::optional<size_t> read_bytes = read_cached_bytes(*file_, offset, buffer.bytes)) {
      return make_ready_future<Result<Buffer>>(buffer.get_prefix(*read_bytes));
    }
    if (ring_ == nullptr) return runner_.run_blocking(std::move(read_blocking));

    const Promise<Result<Buffer>> promise(runner_.get_scheduler());
    auto on_complete = [&runner = runner_, promise, buffer, read_blocking,
                        start = offset - range.offset, byte_count](int result) {
      if (std::cmp_equal(result, buffer.bytes.size())) {
        return promise.set_value(Buffer(buffer.storage, buffer.bytes.subspan(start, byte_count)));
      }
      runner.run_blocking(promise, read_blocking);  // Tells the end of the file from an error.
    };
    ring_->enqueue({OperationKind::kRead,
                    file_->get_descriptor(),
                    range.offset,
                    {{buffer.bytes.data(), range.byte_count}},
                    std::move(on_complete)});
    return promise.get_future();
  }

  Task<Result<RangeContents>> read_in_background(std::vector<FileRange> ranges) override {
    co_return co_await runner_.run_blocking(
        [file = file_, ranges = std::move(ranges)] { return read_ranges(*file, ranges); });
  }

  Future<Status> write(uint64_t offset, std::vector<Buffer> buffers) override {
    if (!file_->paces_writes())
      return start_write(OperationKind::kWrite, offset, std::move(buffers));
    return runner_.run_blocking([file = file_, offset, buffers = std::move(buffers)]() mutable {
      return file->write_paced(offset, std::move(buffers));
    });
  }

  Future<Status> write_durably(uint64_t offset, std::vector<Buffer> buffers) override {
    file_->get_budget().record_journal_write(std::chrono::steady_clock::now());
    return start_write(OperationKind::kWriteDurably, offset, std::move(buffers));
  }

  Future<Status> sync() override {
    if (ring_ == nullptr) return runner_.run_blocking([file = file_] { return file->sync(); });
    const Promise<Status> promise(runner_.get_scheduler());
    ring_->enqueue(
        {OperationKind::kSync, file_->get_descriptor(), 0, {}, [promise, file = file_](int result) {
           if (result == 0) return promise.set_value({});
           promise.set_value(make_io_error("fdatasync", file->get_path(), -result));
         }});
    return promise.get_future();
  }

  Future<Status> resize(uint64_t byte_count) override {
    return runner_.run_blocking([file = file_, byte_count] { return file->resize(byte_count); });
  }

  Future<Status> allocate(uint64_t byte_count) override {
    return runner_.run_blocking([file = file_, byte_count] { return file->allocate(byte_count); });
  }

  // The inode of an open file is in memory, so fstat does not block.
  Future<Result<uint64_t>> get_size() override { return make_ready_future(file_->get_size()); }

  Future<Result<uint64_t>> find_first_hole() override {
    return runner_.run_blocking([file = file_] { return file->find_first_hole(); });
  }

 private:
  static auto make_blocking_write(std::shared_ptr<FileHandle> file, OperationKind kind,
                                  uint64_t offset, std::vector<Buffer> buffers) {
    return
        [file = std::move(file), kind, offset, buffers = std::move(buffers)]() mutable -> Status {
          RETURN_IF_ERROR(file->write(offset, std::move(buffers)));
          return kind == OperationKind::kWriteDurably ? file->sync() : Status();
        };
  }

  Future<Status> start_write(OperationKind kind, uint64_t offset, std::vector<Buffer> buffers) {
    const size_t byte_count = get_total_size(buffers);
    if (ring_ == nullptr || byte_count > kMaxInlineBytes || buffers.size() > IOV_MAX) {
      return runner_.run_blocking(make_blocking_write(file_, kind, offset, std::move(buffers)));
    }
    if (file_->is_direct())
      buffers = {IoBuffer::concatenate_aligned(buffers).get_prefix(byte_count)};
    IoRing::Operation operation{kind, file_->get_descriptor(), offset};
    for (const Buffer& buffer : buffers) {
      operation.segments.push_back({const_cast<uint8_t*>(buffer.data()), buffer.size()});
    }
    const Promise<Status> promise(runner_.get_scheduler());
    operation.on_complete = [&runner = runner_, file = file_, promise, kind, offset, byte_count,
                             buffers = std::move(buffers),
                             start_time = runner_.get_scheduler().get_time()](int result) mutable {
      trace_write(kind, start_time, byte_count);
      if (result < 0) return promise.set_value(make_io_error("write", file->get_path(), -result));
      if (std::cmp_equal(result, byte_count)) return promise.set_value({});
      runner.run_blocking(promise, make_blocking_write(file, kind, offset, std::move(buffers)));
    };
    ring_->enqueue(std::move(operation));
    return promise.get_future();
  }

  JobRunner& runner_;
  IoRing* ring_;
  std::shared_ptr<FileHandle> file_;
};

class SystemDisk final : public Disk {
 public:
  SystemDisk(JobRunner& runner, IoRing* ring) : runner_(runner), ring_(ring) {}

  Future<Result<std::shared_ptr<File>>> open(std::string path, OpenOptions options) override {
    return runner_.run_blocking(
        [&runner = runner_, ring = ring_, path, options]() -> Result<std::shared_ptr<File>> {
          ASSIGN_OR_RETURN(auto file, FileHandle::open(path, options));
          return std::make_shared<SystemFile>(runner, ring, std::move(file));
        });
  }

  void submit_queued() override {
    if (ring_ != nullptr) ring_->submit_queued_operations();
  }

  Future<Result<std::vector<std::string>>> list_directory(std::string directory) override {
    return runner_.run_blocking([directory] { return list_directory_blocking(directory); });
  }

  Future<Status> create_directories(std::string directory) override {
    return runner_.run_blocking([directory] { return create_directories_blocking(directory); });
  }

  Future<Status> sync_directory(std::string directory) override {
    return runner_.run_blocking([directory] { return sync_directory_blocking(directory); });
  }

  Future<Status> rename(std::string old_path, std::string new_path) override {
    return runner_.run_blocking(
        [old_path, new_path] { return rename_blocking(old_path, new_path); });
  }

  Future<Status> remove(std::string path) override {
    return runner_.run_blocking([path] { return remove_blocking(path); });
  }

 private:
  JobRunner& runner_;
  IoRing* ring_;
};

}  // namespace

std::unique_ptr<Disk> create_system_disk(JobRunner& runner, IoRing* ring) {
  return std::make_unique<SystemDisk>(runner, ring);
}

}  // namespace pagestore
