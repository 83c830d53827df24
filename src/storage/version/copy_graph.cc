#include "storage/version/copy_graph.h"

namespace pagestore::storage {
namespace {

struct CopyNode {
  CopyNode* parent = nullptr;  // The previous copy into its source.
  bool is_live = false;
  size_t live_count = 0;  // Of its subtree.
  size_t next_index = 0;  // The first unassigned one of its interval.
};

bool is_live(const LayerSet& layers, const Barrier& copy, Lsn lsn) {
  const auto barrier = layers.find_barrier(make_size_key(copy.key.get_fork_id()), copy.lsn, lsn);
  // A failed lookup only enlarges the superset that find_live_copies returns.
  return !barrier || !*barrier || (*barrier)->kind < PieceKind::kDropDirectory;
}

}  // namespace

CopyGraph::CopyGraph(const LayerSet& layers, std::span<const Barrier> copies, Lsn lsn) {
  CopyNode root;
  std::vector<CopyNode> nodes(copies.size());
  absl::flat_hash_map<DirectoryId, CopyNode*> nodes_by_destination;
  for (size_t index = 0; index < copies.size(); ++index) {
    const auto parent = nodes_by_destination.find(copies[index].source);
    nodes[index].parent = parent != nodes_by_destination.end() ? parent->second : &root;
    nodes[index].is_live = is_live(layers, copies[index], lsn);
    nodes_by_destination[copies[index].key.relation.directory] = &nodes[index];
  }
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
    node->live_count += node->is_live;
    node->parent->live_count += node->live_count;
  }
  live_copies_.resize(root.live_count);
  for (size_t index = 0; index < copies.size(); ++index) {
    CopyNode& node = nodes[index];
    if (node.live_count == 0) continue;
    const Barrier& copy = copies[index];
    node.next_index = node.parent->next_index;
    node.parent->next_index += node.live_count;
    intervals_.push_back({copy.source, node.next_index, node.parent->next_index});
    if (node.is_live) {
      live_copies_[node.next_index++] = {copy.source, copy.key.relation.directory, copy.lsn};
    }
  }
  std::ranges::sort(intervals_);
}

std::vector<std::span<const DirectoryCopy>> CopyGraph::find_live_copies(
    const DirectoryId& source) const {
  std::vector<std::span<const DirectoryCopy>> spans;
  size_t end_index = 0;
  // The intervals are nested if a directory has been copied back into its source.
  for (const Interval& interval :
       std::ranges::equal_range(intervals_, source, {}, &Interval::source)) {
    if (interval.end_index <= end_index) continue;
    const size_t begin_index = std::max(end_index, interval.begin_index);
    end_index = interval.end_index;
    spans.push_back(std::span(live_copies_).subspan(begin_index, end_index - begin_index));
  }
  return spans;
}

}  // namespace pagestore::storage
