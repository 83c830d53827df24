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

// What an S3 request takes beside ServiceFaults.
struct S3Model {
  double connection_bytes_per_second = 90e6;
  double stall_probability = 0.01;
  Duration stall_duration = 200ms;
  // That another server answers a request, as behind a misconfigured load balancer.
  double foreign_probability = 0;
};

struct ObjectStoreState {
  ServiceFaults faults;
  std::map<std::string, Buffer> objects;
  uint64_t call_count = 0;
  uint64_t write_or_list_count = 0;  // The calls that S3 prices highest.
  bool shares_file_system = false;   // With every node.
  // A node that is added while this is set runs the product's S3 store, and a call is one request.
  std::optional<S3Model> s3_model;
  std::map<std::string, Buffer> foreign_objects;  // See S3Model::foreign_probability.

  // Selects S3 with the latencies that Amazon documents.
  void model_s3() {
    s3_model.emplace();
    faults.min_latency = 20ms;
    faults.max_latency = 50ms;
  }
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
  Runtime& runtime;            // The node's.
  EventQueue& service_events;  // Unaffected by the node's crashes and pauses.
  NetworkFabric& fabric;
};

[[nodiscard]] std::unique_ptr<ObjectStore> create_simulated_object_store(ServiceRoute route,
                                                                         ObjectStoreState& state,
                                                                         SimulatedDisk& disk);
[[nodiscard]] std::unique_ptr<MetadataStore> create_simulated_metadata_store(
    ServiceRoute route, MetadataStoreState& state);

}  // namespace pagestore
