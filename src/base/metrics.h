// Prometheus metrics of the process. Look a metric up once and keep the reference; updates are
// thread-safe. Label values must come from a bounded set.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>

#include <map>
#include <string>

namespace pagestore {

using Counter = prometheus::Counter;
using Gauge = prometheus::Gauge;
using MetricLabels = std::map<std::string, std::string>;

// Returns the metric "pagestore_<name>" with these labels, creating it on first use.
[[nodiscard]] Counter& get_counter(const std::string& name, const std::string& help,
                                   const MetricLabels& labels = {});
[[nodiscard]] Gauge& get_gauge(const std::string& name, const std::string& help,
                               const MetricLabels& labels = {});

// Returns all metrics in the Prometheus text format.
[[nodiscard]] std::string format_metrics();

}  // namespace pagestore
