// While the worker's link is the limit, followers send the pieces and upload the archive.
#include "base/log.h"
#include "log/leader/leader.h"

namespace pagestore {
namespace {

// A follower that alternates between caught up and behind must not move the streams each time.
constexpr Duration kRedelegationDelay = 2s;
// The leader archives if its delegate has left this many objects, and added none for this long.
constexpr size_t kMaxDelegatedObjectCount = 8;
constexpr Duration kDelegatedArchiveTimeout = 3s;
constexpr Duration kArchiveTakeoverDuration = 10s;

// Keeps the delegates that are among candidates. A single candidate gets both roles, and gives up
// the secondary one only if may_add_delegate.
LogDelegation choose_delegation(LogDelegation delegation, std::vector<std::string_view> candidates,
                                bool may_add_delegate) {
  std::string& primary = delegation.primary_source;
  std::string& secondary = delegation.secondary_source;
  if (std::erase(candidates, primary) == 0) primary.clear();
  if (std::erase(candidates, secondary) == 0) secondary.clear();
  if (primary.empty()) primary.swap(secondary);
  for (std::string* node_name : {&primary, &secondary}) {
    if (!node_name->empty() || candidates.empty() || !may_add_delegate) continue;
    *node_name = candidates.back();
    candidates.pop_back();
  }
  if (secondary.empty()) secondary = primary;
  return delegation;
}

}  // namespace

// The last one has the most entries.
std::vector<std::string_view> Leader::list_caught_up_followers() const {
  std::vector<std::string_view> node_names;
  uint64_t max_index = 0;
  for (const LogMember& member : replica_->find_route()->log.members) {
    const FollowerStream* stream = find_stream(member);
    if (stream == nullptr || !is_caught_up(member)) continue;
    const uint64_t index = stream->get_counted_index();
    node_names.insert(index > max_index ? node_names.end() : node_names.begin(),
                      member.location.node_name);
    max_index = std::max(max_index, index);
  }
  return node_names;
}

void Leader::update_delegation() {
  const bool is_limited = environment_.is_link_limited();
  if (!is_limited && !replica_->get_delegation().has_delegate()) return;
  const TimePoint now = environment_.runtime.get_time();
  LogDelegation delegation =
      is_limited ? choose_delegation(replica_->get_delegation(), list_caught_up_followers(),
                                     now >= redelegation_time_)
                 : LogDelegation{.proof_key = replica_->get_delegation().proof_key};
  delegation.leader_archives =
      !delegation.secondary_source.empty() && should_take_over_archive(now);
  if (delegation == replica_->get_delegation()) return;
  log_info("log_delegation_changed", {{"database_id", replica_->get_database_id()},
                                      {"primary_source", delegation.primary_source},
                                      {"secondary_source", delegation.secondary_source},
                                      {"leader_archives", delegation.leader_archives}});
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

// One replica archives at a time: a second one would add load to a store that is already slow.
bool Leader::should_take_over_archive(TimePoint now) {
  if (replica_->get_delegation().secondary_source.empty()) archive_takeover_end_time_ = now;
  const TimePoint progress_time =
      std::max(replica_->get_archive_time(), archive_takeover_end_time_);
  if (now >= progress_time + kDelegatedArchiveTimeout &&
      replica_->count_unarchived_bytes() >=
          kMaxDelegatedObjectCount * environment_.options.archive_object_bytes) {
    archive_takeover_end_time_ = now + kArchiveTakeoverDuration;
  }
  return now < archive_takeover_end_time_;
}

}  // namespace pagestore
