#pragma once

#include <atomic>

#include "client/client.h"
#include "tools/generator/compute.h"

namespace pagestore::read_load {

// Pages with their expected digests at one LSN.
struct Snapshot {
  Lsn lsn;
  std::vector<generator::Probe> probes;
};

// Appends that are generated before a measurement, so that the generator takes no CPU time in it.
struct IngestPlan {
  static constexpr Duration kAppendInterval = 1ms;

  std::vector<WalChunk> chunks;
  // snapshots[i] has uniformly drawn pages of the largest relation after i chunks.
  std::vector<Snapshot> snapshots;
  std::atomic<size_t> acknowledged_count = 0;
};

// A database, and the model that knows its pages.
class Dataset {
 public:
  // zipf_exponent is the skew of the writes.
  Dataset(Runtime& runtime, RpcEndpoint& endpoint, uint64_t size_mib, double zipf_exponent,
          uint64_t seed);

  // Creates the database, appends its pages and then update_bytes of OLTP
  // log, and returns when the shards have published all of that.
  Task<Status> load_database(Client& client, CreateDatabaseRequest request, uint64_t update_bytes);

  // Returns the pages of the largest relation in block order, at the end of the log.
  [[nodiscard]] const Snapshot& get_relation_snapshot();

  [[nodiscard]] std::unique_ptr<IngestPlan> plan_ingest(Duration duration, double bytes_per_second,
                                                        double reads_per_second);
  // Appends all of plan, which is the last result of plan_ingest, on schedule.
  Task<Status> run_ingest(IngestPlan& plan);

 private:
  Task<Status> flush_shard(ShardId shard_id);
  [[nodiscard]] generator::Probe make_probe(const PageKey& key) const;

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  generator::Compute compute_;
  Snapshot relation_snapshot_;
  std::unique_ptr<Database> database_;
  std::unique_ptr<Writer> writer_;
};

}  // namespace pagestore::read_load
