#include "tools/bench/read_driver.h"

#include <algorithm>
#include <set>

#include "base/trace.h"
#include "tools/bench/arrival_schedule.h"

namespace pagestore::bench {
namespace {

using generator::Probe;
using generator::ProbeKind;

// Above this, reads are sent late. Their latency still counts from the scheduled time.
constexpr size_t kMaxOutstandingReads = 100'000;
// A read that has not been sent this long after the end has failed.
constexpr Duration kSendTimeout = 30s;
constexpr Duration kLagSampleInterval = 50ms;
constexpr uint64_t kFirstRandomStream = 1000;

// Returns, for each shard that owns lsn, a fork of a relation that the model never creates.
std::vector<ForkId> list_one_fork_per_shard(const ShardMap& map, Lsn lsn) {
  constexpr uint32_t kMaxRelationNumber = 16383;
  const size_t shard_count = std::ranges::count_if(
      map.shards, [&](const ShardInfo& shard) { return shard.owns_lsn(lsn); });
  std::set<const ShardInfo*> owners;
  std::vector<ForkId> fork_ids;
  for (uint32_t number = 1; number <= kMaxRelationNumber && owners.size() < shard_count; ++number) {
    const ForkId fork_id{{{1663, 5}, number}, Fork::kMain};
    if (owners.insert(map.find_owner(make_size_key(fork_id), lsn)).second) {
      fork_ids.push_back(fork_id);
    }
  }
  return fork_ids;
}

// Half of the reads of these classes use the newest LSN, and half a random earlier one.
constexpr std::array kAnyLsnClasses{ReadClass::kHotPage, ReadClass::kVmPage, ReadClass::kFsmPage};

Duration compute_kept_history(const DatabaseSpec& spec) {
  const auto is_used = [&](ReadClass read_class) { return spec.has_reads(read_class); };
  const bool reads_history =
      is_used(ReadClass::kHistory) || std::ranges::any_of(kAnyLsnClasses, is_used);
  return to_duration(std::max(reads_history ? spec.history_seconds : 0,
                              is_used(ReadClass::kLaggingReplica) ? spec.replica_lag_seconds : 0));
}

}  // namespace

ReadDriver::ReadDriver(DriverContext& context, const DatabaseSpec& spec, Database& database,
                       Recorder& recorder)
    : context_(context),
      spec_(spec),
      database_(database),
      recorder_(recorder),
      random_(spec.compute.seed, kFirstRandomStream),
      kept_history_(compute_kept_history(spec)) {}

void ReadDriver::publish_acknowledgement(Lsn lsn, generator::ProbeSet probes) {
  const TimePoint now = get_current_time();
  if (!acknowledgements_.empty()) {
    // The other probes are read only at the newest LSN.
    generator::ProbeSet old_probes = std::exchange(acknowledgements_.back().probes, {});
    for (const ProbeKind kind :
         {ProbeKind::kSkewedPage, ProbeKind::kHotPage, ProbeKind::kVmPage, ProbeKind::kFsmPage}) {
      const auto index = static_cast<size_t>(kind);
      acknowledgements_.back().probes.by_kind[index] = std::move(old_probes.by_kind[index]);
    }
  }
  acknowledgements_.push_back({now, lsn, std::move(probes)});
  while (acknowledgements_.size() > 1 && acknowledgements_[1].time <= now - kept_history_) {
    acknowledgements_.pop_front();
  }
  if (now >= next_lag_sample_time_ && context_.window.contains(now)) {
    next_lag_sample_time_ = TimePoint::max();
    tasks_.spawn(sample_ingest_lag(now, lsn));
  }
}

void ReadDriver::add_unread_append(TimePoint scheduled_time) {
  if (spec_.has_reads(ReadClass::kJustAcknowledged)) unread_append_times_.push_back(scheduled_time);
}

void ReadDriver::start_reads() {
  for (size_t index = 0; index < kReadClassNames.size(); ++index) {
    const auto read_class = static_cast<ReadClass>(index);
    if (spec_.has_reads(read_class)) tasks_.spawn(run_schedule(read_class));
  }
  if (spec_.has_shard_figures && spec_.log_bytes_per_second.get_max_rate() > 0) {
    next_lag_sample_time_ = context_.window.start_time;
  }
}

Task<> ReadDriver::run_schedule(ReadClass read_class) {
  constexpr size_t kMaxReadsWithoutPolling = 64;
  const MeasurementWindow& window = context_.window;
  ArrivalSchedule schedule(
      spec_.get_read_rates(read_class), -context_.workload.warmup_seconds,
      context_.workload.duration_seconds,
      generator::Random(spec_.compute.seed, kFirstRandomStream + 1 + static_cast<int>(read_class)));
  size_t overdue_count = 0;
  while (const std::optional<double> seconds = schedule.take_next_time()) {
    const TimePoint scheduled_time = window.get_time_at(*seconds);
    overdue_count = scheduled_time > get_current_time() ? 0 : overdue_count + 1;
    if (overdue_count == 0) co_await sleep_until_time(context_.runtime, scheduled_time);
    if (overdue_count % kMaxReadsWithoutPolling == kMaxReadsWithoutPolling - 1) {
      co_await yield_to_io(context_.runtime);
    }
    if (spec_.max_outstanding_read_count != 0 &&
        outstanding_read_count_ >= spec_.max_outstanding_read_count) {
      continue;
    }
    while (context_.outstanding_read_count >= kMaxOutstandingReads &&
           get_current_time() < window.end_time + kSendTimeout) {
      co_await sleep_for(context_.runtime, 1ms);
    }
    if (context_.outstanding_read_count < kMaxOutstandingReads) {
      send_read(read_class, scheduled_time);
    } else {
      report_failure({}, {}, {ErrorCode::kOverloaded, "too many earlier reads are unanswered"});
    }
  }
}

void ReadDriver::send_read(ReadClass read_class, TimePoint scheduled_time) {
  const TimePoint now = get_current_time();
  if (context_.window.contains(scheduled_time)) {
    context_.statistics.send_delay.add_value(to_microseconds(now - scheduled_time));
  }
  ++context_.outstanding_read_count;
  ++outstanding_read_count_;
  Acknowledgement& source = choose_acknowledgement(read_class, now);
  if (read_class == ReadClass::kScan) {
    const auto& scans = source.probes.scans;
    tasks_.spawn(
        read_scan(scheduled_time, scans[source.used_scan_count++ % scans.size()], source.lsn));
    return;
  }
  const auto kind = static_cast<size_t>(choose_probe_kind(read_class));
  const std::vector<Probe>& probes = source.probes.by_kind[kind];
  const Probe& probe = probes[source.used_probe_counts[kind]++ % probes.size()];
  std::vector<TimePoint> append_times;
  if (kind == static_cast<size_t>(ProbeKind::kAppendedPage))
    append_times.swap(unread_append_times_);
  tasks_.spawn(read_key(read_class, scheduled_time, probe, source.lsn, std::move(append_times)));
}

ReadDriver::Acknowledgement& ReadDriver::choose_acknowledgement(ReadClass read_class,
                                                                TimePoint now) {
  double age_seconds = spec_.replica_lag_seconds;
  if (read_class == ReadClass::kHistory ||
      (std::ranges::count(kAnyLsnClasses, read_class) > 0 && random_.draw_below(2) == 0)) {
    const double available_seconds = to_seconds(now - acknowledgements_.front().time);
    age_seconds = random_.draw_fraction() * std::min(spec_.history_seconds, available_seconds);
  } else if (read_class != ReadClass::kLaggingReplica) {
    return acknowledgements_.back();
  }
  const auto next = std::ranges::upper_bound(acknowledgements_, now - to_duration(age_seconds), {},
                                             &Acknowledgement::time);
  return next == acknowledgements_.begin() ? *next : *std::prev(next);
}

ProbeKind ReadDriver::choose_probe_kind(ReadClass read_class) {
  switch (read_class) {
    case ReadClass::kJustAcknowledged:
      return just_acknowledged_count_++ % 2 == 0 ? ProbeKind::kAppendedPage
                                                 : ProbeKind::kSkewedPage;
    case ReadClass::kCacheMiss:
      return ProbeKind::kUncachedPage;
    case ReadClass::kSize:
      return ProbeKind::kSize;
    case ReadClass::kMapPage:
      return ProbeKind::kMapPage;
    case ReadClass::kStaticPage:
      return ProbeKind::kStaticPage;
    case ReadClass::kHotPage:
      return ProbeKind::kHotPage;
    case ReadClass::kVmPage:
      return ProbeKind::kVmPage;
    case ReadClass::kFsmPage:
      return ProbeKind::kFsmPage;
    default:
      return ProbeKind::kSkewedPage;
  }
}

Task<> ReadDriver::read_key(ReadClass read_class, TimePoint scheduled_time, Probe probe, Lsn lsn,
                            std::vector<TimePoint> append_times) {
  const uint64_t scheduled_ns = scheduled_time.time_since_epoch().count();
  trace_event(TraceEvent::kReadSent, lsn.value, probe.key.block, scheduled_ns);
  Result<decltype(Answer::value)> value;
  if (probe.key.is_size_key()) {
    value = co_await database_.get_size(probe.key.get_fork_id(), lsn);
  } else {
    const Lsn hint = read_class == ReadClass::kHinted ? probe.modified_lsn : Lsn{};
    value = (co_await database_.get_page(probe.key, lsn, hint)).map([](PageData page) {
      return decltype(Answer::value)(std::move(page.bytes));
    });
  }
  trace_event(TraceEvent::kReadAnswered, lsn.value, probe.key.block, scheduled_ns);
  finish_read(read_class, scheduled_time, value ? 1 : 0, probe.key, lsn);
  for (const TimePoint time : append_times) recorder_.record_first_read({time, get_current_time()});
  if (value) {
    context_.checker.submit_answer({spec_.name, lsn, probe, std::move(*value)});
  } else {
    report_failure(probe.key, lsn, value.error());
  }
}

Task<> ReadDriver::read_scan(TimePoint scheduled_time, std::vector<Probe> probes, Lsn lsn) {
  std::vector<PageKey> keys(probes.size());
  std::ranges::transform(probes, keys.begin(), &Probe::key);
  Result<std::vector<PageData>> pages = co_await database_.get_pages(std::move(keys), lsn);
  finish_read(ReadClass::kScan, scheduled_time, pages ? probes.size() : 0, probes.front().key, lsn);
  if (!pages) co_return report_failure(probes.front().key, lsn, pages.error());
  for (size_t index = 0; index < probes.size(); ++index) {
    context_.checker.submit_answer(
        {spec_.name, lsn, probes[index], std::move(pages->at(index).bytes)});
  }
}

void ReadDriver::finish_read(ReadClass read_class, TimePoint scheduled_time, size_t page_count,
                             const PageKey& key, Lsn lsn) {
  --context_.outstanding_read_count;
  --outstanding_read_count_;
  const TimePoint now = get_current_time();
  recorder_.record_read(read_class, {scheduled_time, now}, page_count, key, lsn,
                        database_.get_route().map);
  const uint64_t refusal_count = database_.get_refusal_count();
  recorder_.record_refusals(now, refusal_count - recorded_refusal_count_);
  recorded_refusal_count_ = refusal_count;
}

Task<Status> ReadDriver::wait_for_all_shards(Lsn lsn) {
  const std::vector<ForkId> fork_ids = list_one_fork_per_shard(database_.get_route().map, lsn);
  CO_ASSIGN_OR_RETURN(const std::vector<ForkSize> sizes,
                      co_await database_.get_sizes(fork_ids, lsn));
  for (size_t index = 0; index < fork_ids.size(); ++index) {
    context_.checker.submit_answer(
        {spec_.name, lsn, {make_size_key(fork_ids[index])}, sizes.at(index)});
  }
  co_return Status();
}

Task<> ReadDriver::sample_ingest_lag(TimePoint acknowledgement_time, Lsn lsn) {
  const Status status = co_await wait_for_all_shards(lsn);
  const uint64_t lag_us = to_microseconds(get_current_time() - acknowledgement_time);
  context_.statistics.ingest_lag.add_value(lag_us);
  const size_t second = (acknowledgement_time - context_.window.start_time) / 1s;
  uint64_t& max_lag_us = context_.statistics.traffic_by_second[second].max_ingest_lag_us;
  max_lag_us = std::max(max_lag_us, lag_us);
  if (!status) report_failure(make_size_key({}), lsn, status.error());
  next_lag_sample_time_ = acknowledgement_time + kLagSampleInterval;
}

void ReadDriver::report_failure(const PageKey& key, Lsn lsn, const Error& error) {
  ++context_.counters.failed_reads;
  context_.statistics.add_error_message(
      fmt::format("failed read: database={} key={} lsn={}: {}", spec_.name, key, lsn, error));
}

}  // namespace pagestore::bench
