#pragma once

#include <algorithm>
#include <vector>

#include "protocol/log_entry.h"

namespace pagestore {

// One replica's pieces of uncommitted entries. The leader's limit on uncommitted bytes bounds it.
class PreviewQueue {
 public:
  // Replaces the pieces at or above the index of position.
  void add_pieces(const LogPosition& position, Buffer pieces) {
    while (!previews_.empty() && previews_.back().position.index >= position.index) {
      previews_.pop_back();
    }
    previews_.push_back({position, std::move(pieces)});
  }

  // Drops all pieces up to the index of position. Returns those at position, or an empty buffer.
  Buffer take_pieces(const LogPosition& position) {
    Buffer pieces;
    auto end = previews_.begin();
    for (; end != previews_.end() && end->position.index <= position.index; ++end) {
      if (end->position == position) pieces = std::move(end->pieces);
    }
    previews_.erase(previews_.begin(), end);
    return pieces;
  }

 private:
  struct Preview {
    LogPosition position;
    Buffer pieces;
  };

  std::vector<Preview> previews_;  // Ascends in index.
};

}  // namespace pagestore
