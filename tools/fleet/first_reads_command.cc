#include <iostream>
#include <nlohmann/json.hpp>

#include "base/quote.h"
#include "cli/client_command.h"
#include "cli/log_replay.h"

namespace pagestore {
namespace {

struct PlannedRead {
  std::unique_ptr<Database> database;
  PageKey key;
  Lsn lsn;
  Page expected_page;
};

// Chooses a random page of the largest fork. Uses only the log, so it opens no shard.
Task<Result<PlannedRead>> plan_read(ClientContext& context, std::string name) {
  CO_ASSIGN_OR_RETURN(auto database, co_await context.client.open_database(name));
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database->get_log_status());
  const auto [epoch, index, lsn] = log.commit_position;
  reference::ReferenceReplayer replayer;
  CO_RETURN_IF_ERROR(co_await replay_log(context.runtime, *database,
                                         {.last_index = index, .until_lsn = lsn}, replayer));
  const std::vector<ForkId> fork_ids = replayer.list_forks();
  const auto get_size = [&](const ForkId& id) { return replayer.get_fork_size(id).value_or(0); };
  const auto largest = std::ranges::max_element(fork_ids, {}, get_size);
  if (largest == fork_ids.end() || get_size(*largest) == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "database {} has no page", quote_text(name));
  }
  const PageKey key{largest->relation, largest->fork,
                    static_cast<BlockNumber>(context.runtime.get_random() % get_size(*largest))};
  CO_ASSIGN_OR_RETURN(const Page page, replayer.get_page(key));
  co_return PlannedRead{std::move(database), key, lsn, page};
}

Task<Result<Duration>> time_read(Runtime& runtime, const PlannedRead& read) {
  const TimePoint start_time = runtime.get_time();
  CO_ASSIGN_OR_RETURN(const PageData page, co_await read.database->get_page(read.key, read.lsn));
  const Duration duration = runtime.get_time() - start_time;
  if (std::ranges::equal(page.bytes, read.expected_page)) co_return duration;
  co_return make_error(ErrorCode::kCorruption, "wrong page: database={} key={} lsn={}",
                       read.database->get_route().name, read.key, read.lsn);
}

class FirstReadsCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAMES", names_, "Databases, separated by commas");
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    std::vector<PlannedRead> reads;
    for (const std::string& name : names_) {
      CO_ASSIGN_OR_RETURN(reads.emplace_back(), co_await plan_read(context, name));
    }
    std::cout << "ready\n" << std::flush;
    co_await run_offloaded(context.runtime, [] { return std::cin.get(); });
    Json latencies_ms = Json::array();
    for (const PlannedRead& read : reads) {
      CO_ASSIGN_OR_RETURN(const Duration duration, co_await time_read(context.runtime, read));
      latencies_ms.push_back(duration / 1.0ms);
    }
    context.options.print_result({{"latencies_ms", latencies_ms}}, latencies_ms.dump());
    co_return {};
  }

  std::vector<std::string> names_;
};

const CommandRegistration<FirstReadsCommand> kRegistration(
    "first-reads", "After a line of input, time and check one read of each database");

}  // namespace
}  // namespace pagestore
