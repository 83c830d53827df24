#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>

#include "net/rpc.h"

namespace pagestore {

// Knows which servers are unreachable, and sends each of them one probe at a time, so that calls
// need not retry to learn of a recovery. A wrong verdict costs only time.
class PeerMonitor {
 public:
  struct Outage {
    Error error;
    TimePoint start_time;
    bool is_silent = false;  // Otherwise the connection has failed.
  };

  PeerMonitor(Runtime& runtime, RpcEndpoint& endpoint) : runtime_(runtime), endpoint_(endpoint) {}

  // Returns nullptr if the server is presumed reachable. Probes continue while this is called. The
  // result is valid until the caller next suspends.
  [[nodiscard]] const Outage* find_outage(const Address& address) {
    return outage_count_ == 0 ? nullptr : look_up_outage(address);
  }
  [[nodiscard]] bool has_outage() const { return outage_count_ != 0; }
  // Returns true if the server was silent so recently that it probably still lacks the log of that
  // time. Unlike a restarted server, it does not know that, and lets reads wait.
  [[nodiscard]] bool is_catching_up(const Address& address, TimePoint now) const;
  // Call while a reply is overdue. An outage starts if neither the probe's reply nor any other
  // frame arrives in time, so a server that is only slow stays reachable.
  void check_silence(const Address& address);
  // Starts an outage and returns true if error is the failure of channel's connection.
  bool report_failure(const Address& address, const RpcChannel& channel, const Error& error);

 private:
  struct Peer {
    explicit Peer(Scheduler& scheduler) : backoff(scheduler, 1ms, 100ms) {}

    std::optional<Outage> outage;
    Backoff backoff;  // Between connection attempts.
    Duration round_trip_time{};
    TimePoint last_use_time;
    TimePoint last_probe_end_time = TimePoint::min();
    TimePoint catch_up_end_time = TimePoint::min();
    bool is_probing = false;
  };

  [[nodiscard]] const Outage* look_up_outage(const Address& address);
  Task<> run_probes(Address address, Peer& peer);
  Task<> watch_frames(const Address& address, Peer& peer, const RpcChannel& channel);
  void start_outage(Peer& peer, Error error, bool is_silent);
  void end_outage(Peer& peer);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  absl::node_hash_map<Address, Peer> peers_;
  size_t outage_count_ = 0;
  TimePoint last_catch_up_end_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace pagestore
