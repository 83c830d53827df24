#include "tools/log_benchmark/server_thread.h"

#include <filesystem>

namespace pagestore::log_benchmark {
namespace {

constexpr size_t kFloorFileBytes = 256 * kMiB;

Buffer make_zeros(size_t byte_count) {
  Bytes bytes(byte_count);
  std::ranges::fill(bytes, 0);
  return bytes;
}

class FloorServer {
 public:
  explicit FloorServer(WorkerContext& context) : context_(context) {
    context.endpoint.handle_request<FloorRequest>(
        tasks_, [this](FloorRequest request, const RpcChannelPtr& /*channel*/) {
          return handle(std::move(request));
        });
  }

  Task<Status> write_file() {
    CO_ASSIGN_OR_RETURN(
        file_, co_await context_.runtime.get_disk().open(
                   context_.data_directory + "/floor", {.creates_file = true, .is_direct = true}));
    for (size_t offset = 0; offset < kFloorFileBytes; offset += zeros_.size()) {
      CO_RETURN_IF_ERROR(co_await file_->write(offset, {zeros_}));
    }
    co_return co_await file_->sync();
  }

 private:
  struct Quorum {
    size_t missing_count;
    Promise<bool> promise;
  };

  template <typename T>
  static Task<> count_copy(Future<T> future, std::shared_ptr<Quorum> quorum) {
    const T result = co_await future;
    CHECK(result, "{}", result.error());
    if (--quorum->missing_count == 0) quorum->promise.set_value(true);
  }

  Task<Result<EmptyResponse>> handle(FloorRequest request) {
    const auto quorum = std::make_shared<Quorum>(
        Quorum{request.followers.empty() ? 1U : 2U, Promise<bool>(context_.runtime)});
    for (const Address& follower : request.followers) {
      const RpcChannelPtr channel = context_.endpoint.get_channel(follower);
      tasks_.spawn(count_copy(channel->call(FloorRequest{{}, request.bytes}, 30s), quorum));
      channel->flush();
    }
    const size_t padding_bytes = kDirectIoAlignment - request.bytes.size() % kDirectIoAlignment;
    const size_t byte_count = request.bytes.size() + padding_bytes;
    if (offset_ + byte_count > kFloorFileBytes) offset_ = 0;
    tasks_.spawn(count_copy(
        file_->write_durably(offset_, {request.bytes, zeros_.get_slice(0, padding_bytes)}),
        quorum));
    offset_ += byte_count;
    co_await quorum->promise.get_future();
    co_return EmptyResponse{};
  }

  WorkerContext& context_;
  Buffer zeros_ = make_zeros(kMiB);
  std::shared_ptr<File> file_;
  uint64_t offset_ = 0;
  TaskGroup tasks_;
};

}  // namespace

Task<Result<std::optional<KeyValue>>> SharedMetadataStore::get(std::string key) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(key);
  co_return entry != entries_.end() ? std::optional(entry->second) : std::nullopt;
}

Task<Result<Snapshot>> SharedMetadataStore::list(std::string prefix) {
  const std::lock_guard lock(mutex_);
  Snapshot snapshot{revision_};
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    snapshot.entries.push_back(entry->second);
  }
  co_return snapshot;
}

Task<Result<uint64_t>> SharedMetadataStore::commit(Transaction transaction) {
  const std::lock_guard lock(mutex_);
  ++revision_;
  for (const Transaction::Write& write : transaction.writes) {
    entries_[write.key] = {write.key, write.value.value(), revision_};
  }
  co_return revision_;
}

ServerThread::ServerThread(Options options, MetadataStore& metadata_store)
    : options_(std::move(options)) {
  std::promise<void> started;
  std::future<void> has_started = started.get_future();
  thread_ = std::thread([this, &metadata_store, started = std::move(started)]() mutable {
    run(metadata_store, started);
  });
  has_started.wait();
}

ServerThread::~ServerThread() {
  runtime_->stop();
  thread_.join();
}

Duration ServerThread::get_cpu_time() {
  clockid_t clock = 0;
  timespec time{};
  CHECK(pthread_getcpuclockid(thread_.native_handle(), &clock) == 0);
  CHECK(clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void ServerThread::run(MetadataStore& metadata_store, std::promise<void>& started) {
  const auto runtime = SystemRuntime::create().value();
  runtime_ = runtime.get();
  pthread_setname_np(pthread_self(), options_.node.name.c_str());
  runtime->set_busy_poll_duration(options_.busy_poll_duration);
  const std::string object_directory = options_.root_directory + "/objects";
  const std::string data_directory = options_.root_directory + "/" + options_.node.name;
  std::filesystem::create_directories(object_directory);
  std::filesystem::create_directories(data_directory);
  const auto object_store = open_object_store(*runtime, object_directory).value();
  const auto endpoint = RpcEndpoint::create(*runtime);
  options_.address = endpoint->listen(options_.address).value();
  WorkerContext context{*runtime,      *endpoint, metadata_store, *object_store,
                        options_.node, 0,         data_directory};
  std::optional<FloorServer> floor;
  std::unique_ptr<LogWorker> worker;
  if (options_.serves_floor) {
    CHECK(runtime->run_task(floor.emplace(context).write_file()));
  } else {
    worker = LogWorker::create(context, options_.log);
  }
  runtime->post([&started] { started.set_value(); });
  runtime->run();
}

}  // namespace pagestore::log_benchmark
