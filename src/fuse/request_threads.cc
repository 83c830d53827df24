#include "fuse/request_threads.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "base/log.h"
#include "base/result.h"

namespace pagestore::fuse {

RequestThreads::RequestThreads(int descriptor, size_t max_thread_count, Handler on_readable)
    : descriptor_(descriptor),
      max_thread_count_(max_thread_count),
      on_readable_(std::move(on_readable)),
      epoll_descriptor_(::epoll_create1(EPOLL_CLOEXEC)),
      stop_descriptor_(::eventfd(0, EFD_CLOEXEC)) {
  epoll_event event{.events = EPOLLIN};
  CHECK(::epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, stop_descriptor_, &event) == 0, "errno={}",
        errno);
  arm_descriptor(EPOLL_CTL_ADD);
  const std::lock_guard lock(mutex_);
  threads_.emplace_back(&RequestThreads::run_handlers, this);
}

RequestThreads::~RequestThreads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  CHECK(::eventfd_write(stop_descriptor_, 1) == 0, "errno={}", errno);
  threads_.clear();
  ::close(stop_descriptor_);
  ::close(epoll_descriptor_);
}

void RequestThreads::arm_descriptor(int operation) const {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT};
  CHECK(::epoll_ctl(epoll_descriptor_, operation, descriptor_, &event) == 0, "errno={}", errno);
}

void RequestThreads::start_thread() {
  const std::lock_guard lock(mutex_);
  if (is_stopping_ || threads_.size() == max_thread_count_) return;
  try {
    threads_.emplace_back(&RequestThreads::run_handlers, this);
  } catch (const std::system_error& error) {
    log_warning("fuse_thread_not_started",
                {{"error", error.code().message()}, {"effect", "requests wait for a running one"}});
  }
}

void RequestThreads::run_handlers() {
  const std::function<void()> resume_polling = [this] { arm_descriptor(EPOLL_CTL_MOD); };
  while (true) {
    ++idle_thread_count_;
    epoll_event event{};
    const ssize_t event_count = TEMP_FAILURE_RETRY(::epoll_wait(epoll_descriptor_, &event, 1, -1));
    CHECK(event_count == 1, "errno={}", errno);
    if (is_stopping_) return;
    if (--idle_thread_count_ == 0) start_thread();
    on_readable_(resume_polling);
  }
}

}  // namespace pagestore::fuse
