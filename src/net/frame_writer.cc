#include "net/frame_writer.h"

#include <sys/socket.h>

#include <climits>

namespace pagestore {
namespace {

// Frames beyond this wait for the next call, so that their bytes are checksummed and copied while
// they are in the CPU's cache.
constexpr size_t kMaxBatchBytes = 512 * kKiB;

}  // namespace

void FrameWriter::add_frame(Frame frame) {
  const size_t byte_count = sizeof(WireHeader) + frame.get_payload_bytes();
  queued_bytes_ += byte_count;
  frames_.push_back({std::move(frame), byte_count});
}

void FrameWriter::add_frames(FrameWriter successor) {
  for (QueuedFrame& queued : successor.frames_) add_frame(std::move(queued.frame));
}

int FrameWriter::write_frames(int descriptor, TlsSession* tls) {
  while (!frames_.empty()) {
    const ssize_t result = write_once(descriptor, tls);
    if (result >= 0) {
      remove_written_bytes(result);
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

// Boost.Asio passes at most 64 segments to one call, so this calls the kernel itself.
ssize_t FrameWriter::write_once(int descriptor, TlsSession* tls) {
  std::array<iovec, IOV_MAX> segments;
  size_t segment_count = 0;
  size_t batch_bytes = 0;
  size_t skipped_bytes = first_frame_written_bytes_;
  const auto add_segment = [&](const void* address, size_t byte_count) {
    const size_t offset = std::min(skipped_bytes, byte_count);
    skipped_bytes -= offset;
    if (offset == byte_count || segment_count == segments.size()) return;
    segments[segment_count++] = {static_cast<uint8_t*>(const_cast<void*>(address)) + offset,
                                 byte_count - offset};
    batch_bytes += byte_count - offset;
  };
  for (auto& [frame, byte_count, header] : frames_) {
    if (segment_count == segments.size() || batch_bytes >= kMaxBatchBytes) break;
    if (!header) header = make_frame_header(frame);
    add_segment(&*header, sizeof(WireHeader));
    add_segment(frame.payload.data(), frame.payload.size());
    for (const Buffer& part : frame.other_parts) add_segment(part.data(), part.size());
  }
  if (tls != nullptr) return tls->write_segments(descriptor, {segments.data(), segment_count});
  const msghdr message{.msg_iov = segments.data(), .msg_iovlen = segment_count};
  return ::sendmsg(descriptor, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void FrameWriter::remove_written_bytes(size_t byte_count) {
  queued_bytes_ -= byte_count;
  first_frame_written_bytes_ += byte_count;
  while (!frames_.empty() && first_frame_written_bytes_ >= frames_.front().byte_count) {
    first_frame_written_bytes_ -= frames_.front().byte_count;
    frames_.pop_front();
  }
}

}  // namespace pagestore
