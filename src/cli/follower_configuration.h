// The configuration file of `pagestore follower`.
#pragma once

#include "cli/command.h"
#include "protocol/route.h"
#include "wal_source/wal_receiver.h"

namespace pagestore {

struct FollowedDatabase {
  std::string name;
  DatabaseId database_id = DatabaseId::kNone;  // As for Client::open_database.
  wal_source::WalReceiver::Options source;
  GlobalOptions options;  // The cluster, and this database's credentials.

  // Ignores the keys of the cluster.
  [[nodiscard]] bool has_same_table(const FollowedDatabase& other) const;
  [[nodiscard]] bool operator==(const FollowedDatabase& other) const;
};

struct FollowerConfiguration {
  // The port has no authentication, so only a file with one of the following keys opens it.
  bool serves_metrics = false;
  std::string metrics_host = "127.0.0.1";
  uint32_t metrics_port = 7010;
  std::vector<FollowedDatabase> databases;
};

// The values that are set in options take precedence over those of the file.
Result<FollowerConfiguration> load_follower_configuration(const std::string& path,
                                                          const GlobalOptions& options);

}  // namespace pagestore
