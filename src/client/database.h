#pragma once

#include <memory>
#include <vector>

#include "client/overload_throttle.h"
#include "client/shard_call.h"
#include "client/writer.h"
#include "postgres/state/state_keys.h"
#include "protocol/compute_messages.h"
#include "protocol/import_messages.h"
#include "protocol/log_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/writer_messages.h"

namespace pagestore {

struct PageData {
  Buffer bytes;             // kPageSize bytes; zeros if the page is absent.
  bool is_present = false;  // False if the page has no version at the LSN.
};

struct ForkListing {
  ForkId fork_id;
  BlockNumber block_count = 0;
};

// sizes has one element for each of fork_ids.
[[nodiscard]] std::vector<ForkListing> select_existing_forks(std::span<const ForkId> fork_ids,
                                                             std::span<const ForkSize> sizes);

// Returns true if a read of keys makes its shard read from other shards.
[[nodiscard]] inline bool has_fsm_key(std::span<const PageKey> keys) {
  return std::ranges::find(keys, Fork::kFsm, &PageKey::fork) != keys.end();
}

// Reads and writes one database. Any number of calls may run concurrently; they are pipelined.
// Calls follow refusals, splits and failovers by themselves. A read fails with kLsnTooOld below the
// retention LSN, kTimeout if its LSN is not replayed within kMaxReplayWait, and kCorruption if the
// page cannot be verified. Results are in the order of the keys.
class Database {
 public:
  // Every call ends within timeout. The databases of a Client share its client_peers. A server
  // passes none: its reads are nested, and so are never hedged.
  Database(Runtime& runtime, RpcEndpoint& endpoint, DatabaseRoute route,
           RouteCache::Fetcher fetch_route, Duration timeout, PeerMonitor* client_peers = nullptr);

  // For not_modified_since, see ReadTarget. A call ends at deadline if that precedes its timeout; a
  // nested read passes the deadline of the request that causes it.
  Task<Result<PageData>> get_page(PageKey key, Lsn lsn, Lsn not_modified_since = {},
                                  TimePoint deadline = kNoDeadline);
  Task<Result<std::vector<PageData>>> get_pages(std::vector<PageKey> keys, Lsn lsn,
                                                Lsn not_modified_since = {},
                                                TimePoint deadline = kNoDeadline);
  // Asks the primary of one shard, without retry; kWrongShard if it refuses.
  Task<Result<PageData>> get_page_from_shard(ShardId shard_id, PageKey key, Lsn lsn,
                                             Lsn not_modified_since = {});

  Task<Result<ForkSize>> get_size(ForkId fork_id, Lsn lsn, Lsn not_modified_since = {},
                                  TimePoint deadline = kNoDeadline);
  Task<Result<std::vector<ForkSize>>> get_sizes(std::vector<ForkId> fork_ids, Lsn lsn,
                                                Lsn not_modified_since = {},
                                                TimePoint deadline = kNoDeadline);
  // Returns a superset of the forks of list_forks, sorted. Reads no size.
  Task<Result<std::vector<ForkId>>> list_fork_ids(Lsn lsn, postgres::ForkScope scope);
  // Returns every fork of scope that exists at lsn, sorted.
  Task<Result<std::vector<ForkListing>>> list_forks(
      Lsn lsn, postgres::ForkScope scope = postgres::ForkScope::kRelations);

  // See ExplainRequest and GetFsmUpdatesRequest.
  Task<Result<std::vector<VersionDescription>>> explain(PageKey key, Lsn lsn);
  Task<Result<std::vector<GetFsmUpdatesRequest::Item>>> get_fsm_updates(
      std::vector<PageKey> keys, FsmUpdateFilter filter, Lsn lsn, TimePoint deadline = kNoDeadline);

  // Sets ReadTarget::skips_range_check in all later reads.
  void skip_range_check() { skips_range_check_ = true; }

