// Nodes whose object store is not the cluster's, from their start or later.
#include "metadata/store_identity.h"

#include <gmock/gmock.h>

#include "tests/simulation/small_cluster_fixture.h"

namespace pagestore::simulation {
namespace {

using testing::HasSubstr;
using Objects = std::map<std::string, Buffer>;

class StoreIdentityTest : public SmallClusterFixture {
 protected:
  StoreIdentityTest() {
    start_cluster();
    database = simulator.run_task(client->create_database({.name = "a", .shard_count = 1})).value();
    simulator.run_for(5s);
  }

  // Returns the outcome of a node's start with an object store of the given content.
  std::string register_with_store(SimulatedNode& node, Objects& content) {
    std::swap(objects, content);
    const Result<NodeIdentity> identity = simulator.run_task(register_node(
        node.get_runtime(), node.get_metadata_store(),
        {node.get_name(), NodeRole::kShardServer, "", "/data", {"x:1"}, &node.get_object_store()}));
    std::swap(objects, content);
    return identity ? "registered" : to_string(identity.error());
  }

  // Leaves the stopped cluster as release 0.1.0 stores it.
  void remove_identity() {
    for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
    const auto identity = decode_record<StoreIdentityRecord>(etcd.entries.at(kStoreIdentityKey));
    ASSERT_EQ(objects.erase(identity->record.object_name), 1);
    etcd.entries.erase(kStoreIdentityKey);
  }

  GuardedObjectStore open_store(SimulatedNode& node) {
    const auto identity = decode_record<StoreIdentityRecord>(etcd.entries.at(kStoreIdentityKey));
    return {node.get_runtime(),
            node.get_metadata_store(),
            node.get_object_store(),
            {"", identity->record.object_name, []() -> Task<Status> { co_return {}; }}};
  }

