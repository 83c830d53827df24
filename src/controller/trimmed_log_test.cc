// A copy of the object store that lacks entries which the journals have dropped.
#include "controller/testing/cluster_fixture.h"
#include "metadata/store_marker.h"

namespace pagestore {
namespace {

using TrimmedLogTest = ClusterFixture;

TEST_F(TrimmedLogTest, FollowersRefuseACopyOfTheStoreAfterTheLossOfTheUploader) {
  start_cluster(3, 1);
  create_database(1);
  simulator_.run_for(10s);
  const std::string leader_name = read_database().log.leader_name;
  MetadataStoreState& etcd = simulator_.get_metadata_store_state();
  etcd.faults.is_unavailable = true;
  kill_node("s1");
  simulator_.run_for(10s);
  auto& objects = simulator_.get_object_store_state().objects;
  const auto copy = objects;
  for (int count = 0; count < 200; ++count) {
    append_log();
    simulator_.run_for(100ms);
  }
  simulator_.run_for(10s);
  kill_node(leader_name);
  objects = copy;
  etcd.faults.is_unavailable = false;
  wait_until([&] {
    return !simulator_.run_task(load_required_markers(node_.get_metadata_store()))
                .value()
                .worker_markers.empty();
  });
}

}  // namespace
}  // namespace pagestore
