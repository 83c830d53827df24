#include "shard/replay_admission.h"

#include <algorithm>

#include "base/metrics.h"

namespace pagestore {
namespace {

Counter& delayed_counter =
    get_counter("shard_delayed_replays_total", "Replays that have waited for other replays");

}  // namespace

Task<> ReplayAdmission::Replay::wait_for_start() {
  while (!start_time_) co_await start_signal_.wait();
}

void ReplayAdmission::Replay::record_waiting_read() {
  is_awaited_ = true;
  if (admission_.other_ids_.erase(database_id_)) admission_.awaited_ids_.push_back(database_id_);
}

void ReplayAdmission::Replay::record_subscription_reply() {
  if (!reply_time_) reply_time_ = admission_.scheduler_.get_time();
}

std::shared_ptr<ReplayAdmission::Replay> ReplayAdmission::request_replay(DatabaseId database_id) {
  std::weak_ptr<Replay>& entry = replays_[database_id];
  if (std::shared_ptr<Replay> replay = entry.lock()) return replay;
  auto replay = std::make_shared<Replay>(*this, database_id);
  entry = replay;
  other_ids_.push_back(database_id);
  start_replays();
  if (!replay->start_time_) delayed_counter.Increment();
  return replay;
}

void ReplayAdmission::finish_replay(const Replay& replay) {
  replays_.erase(replay.database_id_);
  awaited_ids_.erase(replay.database_id_);
  other_ids_.erase(replay.database_id_);
  if (std::erase(counted_replays_, &replay) != 0) adjust_limit(replay);
  start_replays();
}

bool ReplayAdmission::has_late_reply(const Replay* replay) const {
  return replay->reply_time_.value_or(scheduler_.get_time()) - *replay->start_time_ >
         kMaxReplyDelay;
}

void ReplayAdmission::adjust_limit(const Replay& replay) {
  if (has_late_reply(&replay)) {
    // The replays that started before a decrease say nothing about the lower limit.
    if (*replay.start_time_ < decrease_time_) return;
    limit_ = std::max(limit_ / 2, kMinLimit);
    decrease_time_ = scheduler_.get_time();
  } else if (awaited_ids_.empty() && other_ids_.empty()) {
    // A higher limit has been tested only as far as it is in use.
    limit_ = std::min(limit_ + 1, std::max(counted_replays_.size() + 1, kInitialLimit));
  } else if (replay.reply_time_ && !replay.is_interrupted_ &&
             std::ranges::none_of(counted_replays_,
                                  std::bind_front(&ReplayAdmission::has_late_reply, this))) {
    limit_ = std::min(limit_ + 1, kMaxLimit);
  }
}

bool ReplayAdmission::can_start_replay(bool is_awaited) const {
  if (counted_replays_.size() >= limit_) return false;
  return is_awaited || std::ranges::none_of(counted_replays_, &Replay::is_awaited_) ||
         std::ranges::all_of(counted_replays_, &Replay::is_awaited_);
}

void ReplayAdmission::start_replays() {
  const TimePoint now = scheduler_.get_time();
  while (!counted_replays_.empty() &&
         now >= *counted_replays_.front()->start_time_ + kMaxCountedDuration) {
    const Replay& replay = *counted_replays_.front();
    counted_replays_.erase(counted_replays_.begin());
    adjust_limit(replay);
  }
  for (FifoSet<DatabaseId>* ids : {&awaited_ids_, &other_ids_}) {
    while (!ids->empty() && can_start_replay(ids == &awaited_ids_)) {
      const std::shared_ptr<Replay> replay = replays_.at(ids->pop_front()).lock();
      replay->start_time_ = now;
      replay->start_signal_.notify_all();
      counted_replays_.push_back(replay.get());
    }
  }
  if (awaited_ids_.empty() && other_ids_.empty()) return timer_.cancel();
  timer_.start(*counted_replays_.front()->start_time_ + kMaxCountedDuration - now,
               [this] { start_replays(); });
}

}  // namespace pagestore
