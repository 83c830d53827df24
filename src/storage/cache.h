// A scan-resistant cache (S3-FIFO). A new entry waits in a small queue, and moves to the main queue
// only if it is used there or was evicted recently. The hash table has a fixed size, so no
// operation pauses for a rehash.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

namespace pagestore::storage {

// Key has get_hash() and operator==. Pointers to items are valid until the next insert or erase.
template <typename Key, typename Item>
class Cache {
 public:
  Cache(size_t capacity_bytes, size_t typical_item_bytes)
      : capacity_bytes_(capacity_bytes),
        buckets_(std::bit_ceil(2 * capacity_bytes / typical_item_bytes + 1)),
        evicted_fingerprints_(buckets_.size()) {}
  Cache(const Cache&) = delete;
  ~Cache() {
    for (Queue* queue : {&small_queue_, &main_queue_}) {
      queue->clear_and_dispose(std::default_delete<Node>());
    }
  }

  // Counts as a use.
  [[nodiscard]] Item* find(const Key& key) {
    Node* const node = *find_link(key);
    if (node == nullptr) return nullptr;
    if (node->use_count < kMaxUseCount) ++node->use_count;
    return &node->item;
  }

  [[nodiscard]] Item* peek(const Key& key) {
    Node* const node = *find_link(key);
    return node == nullptr ? nullptr : &node->item;
  }

  // Has no effect if key is present.
  void insert(const Key& key, Item item, size_t byte_count) {
    Node** const link = find_link(key);
    if (*link != nullptr) return;
    Node* const node = new Node{{}, nullptr, key, std::move(item), byte_count + sizeof(Node)};
    *link = node;
    node->is_in_main_queue = get_fingerprint_slot(key) == get_fingerprint(key);
    enqueue(*node);
    while (small_bytes_ + main_bytes_ > capacity_bytes_) advance_eviction();
  }

  void erase(const Key& key) {
    Node** const link = find_link(key);
    Node* const node = *link;
    if (node == nullptr) return;
    *link = node->next_in_bucket;
    dequeue(*node);
    delete node;
  }

  // Erases the keys that satisfy should_erase in bucket_count buckets from first_index. Returns
  // false if no bucket follows.
  template <typename Predicate>
  bool erase_if(size_t first_index, size_t bucket_count, Predicate should_erase) {
    const size_t end_index = std::min(first_index + bucket_count, buckets_.size());
    for (size_t index = first_index; index < end_index; ++index) {
      for (Node* next = buckets_[index]; next != nullptr;) {
        const Key key = std::exchange(next, next->next_in_bucket)->key;
        if (should_erase(key)) erase(key);
      }
    }
    return end_index < buckets_.size();
  }

  // Calls visit(key) for the main queue and then the small one, newest first, until it returns
  // false.
  template <typename Visitor>
  void visit_keys(Visitor visit) const {
    for (const Queue* queue : {&main_queue_, &small_queue_}) {
      for (const Node& node : *queue) {
        if (!visit(node.key)) return;
      }
    }
  }

  [[nodiscard]] size_t get_byte_count() const { return small_bytes_ + main_bytes_; }

 private:
  static constexpr uint8_t kMaxUseCount = 3;
  static constexpr size_t kSmallQueueDivisor = 10;

  struct Node : boost::intrusive::list_base_hook<> {
    Node* next_in_bucket;
    Key key;
    Item item;
    size_t byte_count;
    uint8_t use_count = 0;
    bool is_in_main_queue = false;
  };
  using Queue = boost::intrusive::list<Node>;

  Node** find_link(const Key& key) {
    Node** link = &buckets_[key.get_hash() & (buckets_.size() - 1)];
    while (*link != nullptr && !((*link)->key == key)) link = &(*link)->next_in_bucket;
    return link;
  }
  static uint32_t get_fingerprint(const Key& key) { return key.get_hash() >> 32 | 1; }
  uint32_t& get_fingerprint_slot(const Key& key) {
    return evicted_fingerprints_[key.get_hash() & (buckets_.size() - 1)];
  }

  void enqueue(Node& node) {
    (node.is_in_main_queue ? main_queue_ : small_queue_).push_front(node);
    (node.is_in_main_queue ? main_bytes_ : small_bytes_) += node.byte_count;
  }
  void dequeue(Node& node) {
    (node.is_in_main_queue ? main_queue_ : small_queue_).erase(Queue::s_iterator_to(node));
    (node.is_in_main_queue ? main_bytes_ : small_bytes_) -= node.byte_count;
  }

  // Evicts the oldest entry of one queue, or moves it to the front of the main queue.
  void advance_eviction() {
    const bool uses_small_queue =
        main_queue_.empty() || small_bytes_ > capacity_bytes_ / kSmallQueueDivisor;
    Node& node = (uses_small_queue ? small_queue_ : main_queue_).back();
    if (node.use_count == 0) {
      if (uses_small_queue) get_fingerprint_slot(node.key) = get_fingerprint(node.key);
      erase(Key(node.key));
      return;
    }
    dequeue(node);
    --node.use_count;
    node.is_in_main_queue = true;
    enqueue(node);
  }

  size_t capacity_bytes_;
  size_t small_bytes_ = 0;
  size_t main_bytes_ = 0;
  std::vector<Node*> buckets_;
  std::vector<uint32_t> evicted_fingerprints_;
  Queue small_queue_;
  Queue main_queue_;
};

}  // namespace pagestore::storage
