#include "compute/images/process_title.h"

#include <gtest/gtest.h>

namespace pagestore::compute {
namespace {

TEST(ProcessTitleTest, DistinguishesWalSenders) {
  for (const char* title :
       {"postgres: walsender ann [local]", "postgres: 15/main: walsender ann ::1(5000) idle"}) {
    EXPECT_EQ(parse_process_title(title), ProcessKind::kWalSenderWithoutDatabase) << title;
  }
  EXPECT_EQ(parse_process_title("postgres: walsender ann lee 10.0.0.1(5000) streaming 0/3000148"),
            ProcessKind::kStreamingWalSender);
  EXPECT_EQ(parse_process_title("postgres: walsender ann shop [local] START_REPLICATION"),
            ProcessKind::kWalSenderWithDatabase);
}

TEST(ProcessTitleTest, UserNameDoesNotMakeACheckpointer) {
  EXPECT_EQ(parse_process_title("postgres: main: checkpointer   "), ProcessKind::kCheckpointer);
  EXPECT_EQ(parse_process_title("postgres: checkpointer shop [local] idle"), ProcessKind::kOther);
  EXPECT_EQ(parse_process_title(""), ProcessKind::kOther);
}

TEST(ProcessTitleTest, UserNameDoesNotMakeAStartupProcess) {
  for (const char* title : {"postgres: startup", "postgres: a (b): startup recovering 00000001"})
    EXPECT_EQ(parse_process_title(title), ProcessKind::kStartup) << title;
  for (const char* title : {"postgres: startup shop [local]", "postgres: startup shop ::1(5000)"})
    EXPECT_EQ(parse_process_title(title), ProcessKind::kOther) << title;
}

}  // namespace
}  // namespace pagestore::compute
