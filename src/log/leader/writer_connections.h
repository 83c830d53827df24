#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "protocol/writer_messages.h"

namespace pagestore {

// The connections on which this worker has heard from a writer of each database.
class WriterConnections {
 public:
  template <typename Request>
  void record_request(const Request& request, const RpcChannelPtr& channel, TimePoint now) {
    std::vector<Peer>& peers = peers_[request.database_id];
    auto peer =
        std::ranges::find(peers, channel, [](const Peer& other) { return other.channel.lock(); });
    if (peer == peers.end()) {
      std::erase_if(peers, std::not_fn(&Peer::is_open));
      peer = peers.insert(peers.end(), {channel});
    }
    peer->request_time = now;
    if constexpr (std::is_same_v<Request, AnnounceComputeRequest>) {
      peer->compute_epoch = request.writer_epoch;
      if (*request.exited_server_id != 0)
        exited_server_ids_[request.database_id] = *request.exited_server_id;
    }
  }
  void remove_database(DatabaseId database_id) {
    peers_.erase(database_id);
    exited_server_ids_.erase(database_id);
  }

  [[nodiscard]] uint64_t get_exited_server_id(DatabaseId database_id) const {
    const auto entry = exited_server_ids_.find(database_id);
    return entry == exited_server_ids_.end() ? 0 : entry->second;
  }

  [[nodiscard]] bool has_open_connection(DatabaseId database_id) const {
    return has_peer(database_id, [](const Peer& /*peer*/) { return true; });
  }
  // For these two, see AnnounceComputeRequest::Response.
  [[nodiscard]] bool has_other_writer(DatabaseId database_id, TimePoint now) const {
    return has_peer(database_id, [&](const Peer& peer) {
      return !peer.compute_epoch && now - peer.request_time < kWriterSilenceTimeout;
    });
  }
  [[nodiscard]] bool has_predecessor(const AnnounceComputeRequest& request, TimePoint now) const {
    return has_peer(request.database_id, [&](const Peer& peer) {
      return peer.compute_epoch > 0U &&
             (request.writer_epoch == 0 || peer.compute_epoch < request.writer_epoch) &&
             now - peer.request_time < kWriterSilenceTimeout;
    });
  }

 private:
  struct Peer {
    [[nodiscard]] bool is_open() const {
      const RpcChannelPtr locked_channel = channel.lock();
      return locked_channel && !locked_channel->is_closed();
    }

    std::weak_ptr<RpcChannel> channel;
    TimePoint request_time;
    std::optional<uint64_t> compute_epoch;
  };

  static constexpr Duration kWriterSilenceTimeout = 10s;

  template <typename Predicate>
  [[nodiscard]] bool has_peer(DatabaseId database_id, Predicate is_selected) const {
    const auto entry = peers_.find(database_id);
    return entry != peers_.end() && std::ranges::any_of(entry->second, [&](const Peer& peer) {
             return peer.is_open() && is_selected(peer);
           });
  }

  absl::flat_hash_map<DatabaseId, std::vector<Peer>> peers_;
  absl::flat_hash_map<DatabaseId, uint64_t> exited_server_ids_;
};

}  // namespace pagestore
