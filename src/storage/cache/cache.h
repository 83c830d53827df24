// A scan-resistant cache (S3-FIFO). A new entry waits in a small queue, and moves to the main queue
// only if it is used there or was evicted recently. The hash table has a fixed size, so no
// operation pauses for a rehash.
//
// Each owner has its own queues. Space is taken from an idle owner, or else from the one that has
// most, so an active owner keeps its entries up to an equal share of the capacity.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <list>
#include <memory>
#include <utility>
#include <vector>

#include "runtime/scheduler.h"

namespace pagestore::storage {

struct CacheOwner {
  uint64_t id = 0;
  TimePoint time;  // The present.
};

// Key has get_hash() and operator==. Pointers to items are valid until the next insert or erase.
template <typename Key, typename Item>
class Cache {
 public:
  // An owner is idle after this long without an insertion or a use.
  static constexpr Duration kIdleDuration = 30s;

  Cache(size_t capacity_bytes, size_t typical_item_bytes)
      : capacity_bytes_(capacity_bytes),
        buckets_(std::bit_ceil(2 * capacity_bytes / typical_item_bytes + 1)),
        evicted_fingerprints_(buckets_.size()) {}
  Cache(const Cache&) = delete;
  ~Cache() {
    for (Partition& partition : partitions_) {
      partition.small_queue.clear_and_dispose(std::default_delete<Node>());
      partition.main_queue.clear_and_dispose(std::default_delete<Node>());
    }
  }

  // Counts as a use.
  [[nodiscard]] Item* find(const Key& key) {
    Node* const node = *find_link(key);
    if (node == nullptr) return nullptr;
    if (node->use_count < kMaxUseCount) ++node->use_count;
    node->partition->is_used = true;
    return &node->item;
  }

  [[nodiscard]] Item* peek(const Key& key) {
    Node* const node = *find_link(key);
    return node == nullptr ? nullptr : &node->item;
  }

  // The two memory accesses of a lookup. The second reads the result of the first.
  void prefetch_bucket(const Key& key) const {
    __builtin_prefetch(static_cast<const void*>(&buckets_[get_index(key)]));
  }
  void prefetch_entry(const Key& key) const {
    if (const Node* const node = buckets_[get_index(key)]) {
      __builtin_prefetch(static_cast<const void*>(&node->next_in_bucket));
      __builtin_prefetch(&node->item);
      __builtin_prefetch(&node->use_count, 1);
    }
  }

  // For an absent key that is unlikely to be used again. Returns true if the cache has
  // free space, or if key has been refused or evicted recently.
  [[nodiscard]] bool should_admit(const Key& key) {
    const uint32_t fingerprint = get_fingerprint(key);
    return byte_count_ < capacity_bytes_ - capacity_bytes_ / kSmallQueueDivisor ||
           std::exchange(evicted_fingerprints_[get_index(key)], fingerprint) == fingerprint;
  }

  // Has no effect if key is present.
  void insert(const Key& key, Item item, size_t byte_count, CacheOwner owner = {}) {
    Node** const link = find_link(key);
    if (*link != nullptr) return;
    Partition& partition = find_or_add_partition(owner.id);
    partition.use_time = owner.time;
    Node* const node =
        new Node{{}, nullptr, key, std::move(item), &partition, byte_count + sizeof(Node)};
    *link = node;
    node->is_in_main_queue = evicted_fingerprints_[get_index(key)] == get_fingerprint(key);
    enqueue(*node);
    update_largest_partition(partition);
    while (byte_count_ > capacity_bytes_) advance_eviction(choose_victim(owner));
  }

