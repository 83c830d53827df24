// The followers of a busy log stream to shards and upload the archive.
#include "base/log.h"
#include "log/archive/backlog_archiver.h"
#include "log/leader/leader.h"

namespace pagestore {
namespace {

// The leader archives if its delegate has left this many objects, and added none for this long.
constexpr size_t kMaxDelegatedObjectCount = 8;
constexpr Duration kDelegatedArchiveTimeout = 3s;
constexpr Duration kArchiveTakeoverDuration = 10s;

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
  const TimePoint now = environment_.runtime.get_time();
  LogDelegation delegation = replica_->get_delegation();
  if (!delegation.has_delegate() && !environment_.is_link_limited()) return;
  delegation_rule_.choose_delegates(list_caught_up_followers(), environment_.is_link_limited(), now,
                                    delegation);
  // An archive on the journal's disk takes nothing from a link, and its uploads grant credits. The
  // leader's first backlog shows whether it is one.
  delegation.leader_archives =
      delegation.has_delegate() &&
      (should_take_over_archive(now) || environment_.shares_disk_with_archive.value_or(true));
  if (delegation == replica_->get_delegation()) return;
  log_info("log_delegation_changed", {{"database_id", replica_->get_database_id()},
                                      {"primary_source", delegation.primary_source},
                                      {"secondary_source", delegation.secondary_source},
                                      {"leader_archives", delegation.leader_archives}});
  replica_->set_delegation(std::move(delegation));
  start_delegation_timer();
}

// Reads at the acknowledged LSN wait for this message, so it does not wait for the next entry.
void Leader::send_commit_index_to_primary_source() {
  for (const auto& stream : streams_) {
    if (stream->get_member().location.node_name == replica_->get_delegation().primary_source) {
      return stream->get_link().send_now();
    }
  }
}

// Without commits, nothing else would end the delegation, or notice that the delegate has stopped.
void Leader::start_delegation_timer() {
  if (!replica_->get_delegation().has_delegate()) return delegation_timer_.cancel();
  delegation_timer_.start(delegation_rule_.get_busy_end_time() - environment_.runtime.get_time(),
                          [this] {
                            update_delegation();
                            if (replica_->get_delegation().has_delegate()) {
                              return start_delegation_timer();
                            }
                            start_archiving_backlog(replica_);
                            std::ignore = confirm_leadership();  // Tells the followers.
                          });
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
