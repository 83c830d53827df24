// The state of a relation page that a read must not simply fetch.
#pragma once

#include <boost/intrusive/list.hpp>
#include <variant>

#include "compute/cache/residual.h"

namespace pagestore::compute {

class RelationFile;

// A read of consecutive pages from the store, until they enter the cache file.
struct Fetch {
  BlockNumber first_block = 0;  // In the fork.
  Signal state_changed;         // At its end, and when unread_count reaches 0.
  std::optional<Result<std::vector<Buffer>>> pages;
  // The first read of a page continues the read-ahead that has started the fetch, and clears this.
  BlockNumber window_size = 0;
  BlockNumber unread_count = 0;
};

struct ZeroPage {
  bool operator==(const ZeroPage&) const = default;

  uint64_t write_number = 0;  // Unique in its file.
};

using FetchPtr = std::shared_ptr<Fetch>;
// Immutable, so a copy stays readable, and an equal one shows that the page has not been written.
using PageSource = std::variant<ZeroPage, BlockPtr, ResidualPtr, FetchPtr>;

// Is in at most one queue, which it leaves on destruction.
struct CacheEntry
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  CacheEntry(RelationFile& owner, BlockNumber block_in_file) : file(owner), block(block_in_file) {}

  RelationFile& file;
  const BlockNumber block;
  bool is_written = false;  // Only a comparison with the store may drop it.
  bool was_read = false;
  // That read does not set was_read, or a scan would evict the pages ahead of it first.
  bool awaits_first_read = false;
  // The last write had both halves. Otherwise one can be from a later version in the store.
  bool is_whole = false;
  bool awaits_verification = false;
  uint8_t comparison_count = 0;  // Since the last write; saturates.
  TimePoint queue_time;
  PageSource source;  // Set by RelationFile::set_source.
};

class EntryQueue {
 public:
  void push_entry(CacheEntry& entry, TimePoint now) {
    entry.unlink();
    entry.queue_time = now;
    entries_.push_back(entry);
  }
  // Returns kNoDeadline if the queue is empty.
  [[nodiscard]] TimePoint get_oldest_time() const {
    return entries_.empty() ? kNoDeadline : entries_.front().queue_time;
  }
  // Removes and returns the oldest entry if it was pushed before end_time.
  [[nodiscard]] CacheEntry* pop_entry(TimePoint end_time = kNoDeadline) {
    if (get_oldest_time() >= end_time) return nullptr;
    CacheEntry& entry = entries_.front();
    entry.unlink();
    return &entry;
  }

 private:
  boost::intrusive::list<CacheEntry, boost::intrusive::constant_time_size<false>> entries_;
};

}  // namespace pagestore::compute
