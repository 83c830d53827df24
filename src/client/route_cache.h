#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "net/rpc.h"
#include "protocol/commit_proof.h"
#include "protocol/route.h"
#include "runtime/coalesced_operation.h"

namespace pagestore {

// The newest known route and map of one database. The map can be newer than the rest of the route,
// because acknowledgements and refusals carry it without the controller.
class RouteCache {
 public:
  // Returns a route, if possible one with a revision above the argument. kNotLeader means that no
  // controller answers.
  using Fetcher = absl::AnyInvocable<Task<Result<DatabaseRoute>>(DatabaseRoute::Version)>;
  // Returns a task that tells the controller the client's zone, as that of the database's writer.
  using ZoneAnnouncer = absl::AnyInvocable<Task<>()>;
  using AddressList = absl::InlinedVector<const Address*, 3>;

  RouteCache(Runtime& runtime, RpcEndpoint& endpoint, DatabaseRoute route, Fetcher fetch_route)
      : runtime_(runtime),
        endpoint_(endpoint),
        route_(std::move(route)),
        fetch_route_(std::move(fetch_route)) {}

  // References into the route are valid until the caller next suspends or updates it.
  [[nodiscard]] const DatabaseRoute& get_route() const { return route_; }
  // Returns kNotFound once a refresh has shown that the database is deleted.
  [[nodiscard]] Status check_exists() const;
  // Like check_exists, and returns kLsnTooOld if lsn is below the retention LSN.
  [[nodiscard]] Status check_readable(Lsn lsn) const;
  // Fetches the route, and waits for it briefly and at most until deadline. Call it before refusing
  // a new read as too old, because a recovery of the metadata can lower the retention LSN.
  Task<> confirm_route(TimePoint deadline);

  // Both keep whatever is newer, and connect to the servers of staged shards.
  void update_route(DatabaseRoute route);
  void update_map(ShardMap map);
  void update_commit_proof(const CommitProof& proof) { commit_proof_ = proof; }
  [[nodiscard]] const CommitProof& get_commit_proof() const { return commit_proof_; }
  // Fetches the route in the background, at a bounded rate.
  void request_refresh();
  // Records the version in a read's reply. If that is newer than the route, fetch_if_outdated then
  // fetches the route in the background from address, the server that has replied.
  void record_version(DatabaseRoute::Version version) { reply_version_ = version; }
  void fetch_if_outdated(const Address& address) {
    if (reply_version_ > route_.get_version()) [[unlikely]]
      request_server_route(address);
  }

  // Returns the replicas of a shard, the primary first. For a shard that the route does not place
  // yet, returns those of its nearest placed ancestor and its initial address. May be empty.
  [[nodiscard]] AddressList get_replica_addresses(ShardId shard_id) const;
  Result<Address> get_leader_address() const;

  void set_client_zone(std::string zone, ZoneAnnouncer announce_zone) {
    client_zone_ = std::move(zone);
    announce_zone_ = std::move(announce_zone);
  }
  [[nodiscard]] const std::string& get_client_zone() const { return client_zone_; }
  // Requires a client zone.
  Task<> announce_writer_zone() { return announce_zone_(); }

 private:
  Task<> refresh();
  void request_server_route(const Address& address);
  Task<> fetch_server_route(Address address);
  void apply_fetched_route(Result<DatabaseRoute> route);
  Task<Status> fetch_current_route();
  void connect_to_staged_shards();

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  DatabaseRoute route_;
  CommitProof commit_proof_;  // Like the map, acknowledgements carry it and reads use it.
  Fetcher fetch_route_;
  std::string client_zone_;
  ZoneAnnouncer announce_zone_;
  bool is_deleted_ = false;
  DatabaseRoute::Version reply_version_;
  TimePoint next_server_fetch_time_ = TimePoint::min();
  size_t log_fetch_count_ = 0;  // Selects the log member that is asked next.
  TimePoint next_refresh_time_ = TimePoint::min();
  TimePoint refresh_series_time_;  // Since then, refreshes have been requested without a pause.
  TaskGroup refresh_tasks_;
  TaskGroup server_fetch_tasks_;
  std::unique_ptr<CoalescedOperation> confirmation_;  // Null until the first confirm_route.
};

}  // namespace pagestore