  // Fences the previous writer. With replaced_epoch, returns kFenced if that one has another epoch.
  // With is_marked, see OpenMarkedWriterRequest; the caller announces and closes that writer.
  Task<Result<std::unique_ptr<Writer>>> open_writer(std::optional<uint64_t> replaced_epoch = {},
                                                    bool is_marked = false);
  // response.is_opened is true.
  [[nodiscard]] std::unique_ptr<Writer> make_writer(OpenWriterRequest::Response response);
  // Returns false if no request of open_writer that lacks its response can have opened
  // writer_epoch.
  [[nodiscard]] bool may_have_opened(uint64_t writer_epoch) const {
    return writer_epoch <= unconfirmed_writer_epoch_;
  }
  // See AnnounceWriterRequest. marked_epoch is the epoch of a marked writer, and otherwise 0.
  Task<Result<EmptyResponse>> announce_writer(uint64_t marked_epoch = 0);
  // Sends CloseMarkedWriterRequest until it succeeds or fails for good, unless marked_epoch is 0.
  Task<> close_writer(uint64_t marked_epoch);
  // Returns AnnounceFollowerRequest::Response::has_successor.
  Task<Result<bool>> announce_follower(uint64_t follower_id, TimePoint start_time);
  Task<Result<AnnounceComputeRequest::Response>> announce_compute(uint64_t writer_epoch,
                                                                  uint64_t exited_server_id = 0);
  Task<Result<ComputeFiles>> get_compute_files();
  // See SaveComputeFilesRequest.
  Task<Result<EmptyResponse>> save_compute_files(uint64_t writer_epoch, ComputeFiles files);
  // Also brings the cached map up to date.
  Task<Result<LogStatus>> get_log_status();
  Task<Result<WalPosition>> get_wal_position();
  // See AppendFindingRequest.
  Task<Result<bool>> append_finding(LogFinding finding);
  // See ReadLogRequest.
  Task<Result<std::vector<LogEntry>>> read_log(uint64_t first_index, size_t max_bytes);
  // See AwaitLogRequest.
  Task<Result<std::vector<LogEntry>>> await_log(uint64_t first_index, size_t max_bytes);
  // For the requests of protocol/standby_messages.h.
  template <typename Request>
  Task<Result<typename Request::Response>> call_leader(Request request);

  // The route has the newest map seen. Valid until the caller next suspends.
  [[nodiscard]] const DatabaseRoute& get_route() const { return routes_.get_route(); }
  [[nodiscard]] RouteCache& get_route_cache() { return routes_; }
  // Returns true if calls have found the server of a shard's primary unreachable.
  [[nodiscard]] bool has_unreachable_primary();
  // Returns the number of refusals that reads have followed.
  [[nodiscard]] uint64_t get_refusal_count() const { return refusal_count_; }

 private:
  template <typename Request>
  using Items = std::vector<typename Request::Item>;

  template <typename Request>
  Task<Result<Items<Request>>> read_keys(Request request, size_t max_key_count,
                                         TimePoint deadline = kNoDeadline);
  template <typename Request>
  Task<Status> read_missing_items(const Request& request, size_t max_key_count,
                                  std::vector<size_t>& missing_indexes, Items<Request>& items,
                                  ReadDeadlines& deadlines);
  template <typename Request, typename Output>
  Task<Result<Output>> read_from_shard(Request request, ReadDeadlines& deadlines);
  Task<Result<std::vector<ForkId>>> list_candidate_forks(Lsn lsn, ReadDeadlines& deadlines);
  [[nodiscard]] ReadDeadlines make_deadlines(TimePoint deadline = kNoDeadline) const;
  template <typename T>
  Result<T> unwrap_response(Result<ReadResponse<T>> response);
  [[nodiscard]] ReadTarget make_target(const ShardInfo& shard, Lsn lsn,
                                       Lsn not_modified_since = {}) const;

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  const Duration timeout_;
  RouteCache routes_;
  std::unique_ptr<PeerMonitor> own_peers_;
  CallContext context_;
  ShardCaller shard_caller_;
  OverloadThrottle throttle_{runtime_};
  // A shard refuses FSM reads while another shard is slow, which must not slow its other reads.
  OverloadThrottle fsm_throttle_{runtime_};
  uint64_t refusal_count_ = 0;
  uint64_t unconfirmed_writer_epoch_ = 0;
  bool skips_range_check_ = false;
};

}  // namespace pagestore
