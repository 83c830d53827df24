#include "tools/bench/benchmark_part.h"

#include <set>

#include "base/blocking_file.h"
#include "base/parse_number.h"
#include "tools/bench/benchmark.h"
#include "tools/bench/blocking_client.h"

namespace pagestore::bench {
namespace {

constexpr Format kPartResultFormat{"PSBR", 2};
constexpr Duration kReadinessTimeout = 1h;
constexpr Duration kReadinessPollInterval = 50ms;

struct PartResult {
  BenchmarkPart part;
  uint64_t start_unix_ms = 0;
  uint64_t checked_reads = 0;
  uint64_t wrong_reads = 0;
  uint64_t failed_reads = 0;
  uint64_t preloaded_bytes = 0;
  uint64_t preload_us = 0;
  Statistics statistics;
};

Task<Status> announce_and_wait(Client& client, const std::string& run_name, BenchmarkPart part,
                               const std::function<Status()>& on_poll) {
  const auto make_name = [&](uint32_t number) {
    return fmt::format("{}-ready-{}", run_name, number);
  };
  CO_RETURN_IF_ERROR(
      co_await client.create_database({.name = make_name(part.number), .shard_count = 1}));
  const TimePoint deadline = get_current_time() + kReadinessTimeout;
  for (uint32_t number = 1; number <= part.count;) {
    CO_RETURN_IF_ERROR(on_poll());
    const auto route = co_await client.call_controller(GetRouteRequest{make_name(number)});
    if (route) {
      ++number;
    } else if (route.error().code == ErrorCode::kNotFound && get_current_time() < deadline) {
      std::this_thread::sleep_for(kReadinessPollInterval);
    } else {
      co_return wrap_error(route.error(), "part {}/{} has not finished its preload: {}", number,
                           part.count, route.error().message);
    }
  }
  co_return {};
}

Result<PartResult> load_part_result(const Workload& workload, const std::string& path) {
  ASSIGN_OR_RETURN(Bytes bytes, read_whole_file(path));
  Result<PartResult> result = decode_versioned<PartResult>(kPartResultFormat, std::move(bytes));
  if (!result) return wrap_error(result.error(), "{}: {}", path, result.error().message);
  const Statistics expected = make_empty_statistics(workload);
  const Statistics& actual = result->statistics;
  if (actual.traffic_by_second.size() == expected.traffic_by_second.size() &&
      actual.traffic_by_group.size() == expected.traffic_by_group.size() &&
      actual.reads_by_class.size() == expected.reads_by_class.size() && workload.timeline.empty()) {
    return result;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is the result of another workload, of {} s and {} groups", path,
                    actual.traffic_by_second.size(), actual.traffic_by_group.size());
}

}  // namespace

Result<BenchmarkPart> parse_part(std::string_view text) {
  const size_t slash_index = std::min(text.find('/'), text.size());
  const auto number = parse_number<uint32_t>(text.substr(0, slash_index));
  const auto count = parse_number<uint32_t>(text.substr(std::min(slash_index + 1, text.size())));
  if (number && count && *number >= 1 && *number <= *count) return BenchmarkPart{*number, *count};
  return make_error(ErrorCode::kInvalidArgument,
                    "part '{}' is not NUMBER/COUNT with NUMBER between 1 and COUNT", text);
}

Result<std::vector<DatabaseSpec>> list_part_databases(const Workload& workload,
                                                      BenchmarkPart part) {
  std::vector<DatabaseSpec> databases = list_databases(workload);
  if (part.count == 1) return databases;
  if (databases.size() < part.count || !workload.timeline.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} parts need as many databases and no timeline, but the workload has {} "
                      "databases and {} events",
                      part.count, databases.size(), workload.timeline.size());
  }
  std::vector<DatabaseSpec> share;
  for (size_t index = part.number - 1; index < databases.size(); index += part.count) {
    share.push_back(std::move(databases[index]));
  }
  return share;
}

Status wait_for_all_parts(const ClusterAccess& cluster, const std::string& run_name,
                          BenchmarkPart part, const std::function<Status()>& on_poll) {
  if (part.count == 1) return {};
  fmt::print(stderr, "waiting for the other parts\n");
  return call_with_client(cluster, {}, [&](Client& client) {
    return announce_and_wait(client, run_name, part, on_poll);
  });
}

Status save_part_result(const std::string& path, BenchmarkPart part,
                        const BenchmarkResult& result) {
  const PartResult saved{part,
                         result.start_unix_ms,
                         result.checked_reads,
                         result.wrong_reads,
                         result.failed_reads,
                         result.preloaded_bytes,
                         to_microseconds(to_duration(result.preload_seconds)),
                         result.statistics};
  ASSIGN_OR_RETURN(const BlockingFile file, BlockingFile::open(path, O_WRONLY | O_CREAT | O_TRUNC));
  return file.write_at(0, encode_versioned(kPartResultFormat, saved));
}

Result<BenchmarkResult> merge_part_results(const Workload& workload,
                                           const std::vector<std::string>& paths) {
  BenchmarkResult total{.part_count = static_cast<uint32_t>(paths.size())};
  std::set<uint32_t> part_numbers;
  std::set<uint64_t> start_times_ms;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const PartResult result, load_part_result(workload, path));
    if (result.part.count != paths.size() || !part_numbers.insert(result.part.number).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is part {}/{}, but the {} files must hold each part once", path,
                        result.part.number, result.part.count, paths.size());
    }
    start_times_ms.insert(result.start_unix_ms);
    total.statistics.add_statistics(result.statistics);
    total.checked_reads += result.checked_reads;
    total.wrong_reads += result.wrong_reads;
    total.failed_reads += result.failed_reads;
    total.preloaded_bytes += result.preloaded_bytes;
    total.preload_seconds = std::max(total.preload_seconds, result.preload_us / 1e6);
    total.start_unix_ms = *start_times_ms.begin();
    total.start_spread_ms = *start_times_ms.rbegin() - total.start_unix_ms;
  }
  return total;
}

}  // namespace pagestore::bench
