#include "compute/metrics.h"

namespace pagestore::compute {

Metrics::Metrics() {
  for (const char* cause : kResidualCauseNames) {
    const MetricLabels labels{{"cause", cause}};
    residuals.push_back(
        {get_counter("compute_residuals_created_total", "Comparisons that left a residual", labels),
         get_gauge("compute_residuals", "Written pages that differ from the store's", labels),
         get_gauge("compute_residual_bytes", "Memory and disk space of residuals", labels)});
  }
}

const Metrics& get_metrics() {
  static const Metrics metrics;
  return metrics;
}

}  // namespace pagestore::compute
