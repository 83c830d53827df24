// The object store and the metadata store of a simulation.
#pragma once

#include <map>

#include "metadata/metadata_store.h"
#include "object_store/object_store.h"
#include "simulation/network_fabric.h"
#include "simulation/simulated_disk.h"

namespace pagestore {

struct ServiceFaults {
  Duration min_latency = 1ms;  // Of a whole call.
  Duration max_latency = 1ms;
  bool is_unavailable = false;     // Every call fails after failure_delay, without effect.
  double failure_probability = 0;  // That a call fails in the same way.
  // That a call times out after failure_delay but takes effect, up to max_effect_delay after its
  // start.
  double ambiguous_failure_probability = 0;
  Duration failure_delay = 500ms;
  Duration max_effect_delay = 2s;
};

struct ObjectStoreState {
  ServiceFaults faults;
  std::map<std::string, Buffer> objects;
  uint64_t call_count = 0;
  uint64_t write_or_list_count = 0;  // The calls that S3 prices highest.
  bool shares_file_system = false;   // With every node.
};

struct MetadataStoreState {
  ServiceFaults faults;
  std::map<std::string, KeyValue> entries;
  uint64_t revision = 1;
  uint64_t call_count = 0;
};

// How one node reaches the services.
struct ServiceRoute {
  std::string host;
  Scheduler& scheduler;        // The node's.
  EventQueue& service_events;  // Unaffected by the node's crashes and pauses.
  NetworkFabric& fabric;
};

[[nodiscard]] std::unique_ptr<ObjectStore> create_simulated_object_store(ServiceRoute route,
                                                                         ObjectStoreState& state,
                                                                         SimulatedDisk& disk);
[[nodiscard]] std::unique_ptr<MetadataStore> create_simulated_metadata_store(
    ServiceRoute route, MetadataStoreState& state);

}  // namespace pagestore
