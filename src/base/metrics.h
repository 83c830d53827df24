// Prometheus metrics of the process. Updates are thread-safe. Define a metric at namespace scope or
// when its worker starts: rate() misses the first increment of a series that appears with it. Label
// values come from a fixed set. deploy/metrics.md lists every metric, and a test enforces that.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/metric_family.h>

#include <array>
#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace pagestore {

using Counter = prometheus::Counter;
using Gauge = prometheus::Gauge;
using MetricLabels = std::map<std::string, std::string>;

// Returns the metric "pagestore_<name>" with these labels, creating it on first use.
[[nodiscard]] Counter& get_counter(const std::string& name, const std::string& help,
                                   const MetricLabels& labels = {});
[[nodiscard]] Gauge& get_gauge(const std::string& name, const std::string& help,
                               const MetricLabels& labels = {});

// Creates a counter for each combination of the values of its labels.
class CounterFamily {
 public:
  CounterFamily(std::string name, std::string help,
                const std::map<std::string, std::vector<std::string>>& values_by_label);

  // Takes a lock, so it is not for the data path.
  [[nodiscard]] Counter& get_counter(const MetricLabels& labels) const {
    return pagestore::get_counter(name_, help_, labels);
  }

 private:
  std::string name_;
  std::string help_;
};

// A histogram of durations for the data path. Unlike the library's it takes no lock, and threads
// mostly write to cache lines of their own. It must have static storage duration.
class DurationHistogram {
 public:
  DurationHistogram(std::string name, std::string help);

  void observe(std::chrono::nanoseconds duration);
  [[nodiscard]] prometheus::MetricFamily collect() const;

 private:
  static constexpr std::array<int64_t, 15> kBoundsMicroseconds{
      50,     100,    250,     500,     1'000,   2'500,     5'000,    10'000,
      25'000, 50'000, 100'000, 250'000, 500'000, 1'000'000, 5'000'000};

  struct alignas(64) Stripe {
    std::array<std::atomic<uint64_t>, kBoundsMicroseconds.size() + 1> counts{};
    std::atomic<int64_t> sum_nanoseconds = 0;
  };

  std::string name_;
  std::string help_;
  std::array<Stripe, 32> stripes_;
};

// Adds the time from its construction to its destruction to a histogram.
template <typename Clock>
class DurationObserver {
 public:
  DurationObserver(DurationHistogram& histogram, Clock& clock)
      : histogram_(histogram), clock_(clock) {}
  DurationObserver(const DurationObserver&) = delete;
  ~DurationObserver() { histogram_.observe(clock_.get_time() - start_time_); }

 private:
  DurationHistogram& histogram_;
  Clock& clock_;
  decltype(std::declval<Clock>().get_time()) start_time_ = clock_.get_time();
};

// Returns, in the Prometheus text format, the metrics whose name after "pagestore_" is selected;
// by default all.
[[nodiscard]] std::string format_metrics(
    const std::function<bool(std::string_view)>& is_selected = {});

}  // namespace pagestore
