#pragma once

#include <vector>

#include "protocol/ordered_messages.h"

namespace pagestore {

// Decides within one term whether an OrderedRequest is outdated. Requests have the same subject if
// one can undo the other.
class ChangeSequencer {
 public:
  // term_id is random, because a recovery of etcd can repeat the number of a term.
  explicit ChangeSequencer(uint64_t term_id) : term_id_(term_id) {}

  [[nodiscard]] ChangeSequence issue_sequence() { return {term_id_, ++last_number_}; }

  // Returns false if sequence is outdated. Otherwise it outdates the earlier ones for subject.
  [[nodiscard]] bool admit_change(const std::string& subject, const ChangeSequence& sequence) {
    uint64_t& min_number = get_min_number(subject);
    if (sequence.term_id != term_id_ || sequence.number < min_number ||
        sequence.number > last_number_) {
      return false;
    }
    min_number = sequence.number;
    return true;
  }

  // Outdates every issued sequence for subject.
  void invalidate_sequences(const std::string& subject) {
    get_min_number(subject) = last_number_ + 1;
  }

 private:
  // Bounds the memory. A collision of two concurrent changes costs a round trip.
  static constexpr size_t kBucketCount = 16384;

  uint64_t& get_min_number(const std::string& subject) {
    return min_numbers_[std::hash<std::string>()(subject) % kBucketCount];
  }

  const uint64_t term_id_;
  uint64_t last_number_ = 0;
  std::vector<uint64_t> min_numbers_ = std::vector<uint64_t>(kBucketCount, 1);
};

[[nodiscard]] inline std::string make_name_subject(const std::string& database_name) {
  return "name/" + database_name;
}

[[nodiscard]] std::string make_change_subject(const auto& request) {
  if constexpr (requires { request.name; }) {
    return make_name_subject(request.name);
  } else if constexpr (requires { request.new_name; }) {
    return fmt::format("rename/{}", request.database_id);
  } else if constexpr (requires { request.node_name; }) {
    return "server/" + request.node_name;
  } else if constexpr (requires { request.shard_id; }) {
    return fmt::format("shard/{}/{}", request.database_id, request.shard_id);
  } else if constexpr (requires { request.holder; }) {
    return fmt::format("lease/{}/{}/{}", request.database_id, request.lsn, request.holder);
  } else if constexpr (requires { request.max_logical_bytes; }) {
    return fmt::format("limits/{}", request.database_id);
  } else {
    return fmt::format("retention/{}", request.database_id);
  }
}

}  // namespace pagestore
