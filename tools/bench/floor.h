// The latencies of the machines without the store, under an open-loop load.
#pragma once

#include <stop_token>
#include <string>

#include "base/result.h"
#include "tools/bench/histogram.h"

namespace pagestore::bench {

struct FloorOptions {
  double seconds = 0;
  double requests_per_second = 0;
  bool busy_polls = false;      // Applies to the client. The servers sleep in blocking calls.
  size_t connection_count = 0;  // Each has one request at a time. 0 suits a loopback connection.
  std::string server_address;   // Of a FloorServer.
  std::stop_token stop_token;   // Ends the measurement early.
};

// A bare TCP server answers each request with one direct read of a random 8 KB page.
Result<Histogram> measure_read_floor(const FloorOptions& options);

// A bare TCP server that polls one connection answers each request with 8 KB from memory.
Result<Histogram> measure_cached_read_floor(const FloorOptions& options);

// The server, or those that it forwards to, overwrite part of a file with each request of
// append_bytes and call fdatasync.
Result<Histogram> measure_commit_floor(const FloorOptions& options, size_t append_bytes);

// Returns how many replies of reply_bytes one pipelined connection receives in a second.
Result<double> measure_reply_rate(const FloorOptions& options, uint32_t reply_bytes);

}  // namespace pagestore::bench
