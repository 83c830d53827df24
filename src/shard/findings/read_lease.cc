#include "shard/findings/read_lease.h"

#include <algorithm>
#include <set>

#include "base/error_reason.h"
#include "base/metrics.h"
#include "runtime/concurrency.h"
#include "shard/findings/lease_clock.h"
#include "shard/findings/lease_renewer.h"

namespace pagestore {
namespace {

constexpr Duration kFetchTimeout = 2s;
constexpr size_t kMaxConcurrentFetchCount =
    32;  // For each log worker, which reads no more at once.

Counter& refusal_counter =
    get_counter("shard_read_lease_refusals_total", "Reads refused for lack of a read lease");

std::pair<uint64_t, uint64_t> make_key(const LogPosition& position) {
  return {position.epoch, position.index};
}

}  // namespace

void ReadLease::start_renewals() { renewer_.add_lease(*this); }

void ReadLease::stop_renewals() {
  renewer_.remove_lease(*this);
  fetch_task_.cancel_all();
}

bool ReadLease::is_valid() const { return get_lease_time(worker_.runtime) < state_.expiry_time; }

Task<Status> ReadLease::wait_until_valid(TimePoint deadline) {
  while (true) {
    if (is_valid()) co_return {};
    const TimePoint now = worker_.runtime.get_time();
    if (now >= deadline) co_return make_refusal();
    renewer_.request_grant(database_.get_id());
    co_await waiters_.wait_until(get_lease_time(worker_.runtime),
                                 std::min(deadline, now + LeaseRenewer::kMinRequestInterval));
  }
}

Status ReadLease::check_reply(const Snapshot& start) const {
  const Snapshot& lease = start.findings_version == state_.findings_version ? state_ : start;
  if (get_lease_time(worker_.runtime) >= lease.expiry_time) [[unlikely]]
    return make_refusal();
  return {};
}

Failure ReadLease::make_refusal() const {
  refusal_counter.Increment();
  std::string cause = "no majority of its log replicas is reachable and has caught up";
  if (fetch_ && fetch_->awaits_successors) {
    cause = "the shards that have succeeded it have not checked the evidence in their log";
    if (!fetch_->status) cause += fmt::format(": {}", fetch_->status.error());
  } else if (fetch_) {
    cause = fetch_->status ? "it is reading the findings of its log"
                           : fmt::format("it cannot read a finding: {}", fetch_->status.error());
  }
  return make_error(ErrorCode::kUnavailable, ErrorReason::kNoReadLease,
                    "node={} has no read lease for database_id={}: {}", worker_.node.name,
                    database_.get_id(), cause);
}

// An uncommitted finding up to the ingested index has been replaced, and its finder repeats it.
bool ReadLease::has_applied_through(const LogPosition& finding) const {
  return finding.index <= holder_.get_ingested_index() ||
         std::ranges::count(last_findings_, finding) > 0;
}

void ReadLease::accept_grant(const LeaseGrant& grant) {
  if (std::ranges::all_of(grant.last_findings,
                          std::bind_front(&ReadLease::has_applied_through, this)) &&
      successors_.is_complete(grant.commit_lsn)) {
    fetch_task_.cancel_all();
    fetch_ = nullptr;
    return activate_grant(grant);
  }
  if (!fetch_) fetch_ = std::make_unique<Fetch>();
  fetch_->grant = grant;
  if (fetch_task_.get_task_count() == 0) fetch_task_.spawn(fetch_findings());
}

void ReadLease::activate_grant(const LeaseGrant& grant, std::vector<ShardId> partial_shard_ids) {
  state_.expiry_time = grant.expiry_time;
  state_.findings_version += grant.last_findings != last_findings_ || !partial_shard_ids.empty();
  last_findings_ = grant.last_findings;
  commit_lsn_ = grant.commit_lsn;
  partial_shard_ids_ = std::move(partial_shard_ids);
  waiters_.notify_through(state_.expiry_time);
}

// After a failure, the next grant starts another attempt.
Task<> ReadLease::fetch_findings() {
  while (state_.expiry_time < fetch_->grant.expiry_time) {
    const LeaseGrant grant = fetch_->grant;
    fetch_->awaits_successors = false;
    for (const LogPosition& position : grant.last_findings) {
      fetch_->status = co_await fetch_finding_list(position, grant.addresses);
      if (!fetch_->status) co_return;
    }
    fetch_->awaits_successors = true;
    Result<std::vector<ShardId>> partial_shard_ids = co_await successors_.check_evidence(
        grant.commit_lsn, std::bind_front(&ReadLease::apply_pending_finding, this));
    if (!partial_shard_ids) {
      fetch_->status = Failure(partial_shard_ids.error());
      co_return;
    }
    activate_grant(grant, std::move(*partial_shard_ids));
  }
  fetch_ = nullptr;
}

void ReadLease::apply_pending_finding(const LogFinding& finding) {
  holder_.apply_finding(finding, /*is_committed=*/false);
  ++state_.findings_version;
}

Task<Status> ReadLease::check_keys(std::vector<PageKey> keys) {
  const Status status =
      co_await successors_.check_keys(partial_shard_ids_, commit_lsn_, std::move(keys),
                                      std::bind_front(&ReadLease::apply_pending_finding, this));
  if (status) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "a later shard has not checked its log for evidence against the pages: {}",
                       status.error().message);
}

