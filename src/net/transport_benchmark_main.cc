// Measures the CPU time of RPC on loopback, with TLS and in plaintext alternately.
#include <ctime>
#include <thread>

#include "net/rpc.h"
#include "net/system_runtime.h"
#include "net/temporary_credentials.h"

namespace pagestore {
namespace {

constexpr Duration kRunDuration = 500ms;
constexpr int kRepetitionCount = 3;

struct TransferRequest {
  static constexpr uint16_t kType = 1;
  using Response = Buffer;
  Buffer content;
};

struct Scenario {
  const char* name;
  size_t request_bytes = 0;
  size_t reply_bytes = 0;
  size_t depth = 1;
  bool reconnects = false;
};

double get_cpu_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

Buffer make_content(size_t byte_count) {
  return Buffer::copy_from(std::vector<uint8_t>(byte_count, 1));
}

Task<Result<Buffer>> return_content(Buffer content) { co_return content; }

Task<size_t> repeat_call(Runtime& runtime, RpcEndpoint& endpoint, Address address,
                         Scenario scenario) {
  const TransferRequest request{make_content(scenario.request_bytes)};
  size_t call_count = 0;
  for (const TimePoint end_time = runtime.get_time() + kRunDuration; runtime.get_time() < end_time;
       ++call_count) {
    CHECK((co_await endpoint.call(address, request, 30s)).has_value());
    if (!scenario.reconnects) continue;
    endpoint.get_channel(address)->close();
    co_await sleep_for(runtime, 1ms);  // Each connection uses up a port for a minute.
  }
  co_return call_count;
}

void measure_scenario(const Scenario& scenario, const CredentialsPtr& credentials) {
  const auto server = SystemRuntime::create(credentials).value();
  const auto server_endpoint = RpcEndpoint::create(*server);
  const Address address = server_endpoint->listen("127.0.0.1:0").value();
  TaskGroup tasks;
  server_endpoint->handle_request<TransferRequest>(
      tasks,
      [reply = make_content(scenario.reply_bytes)](auto, auto) { return return_content(reply); });
  const double process_start_us = get_cpu_us(CLOCK_PROCESS_CPUTIME_ID);
  double server_us = 0;
  double client_us = 0;
  size_t call_count = 0;
  std::thread server_thread([&] {
    server->run();
    server_us = get_cpu_us(CLOCK_THREAD_CPUTIME_ID);
  });
  std::thread([&] {
    const auto client = SystemRuntime::create(credentials).value();
    const auto endpoint = RpcEndpoint::create(*client);
    std::vector<Task<size_t>> calls;
    while (calls.size() < scenario.depth)
      calls.push_back(repeat_call(*client, *endpoint, address, scenario));
    for (const size_t count : client->run_task(wait_for_all(*client, std::move(calls)))) {
      call_count += count;
    }
    client_us = get_cpu_us(CLOCK_THREAD_CPUTIME_ID);
  }).join();
  server->stop();
  server_thread.join();
  const double pool_us =
      get_cpu_us(CLOCK_PROCESS_CPUTIME_ID) - process_start_us - server_us - client_us;
  fmt::print("{:<26} {:<9} {:>7}/s  us/call: server {:>6.1f}  client {:>6.1f}  pools {:>6.1f}\n",
             scenario.name, credentials ? "tls" : "plaintext", call_count * 1s / kRunDuration,
             server_us / call_count, client_us / call_count, pool_us / call_count);
}

}  // namespace
}  // namespace pagestore

int main() {
  using namespace pagestore;
  const TemporaryCredentials directory;
  const CredentialsPtr credentials = directory.load_node();
  for (const Scenario& scenario : {Scenario{"read 8 KiB, depth 1", 32, 8 * kKiB, 1},
                                   Scenario{"read 8 KiB, depth 64", 32, 8 * kKiB, 64},
                                   Scenario{"send 1 MB, depth 4", 1'000'000, 8, 4},
                                   Scenario{"connect and call", 32, 8, 1, true}}) {
    for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
      measure_scenario(scenario, nullptr);
      measure_scenario(scenario, credentials);
    }
  }
}
