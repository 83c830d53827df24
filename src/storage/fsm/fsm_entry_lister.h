// Derives the FSM entries of a layer that was written without them. Performs no I/O.
#pragma once

#include <vector>

#include "storage/format/fsm_entry.h"

namespace pagestore::storage {

// Holds the entries of one slot group at a time.
class FsmEntryLister {
 public:
  explicit FsmEntryLister(uint32_t stripe_size_pages) : stripe_size_pages_(stripe_size_pages) {}

  // Call with the layer's pieces of KeyClass::kPage in their stored order, and only after read has
  // returned false. Returns kCorruption for a malformed image.
  Status add_piece(const Piece& piece);
  // Call after the last piece.
  void finish_group();
  // Returns the next entry of a finished group, in the stored order. Its payload stays valid until
  // a later call has moved it to consumed_buffers.
  bool read(KeyedPiece& item, std::vector<Buffer>& consumed_buffers);

 private:
  uint32_t stripe_size_pages_;
  PageKey open_group_;
  std::vector<FsmEntry> open_entries_;
  PageKey finished_group_;
  std::vector<FsmEntry> finished_entries_;  // Newest first.
  Buffer payload_;
};

}  // namespace pagestore::storage