Task<Status> ReadLease::fetch_finding_list(LogPosition position,
                                           const std::vector<Address>& addresses) {
  std::set<std::pair<uint64_t, uint64_t>> visited_keys;
  // The reads alternate between the log workers. Each order starts at another one.
  std::vector<std::pair<std::vector<Address>, size_t>> orders(addresses.size(), {addresses, 0});
  for (size_t index = 0; index < orders.size(); ++index) {
    std::vector<Address>& order = orders[index].first;
    std::ranges::rotate(order, order.begin() + static_cast<ptrdiff_t>(index));
  }
  for (std::vector positions{position}; !positions.empty();) {
    std::erase_if(positions, [&](const LogPosition& next) {
      return has_applied_through(next) || !visited_keys.insert(make_key(next)).second;
    });
    CO_RETURN_IF_ERROR(
        co_await run_concurrently(worker_.runtime, positions.size(),
                                  kMaxConcurrentFetchCount * orders.size(), [&](size_t index) {
                                    auto& [order, address_index] = orders[index % orders.size()];
                                    return fetch_finding(positions[index], order, address_index);
                                  }));
    for (const LogPosition& applied : std::exchange(positions, {})) {
      std::ranges::copy(fetch_->earlier_positions.at(make_key(applied)),
                        std::back_inserter(positions));
    }
  }
  co_return {};
}

Task<Status> ReadLease::fetch_finding(LogPosition position, const std::vector<Address>& addresses,
                                      size_t& address_index) {
  if (fetch_->earlier_positions.contains(make_key(position))) co_return {};
  while (true) {
    const size_t index = address_index;
    const auto response = co_await worker_.endpoint.call(
        addresses[index], ReadFindingRequest{database_.get_id(), position}, kFetchTimeout);
    if (!response) {
      if (index + 1 == addresses.size()) co_return Failure(response.error());
      address_index = std::max(address_index, index + 1);
      continue;
    }
    holder_.apply_finding(response->entry.finding, response->is_committed);
    std::vector<LogPosition> earlier_positions = *response->entry.earlier_positions;
    // These could pass the findings of the present grant, at which the list ends.
    std::erase_if(earlier_positions, [this](const LogPosition& earlier) {
      return !last_findings_.empty() && earlier.index <= last_findings_.back().index;
    });
    earlier_positions.push_back(response->entry.previous);
    fetch_->earlier_positions[make_key(position)] = std::move(earlier_positions);
    co_return {};
  }
}

}  // namespace pagestore
