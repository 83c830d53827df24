#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

class OlderVersionTest : public StoreFixture {
 protected:
  OlderVersionTest() : StoreFixture(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.flush_threshold_bytes = kMiB;
    options.write_buffer_bytes = 8 * kMiB;
    options.max_flush_age = 1h;
    options.image_delta_count = 1000;
    return options;
  }
};

TEST_F(OlderVersionTest, QueuedReadsOfHotPageReplayEachPieceOnce) {
  constexpr size_t kReadCount = 30;
  constexpr size_t kDeltasPerRead = 20;
  TestReplica& replica = cluster.add_primary();
  write_pages(1, 1);
  std::vector<Lsn> lsns;
  while (lsns.size() < kReadCount) {
    write_deltas(make_key(0), kDeltasPerRead);
    lsns.push_back(get_last_lsn());
  }
  read(replica, make_key(0), get_last_lsn());
  const CounterIncrease piece_count(metrics.replayed_pieces);
  for (const Lsn lsn : lsns) read(replica, make_key(0), lsn);
  EXPECT_LE(piece_count.get_value(), kReadCount * kDeltasPerRead);
}

}  // namespace
}  // namespace pagestore::storage::testing
