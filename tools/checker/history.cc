#include "tools/checker/history.h"

#include <algorithm>
#include <set>

#include "postgres/page_mask.h"
#include "postgres/reference_replayer.h"

namespace pagestore::checker {

namespace {

constexpr size_t kMaxViolationCount = 10;  // Of each promise.

std::string describe_value(const KeyValueDigest& value) {
  return value ? fmt::format("{:#x}", *value) : "absent";
}

class HistoryChecker {
 public:
  explicit HistoryChecker(const History& history) : history_(history) {}

  std::vector<Violation> run_checks() {
    if (derive_log()) {
      check_stored_chunks();
      check_answers();
    }
    check_maps();
    for (const ReadEvent& read : history_.reads) {
      if (!read.result) check_failed_read(read);
      if (read.duration <= history_.max_read_duration) continue;
      report("P5", "key={} at lsn={} from shard_id={} took {} ms", read.key, read.lsn,
             read.shard_id, read.duration / 1ms);
    }
    if (history_.availability_limit) check_availability(*history_.availability_limit);
    return std::move(violations_);
  }

 private:
  template <typename... Arguments>
  void report(const char* promise, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    if (++violation_counts_[promise] > kMaxViolationCount) return;
    violations_.push_back({promise, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  [[nodiscard]] postgres::WalCursor get_end_cursor() const {
    return log_.empty() ? history_.base_cursor : log_.back()->end_cursor;
  }

  // The log holds each writer's appends up to the cursor at which the next writer was opened.
  bool derive_log() {
    const std::vector<WriterSession>& sessions = history_.sessions;
    for (size_t index = 0; index < sessions.size(); ++index) {
      const postgres::WalCursor& cursor = sessions[index].initial_cursor;
      if (cursor.end_lsn != get_end_cursor().end_lsn ||
          cursor.last_record_crc != get_end_cursor().last_record_crc) {
        report("P1", "writer {} was opened at lsn={} with crc={:08x}, but the log ended at lsn={}",
               index, cursor.end_lsn, cursor.last_record_crc, get_end_cursor().end_lsn);
        return false;
      }
      add_session_to_log(index, index + 1 == sessions.size()
                                    ? kMaxLsn
                                    : sessions[index + 1].initial_cursor.end_lsn);
    }
    return true;
  }

  void add_session_to_log(size_t session_index, Lsn end_lsn) {
    for (const AppendEvent& append : history_.sessions[session_index].appends) {
      const bool is_in_log = append.end_cursor.end_lsn <= end_lsn;
      if (is_in_log) log_.push_back(&append);
      if (append.error_code && !is_transient(*append.error_code) &&
          *append.error_code != ErrorCode::kFenced) {
        report("P1", "a valid append that ends at lsn={} was refused: {}",
               append.end_cursor.end_lsn, Error{*append.error_code, ""});
      }
      if (!append.acknowledged_lsn) continue;
      if (!is_in_log) {
        report("P1", "writer {} got lsn={} acknowledged, but the next writer was opened at lsn={}",
               session_index, append.end_cursor.end_lsn, end_lsn);
      } else if (*append.acknowledged_lsn < append.end_cursor.end_lsn) {
        report("P1", "an append that ends at lsn={} was acknowledged with lsn={}",
               append.end_cursor.end_lsn, *append.acknowledged_lsn);
      }
    }
  }

  void check_availability(Duration limit) {
    for (const CallEvent& call : history_.calls) {
      if (!call.duration || (!call.has_failed() && *call.duration <= limit)) continue;
      report("availability", "operation={} at start_ms={} took duration_ms={}: {}", call.operation,
             (call.start_time - history_.calls.front().start_time) / 1ms, *call.duration / 1ms,
             call.status ? "no error" : to_string(call.status.error()));
    }
  }

  void check_stored_chunks() {
    for (const WalChunk& chunk : history_.stored_chunks) {
      const auto append =
          std::ranges::lower_bound(log_, chunk.start_lsn, {},
                                   [](const AppendEvent* event) { return event->chunk.start_lsn; });
      if (append == log_.end() || (*append)->chunk.bytes != chunk.bytes ||
          (*append)->chunk.digests != chunk.digests) {
        report("P1", "the stored entry at lsn={} differs from the append", chunk.start_lsn);
      }
    }
  }

  void import_base_backup() {
    for (const ImportChunk::ForkSize& size : history_.base_backup.sizes) {
      replayer_.import_fork_size(size.fork_id, size.block_count);
    }
    for (const ImportChunk::PageRun& run : history_.base_backup.runs) {
      PageKey key = run.first_key;
      for (size_t offset = 0; offset < run.pages.size(); offset += kPageSize, ++key.block) {
        replayer_.import_page(key, load<Page>(run.pages.data() + offset));
      }
    }
  }

  // Returns the positions below read.lsn whose state the read's hint allows as an answer.
  [[nodiscard]] std::vector<Lsn> list_hinted_lsns(const ReadEvent& read) const {
    std::vector<Lsn> lsns;
    if (read.not_modified_since == Lsn{} || is_map_fork(read.key.fork)) return lsns;
    const auto add_position = [&](Lsn lsn) {
      if (lsn >= read.not_modified_since && lsn < read.lsn) lsns.push_back(lsn);
    };
    add_position(history_.base_cursor.end_lsn);
    const auto get_end_lsn = [](const AppendEvent* append) { return append->end_cursor.end_lsn; };
    for (auto append = std::ranges::lower_bound(log_, read.not_modified_since, {}, get_end_lsn);
         append != log_.end() && get_end_lsn(*append) < read.lsn; ++append) {
      add_position(get_end_lsn(*append));
    }
    return lsns;
  }

  void check_answers() {
    import_base_backup();
    std::multimap<Lsn, std::variant<const ReadEvent*, const ListingEvent*>> answers;
    for (const ReadEvent& read : history_.reads) {
      if (!read.result) continue;
      for (const Lsn lsn : list_hinted_lsns(read)) answers.emplace(lsn, &read);
      answers.emplace(read.lsn, &read);
    }
    for (const ListingEvent& listing : history_.listings) answers.emplace(listing.lsn, &listing);
    for (const auto& [lsn, answer] : answers) {
      if (lsn > get_end_cursor().end_lsn) {
        report("P5", "a read at lsn={} was answered, but the log ends at lsn={}", lsn,
               get_end_cursor().end_lsn);
        continue;
      }
      replay_until(lsn);
      std::visit([this](const auto* event) { check_answer(*event); }, answer);
    }
  }

  void replay_until(Lsn lsn) {
    if (std::exchange(replayed_lsn_, lsn) == lsn) return;
    for (; replayed_count_ < log_.size(); ++replayed_count_) {
      const AppendEvent& append = *log_[replayed_count_];
      if (append.chunk.start_lsn >= lsn) break;
      const auto cursor = replayer_.apply_chunk(
          replayed_count_ == 0 ? history_.base_cursor : log_[replayed_count_ - 1]->end_cursor,
          append.chunk.bytes, lsn);
      CHECK(cursor, "the workload's own log is invalid: {}", cursor.error());
      if (append.end_cursor.end_lsn > lsn) break;
    }
  }

  void check_answer(const ReadEvent& read) {
    const PageKey& key = read.key;
    const KeyValueDigest expected =
        key.is_size_key()
            ? replayer_.get_fork_size(key.get_fork_id())
            : postgres::compute_page_digest(key.fork, replayer_.get_page(key).value());
    if (*read.result == expected) matched_reads_.insert(&read);
    if (replayed_lsn_ < read.lsn || matched_reads_.erase(&read) != 0) return;
    // These keys depend on pieces that the router derives.
    const bool is_implicit = key.is_size_key() || key.fork != Fork::kMain;
    report(is_implicit ? "P6" : "P2", "key={} at lsn={} from shard_id={} is {}, expected {}", key,
           read.lsn, read.shard_id, describe_value(*read.result), describe_value(expected));
  }

  void check_answer(const ListingEvent& listing) {
    if (listing.fork_ids == replayer_.list_forks()) return;
    report("P6", "the listing at lsn={} has {} forks, which are not the expected {}", listing.lsn,
           listing.fork_ids.size(), replayer_.list_forks().size());
  }

  void check_maps() {
    if (!history_.final_map) return;
    const ShardMap final_map = make_complete_map(history_);
    if (!final_map.covers_lsn(kMaxLsn)) report("P3", "the final map leaves a key without an owner");
    const auto is_retired = [&](ShardId id) {
      return id < final_map.get_next_shard_id() && final_map.find_shard(id) == nullptr;
    };
    for (const ShardMap& map : history_.maps) {
      for (const ShardInfo& shard : map.shards) {
        if (is_retired(shard.id) || is_earlier_state(shard, final_map.find_shard(shard.id)))
          continue;
        report("P3", "shard_id={} was {} in map version {}, which the final map contradicts",
               shard.id, to_string(shard.state), map.version);
      }
    }
    for (const ReadEvent& read : history_.reads) {
      if (!read.result || read.shard_id == ShardId::kNone) continue;
      const ShardInfo* owner = final_map.find_owner(read.key, read.lsn);
      if (owner != nullptr ? owner->id == read.shard_id : is_retired(read.shard_id)) continue;
      report("P3", "shard_id={} answered key={} at lsn={}, whose owner is shard_id={}",
             read.shard_id, read.key, read.lsn, owner != nullptr ? owner->id : ShardId::kNone);
    }
  }

  static bool is_earlier_state(const ShardInfo& shard, const ShardInfo* later) {
    if (later == nullptr || later->range != shard.range) return false;
    if (shard.state == ShardState::kStaged) return true;
    if (shard.state != ShardState::kActive) return shard == *later;
    return later->start_lsn == shard.start_lsn &&
           (later->state == ShardState::kActive || later->state == ShardState::kSealed);
  }

  void check_failed_read(const ReadEvent& read) {
    const Error& error = read.result.error();
    const bool is_too_old = error.code == ErrorCode::kLsnTooOld;
    // While the object store is intact, a shard can rebuild any page.
    const bool is_allowed =
        is_too_old ? may_have_expired(read.lsn, read.end_time)
                   : is_transient(error.code) || read.end_time >= history_.object_damage_time;
    if (is_allowed) return;
    report(is_too_old ? "retention" : "P4", "key={} at lsn={} from shard_id={} failed: {}",
           read.key, read.lsn, read.shard_id, error);
  }

  [[nodiscard]] bool may_have_expired(Lsn lsn, TimePoint time) const {
    return lsn < get_highest_sent_lsn(time - history_.guaranteed_retention) &&
           std::ranges::none_of(
               history_.leases,
               [&](const LeaseEvent& lease) {
                 return lease.lsn <= lsn && time > lease.start_time && time < lease.expiry_time;
               });
  }

  [[nodiscard]] Lsn get_highest_sent_lsn(TimePoint time) const {
    Lsn lsn;
    for (const WriterSession& session : history_.sessions) {
      const auto next =
          std::ranges::upper_bound(session.appends, time, {}, &AppendEvent::send_time);
      if (next != session.appends.begin()) lsn = std::max(lsn, std::prev(next)->end_cursor.end_lsn);
    }
    return lsn;
  }

  const History& history_;
  std::vector<const AppendEvent*> log_;
  reference::ReferenceReplayer replayer_;
  size_t replayed_count_ = 0;
  Lsn replayed_lsn_;
  // Equal to the state at one of their hinted LSNs.
  std::set<const ReadEvent*> matched_reads_;
  std::vector<Violation> violations_;
  std::map<std::string, size_t> violation_counts_;
};

}  // namespace

ShardMap make_complete_map(const History& history) {
  ShardMap complete_map = history.final_map.value_or(ShardMap{});
  for (const ShardMap& map : history.maps) {
    for (const ShardInfo& shard : map.shards) {
      if ((shard.state != ShardState::kSealed && shard.state != ShardState::kAborted) ||
          shard.id >= complete_map.get_next_shard_id() || complete_map.find_shard(shard.id)) {
        continue;
      }
      complete_map.shards.insert(
          std::ranges::lower_bound(complete_map.shards, shard.id, {}, &ShardInfo::id), shard);
    }
  }
  return complete_map;
}

MapChangeCounts count_map_changes(const History& history) {
  const ShardMap map = make_complete_map(history);
  MapChangeCounts counts;
  for (const ShardInfo& shard : map.shards) {
    const ShardInfo* parent = map.find_shard(shard.parent_id);
    if (parent == nullptr || parent->range.first != shard.range.first) continue;
    const bool is_aborted = shard.state == ShardState::kAborted;
    if (shard.get_logical_id() == parent->get_logical_id()) {
      (map.is_merged(shard) ? counts.rejoin_count : counts.division_count) += is_aborted ? 0 : 1;
    } else if (map.is_merged(shard)) {
      counts.merge_count += is_aborted ? 0 : 1;
    } else {
      ++(is_aborted ? counts.aborted_split_count : counts.split_count);
    }
  }
  return counts;
}

std::vector<Violation> check_history(const History& history) {
  return HistoryChecker(history).run_checks();
}

}  // namespace pagestore::checker
