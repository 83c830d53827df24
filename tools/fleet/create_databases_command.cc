#include "cli/client_command.h"

namespace pagestore {
namespace {

constexpr size_t kConcurrency = 256;

class CreateDatabasesCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("COUNT", remaining_count_, "Number of databases");
  }

 private:
  Task<Status> create_remaining(Client& client) {
    while (remaining_count_ > 0) {
      const std::string name = fmt::format("empty-{}", remaining_count_--);
      CO_RETURN_IF_ERROR(co_await client.create_database({.name = name, .shard_count = 8}));
    }
    co_return {};
  }

  Task<Status> run_with_client(ClientContext& context) override {
    std::vector<Task<Status>> tasks;
    tasks.reserve(kConcurrency);
    while (tasks.size() < kConcurrency) tasks.push_back(create_remaining(context.client));
    for (const Status& status : co_await wait_for_all(context.runtime, std::move(tasks))) {
      CO_RETURN_IF_ERROR(status);
    }
    co_return {};
  }

  uint32_t remaining_count_ = 0;
};

const CommandRegistration<CreateDatabasesCommand> kRegistration(
    "create-databases", "Create databases empty-1 to empty-COUNT with 8 shards each");

}  // namespace
}  // namespace pagestore
