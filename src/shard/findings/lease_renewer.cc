#include "shard/findings/lease_renewer.h"

#include "base/metrics.h"
#include "shard/findings/lease_clock.h"

namespace pagestore {
namespace {

constexpr Duration kRequestTimeout = 3s;
// Bounds one step of the event loops of both workers.
constexpr size_t kMaxDatabasesPerStep = 64;

Counter& request_counter = get_counter("shard_read_lease_requests_total",
                                       "Batches of read leases requested from a log worker");

}  // namespace

LeaseRenewer::~LeaseRenewer() {
  tasks_.cancel_all();
  for (const auto& [address, connection] : connections_) connection.channel->close();
}

void LeaseRenewer::add_lease(ReadLease& lease) {
  const DatabaseId database_id = lease.get_route().database_id;
  DatabaseLeases& database = databases_[database_id];
  database.leases.push_back(&lease);
  if (get_lease_time(runtime_) < database.grant.expiry_time) {
    lease.accept_grant(database.grant);
  } else {
    request_grant(database_id);
  }
  if (renewal_task_.get_task_count() == 0) renewal_task_.spawn(run_renewals());
}

void LeaseRenewer::remove_lease(ReadLease& lease) {
  const auto entry = databases_.find(lease.get_route().database_id);
  if (entry == databases_.end()) return;
  std::erase(entry->second.leases, &lease);
  if (entry->second.leases.empty()) databases_.erase(entry);
}

void LeaseRenewer::request_grant(DatabaseId database_id) {
  if (queued_ids_.insert(database_id).second && queued_ids_.size() == 1) {
    tasks_.spawn(send_queued_requests());
  }
}

Task<> LeaseRenewer::run_renewals() {
  while (!databases_.empty() || !connections_.empty()) {
    co_await sleep_for(runtime_, kRenewalInterval);
    std::erase_if(connections_, [&](const auto& entry) {
      const bool is_unused = runtime_.get_time() > entry.second.use_time + kReadLeaseDuration;
      if (is_unused) entry.second.channel->close();
      return is_unused;
    });
    for (const auto& [database_id, database] : databases_) request_grant(database_id);
  }
}

Task<> LeaseRenewer::send_queued_requests() {
  co_await yield_to_io(runtime_);
  std::map<Address, Batch> batches;
  size_t database_count = 0;
  for (const DatabaseId database_id : std::exchange(queued_ids_, {})) {
    if (++database_count % kMaxDatabasesPerStep == 0) co_await yield_to_io(runtime_);
    const TimePoint now = runtime_.get_time();
    const auto entry = databases_.find(database_id);
    if (entry == databases_.end() || now < entry->second.request_time + kMinRequestInterval) {
      continue;
    }
    entry->second.request_time = now;
    const auto round = std::make_shared<Round>(
        Round{database_id, {get_lease_time(runtime_) + kReadLeaseDuration}});
    const LogPlacement& log = entry->second.leases.front()->get_route().log;
    for (const auto* members : {&log.members, &log.leaving_members}) {
      for (const LogMember& member : *members) {
        const Address& address = member.location.address;
        Batch& batch = batches[address];
        batch.push_back(round);
        if (batch.size() == kMaxDatabasesPerStep) {
          tasks_.spawn(send_batch(address, std::exchange(batch, {})));
        }
      }
    }
  }
  for (auto& [address, batch] : batches) {
    if (!batch.empty()) tasks_.spawn(send_batch(address, std::move(batch)));
  }
}

Task<> LeaseRenewer::send_batch(Address address, Batch batch) {
  Connection& connection = connections_[address];
  if (!connection.channel || connection.channel->is_closed()) {
    connection.channel = endpoint_.open_channel(address);
  }
  connection.use_time = runtime_.get_time();
  const RpcChannelPtr channel = connection.channel;
  ReadLeaseRequest request;
  for (const auto& round : batch) request.database_ids.push_back(round->database_id);
  request_counter.Increment();
  const uint64_t frame_count = channel->get_received_frame_count();
  auto response = co_await channel->call(request, kRequestTimeout);
  if (!response && channel->get_received_frame_count() == frame_count) {
    // After a partition, a new connection works sooner than one that awaits a retransmission.
    channel->close();
    // Its probes tell the controller, which moves the shards that cannot get a lease.
    std::ignore = stream_channels_.get_channel(address);
  }
  if (!response || response->replies.size() != batch.size()) co_return;
  for (size_t index = 0; index < batch.size(); ++index) {
    Round& round = *batch[index];
    if (round.quorum.is_complete()) continue;
    round.quorum.add_reply(response->sender, std::move(response->replies[index]));
    round.grant.addresses.push_back(address);
    if (round.quorum.is_complete()) distribute_grant(round);
  }
}

void LeaseRenewer::distribute_grant(Round& round) {
  const auto entry = databases_.find(round.database_id);
  if (entry == databases_.end()) return;
  DatabaseLeases& database = entry->second;
  if (round.grant.expiry_time <= database.grant.expiry_time) return;
  database.grant = std::move(round.grant);
  database.grant.last_findings = round.quorum.get_last_findings();
  database.grant.commit_lsn = round.quorum.get_commit_lsn();
  for (ReadLease* lease : database.leases) lease->accept_grant(database.grant);
}

}  // namespace pagestore
