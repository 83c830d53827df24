// Both ends of the transfer of a StreamFrame of any size.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/shared_stream_messages.h"

namespace pagestore {

class SideChannel;

[[nodiscard]] size_t count_piece_bytes(const StreamFrame& frame);

// Sends a frame with many bytes of pieces as consecutive StreamFrameParts.
void send_frame(SideChannel& channel, const StreamFrame& frame);
void send_shared_frame(SideChannel& connection, const SharedStreamFrame& frame);

// Replaces the compressed pieces of frame by their content. Returns kCorruption for malformed ones.
Status decompress_batches(StreamFrame& frame);

// Joins the parts that arrive on each channel.
class FrameAssembler {
 public:
  // Returns the frame after its last part, nullopt before it, or kCorruption.
  Result<std::optional<StreamFrame>> add_part(const RpcChannel& channel,
                                              const StreamFramePart& part);
  [[nodiscard]] bool has_partial_frame(const RpcChannel& channel) const {
    return partial_frames_.contains(channel.get_id());
  }
  void remove_channel(const RpcChannel& channel) { partial_frames_.erase(channel.get_id()); }

 private:
  absl::flat_hash_map<uint64_t, Bytes> partial_frames_;  // By channel ID.
};

}  // namespace pagestore
