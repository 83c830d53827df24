#include "tools/bench/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

namespace pagestore::bench {
namespace {

using testing::HasSubstr;

const std::string kGroup = "[[databases]]\nname = \"a\"\n";

std::string get_parse_error(const std::string& text) {
  const Result<Workload> workload = parse_workload(text, "w.toml");
  return workload ? "no error" : workload.error().message;
}

TEST(WorkloadTest, EveryShippedWorkloadParses) {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(WORKLOAD_DIRECTORY)) {
    if (entry.is_directory()) continue;
    names.push_back(entry.path().filename());
    const Result<Workload> workload = load_workload(entry.path());
    EXPECT_TRUE(workload) << workload.error().message;
  }
  EXPECT_THAT(names, testing::IsSupersetOf({"main.toml", "commit.toml"}));
}

TEST(WorkloadTest, FleetHasThirtyThousandDatabasesOfWhichMostAreIdle) {
  const auto databases = list_databases(load_workload(WORKLOAD_DIRECTORY "/fleet.toml").value());
  EXPECT_EQ(databases.size(), 30'000);
  EXPECT_EQ(std::ranges::count_if(databases,
                                  [](const DatabaseSpec& database) {
                                    return database.log_bytes_per_second.get_max_rate() == 0;
                                  }),
            27'000);
}

TEST(WorkloadTest, ParseAcceptsByteOrderMarkAndCrlf) {
  const auto workload = parse_workload(
      "\xEF\xBB\xBF# c\r\nduration_seconds = 7\r\n[[databases]]\r\nname = \"a\"\r\n", "w");
  ASSERT_TRUE(workload) << workload.error().message;
  EXPECT_EQ(workload->duration_seconds, 7);
  EXPECT_EQ(workload->groups.at(0).mean_database.name, "a");
}

TEST(WorkloadTest, ParseErrorsNameTheLineAndTheKey) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "no [[databases]]"},
      {"duration_seconds = \n", "w.toml:1:"},
      {"duration = 3\n" + kGroup, "w.toml:1: duration is unknown; the keys here are seed,"},
      {"[databases]\nname = \"a\"", "databases must be [[databases]]"},
      {"[[databases]]\nshards = 2", "w.toml:1: databases.name is required"},
      {kGroup + "shards = 0", "w.toml:3: databases.shards must be an integer between 1 and"},
      {kGroup + "shards = 2.5", "databases.shards must be an integer"},
      {kGroup + "size_mib = nan", "databases.size_mib must be a number"},
      {kGroup + "digests = 1", "databases.digests must be true or false"},
      {kGroup + "log_mb_per_s = [[5, 1], [2, 1]]", "ascending order"},
      {kGroup + "reads = 5", "databases.reads must be a table"},
      {kGroup + "reads.scans = 5", "w.toml:3: databases.reads.scans is unknown"},
      {kGroup + "mix.preset = \"x\"", "must be one of tpcb,"},
      {kGroup + "schema.row_bytes = 100", "row_bytes (100)"},
      {kGroup + kGroup, "has the name 'a' twice"},
      {kGroup + "[[timeline]]\nat_seconds = 99\naction = \"split\"", "between 0 and 30, but is 99"},
      {kGroup + "[[timeline]]\nat_seconds = 1\naction = \"split\"\ndatabase = \"b\"", "is 'b'"},
      {kGroup + "[[timeline]]\nat_seconds = 1\naction = \"kill\"", "either a node or a role"},
  };
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(get_parse_error(text), HasSubstr(expected_message)) << text;
  }
}

TEST(WorkloadTest, RateCurveInterpolatesAndFollowsTheDuration) {
  Workload workload = parse_workload(kGroup + "log_mb_per_s = [[10, 1], [20, 3]]", "w").value();
  set_duration(workload, 60);
  const RateCurve& curve = workload.groups[0].mean_database.log_bytes_per_second;
  EXPECT_EQ(curve.get_rate(-1), 1e6);
  EXPECT_EQ(curve.get_rate(30), 2e6);
  EXPECT_EQ(curve.get_rate(60), 3e6);
}

TEST(WorkloadTest, MainJobScalesDownOnlyOnASmallMachine) {
  Workload workload = load_workload(WORKLOAD_DIRECTORY "/main.toml").value();
  EXPECT_EQ(compute_machine_scale(workload, {32, 125 * kGiB, 100 * kGiB}), 1);
  EXPECT_LT(compute_machine_scale(workload, {32, 125 * kGiB, 10 * kGiB}), 0.2);
  scale_workload(workload, compute_machine_scale(workload, {2, 24 * kGiB, 100 * kGiB}));
  const DatabaseSpec database = list_databases(workload).at(0);
  EXPECT_NEAR(database.log_bytes_per_second.get_max_rate(), 10e6, 1e6);
  EXPECT_EQ(database.compute.partition_count, 1);
}

}  // namespace
}  // namespace pagestore::bench
