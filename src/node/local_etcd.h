// The data directories of a local cluster's etcd members, which a recovery replaces by empty ones.
#pragma once

#include "node/cluster_layout.h"

namespace pagestore {

class LocalEtcd {
 public:
  explicit LocalEtcd(const ClusterLayout& layout);

  // Returns true if only a minority of the members has data. These can never answer.
  [[nodiscard]] bool has_lost_quorum() const;
  [[nodiscard]] bool has_retired_directories() const { return !retired_paths_.empty(); }

  // Stops the cluster, and renames each directory to NAME.retired-TIME, so that etcd starts empty.
  Status retire_directories();
  // Stops the cluster, removes what etcd has stored since retire_directories, and reverts that
  // call.
  Status restore_directories();

 private:
  std::string cluster_directory_;
  std::vector<std::string> paths_;
  std::vector<std::string> emptied_paths_;  // Those that retire_directories has left absent.
  std::map<std::string, std::string> retired_paths_;  // By original path.
};

}  // namespace pagestore
