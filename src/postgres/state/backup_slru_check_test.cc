#include "postgres/state/backup_slru_check.h"

#include <gmock/gmock.h>

namespace pagestore::postgres {
namespace {

using testing::HasSubstr;

// Returns the error for a backup without any SLRU segment, or an empty string.
std::string get_check_error(const Checkpoint& checkpoint) {
  const Status status = check_current_slru_pages("/nonexistent", checkpoint, checkpoint, false);
  return status ? "" : status.error().message;
}

TEST(BackupSlruCheckTest, RequiresAPageFromItsFirstAssignedId) {
  constexpr uint64_t kTransactionsPerPage = 32768;
  for (const uint32_t id : {1, 2, 3, 4}) {
    EXPECT_THAT(get_check_error({.next_transaction_id = kTransactionsPerPage + id}),
                HasSubstr("pg_xact/0000"));
    EXPECT_THAT(get_check_error({.next_multixact_id = id}), HasSubstr("offsets/0000"));
    EXPECT_THAT(get_check_error({.next_member_offset = id}), HasSubstr("members/0000"));
  }
  EXPECT_EQ(get_check_error({.next_transaction_id = kTransactionsPerPage}), "");
  EXPECT_EQ(get_check_error({.next_transaction_id = (uint64_t{1} << 32) + 3}), "");
}

}  // namespace
}  // namespace pagestore::postgres
