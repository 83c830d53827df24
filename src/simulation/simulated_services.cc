#include "simulation/simulated_services.h"

#include <algorithm>
#include <set>

#include "object_store/s3_store.h"
#include "runtime/concurrency.h"
#include "simulation/simulated_s3_server.h"

namespace pagestore {

namespace {

constexpr size_t kMaxTransactionOperationCount = 128;
constexpr size_t kMaxTransactionBytes = 1536 * kKiB;

// Runs action at the service, even if the caller crashes meanwhile, unless a fault prevents it.
template <typename State, typename Action, typename T = std::invoke_result_t<Action>>
Future<T> call_service(const ServiceRoute& route, const char* service_host, State& state,
                       Action action) {
  ++state.call_count;
  const ServiceFaults& faults = state.faults;
  RandomSource& random = route.service_events.get_loop().get_random_source();
  const bool is_refused = faults.is_unavailable ||
                          route.fabric.is_blocked(route.host, service_host) ||
                          random.draw_boolean(faults.failure_probability);
  const bool is_ambiguous = route.fabric.is_blocked(service_host, route.host) ||
                            random.draw_boolean(faults.ambiguous_failure_probability);
  const auto reply = std::make_shared<T>(Failure(Error{ErrorCode::kUnavailable, {}}));
  Duration latency = faults.failure_delay;
  if (is_refused) {
    *reply = make_error(ErrorCode::kUnavailable, "simulated outage of {}", service_host);
  } else if (is_ambiguous) {
    *reply = make_error(ErrorCode::kTimeout, "simulated timeout of {}", service_host);
    route.service_events.start_timer(random.draw_duration(0s, faults.max_effect_delay),
                                     [action = std::move(action)] { std::ignore = action(); });
  } else {
    latency = random.draw_duration(faults.min_latency, faults.max_latency);
    route.service_events.start_timer(random.draw_duration(0s, latency),
                                     [reply, action = std::move(action)] { *reply = action(); });
  }
  const Promise<T> promise(route.runtime);
  route.runtime.start_timer(latency, [promise, reply] { promise.set_value(std::move(*reply)); });
  return promise.get_future();
}

Buffer get_object_range(const Buffer& content, uint64_t offset, size_t byte_count) {
  if (offset >= content.size()) return {};
  return content.get_slice(offset, std::min(byte_count, content.size() - offset));
}

// Sees changes of the object's content, and keeps the last one that it saw after a removal.
class OpenObject final : public File {
 public:
  OpenObject(const ObjectStoreState& state, std::string name, Buffer content)
      : state_(state), name_(std::move(name)), content_(std::move(content)) {}

  Future<Result<Buffer>> read(uint64_t offset, size_t byte_count) override {
    const auto object = state_.objects.find(name_);
    if (object != state_.objects.end()) content_ = object->second;
    return make_ready_future<Result<Buffer>>(get_object_range(content_, offset, byte_count));
  }
  Future<Result<uint64_t>> get_size() override {
    return make_ready_future<Result<uint64_t>>(content_.size());
  }
  Future<Status> write(uint64_t /*offset*/, std::vector<Buffer> /*buffers*/) override {
    return refuse_change();
  }
  Future<Status> write_durably(uint64_t /*offset*/, std::vector<Buffer> /*buffers*/) override {
    return refuse_change();
  }
  Future<Status> sync() override { return refuse_change(); }
  Future<Status> resize(uint64_t /*byte_count*/) override { return refuse_change(); }

 private:
  [[nodiscard]] Future<Status> refuse_change() const {
    return make_ready_future<Status>(
        make_error(ErrorCode::kIoError, "object={} is open for reading", name_));
  }

  const ObjectStoreState& state_;
  std::string name_;
  Buffer content_;
};

class SimulatedObjectStore final : public ObjectStore {
 public:
  SimulatedObjectStore(ServiceRoute route, ObjectStoreState& state, SimulatedDisk& disk)
      : route_(std::move(route)), state_(state), disk_(disk) {}

  Task<Status> put(std::string name, Buffer content) override {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    co_return co_await call([state = &state_, name, content] {
      ++state->write_or_list_count;
      state->objects[name] = content;
      return Status();
    });
  }

  Task<Status> put_file(std::string name, std::string path) override {
    return put_unconfirmed(std::move(name), {.path = std::move(path)});
  }

