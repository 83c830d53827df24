// Creates many empty databases of 8 shards, to measure the control plane.
#include "base/parse_number.h"
#include "client/client.h"
#include "net/system_runtime.h"

namespace pagestore {
namespace {

constexpr int kConcurrency = 256;

Task<Status> create_databases(Client& client, uint32_t& remaining_count) {
  while (remaining_count > 0) {
    const std::string name = fmt::format("empty-{}", --remaining_count);
    CO_RETURN_IF_ERROR(co_await client.create_database({.name = name, .shard_count = 8}));
  }
  co_return {};
}

Status run_benchmark(uint32_t database_count, std::vector<Address> controller_addresses) {
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create());
  const std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::create(*runtime);
  Client client(*runtime, *endpoint, {std::move(controller_addresses)});
  const TimePoint start_time = runtime->get_time();
  uint32_t remaining_count = database_count;
  std::vector<Task<Status>> tasks;
  tasks.reserve(kConcurrency);
  while (tasks.size() < kConcurrency) tasks.push_back(create_databases(client, remaining_count));
  for (const Status& status : runtime->run_task(wait_for_all(*runtime, std::move(tasks)))) {
    RETURN_IF_ERROR(status);
  }
  fmt::print("database_count={} duration_ms={}\n", database_count,
             (runtime->get_time() - start_time) / 1ms);
  return {};
}

}  // namespace
}  // namespace pagestore

int main(int argument_count, char** arguments) {
  const auto database_count =
      pagestore::parse_number<uint32_t>(argument_count > 2 ? arguments[1] : "");
  if (!database_count) {
    fmt::print(stderr, "Usage: create_databases COUNT CONTROLLER_ADDRESS...\n");
    return 2;
  }
  const auto status =
      pagestore::run_benchmark(*database_count, {arguments + 2, arguments + argument_count});
  if (!status) fmt::print(stderr, "{}\n", status.error());
  return status ? 0 : 1;
}
