#include "shard/ingest/stream_merger.h"

namespace pagestore {

void StreamMerger::start(const Address& address, CallbackPoster post_to_worker) {
  sink_->post_to_worker = std::move(post_to_worker);
  sink_->on_frame = [reference = weak_from_this()](SharedStreamFrame shared) {
    if (const auto self = reference.lock()) self->add_frame(std::move(shared));
  };
  sink_->on_failure = [reference = weak_from_this()] {
    if (const auto self = reference.lock()) self->channel_->close();
  };
  receiver_.add_sink(address, token_, sink_);
}

void StreamMerger::add_frame(SharedStreamFrame shared) {
  arrival_time_ = scheduler_.get_time();
  frames_.push_back(std::move(shared));
  deliver_frames();
}

void StreamMerger::add_fence(const StreamFence& fence) {
  CHECK(!awaited_frame_count_, "awaited_frame_count={}", *awaited_frame_count_);
  awaited_frame_count_ = fence.shared_frame_count;
  channel_->set_reading_paused(true);
  deliver_frames();
}

void StreamMerger::deliver_frames() {
  while (!channel_->is_closed()) {
    if (awaited_frame_count_ == delivered_frame_count_) {
      awaited_frame_count_.reset();
      ++passed_fence_count_;
      channel_->set_reading_paused(false);
    }
    if (frames_.empty() || frames_.front().fence_count > passed_fence_count_) return;
    StreamFrame frame = std::move(frames_.front().frame);
    frames_.pop_front();
    ++delivered_frame_count_;
    sink_->backlog_bytes -= SharedStreamReceiver::count_backlog_bytes(frame);
    on_frame_(std::move(frame), channel_);
  }
}

}  // namespace pagestore