  Objects& objects = simulator.get_object_store_state().objects;
  MetadataStoreState& etcd = simulator.get_metadata_store_state();
  std::shared_ptr<Database> database;
};

TEST_F(StoreIdentityTest, NewAndRestartedNodesRefuseAnotherStore) {
  SimulatedNode& node = simulator.add_node("new");
  Objects empty_store;
  Objects cluster_store = objects;
  EXPECT_THAT(register_with_store(node, empty_store), HasSubstr("is not this cluster's"));
  EXPECT_FALSE(etcd.entries.contains(make_node_key("new")));
  EXPECT_EQ(register_with_store(node, cluster_store), "registered");
  EXPECT_THAT(register_with_store(node, empty_store), HasSubstr("is not this cluster's"));
  EXPECT_TRUE(empty_store.empty());
}

TEST_F(StoreIdentityTest, UpgradeAcceptsOneStoreWhichHasTheBackup) {
  remove_identity();
  Objects empty_store;
  Objects first_copy = objects;
  Objects second_copy = objects;
  EXPECT_THAT(register_with_store(simulator.add_node("a"), empty_store), HasSubstr("no backup"));
  EXPECT_EQ(register_with_store(simulator.add_node("b"), first_copy), "registered");
  EXPECT_THAT(register_with_store(simulator.add_node("c"), second_copy), HasSubstr("lacks object"));
}

TEST_F(StoreIdentityTest, NewClusterRefusesTheStoreOfAnotherThatHasNoBackupYet) {
  for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
  Objects store = objects;
  std::erase_if(store, [](auto& entry) { return !entry.first.starts_with("metadata/identity/"); });
  etcd.entries.clear();
  EXPECT_THAT(register_with_store(simulator.add_node("a"), store), HasSubstr("it has object="));
}

TEST_F(StoreIdentityTest, UpgradeDuringAnOutageServesAndEstablishesTheIdentityAfterwards) {
  remove_identity();
  simulator.get_object_store_state().faults.is_unavailable = true;
  for (SimulatedServer& server : servers) server.start();
  EXPECT_TRUE(simulator.run_task(database->open_writer()));
  EXPECT_FALSE(etcd.entries.contains(kStoreIdentityKey));
  simulator.get_object_store_state().faults.is_unavailable = false;
  simulator.run_for(10s);
  EXPECT_TRUE(etcd.entries.contains(kStoreIdentityKey));
}

TEST_F(StoreIdentityTest, ReplacedStoreIsTreatedAsAnOutage) {
  SimulatedNode& node = simulator.add_node("worker");
  const auto identity = decode_record<StoreIdentityRecord>(etcd.entries.at(kStoreIdentityKey));
  GuardedObjectStore store(
      node.get_runtime(), node.get_metadata_store(), node.get_object_store(),
      {"", identity->record.object_name, []() -> Task<Status> { co_return {}; }});
  // The store is unmounted after the first check of an upload.
  TaskGroup tasks;
  auto upload = start_task(runtime, tasks, store.put("early", {}));
  simulator.run_for(1001us);
  const Objects cluster_store = std::exchange(objects, {{"foreign", {}}});
  EXPECT_FALSE(simulator.run_task(std::move(upload)));

  EXPECT_EQ(simulator.run_task(store.put("late", {})).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(simulator.run_task(store.remove("foreign")).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(simulator.run_task(store.get("absent")).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(simulator.run_task(store.list("")).error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(objects.contains("late"));
  EXPECT_TRUE(objects.contains("foreign"));
  objects = cluster_store;
  EXPECT_TRUE(simulator.run_task(store.put("late", {})));
  EXPECT_EQ(simulator.run_task(store.get("absent")).error().code, ErrorCode::kNotFound);
}

TEST_F(StoreIdentityTest, CopyThatLacksAnUploadOfAnotherWorkerIsTreatedAsAnOutage) {
  GuardedObjectStore uploader = open_store(simulator.add_node("uploader"));
  GuardedObjectStore store = open_store(simulator.add_node("worker"));
  Objects other_store = objects;
  ASSERT_TRUE(simulator.run_task(uploader.put("first", {})));
  simulator.run_for(1s);
  std::swap(objects, other_store);
  EXPECT_FALSE(simulator.run_task(store.put("second", {})));
  EXPECT_EQ(simulator.run_task(store.get("first")).error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(objects.contains("second"));
  std::swap(objects, other_store);
  EXPECT_TRUE(simulator.run_task(store.put("second", {})));
}

TEST_F(StoreIdentityTest, CopyWithTheRecordedMarkerIsRefusedByAllWorkersAfterAnUpload) {
  GuardedObjectStore uploader = open_store(simulator.add_node("uploader"));
  GuardedObjectStore store = open_store(simulator.add_node("worker"));
  Objects other_store = objects;
  ASSERT_TRUE(simulator.run_task(uploader.put("first", {})));
  std::swap(objects, other_store);
  simulator.run_for(3s);
  EXPECT_FALSE(simulator.run_task(store.put("second", {})));
  std::swap(objects, other_store);
  EXPECT_TRUE(simulator.run_task(store.put("second", {})));
  simulator.run_for(3s);
  EXPECT_EQ(etcd.entries.lower_bound("pagestore/store-marker/"),
            etcd.entries.lower_bound("pagestore/store-marker0"));
}

TEST_F(StoreIdentityTest, ReplacementAfterItsOwnUploadIsNoErrorOfAWorkersStart) {
  GuardedObjectStore uploader = open_store(simulator.add_node("uploader"));
  GuardedObjectStore store = open_store(simulator.add_node("worker"));
  ASSERT_TRUE(simulator.run_task(uploader.check_new_marker()));
  ASSERT_TRUE(simulator.run_task(store.put("first", {})));
  simulator.run_for(2s);
  etcd.faults.is_unavailable = true;
  Objects other_store = objects;
  ASSERT_TRUE(simulator.run_task(uploader.put("second", {})));
  std::swap(objects, other_store);
  etcd.faults.is_unavailable = false;
  simulator.run_for(15s);
  const Status status = simulator.run_task(uploader.check_new_marker());
  EXPECT_TRUE(status) << to_string(status.error());
  EXPECT_EQ(simulator.run_task(uploader.get("second")).error().code, ErrorCode::kUnavailable);
}

TEST_F(StoreIdentityTest, NoTimeOfAReplacementHidesTheLossOfAnUpload) {
  for (Duration delay = 0us; delay < 20ms; delay += 250us) {
    GuardedObjectStore store = open_store(simulator.add_node(fmt::format("w{}", delay.count())));
    ASSERT_TRUE(simulator.run_task(store.put("first", {})));
    simulator.run_for(2s);
    etcd.faults.is_unavailable = true;
    Objects other_store = objects;
    TaskGroup tasks;
    const std::string name = fmt::format("upload-{}", delay.count());
    auto upload = start_task(runtime, tasks, store.put(name, {}));
    while (!objects.contains(name)) simulator.run_for(100us);
    simulator.run_for(delay);
    std::swap(objects, other_store);
    if (simulator.run_task(std::move(upload))) {
      ASSERT_EQ(simulator.run_task(store.get(name)).error().code, ErrorCode::kUnavailable) << name;
    }
    objects.merge(other_store);
    etcd.faults.is_unavailable = false;
  }
}

// Workers that upload at about the same time, to a store with the latency of Amazon S3.
class ConcurrentUploadTest : public StoreIdentityTest {
 protected:
  ConcurrentUploadTest() {
    for (SimulatedServer& server : servers) server.crash(CrashKind::kProcessKill);
    store_state.faults.min_latency = 20ms;
    store_state.faults.max_latency = 40ms;
  }

  GuardedObjectStore& add_worker() {
    SimulatedNode& node = simulator.add_node(fmt::format("worker-{}", workers.size()));
    return *workers.emplace_back(new GuardedObjectStore(open_store(node)));
  }

  // Returns the calls of the object store for each upload, when all markers are written.
  double measure_call_count(size_t worker_count) {
    const uint64_t first_call_count = store_state.call_count;
    TaskGroup tasks;
    std::vector<Future<Status>> uploads;
    while (uploads.size() < worker_count) {
      GuardedObjectStore& store = add_worker();
      uploads.push_back(
          start_task(runtime, tasks, store.put(fmt::format("o{}", workers.size()), {})));
    }
    simulator.run_for(2min);
    for (Future<Status>& upload : uploads) EXPECT_TRUE(simulator.run_task(std::move(upload)));
    return static_cast<double>(store_state.call_count - first_call_count) /
           static_cast<double>(worker_count);
  }

  Duration pick_duration(uint64_t max_ms) { return 1ms * (runtime.get_random() % max_ms); }

  Task<> upload_objects(GuardedObjectStore& store, const TimePoint& end_time,
                        std::vector<std::string>& acknowledged_names) {
    while (runtime.get_time() < end_time) {
      const std::string name = fmt::format("o{}", runtime.get_random());
      if (co_await store.put(name, {})) acknowledged_names.push_back(name);
      co_await sleep_for(runtime, pick_duration(2000));
    }
  }

  // As a worker without uploads does, which has only etcd's markers.
  bool is_accepted(Objects copy) {
    std::swap(objects, copy);
    const bool is_listed = simulator.run_task(add_worker().list("")).has_value();
    std::swap(objects, copy);
    return is_listed;
  }

  ObjectStoreState& store_state = simulator.get_object_store_state();
  std::vector<std::unique_ptr<GuardedObjectStore>> workers;
};

TEST_F(ConcurrentUploadTest, CallsOfAnUploadDoNotGrowWithTheWorkers) {
  const double single_call_count = measure_call_count(1);
  for (const size_t worker_count : {2, 32, 224}) {
    const double call_count = measure_call_count(worker_count);
    fmt::print("worker_count={} call_count={:.1f} single_call_count={}\n", worker_count, call_count,
               single_call_count);
    EXPECT_LE(call_count, single_call_count + 1);
  }
}

TEST_F(ConcurrentUploadTest, CopyFromJustBeforeAnUploadIsRefusedAtAnyPhaseOfAnotherAdvance) {
  GuardedObjectStore& first_store = add_worker();
  GuardedObjectStore& second_store = add_worker();
  etcd.faults.min_latency = etcd.faults.max_latency = 1ms;
  for (Duration delay = 0ms; delay < 600ms; delay += 10ms) {
    TaskGroup tasks;
    auto first_upload =
        start_task(runtime, tasks, first_store.put(fmt::format("a{}", delay.count()), {}));
    simulator.run_for(delay);
    const std::string name = fmt::format("b{}", delay.count());
    auto second_upload = start_task(runtime, tasks, second_store.put(name, {}));
    Objects copy;
    for (; !objects.contains(name); simulator.run_for(1ms)) copy = objects;
    ASSERT_TRUE(simulator.run_task(std::move(second_upload)));
    simulator.run_for(1s);
    ASSERT_FALSE(is_accepted(copy)) << name;
    simulator.run_for(3s);
    ASSERT_TRUE(simulator.run_task(std::move(first_upload)));
    ASSERT_TRUE(is_accepted(objects));
  }
}

// In each round, a copy replaces the store at a random time, and the workers continue to upload.
TEST_F(ConcurrentUploadTest, CopyThatLacksAnAcknowledgedUploadIsRefusedUnderLoad) {
  const Objects first_objects = objects;
  const auto first_entries = etcd.entries;
  int incomplete_copy_count = 0;
  for (int round = 0; round < 100; ++round) {
    std::vector<std::string> acknowledged_names;
    TimePoint end_time = TimePoint::max();
    TaskGroup tasks;
    for (int index = 0; index <= round % 8; ++index) {
      tasks.spawn(upload_objects(add_worker(), end_time, acknowledged_names));
    }
    simulator.run_for(pick_duration(4000));
    const Objects copy = objects;
    simulator.run_for(pick_duration(1000));
    objects = copy;
    end_time = runtime.get_time() + pick_duration(3000);
    simulator.run_for(12s);
    ASSERT_EQ(tasks.get_task_count(), 0);
    const auto is_missing = [&](const std::string& name) { return !objects.contains(name); };
    if (std::ranges::any_of(acknowledged_names, is_missing)) {
      ++incomplete_copy_count;
      ASSERT_FALSE(is_accepted(objects)) << "round=" << round;
    }
    for (auto& worker : workers) worker.reset();
    simulator.run_for(1s);
    objects = first_objects;
    etcd.entries = first_entries;
  }
  EXPECT_GE(incomplete_copy_count, 20);
}

TEST_F(ConcurrentUploadTest, ClaimOfAStoppedWorkerOnlyDelaysTheMarker) {
  MetadataStore& store = simulator.add_node("stopped").get_metadata_store();
  const StoreMarker recorded = simulator.run_task(load_required_markers(store))->cluster_marker;
  ASSERT_TRUE(simulator.run_task(claim_marker_advance(store, recorded)));
  ASSERT_FALSE(simulator.run_task(claim_marker_advance(store, recorded)));
  const Objects copy = objects;
  ASSERT_TRUE(simulator.run_task(add_worker().put("first", {})));
  simulator.run_for(2s);
  EXPECT_FALSE(is_accepted(copy));
}

TEST_F(ConcurrentUploadTest, MarkerWrittenBeforeAndRecordedAfterAnUploadDoesNotCoverIt) {
  MetadataStore& store = simulator.add_node("slow").get_metadata_store();
  const StoreMarker recorded = simulator.run_task(load_required_markers(store))->cluster_marker;
  ASSERT_TRUE(simulator.run_task(claim_marker_advance(store, recorded)));
  const StoreMarker next{recorded.sequence + 1, 1};
  objects[make_marker_name(0, next)] = {};
  const Objects copy = objects;
  ASSERT_TRUE(simulator.run_task(add_worker().put("first", {})));
  simulator.run_for(200ms);
  ASSERT_TRUE(simulator.run_task(store.commit({{}, {{kStoreMarkerKey, encode_record(next)}}})));
  simulator.run_for(1s);
  EXPECT_FALSE(is_accepted(copy));
}

Task<> advance_marker_twice(SimulatedNode& node, std::string identity_name) {
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(co_await advance_store_marker(node.get_runtime(), node.get_metadata_store(),
                                              node.get_object_store(), identity_name, {}));
  }
}

// Other workers continue in the copy, so their markers must not stand for the waiting worker's.
TEST_F(ConcurrentUploadTest, MarkersInACopyDoNotCoverTheUploadOfAWaitingWorker) {
  MetadataStore& store = simulator.add_node("other").get_metadata_store();
  SimulatedNode& node = simulator.add_node("advancing");
  const auto identity = decode_record<StoreIdentityRecord>(etcd.entries.at(kStoreIdentityKey));
  store_state.faults.min_latency = store_state.faults.max_latency = 1ms;
  const StoreMarker recorded = simulator.run_task(load_required_markers(store))->cluster_marker;
  ASSERT_TRUE(simulator.run_task(claim_marker_advance(store, recorded)));
  Objects copy = objects;
  ASSERT_TRUE(simulator.run_task(add_worker().put("first", {})));
  simulator.run_for(20ms);
  std::swap(objects, copy);
  TaskGroup tasks;
  tasks.spawn(advance_marker_twice(node, identity->record.object_name));
  // Keeps the worker waiting for the second marker.
  simulator.run_for(30ms);
  const StoreMarker next = simulator.run_task(load_required_markers(store))->cluster_marker;
  ASSERT_EQ(next.sequence, recorded.sequence + 1);
  ASSERT_TRUE(simulator.run_task(claim_marker_advance(store, next)));
  simulator.run_for(3s);
  EXPECT_FALSE(is_accepted(objects));
}

TEST_F(StoreIdentityTest, UnrecordedMarkerDoesNotValidateACopyWithoutMarkers) {
  Objects copy = objects;
  std::erase_if(copy, [](auto& entry) { return entry.first.starts_with("metadata/markers/"); });
  const StoreMarker recorded = decode_record<StoreMarker>(etcd.entries.at(kStoreMarkerKey))->record;
  copy[fmt::format("metadata/markers/{:016x}-{:016x}", recorded.sequence + 1, 1)] = {};
  EXPECT_THAT(register_with_store(simulator.add_node("new"), copy), HasSubstr("outdated copy"));
}

}  // namespace
}  // namespace pagestore::simulation
