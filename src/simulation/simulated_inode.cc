#include "simulation/simulated_inode.h"

#include <algorithm>

namespace pagestore {

namespace {

constexpr uint64_t kSectorBytes = 512;
// Older changes become durable, as they do through the kernel's writeback.
constexpr size_t kMaxUnsyncedChangeCount = 4096;

void apply_to_content(const SimulatedInode::Change& change, SparseContent& content) {
  if (change.bytes) {
    content.write(change.offset, *change.bytes);
  } else {
    content.resize(change.offset);
  }
}

// Applies alternate runs of sectors.
void apply_torn_write(uint64_t offset, const Buffer& bytes, RandomSource& random,
                      SparseContent& content) {
  const uint64_t end_offset = offset + bytes.size();
  const uint64_t max_run_sector_count = bytes.size() / kSectorBytes / 2 + 1;
  bool is_kept = random.draw_boolean(0.5);
  for (uint64_t from = offset; from < end_offset; is_kept = !is_kept) {
    const uint64_t end_sector = from / kSectorBytes + random.draw_between(1, max_run_sector_count);
    const uint64_t to = std::min(end_offset, end_sector * kSectorBytes);
    if (is_kept) content.write(from, bytes.get_slice(from - offset, to - from));
    from = to;
  }
}

}  // namespace

void SimulatedInode::apply_change(Change change) {
  apply_to_content(change, visible_);
  const bool is_synced = change.is_durable && unsynced_changes_.empty();
  unsynced_changes_.push_back(std::move(change));
  ++change_count_;
  if (is_synced) sync_through(change_count_);
  if (unsynced_changes_.size() > kMaxUnsyncedChangeCount) {
    sync_through(change_count_ - kMaxUnsyncedChangeCount);
  }
}

void SimulatedInode::sync_through(uint64_t change_count) {
  while (change_count_ - unsynced_changes_.size() < change_count) {
    apply_to_content(unsynced_changes_.front(), durable_);
    unsynced_changes_.pop_front();
  }
}

void SimulatedInode::lose_unsynced_changes(RandomSource* random) {
  for (const Change& change : unsynced_changes_) {
    if (change.is_durable || (random != nullptr && random->draw_boolean(0.3))) {
      apply_to_content(change, durable_);
    } else if (change.bytes && random != nullptr && random->draw_boolean(0.5)) {
      apply_torn_write(change.offset, *change.bytes, *random, durable_);
    }
  }
  unsynced_changes_.clear();
  visible_ = durable_;
}

void SimulatedInode::flip_bit(uint64_t offset, int bit_index) {
  Bytes byte(visible_.read(offset, 1));
  byte[0] ^= 1 << bit_index;
  apply_change({.offset = offset, .bytes = Buffer(std::move(byte)), .is_durable = true});
}

}  // namespace pagestore