  Task<Status> put_unconfirmed(std::string name, UploadSource source) override {
    if (!source.path.empty()) {
      CO_ASSIGN_OR_RETURN(source.content, disk_.read_file(source.path));
      if (source.file_crc && !source.may_link) {
        const auto compute_crc = [bytes = source.content] { return compute_crc32c(bytes); };
        CO_RETURN_IF_ERROR(
            check_source_crc(source, co_await run_offloaded(route_.runtime, compute_crc)));
      }
    }
    co_return co_await put(std::move(name), std::move(source.content));
  }

  Task<Result<Buffer>> get(std::string name, IoClass /*io_class*/,
                           size_t /*expected_bytes*/) override {
    return get_range(std::move(name), 0, std::numeric_limits<size_t>::max(), IoClass::kRead);
  }

  Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count,
                                 IoClass /*io_class*/) override {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    co_return co_await call([state = &state_, name, offset, byte_count]() -> Result<Buffer> {
      const auto object = state->objects.find(name);
      if (object == state->objects.end()) {
        return make_error(ErrorCode::kNotFound, "no such object: name={}", name);
      }
      return get_object_range(object->second, offset, byte_count);
    });
  }

  Task<Result<std::vector<ObjectInfo>>> list(std::string prefix) override {
    CO_RETURN_IF_ERROR(validate_object_prefix(prefix));
    co_return co_await call([state = &state_, prefix]() -> Result<std::vector<ObjectInfo>> {
      ++state->write_or_list_count;
      std::vector<ObjectInfo> objects;
      for (auto object = state->objects.lower_bound(prefix);
           object != state->objects.end() && object->first.starts_with(prefix); ++object) {
        objects.push_back({object->first, object->second.size()});
      }
      return objects;
    });
  }

  Task<Status> remove(std::string name) override {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    co_return co_await call([state = &state_, name] {
      state->objects.erase(name);
      return Status();
    });
  }

  Task<std::vector<Status>> confirm_uploads(std::vector<std::string> names) override {
    // As the S3 store, which then has nothing to confirm.
    if (!requires_identity_) co_return std::vector<Status>(names.size());
    std::vector<Task<Status>> lookups;
    lookups.reserve(names.size());
    for (std::string& name : names) lookups.push_back(check_object_exists(std::move(name)));
    co_return co_await wait_for_all(route_.runtime, std::move(lookups));
  }

  void require_identity(const std::string& /*identity_name*/) override {
    requires_identity_ = true;
  }

  Task<Status> remove_objects(std::vector<std::string> names) override {
    constexpr size_t kMaxConcurrentRemovalCount = 16;
    co_return co_await run_concurrently(route_.runtime, names.size(), kMaxConcurrentRemovalCount,
                                        [&](size_t index) { return remove(names[index]); });
  }

  Task<bool> shares_file_system(std::string /*directory*/) override {
    co_return state_.shares_file_system;
  }

  Task<Result<std::shared_ptr<File>>> open_object(std::string name, bool /*is_direct*/) override {
    CO_ASSIGN_OR_RETURN(Buffer content, co_await get(name, IoClass::kRead, 0));
    co_return std::make_shared<OpenObject>(state_, std::move(name), std::move(content));
  }

 private:
  template <typename Action>
  Future<std::invoke_result_t<Action>> call(Action action) {
    return call_service(route_, kObjectStoreHost, state_, std::move(action));
  }

  ServiceRoute route_;
  ObjectStoreState& state_;
  SimulatedDisk& disk_;
  bool requires_identity_ = false;
};

class SimulatedS3Connections final : public HttpClient {
 public:
  SimulatedS3Connections(ServiceRoute route, ObjectStoreState& state, SimulatedDisk& disk)
      : route_(std::move(route)), state_(state), disk_(disk) {}

  Future<Result<HttpResponse>> send(HttpRequest request) override {
    return start_task(route_.runtime, tasks_, run_transfer(std::move(request)));
  }

 private:
  Task<> transfer_bytes(size_t byte_count) {
    const auto duration = 1.0s * byte_count / state_.s3_model->connection_bytes_per_second;
    return sleep_for(route_.runtime, duration_cast<Duration>(duration));
  }

  Task<Result<HttpResponse>> run_transfer(HttpRequest request) {
    if (!request.body_path.empty()) {
      CO_ASSIGN_OR_RETURN(request.body, disk_.read_file(request.body_path));
    }
    RandomSource& random = route_.service_events.get_loop().get_random_source();
    const bool is_foreign = random.draw_boolean(state_.s3_model->foreign_probability);
    if (random.draw_boolean(state_.s3_model->stall_probability)) {
      co_await sleep_for(route_.runtime, state_.s3_model->stall_duration);
    }
    co_await transfer_bytes(request.body.size());
    const auto execute = [state = &state_, request, is_foreign]() -> Result<HttpResponse> {
      state->write_or_list_count += is_s3_write_or_listing(request);
      return execute_s3_request(is_foreign ? state->foreign_objects : state->objects, request);
    };
    CO_ASSIGN_OR_RETURN(HttpResponse response,
                        co_await call_service(route_, kObjectStoreHost, state_, execute));
    // Tests reduce the bandwidth together with the size of objects, but a listing does not shrink.
    if (!is_s3_write_or_listing(request)) co_await transfer_bytes(response.body.size());
    co_return response;
  }

