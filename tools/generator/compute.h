// A model of a PostgreSQL compute that emits WAL and knows the pages that result from it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tools/generator/compute_options.h"
#include "tools/generator/model/partition.h"
#include "tools/generator/model/sequencer.h"

namespace pagestore::generator {

// Performs no I/O, and its output is a function of its options and calls. The log starts at
// postgres::make_initial_cursor(), which an unbound cursor accepts, with the preload.
class Compute {
 public:
  // options must pass validate_options.
  explicit Compute(const ComputeOptions& options);

  // Returns the next whole transactions, or the next pages of the preload. Their size averages
  // byte_count: a call that exceeds it shortens the following ones, whose chunks can be empty.
  // The probes hold at the end LSN. There are none until the preload is complete.
  [[nodiscard]] Append generate_append(size_t byte_count, const ProbeCounts& probe_counts = {});
  // As generate_append, but the chunk is never empty, and no excess is carried over.
  [[nodiscard]] Append generate_nonempty_append(size_t byte_count,
                                                const ProbeCounts& probe_counts = {});

  [[nodiscard]] bool is_preloaded() const;

  // These describe the state at the end of the last append.
  [[nodiscard]] const postgres::WalCursor& get_cursor() const { return sequencer_.get_cursor(); }
  // Returns the existing forks in ascending order.
  [[nodiscard]] std::vector<ForkId> list_forks() const;
  [[nodiscard]] std::optional<BlockNumber> get_fork_size(const ForkId& fork_id) const;
  // Returns zeros for an absent page. Compare pages after postgres::mask_page.
  [[nodiscard]] Page get_page(const PageKey& key) const;

 private:
  std::vector<std::unique_ptr<Partition>> partitions_;
  Sequencer sequencer_;
};

}  // namespace pagestore::generator
