#include "compute/automatic_settings.h"

#include <gtest/gtest.h>

namespace pagestore::compute {
namespace {

constexpr std::string_view kSourceLines =
    "archive_cleanup_command = 'clean'\nmax_logical_replication_workers = '8'\nwork_mem = '9MB'\n";
constexpr std::string_view kOverrides = "archive_mode = 'off'\nsynchronous_standby_names = ''\n";

std::string load_content(std::string_view saved_content, bool is_copy) {
  return AutomaticSettings().make_initial_content("", saved_content, {}, false, is_copy);
}

TEST(AutomaticSettingsTest, FileOfEarlierReleaseLosesOnlyTheRoleOfTheSource) {
  const std::string saved_content = fmt::format("{}{}", kSourceLines, kOverrides);
  EXPECT_EQ(load_content(saved_content, true),
            fmt::format("work_mem = '9MB'\n{}max_logical_replication_workers = '0'\n", kOverrides));
  EXPECT_EQ(load_content(saved_content, false),
            fmt::format("max_logical_replication_workers = '8'\nwork_mem = '9MB'\n{}", kOverrides));
}

TEST(AutomaticSettingsTest, FileOfEarlierReleaseKeepsTheLinesAfterAnOverride) {
  for (const char* first_lines : {"archive_mode = 'off'\n", "synchronous_standby_names = ''\n"}) {
    const std::string content = fmt::format("{}{}", first_lines, kSourceLines);
    EXPECT_EQ(load_content(content, true), content);
  }
}

TEST(AutomaticSettingsTest, FileOfEarlierReleaseWithoutOverridesIsNotTrusted) {
  EXPECT_EQ(load_content(kSourceLines, true),
            "work_mem = '9MB'\nmax_logical_replication_workers = '0'\n");
}

TEST(AutomaticSettingsTest, FileOfThisReleaseKeepsEveryLine) {
  EXPECT_EQ(load_content(AutomaticSettings().make_saved_content(kSourceLines), true), kSourceLines);
}

}  // namespace
}  // namespace pagestore::compute
