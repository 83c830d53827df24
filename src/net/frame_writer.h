#pragma once

#include <deque>
#include <optional>

#include "net/frame_format.h"
#include "net/tls_session.h"

namespace pagestore {

// The frames that one socket has yet to accept. Used by one thread at a time.
class FrameWriter {
 public:
  void add_frame(Frame frame);
  // Takes the frames of successor, which has written nothing.
  void add_frames(FrameWriter successor);
  // Writes without blocking, through tls unless it is null. Returns 0 once no frame is left, and
  // otherwise the errno that stopped it.
  int write_frames(int descriptor, TlsSession* tls);

  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct QueuedFrame {
    Frame frame;
    size_t byte_count = 0;
    // Made by the first write, so that the checksum loads the payload into that thread's cache.
    std::optional<WireHeader> header;
  };

  // Returns the result of one system call.
  ssize_t write_once(int descriptor, TlsSession* tls);
  void remove_written_bytes(size_t byte_count);

  std::deque<QueuedFrame> frames_;
  size_t first_frame_written_bytes_ = 0;
  size_t queued_bytes_ = 0;
};

}  // namespace pagestore
