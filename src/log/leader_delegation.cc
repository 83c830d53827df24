// While the worker's link is the limit, followers send the pieces and upload the archive.
#include "base/log.h"
#include "log/backlog_archiver.h"
#include "log/leader.h"

namespace pagestore {
namespace {

// A follower that alternates between caught up and behind must not move the streams each time.
constexpr Duration kRedelegationDelay = 2s;
// The leader archives if its delegate has left this many objects, and added none for this long.
constexpr size_t kMaxDelegatedObjectCount = 8;
constexpr Duration kDelegatedArchiveTimeout = 3s;

}  // namespace

void Leader::update_delegation() {
  LogDelegation delegation = replica_->get_delegation();
  const bool is_limited = environment_.is_link_limited();
  if (!is_limited && delegation == LogDelegation{}) return;
  std::vector<const FollowerStream*> candidates;
  for (const LogMember& member : replica_->find_route()->log.members) {
    const FollowerStream* stream = find_stream(member);
    if (is_limited && stream != nullptr && is_caught_up(member)) candidates.push_back(stream);
  }
  const auto take_candidate = [&](const std::string& node_name) {
    return std::erase_if(candidates, [&](const FollowerStream* stream) {
             return stream->get_member().location.node_name == node_name;
           }) > 0;
  };
  const std::array node_names{&delegation.primary_source, &delegation.secondary_source};
  for (std::string* node_name : node_names) {
    if (!take_candidate(*node_name)) node_name->clear();
  }
  const TimePoint now = environment_.runtime.get_time();
  for (std::string* node_name : node_names) {
    if (!node_name->empty() || candidates.empty() || now < redelegation_time_) continue;
    *node_name = std::ranges::max(candidates, {}, &FollowerStream::get_counted_index)
                     ->get_member()
                     .location.node_name;
    take_candidate(*node_name);
  }
  if (delegation == replica_->get_delegation()) return;
  log_info("log_delegation_changed", {{"database_id", replica_->get_database_id()},
                                      {"primary_source", delegation.primary_source},
                                      {"secondary_source", delegation.secondary_source}});
  redelegation_time_ = now + kRedelegationDelay;
  replica_->set_delegation(std::move(delegation));
}

// Reads at the acknowledged LSN wait for this message, so it does not wait for the next entry.
void Leader::send_commit_index_to_primary_source() {
  for (const auto& stream : streams_) {
    if (stream->get_member().location.node_name == replica_->get_delegation().primary_source) {
      return stream->get_link().send_now();
    }
  }
}

void Leader::archive_unless_delegated() {
  const bool is_delegate_stalled =
      replica_->count_unarchived_bytes() >=
          kMaxDelegatedObjectCount * environment_.options.archive_object_bytes &&
      environment_.runtime.get_time() >= replica_->get_archive_time() + kDelegatedArchiveTimeout;
  if (replica_->get_delegation().secondary_source.empty() || is_delegate_stalled) {
    start_archiving_backlog(replica_);
  }
}

}  // namespace pagestore
