#include "compute/cache/read_loops.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <future>
#include <thread>

#include "base/log.h"
#include "compute/metrics.h"
#include "net/cluster_binding.h"
#include "security/openssl.h"

namespace pagestore::compute {
namespace {

constexpr size_t kMaxOwnPageCount = 8;
// A loop receives about 1.5 GB/s.
constexpr size_t kMaxLoopCount = 4;
// Another loop starts when each has that many pages outstanding.
constexpr size_t kBusyPageCount = 4 * kMiB / kPageSize;

using Pages = Result<std::vector<Buffer>>;

struct PageRead {
  std::vector<PageKey> keys;
  Lsn lsn;
  Lsn not_modified_since;
  TimePoint deadline;
};

Task<Pages> read_with_checksums(Database& database, PageRead read,
                                const ChecksumSetter& set_checksum) {
  CO_ASSIGN_OR_RETURN(
      std::vector<PageData> stored_pages,
      co_await database.get_pages(read.keys, read.lsn, read.not_modified_since, read.deadline));
  std::vector<Buffer> pages;
  pages.reserve(stored_pages.size());
  for (PageData& page : stored_pages) {
    if (set_checksum) {
      Bytes bytes(page.bytes);
      set_checksum(read.keys[pages.size()], bytes);
      page.bytes = std::move(bytes);
    }
    pages.push_back(std::move(page.bytes));
  }
  co_return pages;
}

template <typename T>
Task<> send_result(Task<T> task, SystemRuntime& caller, std::weak_ptr<Promise<T>> weak_promise) {
  T result = co_await task;
  caller.post_from_any_thread([weak_promise, result = std::move(result)]() mutable {
    if (const auto promise = weak_promise.lock()) promise->set_value(std::move(result));
  });
}

// Runs make_task() in tasks, which belongs to callee. Has no result once tasks has been destroyed.
template <typename T>
Task<T> call_other_loop(SystemRuntime& caller, SystemRuntime& callee,
                        std::weak_ptr<TaskGroup> tasks, absl::AnyInvocable<Task<T>()> make_task) {
  const auto promise = std::make_shared<Promise<T>>(caller);
  callee.post_from_any_thread([&caller, tasks, weak_promise = std::weak_ptr(promise),
                               make_task = std::move(make_task)]() mutable {
    if (const auto group = tasks.lock())
      group->spawn(send_result(make_task(), caller, weak_promise));
  });
  co_return co_await promise->get_future();
}

// A RouteCache::Fetcher, whose caller repeats it until the refresh has arrived.
Task<Result<DatabaseRoute>> copy_route(RouteCache& routes, DatabaseRoute::Version known_version) {
  if (known_version == DatabaseRoute::Version{}) {
    co_await routes.confirm_route(kNoDeadline);
  } else if (routes.get_route().get_version() <= known_version) {
    routes.request_refresh();
  }
  CO_RETURN_IF_ERROR(routes.check_exists());
  co_return routes.get_route();
}

}  // namespace

class ReadLoops::Loop {
 public:
  Loop(const ComputeContext& context, const ChecksumSetter& set_checksum)
      : context_(context), set_checksum_(set_checksum) {}

  ~Loop() {
    route_tasks_->cancel_all();
    if (runtime_ != nullptr) runtime_->stop();
    if (thread_.joinable()) thread_.join();
  }

  Status start_thread() {
    std::promise<Status> started;
    std::future<Status> status = started.get_future();
    try {
      thread_ = std::thread(&Loop::run_loop, this, std::move(started));
    } catch (const std::system_error& error) {
      return make_error(ErrorCode::kIoError, "cannot start a thread: {}", error.what());
    }
    return status.get();
  }

  [[nodiscard]] size_t get_page_count() const { return page_count_; }

  Task<Pages> read_pages(PageRead read) {
    page_count_ += read.keys.size();
    const absl::Cleanup finish = [this, count = read.keys.size()] { page_count_ -= count; };
    const RouteCache& routes = context_.database.get_route_cache();
    const std::pair version(routes.get_route().get_version(), routes.get_route().map.version);
    std::optional<DatabaseRoute> route;
    if (std::exchange(sent_version_, version) != version) route = routes.get_route();
    absl::AnyInvocable<Task<Pages>()> make_task = [this, read = std::move(read),
                                                   route = std::move(route),
                                                   proof = routes.get_commit_proof()]() mutable {
      if (route) database_->get_route_cache().update_route(std::move(*route));
      database_->get_route_cache().update_commit_proof(proof);
      return read_with_checksums(*database_, std::move(read), set_checksum_);
    };
    co_return co_await call_other_loop(context_.runtime, *runtime_, read_tasks_,
                                       std::move(make_task));
  }

