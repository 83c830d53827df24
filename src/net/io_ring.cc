#include "net/io_ring.h"

#include <liburing.h>

#include <system_error>

namespace pagestore {

namespace {

// The completion queue is twice as large, so it cannot overflow.
constexpr unsigned kMaxInFlightCount = 256;
// The device sees no operation of a submission before the kernel has prepared all of them.
constexpr unsigned kMaxSubmissionCount = 16;

void prepare_entry(io_uring_sqe* entry, const IoRing::Operation& operation) {
  using Kind = IoRing::Operation::Kind;
  if (operation.kind == Kind::kSync) {
    io_uring_prep_fsync(entry, operation.descriptor, IORING_FSYNC_DATASYNC);
  } else if (operation.kind == Kind::kRead) {
    const iovec& segment = operation.segments.front();
    io_uring_prep_read(entry, operation.descriptor, segment.iov_base, segment.iov_len,
                       operation.offset);
  } else {
    io_uring_prep_writev2(entry, operation.descriptor, operation.segments.data(),
                          operation.segments.size(), operation.offset,
                          operation.kind == Kind::kWriteDurably ? RWF_DSYNC : 0);
  }
}

}  // namespace

Result<std::unique_ptr<IoRing>> IoRing::create() {
  auto ring = std::make_unique<io_uring>();
  // Without the flag, which Linux 5.19 introduced, each completion interrupts the loop's CPU.
  int result = io_uring_queue_init(kMaxInFlightCount, ring.get(), IORING_SETUP_COOP_TASKRUN);
  if (result == -EINVAL) result = io_uring_queue_init(kMaxInFlightCount, ring.get(), 0);
  if (result < 0) {
    return make_error(ErrorCode::kIoError, "io_uring_setup failed: {}",
                      std::generic_category().message(-result));
  }
  return std::unique_ptr<IoRing>(new IoRing(std::move(ring)));
}

IoRing::IoRing(std::unique_ptr<io_uring> ring) : ring_(std::move(ring)) {}

IoRing::~IoRing() {
  while (in_flight_count_ > 0) {
    io_uring_submit_and_wait(ring_.get(), 1);
    io_uring_cqe* completion = nullptr;
    if (io_uring_peek_cqe(ring_.get(), &completion) != 0) continue;
    delete static_cast<Operation*>(io_uring_cqe_get_data(completion));
    io_uring_cqe_seen(ring_.get(), completion);
    --in_flight_count_;
  }
  io_uring_queue_exit(ring_.get());
}

int IoRing::get_descriptor() const { return ring_->ring_fd; }

void IoRing::set_worker_cpus(const cpu_set_t& cpus) {
  io_uring_register_iowq_aff(ring_.get(), sizeof(cpus), &cpus);
}

void IoRing::enqueue(Operation operation) {
  queued_operations_.push_back(std::make_unique<Operation>(std::move(operation)));
}

void IoRing::prepare_queued_operations() {
  for (; !queued_operations_.empty() && in_flight_count_ < kMaxInFlightCount; ++in_flight_count_) {
    io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
    prepare_entry(entry, *queued_operations_.front());
    io_uring_sqe_set_data(entry, queued_operations_.front().release());
    queued_operations_.pop_front();
    if (io_uring_sq_ready(ring_.get()) >= kMaxSubmissionCount) io_uring_submit(ring_.get());
  }
}

void IoRing::submit_queued_operations() {
  prepare_queued_operations();
  if (io_uring_sq_ready(ring_.get()) > 0) io_uring_submit(ring_.get());
}

bool IoRing::process_operations() {
  while (in_flight_count_ > 0 || !queued_operations_.empty()) {
    submit_queued_operations();
    if (io_uring_cq_ready(ring_.get()) == 0) break;
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
      const std::unique_ptr<Operation> operation(
          static_cast<Operation*>(io_uring_cqe_get_data(completion)));
      const int result = completion->res;
      io_uring_cqe_seen(ring_.get(), completion);
      --in_flight_count_;
      operation->on_complete(result);
    }
  }
  return io_uring_sq_ready(ring_.get()) == 0;
}

}  // namespace pagestore
