#include "sdk/client_thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <set>

#include "base/fork_guard.h"
#include "net/cluster_binding.h"

namespace pagestore {
namespace {

constexpr Duration kInterruptPollInterval = 50ms;

// Stops the threads before exit() destroys the static objects that they use, such as OpenSSL's.
struct ThreadRegistry {
  static ThreadRegistry& get_instance() {
    const ForkGuard guard;
    static ThreadRegistry* const instance = [] {
      // The threads belong to the parent, and one of them may hold the mutex.
      register_child_handler([] { new (&get_instance()) ThreadRegistry; });
      std::atexit([] {
        const std::lock_guard lock(get_instance().mutex);
        for (ClientThread* thread : get_instance().threads) thread->stop();
      });
      return new ThreadRegistry;
    }();
    return *instance;
  }

  std::mutex mutex;
  std::set<ClientThread*> threads;
};

}  // namespace

// Wakes the caller when it is destroyed, whether or not its task has run.
struct ClientThread::Call {
  explicit Call(const TaskFactory& factory) : make_task(factory) {}
  ~Call() { promise.set_value(std::move(status)); }

  const TaskFactory& make_task;
  std::optional<Status> status;
  std::promise<std::optional<Status>> promise;
};

Result<std::shared_ptr<ClientThread>> ClientThread::start(Options options) {
  ThreadRegistry& registry = ThreadRegistry::get_instance();
  std::shared_ptr<ClientThread> instance(new ClientThread, [&registry](ClientThread* thread) {
    if (thread->is_inherited()) return;  // Its epoll instance is shared with the parent.
    thread->stop();
    const std::lock_guard lock(registry.mutex);
    registry.threads.erase(thread);
    delete thread;
  });
  std::promise<Status> start_promise;
  std::future<Status> start_future = start_promise.get_future();
  {
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    ::pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
    const absl::Cleanup restore_signals = [&] {
      ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
    };
    instance->thread_ = std::thread(&ClientThread::run_loop, instance.get(), std::move(options),
                                    std::move(start_promise));
  }
  RETURN_IF_ERROR(start_future.get());
  const std::lock_guard lock(registry.mutex);
  registry.threads.insert(instance.get());
  return instance;
}

void ClientThread::run_loop(const Options& options, std::promise<Status> start_promise) {
  ::pthread_setname_np(::pthread_self(), "pagestore");
  const absl::Cleanup release_state = release_openssl_thread_state;
  auto runtime = SystemRuntime::create(options.credentials);
  if (!runtime) return start_promise.set_value(Failure(runtime.error()));
  runtime_ = std::move(*runtime);
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime_);
  bind_to_cluster(*endpoint, options.cluster_uuid);
  Client client(*runtime_, *endpoint, options.client_options);
  Session session{*runtime_, *endpoint, client, options.client_options.retry_timeout};
  session_ = &session;
  start_promise.set_value({});
  session.runtime.run();
  tasks_by_call_id_.clear();
  session_ = nullptr;
}

void ClientThread::stop() {
  if (is_inherited()) return;
  const std::lock_guard lock(mutex_);
  if (runtime_) runtime_->stop();
  if (thread_.joinable()) thread_.join();
  runtime_.reset();
}

void ClientThread::post_callback(Callback callback) {
  const std::lock_guard lock(mutex_);
  if (runtime_) runtime_->post_from_any_thread(std::move(callback));
}

Task<> ClientThread::run_call(uint64_t call_id, std::unique_ptr<Call> call) {
  call->status = co_await call->make_task(*session_);
  call.reset();
  session_->runtime.post([this, call_id] { tasks_by_call_id_.erase(call_id); });
}

Status ClientThread::run_task(const TaskFactory& make_task,
                              const std::function<bool()>& is_interrupted) {
  if (is_inherited()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the client belongs to process_id={}; create another after fork",
                      process_id_);
  }
  const uint64_t call_id = ++last_call_id_;
  auto call = std::make_unique<Call>(make_task);
  std::future<std::optional<Status>> future = call->promise.get_future();
  post_callback([this, call_id, call = std::move(call)]() mutable {
    tasks_by_call_id_[call_id].spawn(run_call(call_id, std::move(call)));
  });
  // An exception must not end this call while its task exists.
  const bool is_cancelled = [&]() noexcept {
    while (future.wait_for(kInterruptPollInterval) != std::future_status::ready) {
      if (!is_interrupted()) continue;
      post_callback([this, call_id] { tasks_by_call_id_.erase(call_id); });
      return true;
    }
    return false;
  }();
  if (std::optional<Status> status = future.get()) return *status;
  if (is_cancelled) return make_error(ErrorCode::kTimeout, "the call was interrupted");
  return make_error(ErrorCode::kUnavailable, "the client has been closed");
}

void ClientThread::release_object(const void* object) {
  if (!is_inherited()) post_callback([this, object] { session_->objects.erase(object); });
}

}  // namespace pagestore
