#pragma once

#include "log/testing/log_cluster.h"

namespace pagestore::log_testing {

// The clients of one log: competing writers, a splitter, and a reader that also releases entries.
// Reports every broken promise to the cluster's history.
class LogWorkload {
 public:
  LogWorkload(LogCluster& cluster, DatabaseId database_id)
      : cluster_(cluster), random_(cluster.simulator.get_random_source()), id_(database_id) {}

  void start() {
    tasks_.spawn(run_writers(20ms));
    tasks_.spawn(run_writers(3s));
    tasks_.spawn(run_splitter());
    tasks_.spawn(run_reader());
  }
  void stop() { tasks_.cancel_all(); }
  [[nodiscard]] size_t get_acknowledged_count() const { return acknowledged_.size(); }

  // Returns false if the log or one of its members is not yet available and current.
  Task<bool> check_replicas() {
    const Result<LogStatus> status = co_await get_checked_status();
    const LogPlacement placement = cluster_.routes.at(id_).log;
    if (!status || !placement.leaving_members.empty() ||
        !has_same_members(status->voters, placement.members)) {
      spdlog::debug("database_id={} is not ready: epoch={} leader={} leaving_count={} {}", id_,
                    placement.epoch, placement.leader_name, placement.leaving_members.size(),
                    status ? "" : status.error().message);
      co_return false;
    }
    const uint64_t last_index = status->commit_position.index;
    for (const LogMember& member : placement.members) {
      for (uint64_t index = status->first_index; index <= last_index;) {
        const uint64_t next_index = co_await read_entries(member.location.address, index);
        if (next_index == index) {
          spdlog::debug("database_id={} lacks index={} at node={}", id_, index,
                        member.location.node_name);
          co_return false;
        }
        index = next_index;
      }
    }
    check_history(last_index);
    co_return true;
  }

 private:
  using AppendId = std::pair<uint64_t, uint64_t>;  // Writer epoch and sequence.

