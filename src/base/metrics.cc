#include "base/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace pagestore {
namespace {

prometheus::Registry& get_registry() {
  static auto* const registry = new prometheus::Registry();  // Outlives every thread.
  return *registry;
}

template <typename Builder>
auto& get_metric(Builder builder, const std::string& name, const std::string& help,
                 const MetricLabels& labels) {
  return builder.Name("pagestore_" + name).Help(help).Register(get_registry()).Add(labels);
}

}  // namespace

Counter& get_counter(const std::string& name, const std::string& help, const MetricLabels& labels) {
  return get_metric(prometheus::BuildCounter(), name, help, labels);
}

Gauge& get_gauge(const std::string& name, const std::string& help, const MetricLabels& labels) {
  return get_metric(prometheus::BuildGauge(), name, help, labels);
}

std::string format_metrics() {
  return prometheus::TextSerializer().Serialize(get_registry().Collect());
}

}  // namespace pagestore