  ServiceRoute route_;
  ObjectStoreState& state_;
  SimulatedDisk& disk_;
  TaskGroup tasks_;
};

// Applies the limits of etcd.
Status validate_transaction(const Transaction& transaction) {
  size_t byte_count = 0;
  std::set<std::string_view> written_keys;
  for (const Transaction::Write& write : transaction.writes) {
    byte_count += write.key.size() + (write.value ? write.value->size() : 0);
    if (!written_keys.insert(write.key).second) {
      return make_error(ErrorCode::kInvalidArgument, "duplicate key in transaction: {}", write.key);
    }
  }
  const size_t operation_count = std::max(transaction.conditions.size(), transaction.writes.size());
  if (operation_count > kMaxTransactionOperationCount || byte_count > kMaxTransactionBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "transaction is too large: operation_count={} byte_count={}", operation_count,
                      byte_count);
  }
  return {};
}

Result<uint64_t> apply_transaction(const Transaction& transaction, MetadataStoreState& state) {
  for (const Transaction::Condition& condition : transaction.conditions) {
    const auto entry = state.entries.find(condition.key);
    const uint64_t revision = entry == state.entries.end() ? 0 : entry->second.revision;
    if (condition.value ? revision == 0 || entry->second.value != *condition.value
                        : revision != condition.revision) {
      return make_error(ErrorCode::kConflict,
                        "transaction condition failed: key={} revision={} expected_revision={}",
                        condition.key, revision, condition.revision);
    }
  }
  const uint64_t next_revision = state.revision + 1;
  for (const Transaction::Write& write : transaction.writes) {
    if (write.value) state.entries[write.key] = {write.key, *write.value, next_revision};
    if (write.value || state.entries.erase(write.key) != 0) state.revision = next_revision;
  }
  return state.revision;
}

class SimulatedMetadataStore final : public MetadataStore {
 public:
  SimulatedMetadataStore(ServiceRoute route, MetadataStoreState& state)
      : route_(std::move(route)), state_(state) {}

  Task<Result<std::optional<KeyValue>>> get(std::string key) override {
    co_return co_await call([state = &state_, key]() -> Result<std::optional<KeyValue>> {
      const auto entry = state->entries.find(key);
      if (entry == state->entries.end()) return std::optional<KeyValue>();
      return std::optional(entry->second);
    });
  }

  Task<Result<Snapshot>> list(std::string prefix) override {
    co_return co_await call([state = &state_, prefix]() -> Result<Snapshot> {
      Snapshot snapshot{.revision = state->revision};
      for (auto entry = state->entries.lower_bound(prefix);
           entry != state->entries.end() && entry->first.starts_with(prefix); ++entry) {
        snapshot.entries.push_back(entry->second);
      }
      return snapshot;
    });
  }

  Task<Result<uint64_t>> commit(Transaction transaction) override {
    CO_RETURN_IF_ERROR(validate_transaction(transaction));
    co_return co_await call([state = &state_, transaction = std::move(transaction)] {
      return apply_transaction(transaction, *state);
    });
  }

 private:
  template <typename Action>
  Future<std::invoke_result_t<Action>> call(Action action) {
    return call_service(route_, kMetadataStoreHost, state_, std::move(action));
  }

  ServiceRoute route_;
  MetadataStoreState& state_;
};

}  // namespace

std::unique_ptr<ObjectStore> create_simulated_object_store(ServiceRoute route,
                                                           ObjectStoreState& state,
                                                           SimulatedDisk& disk) {
  if (state.s3_model) {
    return open_s3_store(route.runtime, {kSimulatedBucketUrl, {{"key", "secret"}}},
                         std::make_unique<SimulatedS3Connections>(route, state, disk))
        .value();
  }
  return std::make_unique<SimulatedObjectStore>(std::move(route), state, disk);
}

std::unique_ptr<MetadataStore> create_simulated_metadata_store(ServiceRoute route,
                                                               MetadataStoreState& state) {
  return std::make_unique<SimulatedMetadataStore>(std::move(route), state);
}

}  // namespace pagestore