 private:
  // The owner's thread waits for started.
  void run_loop(std::promise<Status> started) {
    ::pthread_setname_np(::pthread_self(), "page-reader");
    const absl::Cleanup release_state = release_openssl_thread_state;
    auto runtime = SystemRuntime::create(context_.runtime.get_credentials());
    if (!runtime) return started.set_value(Failure(runtime.error()));
    runtime_ = std::move(*runtime);
    const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime_);
    bind_to_cluster(*endpoint, context_.options.cluster_uuid);
    PeerMonitor peers(*runtime_, *endpoint);
    Database database(*runtime_, *endpoint, context_.database.get_route(),
                      std::bind_front(&Loop::fetch_route, this), ClientOptions().retry_timeout,
                      &peers);
    // Only a writer announces the zone.
    database.get_route_cache().set_client_zone(
        context_.database.get_route_cache().get_client_zone(), nullptr);
    database_ = &database;
    const auto tasks = std::make_shared<TaskGroup>();
    read_tasks_ = tasks;
    started.set_value({});
    runtime_->run();
  }

  Task<Result<DatabaseRoute>> fetch_route(DatabaseRoute::Version known_version) {
    return call_other_loop<Result<DatabaseRoute>>(
        *runtime_, context_.runtime, route_tasks_, [this, known_version] {
          return copy_route(context_.database.get_route_cache(), known_version);
        });
  }

  const ComputeContext& context_;
  const ChecksumSetter& set_checksum_;
  // These are constant after the start.
  std::unique_ptr<SystemRuntime> runtime_;
  Database* database_ = nullptr;
  std::weak_ptr<TaskGroup> read_tasks_;
  // These belong to the owner's loop.
  const std::shared_ptr<TaskGroup> route_tasks_ = std::make_shared<TaskGroup>();
  size_t page_count_ = 0;
  std::pair<DatabaseRoute::Version, decltype(ShardMap::version)> sent_version_;
  std::thread thread_;
};

ReadLoops::ReadLoops(const ComputeContext& context, ChecksumSetter set_checksum)
    : context_(context),
      set_checksum_(std::move(set_checksum)),
      max_loop_count_(
          std::clamp<size_t>(std::thread::hardware_concurrency() / 2, 1, kMaxLoopCount)) {}

ReadLoops::~ReadLoops() = default;

ReadLoops::Loop* ReadLoops::select_loop(size_t page_count) {
  if (own_page_count_ + page_count <= kMaxOwnPageCount) return nullptr;
  const auto least_busy = std::ranges::min_element(loops_, {}, &Loop::get_page_count);
  Loop* const loop = least_busy != loops_.end() ? least_busy->get() : nullptr;
  if (loops_.size() == max_loop_count_ ||
      (loop != nullptr && loop->get_page_count() < kBusyPageCount))
    return loop;
  auto new_loop = std::make_unique<Loop>(context_, set_checksum_);
  if (const Status status = new_loop->start_thread(); !status) {
    log_warning("read_loop_not_started", {{"error", status.error()}});
    max_loop_count_ = loops_.size();
    return loop;
  }
  return loops_.emplace_back(std::move(new_loop)).get();
}

Task<Pages> ReadLoops::read_pages(std::vector<PageKey> keys, Lsn lsn, Lsn not_modified_since,
                                  TimePoint deadline) {
  const size_t page_count = keys.size();
  PageRead read{std::move(keys), lsn, not_modified_since, deadline};
  if (Loop* loop = select_loop(page_count)) {
    get_metrics().offloaded_pages.Increment(static_cast<double>(page_count));
    co_return co_await loop->read_pages(std::move(read));
  }
  own_page_count_ += page_count;
  const absl::Cleanup finish = [&] { own_page_count_ -= page_count; };
  co_return co_await read_with_checksums(context_.database, std::move(read), set_checksum_);
}

}  // namespace pagestore::compute
