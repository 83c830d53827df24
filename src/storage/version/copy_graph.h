// The directories that inherit the keys of another one through a series of copies.
#pragma once

#include "storage/version/layer_set.h"

namespace pagestore::storage {

// Takes memory in proportion to the number of copies, however they are chained.
class CopyGraph {
 public:
  // copies are barriers of `layers` up to lsn, in ascending order of LSN.
  CopyGraph(const LayerSet& layers, std::span<const Barrier> copies, Lsn lsn);

  // Returns a superset of the copies that derive from source, and that no drop or copy has replaced
  // by lsn.
  [[nodiscard]] std::vector<std::span<const DirectoryCopy>> find_live_copies(
      const DirectoryId& source) const;

 private:
  // In depth-first order, so that those which derive from one copy are adjacent.
  std::vector<DirectoryCopy> live_copies_;
  struct Interval {
    DirectoryId source;
    size_t begin_index = 0;
    size_t end_index = 0;

    friend auto operator<=>(const Interval&, const Interval&) = default;
  };
  std::vector<Interval> intervals_;  // Of live_copies_; sorted.
};

}  // namespace pagestore::storage
