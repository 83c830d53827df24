// What one leader has heard from the writers and the standbys of its log. It decides whether a
// standby may take over, and how much of a predecessor's lease a successor need not wait for.
#pragma once

#include "protocol/server_record.h"

namespace pagestore {

class WriterContacts {
 public:
  // After an outage of the leader or of its network, the writer has this long to reach it.
  static constexpr Duration kMinWatchDuration = 2s;
  // A longer interval between two answers to standbys is such an outage.
  static constexpr Duration kMaxWatchGap = 1s;

  // No earlier leader confirms a request that is sent after election_time.
  void record_election(TimePoint election_time);
  // Is called for every request whose answer can confirm the writer with writer_epoch.
  void record_request(uint64_t writer_epoch, TimePoint now);
  // The writer has removed its server record, and changes the log no more.
  void record_release(uint64_t writer_epoch) { released_epoch_ = writer_epoch; }
  // The leader has had a majority for a standby's request.
  void record_watch(TimePoint now);

  [[nodiscard]] bool has_standby(TimePoint now) const { return now < watch_time_ + kMaxWatchGap; }
  // Returns the time since the last request with an epoch below writer_epoch, or less.
  [[nodiscard]] Duration get_predecessor_silence(uint64_t writer_epoch, TimePoint now) const;
  // writer_epoch and files are those of the log's last entry. files can be null.
  [[nodiscard]] bool is_vacant(uint64_t writer_epoch, const ComputeFiles* files,
                               TimePoint now) const;

 private:
  uint64_t last_epoch_ = 0;  // The highest of record_request.
  TimePoint last_epoch_time_;
  TimePoint earlier_epoch_time_;
  std::optional<uint64_t> released_epoch_;
  TimePoint watch_time_ = TimePoint::min();
  TimePoint watch_start_time_;  // Of the requests of standbys that have had no gap.
};

}  // namespace pagestore
