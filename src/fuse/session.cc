#include "fuse/session.h"

#include <fcntl.h>

#include "fuse/dispatcher.h"
#include "fuse/kernel_cache.h"
#include "fuse/mount_point.h"
#include "fuse/request_threads.h"

namespace pagestore::fuse {

Session::Session(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {}

Result<std::unique_ptr<Session>> Session::start(SystemRuntime& runtime, FileSystem& file_system,
                                                const std::filesystem::path& mount_point,
                                                MountOptions options) {
  ASSIGN_OR_RETURN(auto session, create_mount(file_system, mount_point, options));
  session->runtime_ = &runtime;
  session->dispatcher_->tasks.emplace();
  session->kernel_cache_ = std::make_unique<KernelCache>(
      runtime, mount_point, session->device_id_, session->dispatcher_->invalidator_thread_id);
  session->watch_ =
      runtime.watch_descriptor(fuse_session_fd(session->session_), [self = session.get()] {
        if (!self->serve_request([] {})) self->watch_ = nullptr;
      });
  return session;
}

Result<std::unique_ptr<Session>> Session::start_blocking(const FileOwner& owner,
                                                         FileSystem& file_system,
                                                         const std::filesystem::path& mount_point,
                                                         MountOptions options) {
  ASSIGN_OR_RETURN(auto session, create_mount(file_system, mount_point, options));
  const FileOwnerScope scope(owner);
  session->threads_ = std::make_unique<RequestThreads>(
      fuse_session_fd(session->session_), kMaxConcurrentRequestCount,
      std::bind_front(&Session::serve_request, session.get()));
  return session;
}

Result<std::unique_ptr<Session>> Session::create_mount(FileSystem& file_system,
                                                       const std::filesystem::path& mount_point,
                                                       MountOptions options) {
  std::unique_ptr<Session> session(new Session(mount_point));
  session->dispatcher_ = std::make_unique<Dispatcher>(file_system, options);
  std::vector<const char*> arguments{
      "pagestore", "-ofsname=pagestore,subtype=pagestore,default_permissions,noatime"};
  if (options.allows_other_users) arguments.push_back("-oallow_other");
  fuse_args parsed{static_cast<int>(arguments.size()), const_cast<char**>(arguments.data()), 0};
  session->session_ = fuse_session_new(&parsed, &get_request_handlers(), sizeof(fuse_lowlevel_ops),
                                       session->dispatcher_.get());
  fuse_opt_free_args(&parsed);
  if (session->session_ == nullptr ||
      fuse_session_mount(session->session_, mount_point.c_str()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot mount {}; libfuse has printed the cause",
                      mount_point.string());
  }
  CHECK(::fcntl(fuse_session_fd(session->session_), F_SETFL, O_NONBLOCK) == 0);
  session->device_id_ = find_device_id(AT_FDCWD, mount_point.c_str());
  return session;
}

Session::~Session() {
  watch_ = nullptr;
  threads_ = nullptr;
  if (dispatcher_->tasks) dispatcher_->tasks->cancel_all();
  {
    std::unique_lock lock(dispatcher_->reply_mutex);
    dispatcher_->replies_sent.wait(lock, [&] { return dispatcher_->offloaded_reply_count == 0; });
  }
  if (session_ == nullptr) return;
  // libfuse unmounts by path. Either call closes the device, which ends the system calls of
  // kernel_cache_.
  if (!is_detached()) fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

bool Session::is_detached() const {
  const std::optional<dev_t> device_id = find_device_id(AT_FDCWD, mount_point_.c_str());
  return device_id && device_id_ && device_id != device_id_;
}

// One request for each poll, so that its messages are sent before the next one is handled.
bool Session::serve_request(const std::function<void()>& resume_polling) {
  // libfuse allocates it for the largest request, which is the same in every session.
  thread_local std::unique_ptr<void, decltype(&std::free)> memory(nullptr, std::free);
  fuse_buf buffer{.mem = memory.release()};
  const int result = fuse_session_receive_buf(session_, &buffer);
  memory.reset(buffer.mem);
  if (result <= 0 && result != -EAGAIN && result != -EINTR) return is_serving_ = false;
  resume_polling();
  if (result > 0) fuse_session_process_buf(session_, &buffer);
  return true;
}

void Session::invalidate_attributes(NodeId node_id) {
  // With a negative offset, the call takes no lock that a request holds.
  fuse_lowlevel_notify_inval_inode(session_, node_id, -1, 0);
}

Future<std::vector<bool>> Session::invalidate_content(std::vector<FileRange> ranges) {
  CHECK(runtime_ != nullptr);
  return kernel_cache_->invalidate_ranges(std::move(ranges));
}

Future<bool> Session::write_back_file(std::string path) {
  CHECK(runtime_ != nullptr);
  return kernel_cache_->write_back_file(std::move(path));
}

}  // namespace pagestore::fuse
