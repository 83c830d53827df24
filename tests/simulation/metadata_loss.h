// The loss of etcd's data, and the operator's recovery from it.
#pragma once

#include "recovery/metadata_recovery.h"
#include "tests/simulation/simulated_server.h"

namespace pagestore::simulation {

// Replaces etcd's content by snapshot. With keeps_revision the revisions continue above the lost
// ones, as after etcdutl's --bump-revision.
void restore_metadata(Simulator& simulator, const MetadataStoreState& snapshot,
                      bool keeps_revision);

// Runs the simulator for duration, and restarts each server that refuses etcd.
void run_with_supervisor(Simulator& simulator, const std::vector<SimulatedServer*>& servers,
                         Duration duration);

// Starts an empty etcd, and runs `metadata recover` on host, with the destroyed log servers as
// lost, and with `--abandon` for abandoned_ids.
Result<recovery::RecoveryReport> recover_metadata(Simulator& simulator, SimulatedNode& host,
                                                  const std::vector<SimulatedServer*>& servers,
                                                  std::vector<uint64_t> abandoned_ids = {});

}  // namespace pagestore::simulation
