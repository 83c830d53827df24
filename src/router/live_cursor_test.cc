#include "router/live_cursor.h"

#include <gtest/gtest.h>

#include "net/system_runtime.h"
#include "postgres/wal_test_support.h"

namespace pagestore {
namespace {

TEST(LiveCursorTest, BatchesDoNotDependOnRoutingThread) {
  constexpr uint32_t kStripeSizePages = 1;
  const std::vector<HashRange> ranges{{0, 0x7FFFFFFF}, {0x80000000, 0xFFFFFFFF}};
  const std::unique_ptr<SystemRuntime> runtime = SystemRuntime::create().value();
  LiveCursor cursor(*runtime, kStripeSizePages, 4 * kKiB);
  cursor.set_targets(ranges);
  Router reference(kStripeSizePages);
  reference.set_targets(ranges);
  std::list<std::vector<RoutedBatch>> expected_batches;
  postgres::WalWriter writer;
  BlockNumber block = 0;
  for (uint64_t index = 1; index <= 2000; ++index) {
    const postgres::WalCursor start_cursor = writer.get_cursor();
    for (uint64_t count = 0; count <= index * 37 % 200; ++count) {
      append_record(writer, postgres::test_support::make_insert(block++, 1, "row"));
    }
    const auto entry = std::make_shared<const LogEntry>(
        LogEntry{{1, index, writer.get_cursor().end_lsn},
                 start_cursor,
                 AppendEntry{.content = WalChunk{start_cursor.end_lsn, writer.take_chunk()}}});
    ASSERT_TRUE(reference.add_entry(*entry));
    expected_batches.push_back(reference.take_batches());
    cursor.add_entry(entry);
    for (; cursor.get_entry_count() > index % 5; expected_batches.pop_front()) {
      const std::vector<RoutedBatch> batches = cursor.take_batches().value();
      for (size_t target = 0; target < ranges.size(); ++target) {
        ASSERT_EQ(batches[target].pieces, expected_batches.front()[target].pieces);
      }
    }
  }
}

}  // namespace
}  // namespace pagestore
