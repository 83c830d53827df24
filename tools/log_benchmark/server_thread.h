// Log servers as threads of one process, on real sockets and files.
#pragma once

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "log/log_worker.h"
#include "net/system_runtime.h"
#include "protocol/log_messages.h"

namespace pagestore::log_benchmark {

// Stands in for etcd, which is not on the measured path. Thread-safe; ignores conditions.
class SharedMetadataStore final : public MetadataStore {
 public:
  Task<Result<std::optional<KeyValue>>> get(std::string key) override;
  Task<Result<Snapshot>> list(std::string prefix) override;
  Task<Result<uint64_t>> commit(Transaction transaction) override;

 private:
  std::mutex mutex_;
  std::map<std::string, KeyValue> entries_;
  uint64_t revision_ = 1;
};

// The floor of a commit: the receiver forwards bytes to the followers and writes them durably to a
// written file, and answers when two copies are durable. It checks and keeps nothing.
struct FloorRequest {
  static constexpr uint16_t kType = 1000;
  using Response = EmptyResponse;

  std::vector<Address> followers;
  Buffer bytes;
};

class ServerThread {
 public:
  struct Options {
    NodeIdentity node;
    std::string root_directory;
    Address address = "127.0.0.1:0";
    Duration busy_poll_duration{};
    bool serves_floor = false;  // FloorRequest, in place of a log worker.
    LogOptions log;
  };

  ServerThread(Options options, MetadataStore& metadata_store);
  ~ServerThread();

  [[nodiscard]] const Options& get_options() const { return options_; }
  [[nodiscard]] LogMember get_member() const {
    return {{options_.node.name, 0, options_.address}, options_.node.disk_uuid};
  }
  [[nodiscard]] Duration get_cpu_time();

 private:
  void run(MetadataStore& metadata_store, std::promise<void>& started);

  Options options_;
  SystemRuntime* runtime_ = nullptr;
  std::thread thread_;
};

}  // namespace pagestore::log_benchmark
