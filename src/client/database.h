#pragma once

#include <memory>
#include <vector>

#include "client/route_cache.h"
#include "client/writer.h"
#include "protocol/log_messages.h"
#include "protocol/shard_messages.h"

namespace pagestore {

struct PageData {
  Buffer bytes;             // kPageSize bytes; zeros if the page is absent.
  bool is_present = false;  // False if the page has no version at the LSN.
};

struct ForkListing {
  ForkId fork_id;
  BlockNumber block_count = 0;
};

// Reads and writes one database. Any number of calls may run concurrently; they are pipelined.
// Calls follow refusals, splits and failovers by themselves. A read fails with kLsnTooOld below the
// retention LSN, kTimeout if its LSN is not replayed within kMaxReplayWait, and kCorruption if the
// page cannot be verified. Results are in the order of the keys.
class Database {
 public:
  Database(Runtime& runtime, RpcEndpoint& endpoint, DatabaseRoute route,
           RouteCache::Fetcher fetch_route, Duration retry_timeout);

  Task<Result<PageData>> get_page(PageKey key, Lsn lsn);
  Task<Result<std::vector<PageData>>> get_pages(std::vector<PageKey> keys, Lsn lsn);
  // Asks the primary of one shard, without retry; kWrongShard if it refuses.
  Task<Result<PageData>> get_page_from_shard(ShardId shard_id, PageKey key, Lsn lsn);

  Task<Result<ForkSize>> get_size(ForkId fork_id, Lsn lsn);
  Task<Result<std::vector<ForkSize>>> get_sizes(std::vector<ForkId> fork_ids, Lsn lsn);
  // Returns every fork that exists at lsn, sorted.
  Task<Result<std::vector<ForkListing>>> list_forks(Lsn lsn);

  // See ExplainRequest and GetFsmUpdatesRequest.
  Task<Result<std::vector<VersionDescription>>> explain(PageKey key, Lsn lsn);
  Task<Result<std::vector<std::optional<FsmUpdate>>>> get_fsm_updates(std::vector<PageKey> keys,
                                                                      Lsn after_lsn, Lsn lsn);

  // Fences the previous writer.
  Task<Result<std::unique_ptr<Writer>>> open_writer();
  // Also brings the cached map up to date.
  Task<Result<LogStatus>> get_log_status();
  // See ReadLogRequest.
  Task<Result<std::vector<LogEntry>>> read_log(uint64_t first_index, size_t max_bytes);

  // The route has the newest map seen. Valid until the caller next suspends.
  [[nodiscard]] const DatabaseRoute& get_route() const { return routes_.get_route(); }
  [[nodiscard]] RouteCache& get_route_cache() { return routes_; }
  // Returns the number of refusals that reads have followed.
  [[nodiscard]] uint64_t get_refusal_count() const;

 private:
  Runtime& runtime_;
  RouteCache routes_;
};

}  // namespace pagestore
