#include "router/frame_transfer.h"

#include "base/compression.h"
#include "log/traffic_counters.h"
#include "net/side_channel.h"
#include "router/batch_builder.h"

namespace pagestore {
namespace {

constexpr size_t kMaxWholeFrameBytes = 16 * kMiB;
constexpr size_t kPartBytes = kMiB;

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
      channel.notify(part);
    }
  }
}

}  // namespace

void send_frame(SideChannel& channel, const StreamFrame& frame) {
  const size_t queued_bytes = channel.get_queued_bytes();
  size_t piece_bytes = 0;
  for (const StreamFrame::Batch& batch : frame.batches) piece_bytes += batch.pieces.size();
  if (piece_bytes <= kMaxWholeFrameBytes) {
    channel.notify(frame);
  } else {
    send_parts(channel, frame);
  }
  streamed_bytes.Increment(
      static_cast<double>(std::max(channel.get_queued_bytes(), queued_bytes) - queued_bytes));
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
