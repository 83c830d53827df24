#include "storage/compaction/image_builder.h"

#include "storage/layered_store.h"
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

class ImageBuilderTest : public StoreFixture {
 protected:
  ImageBuilderTest() : StoreFixture(make_options()) {}

  static StorageOptions make_options() {
    StorageOptions options = make_tiny_options();
    options.page_cache_bytes = 0;
    options.uses_direct_io = true;
    options.image_delta_count = 1000;  // Ingest requests no image.
    return options;
  }
};

// A round that finds a key's previous job in progress puts the key's LSNs back, before those that
// were requested while the round yielded.
TEST_F(ImageBuilderTest, LowerLsnRequestedDuringARoundStoresTheRightVersions) {
  TestReplica& replica = cluster.add_primary();
  write_pages(2, 1);
  flush(replica);
  std::vector<Lsn> lsns;
  for (int round = 0; round < 3; ++round) {
    write_pages(2, 1);
    lsns.push_back(get_last_lsn());
  }
  const CounterIncrease image_count(metrics.ingest_images);
  DiskFaults& faults = replica.node.get_disk().get_faults();
  faults.min_latency = faults.max_latency = 200ms;
  ImageBuilder builder(static_cast<LayeredStore&>(*replica.store).get_state());
  builder.request_image(make_key(1), lsns[0]);
  run_for(50ms);
  builder.request_image(make_key(0), lsns[0]);
  builder.request_image(make_key(1), lsns[2]);
  // This request is ignored except while a round holds the higher LSN.
  Runtime& runtime = replica.node.get_runtime();
  ASSERT_TRUE(cluster.simulator.run_until([&, end_time = runtime.get_time() + 50ms] {
    builder.request_image(make_key(1), lsns[1]);
    return runtime.get_time() >= end_time;
  }));
  ASSERT_EQ(image_count.get_value(), 0);
  faults = {};
  run_for(2s);
  EXPECT_EQ(image_count.get_value(), 4);
  for (const Lsn lsn : lsns) read(replica, make_key(1), lsn);
}

}  // namespace
}  // namespace pagestore::storage::testing