  template <typename... Arguments>
  void report(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    cluster_.history.add_violation(fmt::format(
        "database_id={}: {}", id_, fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  Task<> sleep_up_to(Duration limit) {
    return sleep_for(cluster_.runtime, random_.draw_duration(0s, limit));
  }

  // Sometimes returns another server, which may be a deposed leader.
  Address choose_leader_address() {
    if (random_.draw_boolean(0.8)) return cluster_.get_leader_address(id_);
    return random_.draw_element(cluster_.servers).get_address();
  }

  Task<> run_writers(Duration max_delay) {
    while (true) {
      co_await sleep_up_to(max_delay);
      const auto opened = co_await cluster_.call_leader(OpenWriterRequest{id_}, 300ms);
      if (!opened) continue;
      if (!writer_epochs_.insert(opened->writer_epoch).second) {
        report("writer_epoch={} was opened twice", opened->writer_epoch);
      }
      co_await write_until_fenced(opened->writer_epoch, opened->cursor);
    }
  }

  Task<> write_until_fenced(uint64_t writer_epoch, postgres::WalCursor cursor) {
    postgres::WalWriter writer = make_wal_writer(cursor);
    std::deque<AppendEntry> pending;
    for (uint64_t sequence = 1;;) {
      for (const size_t depth = random_.draw_between(1, 5); pending.size() < depth; ++sequence) {
        const size_t byte_count = random_.draw_below(random_.draw_boolean(0.01) ? 150'000 : 3000);
        pending.push_back({writer_epoch, sequence, make_chunk(writer, byte_count, writer_epoch)});
      }
      const Address address = choose_leader_address();
      std::vector<Future<Result<AppendRequest::Response>>> responses;
      responses.reserve(pending.size());
      for (const AppendEntry& entry : pending) {
        responses.push_back(cluster_.endpoint->call(address, AppendRequest{id_, 0, entry}, 300ms));
      }
      for (const auto& future : responses) {
        const Result<AppendRequest::Response> response = co_await future;
        if (!response) {
          const ErrorCode code = response.error().code;
          if (is_transient(code) || code == ErrorCode::kConflict) break;
          if (code != ErrorCode::kFenced) report("append failed: {}", response.error());
          co_return;
        }
        acknowledged_[{writer_epoch, pending.front().sequence}] =
            compute_crc32c(encode(pending.front()));
        acknowledged_lsn_ = std::max(acknowledged_lsn_, response->end_lsn);
        pending.pop_front();
      }
      co_await sleep_up_to(30ms);
    }
  }

  Task<Result<LogStatus>> get_checked_status() {
    const Lsn acknowledged_lsn = acknowledged_lsn_;
    const uint64_t map_version = acknowledged_map_.version;
    Result<LogStatus> status =
        co_await cluster_.endpoint->call(choose_leader_address(), GetLogStatusRequest{id_}, 300ms);
    if (status &&
        (status->commit_position.lsn < acknowledged_lsn || status->map.version < map_version)) {
      report("status {} is older than acknowledged_lsn={} or map_version={}",
             status->commit_position, acknowledged_lsn, map_version);
    }
    co_return status;
  }

  Task<> run_splitter() {
    while (true) {
      co_await sleep_up_to(1s);
      const Result<LogStatus> status = co_await get_checked_status();
      if (!status) continue;
      const ShardInfo& shard = status->map.shards.back();
      MapChange change = StageSplit{status->map.get_next_shard_id(), ShardId{1}, 1000};
      if (shard.state == ShardState::kStaged) {
        change = AbortSplit{ShardId{static_cast<uint32_t>(shard.id) - 1}};
      }
      const Result<ShardMap> map =
          co_await cluster_.call_leader(ChangeMapRequest{id_, change}, 300ms);
      if (map && map->version > acknowledged_map_.version) acknowledged_map_ = *map;
    }
  }

  // Returns the index after the entries that it has read.
  Task<uint64_t> read_entries(Address address, uint64_t index) {
    const ReadLogRequest request{id_, index, random_.draw_below(100'000)};
    const auto entries = co_await cluster_.endpoint->call(address, request, 1s);
    if (!entries && !is_transient(entries.error().code) && index >= released_index_) {
      report("cannot read index={} at {}: {}", index, address, entries.error());
    }
    if (!entries) co_return index;
    for (const LogEntry& entry : *entries) {
      if (entry.position.index != index++) report("read returned position={}", entry.position);
      cluster_.history.add_entry(id_, entry);
    }
    co_return index;
  }

  Task<> run_reader() {
    for (uint64_t index = 1;;) {
      co_await sleep_up_to(100ms);
      index = co_await read_entries(random_.draw_element(cluster_.servers).get_address(), index);
      if (!random_.draw_boolean(0.03)) continue;
      released_index_ = std::max(released_index_, random_.draw_below(index));
      std::ignore = cluster_.call_leader(ReleaseLogRequest{id_, released_index_, kMaxLsn});
    }
  }

  void check_history(uint64_t last_index) {
    std::map<AppendId, uint32_t> missing = acknowledged_;
    AppendId last_append;
    Lsn end_lsn;
    for (const auto& [index, entry] : cluster_.history.logs[id_]) {
      if (index > last_index) break;
      if (entry.start_cursor.end_lsn != end_lsn) report("position={} leaves a gap", entry.position);
      end_lsn = entry.position.lsn;
      if (const auto* writer = std::get_if<WriterEntry>(&entry.body)) {
        last_append = {writer->writer_epoch, 0};
      }
      const auto* append = std::get_if<AppendEntry>(&entry.body);
      if (append == nullptr) continue;
      ++last_append.second;
      if (AppendId(append->writer_epoch, append->sequence) != last_append) {
        report("position={} has writer_epoch={} sequence={}", entry.position, append->writer_epoch,
               append->sequence);
      }
      const auto expected = missing.find(last_append);
      if (expected != missing.end() && expected->second == compute_crc32c(encode(*append))) {
        missing.erase(expected);
      }
    }
    if (missing.empty()) return;
    const auto [writer_epoch, sequence] = missing.begin()->first;
    report("the acknowledged append of writer_epoch={} sequence={} is lost", writer_epoch,
           sequence);
  }

  LogCluster& cluster_;
  RandomSource& random_;
  DatabaseId id_;
  std::map<AppendId, uint32_t> acknowledged_;  // With the CRC of the entry.
  Lsn acknowledged_lsn_;
  ShardMap acknowledged_map_;
  std::set<uint64_t> writer_epochs_;
  uint64_t released_index_ = 0;
  TaskGroup tasks_;
};

}  // namespace pagestore::log_testing
