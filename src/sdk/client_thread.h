#pragma once

#include <absl/container/flat_hash_map.h>
#include <unistd.h>

#include <functional>
#include <future>
#include <map>
#include <thread>

#include "client/client.h"
#include "net/system_runtime.h"

namespace pagestore {

// A Client on an event loop with its own thread, which blocks all signals. Safe for concurrent use.
// It stops at the latest when the process exits. In a forked child, its calls fail.
class ClientThread {
 public:
  // Used only on the loop.
  struct Session {
    SystemRuntime& runtime;
    RpcEndpoint& endpoint;
    Client& client;
    Duration retry_timeout;
    TaskGroup closing_tasks;  // Those that the destructors of objects start.
    // Owns the objects that use client.
    absl::flat_hash_map<const void*, std::shared_ptr<void>> objects;

    template <typename T>
    T* add_object(std::shared_ptr<T> object) {
      objects.emplace(object.get(), object);
      return object.get();
    }
  };

  struct Options {
    CredentialsPtr credentials;
    ClientOptions client_options;
    std::string cluster_uuid;  // May be empty.
  };

  using TaskFactory = std::function<Task<Status>(Session&)>;

  static Result<std::shared_ptr<ClientThread>> start(Options options);

  // Runs a task on the loop, and returns once it is destroyed, so it may use the caller's memory.
  // The task is cancelled if is_interrupted, which is polled on this thread, returns true.
  Status run_task(const TaskFactory& make_task, const std::function<bool()>& is_interrupted);
  // Removes one of Session::objects, without waiting.
  void release_object(const void* object);
  // Cancels the tasks, destroys the session and joins the thread.
  void stop();

 private:
  struct Call;

  ClientThread() = default;
  [[nodiscard]] bool is_inherited() const { return ::getpid() != process_id_; }
  void run_loop(const Options& options, std::promise<Status> start_promise);
  Task<> run_call(uint64_t call_id, std::unique_ptr<Call> call);
  // Destroys callback if the loop has stopped.
  void post_callback(Callback callback);

  const pid_t process_id_ = ::getpid();
  std::atomic<uint64_t> last_call_id_ = 0;
  std::mutex mutex_;                        // Guards the next two. The loop does not lock it.
  std::unique_ptr<SystemRuntime> runtime_;  // Null once stopped.
  std::thread thread_;
  // Used only on the loop.
  Session* session_ = nullptr;
  std::map<uint64_t, TaskGroup> tasks_by_call_id_;
};

}  // namespace pagestore
