#pragma once

#include "base/result.h"

namespace pagestore {

// How far a replica has come since it was opened or has rewound.
class ReplicaPhase {
 public:
  explicit ReplicaPhase(bool awaits_parent)
      : state_(awaits_parent ? State::kAwaitingParent : State::kFirstCatchUp) {}

  // parent is null unless the replica has inherited its versions.
  void finish_parent_wait(const ReplicaPhase* parent) {
    CHECK(awaits_parent());
    state_ =
        parent != nullptr && parent->has_been_live() ? State::kInService : State::kFirstCatchUp;
  }
  void record_live_frame() {
    CHECK(!awaits_parent(), "a child has no stream until its parent has reached its end");
    state_ = State::kInService;
  }
  void record_rewind() { state_ = std::min(state_, State::kFirstCatchUp); }

  [[nodiscard]] bool awaits_parent() const { return state_ == State::kAwaitingParent; }
  [[nodiscard]] bool has_been_live() const { return state_ == State::kInService; }

 private:
  enum class State : uint8_t { kAwaitingParent, kFirstCatchUp, kInService };

  State state_;
};

}  // namespace pagestore
