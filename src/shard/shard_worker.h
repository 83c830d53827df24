#pragma once

#include <memory>

#include "audit/background_auditor.h"
#include "integrity/scrub_options.h"
#include "metadata/worker_context.h"
#include "storage/shard_store.h"

namespace pagestore {

struct SharedStreamLink;

struct ShardWorkerOptions {
  StorageOptions storage;  // An empty cache_directory selects one below the worker's directory.
  audit::AuditorOptions auditor;
  ScrubOptions scrub;
  Duration idle_timeout = 30s;  // See IdleShardManager.
};

// One worker of a shard server. Loads its routes from etcd, then follows the controller's updates.
class ShardWorker {
 public:
  [[nodiscard]] static std::unique_ptr<ShardWorker> create(const WorkerContext& context,
                                                           ShardWorkerOptions options,
                                                           SharedStreamLink link);
  virtual ~ShardWorker() = default;

  // Flushes the shards that would replay the most log after a restart, and waits for secondaries
  // that are catching up, until deadline.
  virtual Task<> flush_long_tails(TimePoint deadline) = 0;
  // Stops answering reads at the controller's next ping, whose response has the last read counts.
  // Returns after that response, or at deadline.
  virtual Task<> report_last_reads(TimePoint deadline) = 0;
};

}  // namespace pagestore
