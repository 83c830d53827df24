#include "log/finding_requests.h"

#include <algorithm>

#include "log/entry_reader.h"

namespace pagestore {
namespace {

bool has_valid_keys(const FailedRange& range) {
  const PageKey& first = range.first_key;
  const PageKey& last = range.last_key;
  const auto get_start = [](const BlockMask& mask) {
    return std::pair(mask.relation, mask.first_block);
  };
  const auto is_valid_mask = [](const BlockMask& mask) {
    return mask.first_block % 64 == 0 && mask.bits != 0;
  };
  return first.fork <= Fork::kInit && first.fork == last.fork &&
         first.is_size_key() == last.is_size_key() &&
         std::pair(first.relation, first.block) <= std::pair(last.relation, last.block) &&
         std::ranges::all_of(range.masks, is_valid_mask) &&
         std::ranges::is_sorted(range.masks, {}, get_start);
}

}  // namespace

Status validate_finding(const LogFinding& finding) {
  const size_t failure_count = finding.failed_keys.size() + finding.failed_ranges.size();
  if (failure_count == 0 || failure_count > LogFinding::kMaxFailureCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid finding: failure_count={} is not between 1 and {}", failure_count,
                      LogFinding::kMaxFailureCount);
  }
  for (const FailedKey& failure : finding.failed_keys) {
    if (failure.key.fork > Fork::kInit || failure.first_lsn > failure.last_lsn ||
        failure.cause.size() > LogFinding::kMaxCauseBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid finding: fork={} first_lsn={} last_lsn={} cause_bytes={}",
                        static_cast<int>(failure.key.fork), failure.first_lsn, failure.last_lsn,
                        failure.cause.size());
    }
  }
  for (const FailedRange& range : finding.failed_ranges) {
    if (!has_valid_keys(range) || range.first_lsn > range.last_lsn) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid range in a finding: has_valid_keys={} first_lsn={} last_lsn={}",
                        has_valid_keys(range), range.first_lsn, range.last_lsn);
    }
  }
  return {};
}

bool has_failure_through(const LogFinding& finding, Lsn lsn) {
  const auto has_started = [&](const auto& failure) { return failure.first_lsn <= lsn; };
  return lsn != Lsn{} && (std::ranges::any_of(finding.failed_keys, has_started) ||
                          std::ranges::any_of(finding.failed_ranges, has_started));
}

ReadLeaseRequest::Reply make_lease_reply(const Replica* replica) {
  if (replica == nullptr || !replica->get_last_state().voters) return {};
  const LogState& state = replica->get_last_state();
  ReadLeaseRequest::Reply reply{replica->is_recovering(), state.tail.position,
                                *state.tail.last_finding, *state.voters,
                                replica->get_committed_state().tail.position.lsn};
  for (LogMember& voter : reply.voters) voter.location.address.clear();
  return reply;
}

Task<Result<ReadFindingRequest::Response>> read_finding(ReplicaPtr replica, LogPosition position) {
  // A committed entry is never replaced, so this is still true if the read finds position.
  const bool is_committed = position.index <= replica->get_commit_index();
  CO_ASSIGN_OR_RETURN(const Buffer payload, co_await read_payload_for_peer(replica, position));
  CO_ASSIGN_OR_RETURN(const LogEntryPtr entry, decode_entry(payload));
  const auto* const finding = std::get_if<FindingEntry>(&entry->body);
  if (finding == nullptr || entry->position != position) {
    co_return make_error(ErrorCode::kNotFound, "the log has no finding at position={}", position);
  }
  co_return ReadFindingRequest::Response{*finding, is_committed};
}

}  // namespace pagestore
