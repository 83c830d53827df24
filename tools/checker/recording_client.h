#pragma once

#include <set>

#include "client/client.h"
#include "tools/checker/history.h"

namespace pagestore::checker {

// One client of one database, with its own connections and route cache, whose reads are recorded.
// Its runtime runs on the same thread as those of the other users of history.
class RecordingClient {
 public:
  RecordingClient(Runtime& runtime, ClientOptions options, History& history);

  // Must succeed before any other call.
  Task<Status> create_database(CreateDatabaseRequest request);
  Task<Status> open_database(std::string name);

  Task<Status> read_keys(std::vector<PageKey> keys, Lsn lsn, Lsn not_modified_since = {});
  // Sends one request, without retry. A refusal is kWrongShard.
  Task<Status> read_from_replica(Address address, ShardInfo shard, PageKey key, Lsn lsn,
                                 Lsn not_modified_since = {});
  // Asks, for every known shard, each server that has ever been seen to host it. Retired shards
  // are asked only for their own keys. Returns the number of answers.
  Task<size_t> read_from_all_shards(PageKey key, Lsn lsn, Lsn not_modified_since = {});
  Task<Result<std::vector<ForkListing>>> list_forks(Lsn lsn);
  // Reads the log from first_index to last_index at one replica.
  Task<Status> read_stored_log(Address address, uint64_t first_index, uint64_t last_index);
  // Both update the cached route.
  Task<Result<DatabaseRoute>> fetch_route();
  Task<Result<LogStatus>> fetch_log_status();
  void record_map(const ShardMap& map);

  [[nodiscard]] Runtime& get_runtime() { return runtime_; }
  [[nodiscard]] RpcEndpoint& get_endpoint() { return *endpoint_; }
  [[nodiscard]] Client& get_client() { return client_; }
  [[nodiscard]] Database& get_database() { return *database_; }

 private:
  template <typename Item>
  Status record_reads(const std::vector<PageKey>& keys, const ReadTarget& target,
                      TimePoint start_time, const Result<std::vector<Item>>& items);
  // Runs read, and records it as a call if lsn is acknowledged.
  template <typename T>
  Task<Result<T>> record_call(const char* operation, Lsn lsn, Task<Result<T>> read);
  template <typename Request>
  Task<Status> call_replica(Address address, Request request);

  Runtime& runtime_;
  History& history_;
  std::unique_ptr<RpcEndpoint> endpoint_;
  Client client_;
  std::unique_ptr<Database> database_;
  std::set<std::pair<ShardId, Address>> seen_replicas_;
  std::map<ShardId, ShardInfo> seen_shards_;
};

}  // namespace pagestore::checker
