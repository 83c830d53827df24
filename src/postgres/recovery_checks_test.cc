#include "postgres/recovery_checks.h"

#include <gmock/gmock.h>

#include "postgres/control_file.h"
#include "postgres/wal_test_support.h"

namespace pagestore::postgres {
namespace {

using test_support::pack_values;
using testing::HasSubstr;

// Checks an XLOG record that follows one of timeline 2.
std::string get_refusal(uint8_t info, const Bytes& main_data, uint32_t next_timeline = 2) {
  const Status status =
      check_recoverable({.resource_manager = kXlogId, .info = info, .main_data = main_data}, 2,
                        {.timeline = next_timeline, .consistent_lsn = Lsn{8}});
  return status ? "" : status.error().message;
}

TEST(RecoveryChecksTest, RefusesOnlyMinimalWalLevel) {
  EXPECT_THAT(get_refusal(kXlogParameterChange, pack_values(ServerParameters{.wal_level = 0})),
              HasSubstr("wal_level=minimal"));
  EXPECT_EQ(get_refusal(kXlogParameterChange, pack_values(ServerParameters{.wal_level = 1})), "");
}

TEST(RecoveryChecksTest, RefusesTimelineThatDoesNotContinueTheLog) {
  const auto make_checkpoint = [](uint32_t timeline, uint32_t previous_timeline) {
    return pack_values(Checkpoint{.timeline = timeline, .previous_timeline = previous_timeline});
  };
  const auto is_refused = HasSubstr("unexpected timeline");
  EXPECT_EQ(get_refusal(kXlogOnlineCheckpoint, make_checkpoint(2, 2)), "");
  EXPECT_EQ(get_refusal(kXlogShutdownCheckpoint, make_checkpoint(4, 2), 4), "");
  EXPECT_THAT(get_refusal(kXlogOnlineCheckpoint, make_checkpoint(4, 2), 4), is_refused);
  EXPECT_THAT(get_refusal(kXlogShutdownCheckpoint, make_checkpoint(1, 1)), is_refused);
  EXPECT_THAT(get_refusal(kXlogEndOfRecovery, pack_values(int64_t{0}, 4U, 3U), 4), is_refused);
}

}  // namespace
}  // namespace pagestore::postgres
