#include "tools/bench/network_report.h"

#include "tools/bench/report.h"

namespace pagestore::bench {

Json describe_network(const BenchmarkResult& result, double log_bytes) {
  StorageCounters log_counters = result.log_counters;
  StorageCounters storage_counters = result.storage_counters;
  std::map<std::string, double> bytes_by_cause{
      {"replication", log_counters["log_replicated_bytes_total"]},
      {"streams", log_counters["stream_sent_bytes_total"]},
      {"peer_layers", storage_counters["peer_fetched_bytes_total"]}};
  for (const auto& [cause, counts_by_operation] : result.store_counts) {
    for (const auto& [operation, counts] : counts_by_operation) {
      bytes_by_cause["store_upload_" + cause] += counts.uploaded_bytes;
      bytes_by_cause["store_download_" + cause] += counts.downloaded_bytes;
    }
  }
  Json ratios = Json::object();
  double total_bytes = 0;
  for (const auto& [cause, byte_count] : bytes_by_cause) {
    if (const double ratio = round_figure(byte_count / log_bytes); ratio > 0) ratios[cause] = ratio;
    total_bytes += byte_count;
  }
  return {{"bytes_per_log_byte", round_figure(total_bytes / log_bytes)},
          {"by_cause", ratios},
          {"read_replies_per_log_byte",
           round_figure(result.statistics.page_count * kPageSize / log_bytes)}};
}

Json describe_store_requests(const s3_model::CountsByCause& counts_by_cause, double seconds) {
  s3_model::RequestCounts total;
  Json request_counts = Json::object();
  for (const auto& [cause, counts_by_operation] : counts_by_cause) {
    for (const auto& [operation, counts] : counts_by_operation) {
      if (counts.request_count > 0) request_counts[cause][operation] = counts.request_count;
      total.request_count += counts.request_count;
      total.refused_count += counts.refused_count;
    }
  }
  return {{"requests_per_s", round_figure(total.request_count / seconds)},
          {"refused_count", total.refused_count},
          {"counts_by_cause", request_counts}};
}

s3_model::CountsByCause subtract_counts(s3_model::CountsByCause end,
                                        s3_model::CountsByCause start) {
  for (auto& [cause, counts_by_operation] : end) {
    for (auto& [operation, counts] : counts_by_operation) {
      const s3_model::RequestCounts& earlier = start[cause][operation];
      counts.request_count -= earlier.request_count;
      counts.refused_count -= earlier.refused_count;
      counts.uploaded_bytes -= earlier.uploaded_bytes;
      counts.downloaded_bytes -= earlier.downloaded_bytes;
    }
  }
  return end;
}

}  // namespace pagestore::bench
