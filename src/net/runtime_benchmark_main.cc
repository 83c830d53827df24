// Measures SystemRuntime: RPC on loopback, timer error, and disk latency in $TMPDIR.
#include <algorithm>
#include <atomic>
#include <ctime>
#include <thread>

#include "net/rpc.h"
#include "net/system_runtime.h"
#include "net/temporary_directory.h"

namespace pagestore {
namespace {

constexpr Duration kRunDuration = 1s;
constexpr size_t kFileBytes = 256 * kMiB;

struct PageRequest {
  static constexpr uint16_t kType = 1;
  using Response = Buffer;
  std::string key;
};

struct Samples {
  std::vector<Duration> latencies;

  void print(const std::string& name, const std::string& suffix = {}) {
    std::ranges::sort(latencies);
    const auto get_us = [&](double quantile) {
      return latencies[latencies.size() * quantile] / 1.0us;
    };
    fmt::print("{:<52} {:>8}/s  p50 {:>7.1f} us  p99 {:>7.1f} us  p99.9 {:>7.1f} us  {}\n", name,
               latencies.size() * 1s / kRunDuration, get_us(0.5), get_us(0.99), get_us(0.999),
               suffix);
  }
};

// Awaits start_operation() repeatedly.
template <typename StartOperation>
Task<bool> repeat_operation(Scheduler& scheduler, Samples& samples,
                            StartOperation start_operation) {
  const TimePoint end_time = scheduler.get_time() + kRunDuration;
  for (TimePoint time = scheduler.get_time(); time < end_time;) {
    CHECK((co_await start_operation()).has_value());
    const TimePoint start_time = std::exchange(time, scheduler.get_time());
    samples.latencies.push_back(time - start_time);
  }
  co_return true;
}

template <typename StartOperation>
Samples measure(SystemRuntime& runtime, size_t depth, StartOperation start_operation) {
  Samples samples;
  std::vector<Task<bool>> tasks;
  tasks.reserve(depth);
  while (tasks.size() < depth) tasks.push_back(repeat_operation(runtime, samples, start_operation));
  runtime.run_task(wait_for_all(runtime, std::move(tasks)));
  return samples;
}

Buffer make_content(size_t byte_count) {
  return Buffer::copy_from(std::vector<uint8_t>(byte_count, 1));
}

Task<Result<Buffer>> return_page(Buffer page) { co_return page; }

Samples run_client(const Address& address, size_t depth, Duration busy_poll_duration) {
  const auto runtime = SystemRuntime::create().value();
  runtime->set_busy_poll_duration(busy_poll_duration);
  const auto endpoint = RpcEndpoint::create(*runtime);
  const PageRequest request{std::string(32, 'k')};
  return measure(*runtime, depth, [&] { return endpoint->call(address, request, 5s); });
}

void measure_rpc(size_t client_count, size_t depth, Duration busy_poll_duration) {
  const auto runtime = SystemRuntime::create().value();
  runtime->set_busy_poll_duration(busy_poll_duration);
  const auto endpoint = RpcEndpoint::create(*runtime);
  const Address address = endpoint->listen("127.0.0.1:0").value();
  TaskGroup tasks;
  endpoint->handle_request<PageRequest>(
      tasks, [page = make_content(8 * kKiB)](auto, auto) { return return_page(page); });
  timespec cpu_time{};
  std::thread server([&] {
    runtime->run();
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  });
  std::vector<Samples> results(client_count);
  std::vector<std::thread> clients;
  clients.reserve(client_count);
  for (Samples& result : results) {
    clients.emplace_back([&] { result = run_client(address, depth, busy_poll_duration); });
  }
  for (std::thread& client : clients) client.join();
  runtime->stop();
  server.join();
  Samples all;
  for (const Samples& result : results) {
    std::ranges::copy(result.latencies, std::back_inserter(all.latencies));
  }
  all.print(fmt::format("rpc 8 KiB: clients={} depth={} busy_poll_us={}", client_count, depth,
                        busy_poll_duration / 1us),
            fmt::format("server {:.2f} us/reply",
                        (cpu_time.tv_sec * 1e6 + cpu_time.tv_nsec / 1e3) / all.latencies.size()));
}

// Restrict the process to a few CPUs to see the effect of the thread priorities.
void measure_rpc_beside_offloaded_work() {
  constexpr int kJobCount = 4;
  std::atomic<bool> is_finished = false;
  const auto runtime = SystemRuntime::create().value();
  for (int index = 0; index < kJobCount; ++index) {
    runtime->offload(
        [&is_finished] {
          while (!is_finished) continue;
        },
        [] {});
  }
  fmt::print("beside {} offloaded busy loops:\n", kJobCount);
  measure_rpc(1, 1, 0s);
  is_finished = true;
}

Task<Status> sleep_briefly(Scheduler& scheduler) {
  co_await sleep_for(scheduler, 500us);
  co_return Status();
}

Task<std::shared_ptr<File>> create_filled_file(Disk& disk, std::string path, bool is_direct) {
  const auto file = (co_await disk.open(path, {true, is_direct})).value();
  CHECK(co_await file->write_durably(0, std::vector(kFileBytes / kMiB, make_content(kMiB))));
  co_return file;
}

void measure_disk(SystemRuntime& runtime, bool is_direct) {
  const TemporaryDirectory directory;
  const auto file = runtime.run_task(
      create_filled_file(runtime.get_disk(), directory.get_path() + "/file", is_direct));
  const char* mode = is_direct ? "direct" : "buffered";
  for (const size_t depth : {1, 32}) {
    measure(runtime, depth, [&] {
      return file->read(runtime.get_random() % (kFileBytes / (8 * kKiB)) * 8 * kKiB, 8 * kKiB);
    }).print(fmt::format("{} read 8 KiB: depth={}", mode, depth));
    if (!is_direct) break;  // Cached reads never suspend.
  }
  for (const size_t byte_count : {4 * kKiB, 64 * kKiB, kMiB}) {
    const Buffer content = make_content(byte_count);
    uint64_t offset = 0;
    measure(runtime, 1, [&] {
      offset = (offset + byte_count) % kFileBytes;
      return file->write_durably(offset, {content});
    }).print(fmt::format("{} write_durably {} KiB", mode, byte_count / kKiB));
  }
}

}  // namespace
}  // namespace pagestore

int main() {
  using namespace pagestore;
  measure_rpc_beside_offloaded_work();
  fmt::print("alone:\n");
  measure_rpc(1, 1, 0s);
  measure_rpc(1, 1, 200us);
  measure_rpc(8, 1, 0s);
  measure_rpc(4, 32, 0s);
  const auto runtime = SystemRuntime::create().value();
  measure(*runtime, 1, [&] { return sleep_briefly(*runtime); }).print("sleep 500 us");
  runtime->set_busy_poll_duration(200us);
  measure(*runtime, 1, [&] { return sleep_briefly(*runtime); }).print("sleep 500 us: busy poll");
  runtime->set_busy_poll_duration(0s);
  measure_disk(*runtime, true);
  measure_disk(*runtime, false);
}
