#include "base/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace pagestore {
namespace {

constexpr std::string_view kPrefix = "pagestore_";

// Filled before main starts.
std::vector<const DurationHistogram*>& get_histograms() {
  static auto* const histograms = new std::vector<const DurationHistogram*>();
  return *histograms;
}

prometheus::Registry& get_registry() {
  static auto* const registry = new prometheus::Registry();  // Outlives every thread.
  return *registry;
}

template <typename Builder>
auto& get_metric(Builder builder, const std::string& name, const std::string& help,
                 const MetricLabels& labels) {
  return builder.Name(std::string(kPrefix) + name).Help(help).Register(get_registry()).Add(labels);
}

}  // namespace

Counter& get_counter(const std::string& name, const std::string& help, const MetricLabels& labels) {
  return get_metric(prometheus::BuildCounter(), name, help, labels);
}

Gauge& get_gauge(const std::string& name, const std::string& help, const MetricLabels& labels) {
  return get_metric(prometheus::BuildGauge(), name, help, labels);
}

CounterFamily::CounterFamily(std::string name, std::string help,
                             const std::map<std::string, std::vector<std::string>>& values_by_label)
    : name_(std::move(name)), help_(std::move(help)) {
  std::vector<MetricLabels> combinations(1);
  for (const auto& [label, values] : values_by_label) {
    for (const MetricLabels& partial : std::exchange(combinations, {})) {
      for (const std::string& value : values) combinations.emplace_back(partial)[label] = value;
    }
  }
  for (const MetricLabels& labels : combinations) std::ignore = get_counter(labels);
}

DurationHistogram::DurationHistogram(std::string name, std::string help)
    : name_(std::move(name)), help_(std::move(help)) {
  get_histograms().push_back(this);
}

void DurationHistogram::observe(std::chrono::nanoseconds duration) {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t thread_index = thread_count++;
  Stripe& stripe = stripes_[thread_index % stripes_.size()];
  size_t bucket = 0;
  while (bucket < kBoundsMicroseconds.size() &&
         duration.count() > kBoundsMicroseconds[bucket] * 1000)
    ++bucket;
  stripe.counts[bucket].fetch_add(1, std::memory_order_relaxed);
  stripe.sum_nanoseconds.fetch_add(duration.count(), std::memory_order_relaxed);
}

prometheus::MetricFamily DurationHistogram::collect() const {
  prometheus::ClientMetric metric;
  auto& histogram = metric.histogram;
  for (size_t bucket = 0; bucket <= kBoundsMicroseconds.size(); ++bucket) {
    for (const Stripe& stripe : stripes_) histogram.sample_count += stripe.counts[bucket];
    const bool is_last = bucket == kBoundsMicroseconds.size();
    histogram.bucket.push_back(
        {histogram.sample_count,
         is_last ? HUGE_VAL : static_cast<double>(kBoundsMicroseconds[bucket]) / 1e6});
  }
  for (const Stripe& stripe : stripes_) {
    histogram.sample_sum += static_cast<double>(stripe.sum_nanoseconds) / 1e9;
  }
  return {std::string(kPrefix) + name_, help_, prometheus::MetricType::Histogram, {metric}};
}

std::string format_metrics(const std::function<bool(std::string_view)>& is_selected) {
  std::vector<prometheus::MetricFamily> families = get_registry().Collect();
  for (const DurationHistogram* histogram : get_histograms())
    families.push_back(histogram->collect());
  std::erase_if(families, [&](const prometheus::MetricFamily& family) {
    return is_selected && !is_selected(std::string_view(family.name).substr(kPrefix.size()));
  });
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace pagestore