  void erase(const Key& key) {
    Node** const link = find_link(key);
    Node* const node = *link;
    if (node == nullptr) return;
    *link = node->next_in_bucket;
    dequeue(*node);
    if (node->partition->byte_count == 0) remove_partition(*node->partition);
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

  // The hash table keeps the size for the constructor's capacity.
  void set_capacity(size_t capacity_bytes, TimePoint now) {
    capacity_bytes_ = capacity_bytes;
    while (byte_count_ > capacity_bytes_) advance_eviction(choose_victim({.time = now}));
  }
  [[nodiscard]] bool is_nearly_full() const { return byte_count_ >= capacity_bytes_ / 4 * 3; }

  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr uint8_t kMaxUseCount = 3;
  static constexpr size_t kSmallQueueDivisor = 10;

  struct Partition;
  struct Node : boost::intrusive::list_base_hook<> {
    Node* next_in_bucket;
    Key key;
    Item item;
    Partition* partition;
    size_t byte_count;
    uint8_t use_count = 0;
    bool is_in_main_queue = false;
  };
  using Queue = boost::intrusive::list<Node>;

  // The entries of one owner, of which there is at least one.
  struct Partition {
    uint64_t owner_id = 0;
    Queue small_queue;
    Queue main_queue;
    size_t small_bytes = 0;
    size_t byte_count = 0;
    TimePoint use_time;
    bool is_used = false;  // Since use_time.
  };

  [[nodiscard]] size_t get_index(const Key& key) const {
    return key.get_hash() & (buckets_.size() - 1);
  }
  Node** find_link(const Key& key) {
    Node** link = &buckets_[get_index(key)];
    while (*link != nullptr && !((*link)->key == key)) link = &(*link)->next_in_bucket;
    return link;
  }
  static uint32_t get_fingerprint(const Key& key) { return key.get_hash() >> 32 | 1; }

  Partition& find_or_add_partition(uint64_t owner_id) {
    const auto [entry, is_new] = partitions_by_owner_.try_emplace(owner_id);
    if (is_new) entry->second = partitions_.insert(partitions_.end(), Partition{owner_id});
    return *entry->second;
  }
  void remove_partition(const Partition& partition) {
    if (largest_partition_ == &partition) largest_partition_ = nullptr;
    partitions_.erase(partitions_by_owner_.extract(partition.owner_id).mapped());
  }
  void update_largest_partition(Partition& partition) {
    if (largest_partition_ == nullptr || partition.byte_count > largest_partition_->byte_count) {
      largest_partition_ = &partition;
    }
  }

  void enqueue(Node& node) {
    Partition& partition = *node.partition;
    (node.is_in_main_queue ? partition.main_queue : partition.small_queue).push_front(node);
    if (!node.is_in_main_queue) partition.small_bytes += node.byte_count;
    partition.byte_count += node.byte_count;
    byte_count_ += node.byte_count;
  }
  void dequeue(Node& node) {
    Partition& partition = *node.partition;
    (node.is_in_main_queue ? partition.main_queue : partition.small_queue)
        .erase(Queue::s_iterator_to(node));
    if (!node.is_in_main_queue) partition.small_bytes -= node.byte_count;
    partition.byte_count -= node.byte_count;
    byte_count_ -= node.byte_count;
  }

  // Each call examines one partition, in turn, for being idle or the largest.
  Partition& choose_victim(const CacheOwner& inserter) {
    Partition& examined = partitions_.front();
    if (std::exchange(examined.is_used, false)) examined.use_time = inserter.time;
    const auto own = partitions_by_owner_.find(inserter.id);
    if (own != partitions_by_owner_.end() &&
        own->second->small_bytes > capacity_bytes_ / kSmallQueueDivisor) {
      return *own->second;
    }
    if (inserter.time - examined.use_time > kIdleDuration) return examined;
    partitions_.splice(partitions_.end(), partitions_, partitions_.begin());
    update_largest_partition(examined);
    return *largest_partition_;
  }

  // Evicts the oldest entry of one queue, or moves it to the front of the main queue.
  void advance_eviction(Partition& partition) {
    const bool uses_small_queue = partition.small_bytes > partition.byte_count / kSmallQueueDivisor;
    Node& node = (uses_small_queue ? partition.small_queue : partition.main_queue).back();
    if (node.use_count == 0) {
      if (uses_small_queue) evicted_fingerprints_[get_index(node.key)] = get_fingerprint(node.key);
      erase(Key(node.key));
      return;
    }
    dequeue(node);
    --node.use_count;
    node.is_in_main_queue = true;
    enqueue(node);
  }

  size_t capacity_bytes_;
  size_t byte_count_ = 0;
  std::vector<Node*> buckets_;
  std::vector<uint32_t> evicted_fingerprints_;
  std::list<Partition> partitions_;
  absl::flat_hash_map<uint64_t, typename std::list<Partition>::iterator> partitions_by_owner_;
  Partition* largest_partition_ = nullptr;  // Of those that were examined or grew lately.
};

}  // namespace pagestore::storage
