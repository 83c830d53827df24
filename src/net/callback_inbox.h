#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "runtime/scheduler.h"

namespace pagestore {

// Carries callbacks from any thread to one consumer. It has no lock, because a thread of low
// priority that is preempted while holding one would stall the consumer.
class CallbackInbox {
 public:
  CallbackInbox() = default;
  CallbackInbox(const CallbackInbox&) = delete;
  ~CallbackInbox() {
    take_callbacks([](Callback /*callback*/) {});
  }

  void add_callback(Callback callback) {
    auto* node = new Node{std::move(callback), newest_node_.load()};
    while (!newest_node_.compare_exchange_weak(node->link, node)) {
    }
  }

  [[nodiscard]] bool is_empty() const { return newest_node_.load() == nullptr; }

  // Passes the callbacks to consume, oldest first. Returns false if there were none.
  template <typename Consumer>
  bool take_callbacks(Consumer consume) {
    if (is_empty()) return false;
    Node* oldest_node = nullptr;
    for (Node* node = newest_node_.exchange(nullptr); node != nullptr;) {
      Node* const older_node = std::exchange(node->link, oldest_node);
      oldest_node = std::exchange(node, older_node);
    }
    while (oldest_node != nullptr) {
      const std::unique_ptr<Node> node(std::exchange(oldest_node, oldest_node->link));
      consume(std::move(node->callback));
    }
    return true;
  }

 private:
  struct Node {
    Callback callback;
    Node* link;
  };

  std::atomic<Node*> newest_node_ = nullptr;
};

}  // namespace pagestore
