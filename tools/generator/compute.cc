#include "tools/generator/compute.h"

#include <algorithm>

namespace pagestore::generator {

Compute::Compute(const ComputeOptions& options) : sequencer_(options) {
  const Status status = validate_options(options);
  CHECK(status, "{}", status.error());
  for (uint32_t index = 0; index < options.partition_count; ++index) {
    partitions_.push_back(std::make_unique<Partition>(options, index));
  }
}

Append Compute::generate_append(size_t byte_count, const ProbeCounts& probe_counts) {
  const bool was_preloaded = is_preloaded();
  std::vector<Slice> slices(partitions_.size());
  for (size_t index = 0; index < partitions_.size(); ++index) {
    Partition& partition = *partitions_[index];
    if (was_preloaded) {
      slices[index] = partition.generate_slice(byte_count, probe_counts);
    } else {
      slices[index] = partition.generate_preload_slice(byte_count);
    }
  }
  return sequencer_.assemble_append(slices);
}

Append Compute::generate_nonempty_append(size_t byte_count, const ProbeCounts& probe_counts) {
  while (true) {
    for (const auto& partition : partitions_) partition->reset_byte_budget();
    Append append = generate_append(std::max(byte_count, partitions_.size()), probe_counts);
    if (!append.chunk.bytes.empty()) return append;
  }
}

bool Compute::is_preloaded() const {
  return std::ranges::all_of(partitions_,
                             [](const auto& partition) { return partition->is_preloaded(); });
}

std::vector<ForkId> Compute::list_forks() const {
  std::vector<ForkId> fork_ids;
  for (const auto& partition : partitions_) partition->get_catalog().list_forks(fork_ids);
  std::ranges::sort(fork_ids);
  return fork_ids;
}

std::optional<BlockNumber> Compute::get_fork_size(const ForkId& fork_id) const {
  for (const auto& partition : partitions_) {
    if (const auto size = partition->get_catalog().get_fork_size(fork_id)) return size;
  }
  return std::nullopt;
}

Page Compute::get_page(const PageKey& key) const {
  for (size_t index = 0; index < partitions_.size(); ++index) {
    if (const std::optional<ModelPage> page = partitions_[index]->find_page(key)) {
      Page bytes = page->bytes;
      if (page->is_logged) store_page_lsn(bytes.data(), sequencer_.get_page_lsn(index, page->slot));
      return bytes;
    }
  }
  return {};
}

}  // namespace pagestore::generator
