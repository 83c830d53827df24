// The latencies of the machines without the store, under an open-loop load.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "tools/bench/histogram.h"

namespace pagestore::bench {

struct FloorOptions {
  std::filesystem::path directory;  // For an unnamed temporary file.
  double seconds = 0;
  double requests_per_second = 0;
  bool busy_polls = false;      // Applies to the client. The servers sleep in blocking calls.
  size_t connection_count = 0;  // Each has one request at a time. 0 suits a loopback connection.
  std::string server_address;   // Of a FloorServer. If empty, this process runs the servers.
};

// A bare TCP server answers each request with one direct read of a random 8 KB page.
Result<Histogram> measure_read_floor(const FloorOptions& options);

// A request of append_bytes passes through one TCP server to a second, which overwrites part of a
// file and calls fdatasync: two round trips and one sync.
Result<Histogram> measure_commit_floor(const FloorOptions& options, size_t append_bytes);

// Returns how many replies of reply_bytes one pipelined connection receives in a second.
Result<double> measure_reply_rate(const FloorOptions& options, uint32_t reply_bytes);

}  // namespace pagestore::bench
