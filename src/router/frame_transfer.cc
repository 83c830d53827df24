#include "router/frame_transfer.h"

#include "base/compression.h"
#include "log/traffic_counters.h"
#include "net/side_channel.h"
#include "router/batch_builder.h"

namespace pagestore {
namespace {

constexpr size_t kMaxWholeFrameBytes = 16 * kMiB;
constexpr size_t kPartBytes = kMiB;

template <typename Message>
void send_counted_message(SideChannel& channel, const Message& message) {
  const size_t queued_bytes = channel.get_queued_bytes();
  channel.notify(message);
  streamed_bytes.Increment(
      static_cast<double>(std::max(channel.get_queued_bytes(), queued_bytes) - queued_bytes));
}

void send_parts(SideChannel& channel, const StreamFrame& frame) {
  const uint32_t version = channel.get_version();
  SplitEncoder output;
  append_version_tag(output, version);
  append_encoded(output, frame, version);
  SplitBuffer encoded = output.take_parts();
  std::vector<Buffer>& buffers = encoded.other_parts;
  buffers.insert(buffers.begin(), encoded.first_part);
  StreamFramePart part;
  for (const Buffer& buffer : buffers) part.frame_bytes += buffer.size();
  for (const Buffer& buffer : buffers) {
    for (size_t offset = 0; offset < buffer.size(); offset += kPartBytes) {
      part.bytes = buffer.get_slice(offset, std::min(kPartBytes, buffer.size() - offset));
      send_counted_message(channel, part);
    }
  }
}

}  // namespace

size_t count_piece_bytes(const StreamFrame& frame) {
  size_t byte_count = 0;
  for (const StreamFrame::Batch& batch : frame.batches) byte_count += batch.pieces.size();
  return byte_count;
}

void send_frame(SideChannel& channel, const StreamFrame& frame) {
  if (count_piece_bytes(frame) > kMaxWholeFrameBytes) return send_parts(channel, frame);
  send_counted_message(channel, frame);
}

void send_shared_frame(SideChannel& connection, const SharedStreamFrame& frame) {
  send_counted_message(connection, frame);
}

Status decompress_batches(StreamFrame& frame) {
  for (StreamFrame::Batch& batch : frame.batches) {
    if (!std::exchange(*batch.is_compressed, false)) continue;
    ASSIGN_OR_RETURN(batch.pieces, decode_frames(batch.pieces, kMaxCompressedBatchBytes));
  }
  return {};
}

Result<std::optional<StreamFrame>> FrameAssembler::add_part(const RpcChannel& channel,
                                                            const StreamFramePart& part) {
  Bytes& bytes = partial_frames_[channel.get_id()];
  bytes.reserve(part.frame_bytes);
  bytes.append(part.bytes);
  if (bytes.size() < part.frame_bytes) return std::nullopt;
  const Buffer encoded = std::move(bytes);
  remove_channel(channel);
  return decode_tagged<StreamFrame>(encoded);
}

}  // namespace pagestore
