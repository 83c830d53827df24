#include "log/leader/writer_contacts.h"

namespace pagestore {

void WriterContacts::record_election(TimePoint election_time) {
  last_epoch_time_ = earlier_epoch_time_ = election_time;
}

void WriterContacts::record_request(uint64_t writer_epoch, TimePoint now) {
  if (writer_epoch > last_epoch_) {
    earlier_epoch_time_ = std::max(earlier_epoch_time_, last_epoch_time_);
    last_epoch_ = writer_epoch;
  }
  (writer_epoch == last_epoch_ ? last_epoch_time_ : earlier_epoch_time_) = now;
}

void WriterContacts::record_watch(TimePoint now) {
  if (!has_standby(now)) watch_start_time_ = now;
  watch_time_ = now;
}

Duration WriterContacts::get_predecessor_silence(uint64_t writer_epoch, TimePoint now) const {
  // Every writer precedes a compute that has no epoch yet.
  if (writer_epoch == 0) return now - std::max(last_epoch_time_, earlier_epoch_time_);
  return writer_epoch == last_epoch_ ? now - earlier_epoch_time_ : Duration{};
}

bool WriterContacts::is_vacant(uint64_t writer_epoch, const ComputeFiles* files,
                               TimePoint now) const {
  if (released_epoch_ == writer_epoch) return true;
  using compute::ServerRecord;
  // The standby reports an invalid record, when it reads the files.
  const std::optional<ServerRecord> record =
      files != nullptr ? ServerRecord::find_in_files(*files).value_or(std::nullopt) : std::nullopt;
  // A writer without a record can be starting its server.
  const Duration silence = now - std::max(last_epoch_time_, earlier_epoch_time_);
  return silence >= record.value_or(ServerRecord{}).get_max_stale_duration() &&
         (!record || (has_standby(now) && now - watch_start_time_ >= kMinWatchDuration));
}

}  // namespace pagestore
