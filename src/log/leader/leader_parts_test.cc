// Chunks in parts of two databases, which share the bulk permit of their leader's worker.
#include <gtest/gtest-spi.h>

#include "log/testing/log_scenario.h"

namespace pagestore::log_testing {
namespace {

// Sends enough parts of a prepared transaction to need the bulk permit, but not the last part.
Status stage_unfinished_chunk(LogScenario& log, DatabaseId database_id) {
  postgres::WalWriter writer;
  const Lsn start_lsn = writer.get_cursor().end_lsn;
  postgres::test_support::append_record(writer, postgres::test_support::make_prepare(20 * kMiB));
  const Buffer content = writer.take_chunk();
  for (size_t offset = 0; offset < 19 * kMiB; offset += kMiB) {
    const WalChunk part{start_lsn, content.get_slice(offset, kMiB)};
    RETURN_IF_ERROR(log.call(AppendPartRequest{database_id, 1, 1, 1, {offset}, part}));
  }
  return {};
}

TEST(BulkPermitTest, UnfinishedChunkDoesNotDelayAnotherDatabase) {
  LogScenario log;
  const DatabaseId other_id{2};
  log.publish(log.make_first_route(other_id));
  ASSERT_TRUE(log.call(OpenWriterRequest{other_id}));
  const Status holder_status = stage_unfinished_chunk(log, kDatabaseId);
  ASSERT_TRUE(holder_status) << to_string(holder_status.error());
  const Status status = stage_unfinished_chunk(log, other_id);
  // An open bug: journal/bugs/bug-bulk-permit-starvation.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status) << to_string(status.error()), "another database");
}

}  // namespace
}  // namespace pagestore::log_testing
