#include "compute/startup/slot_files.h"

#include <map>

#include "base/log.h"
#include "compute/files/path_rules.h"
#include "compute/startup/slot_state.h"

namespace pagestore::compute {
namespace {

using File = ComputeFiles::File;

// Where the decoder of a successor starts.
struct RestartPoint {
  Lsn lsn;                    // 0 invalidates the slot.
  size_t snapshot_bytes = 0;  // 0 if it needs no snapshot.
};

struct SavedSlot {
  std::string_view path;
  SlotState state;
  RestartPoint point;
};

std::optional<SlotState> parse_slot(const File& file) {
  if (!file.path.starts_with(kSlotDirectory)) return std::nullopt;
  return SlotState::parse_file(to_bytes(file.content));
}

std::vector<SavedSlot> list_saved_slots(const FileList& files) {
  std::map<std::string_view, size_t> sizes;
  for (const auto& [path, content] : files) sizes[path] = get_saved_size(path, content.size());
  std::vector<SavedSlot> slots;
  for (const File& file : files) {
    const std::optional<SlotState> state = parse_slot(file);
    if (!state) continue;
    RestartPoint point{state->needs_wal() ? state->restart_lsn : Lsn{}};
    if (const auto entry = sizes.find(get_snapshot_path(point.lsn)); entry != sizes.end())
      point.snapshot_bytes = entry->second;
    slots.push_back({file.path, *state, point});
  }
  return slots;
}

// A decoder that starts at the restart point of any slot sees all transactions that commit after
// that slot's confirmed_lsn. It reads no catalog for those that it skips.
RestartPoint find_earlier_point(const std::vector<SavedSlot>& saved_slots, std::string_view path,
                                const SlotState& state) {
  RestartPoint point;
  for (const SavedSlot& saved : saved_slots) {
    if ((saved.path == path || saved.state.confirmed_lsn <= state.confirmed_lsn) &&
        saved.point.lsn <= state.restart_lsn && saved.point.lsn > point.lsn) {
      point = saved.point;
    }
  }
  return point;
}

std::map<Lsn, size_t> list_snapshot_sizes(const std::vector<RestartPoint>& points) {
  std::map<Lsn, size_t> sizes;
  for (const RestartPoint& point : points) {
    if (point.snapshot_bytes != 0) sizes[point.lsn] = point.snapshot_bytes;
  }
  return sizes;
}

size_t count_snapshot_bytes(const std::vector<RestartPoint>& points) {
  size_t byte_count = 0;
  for (const auto& [lsn, size] : list_snapshot_sizes(points)) byte_count += size;
  return byte_count;
}

// Starts from earlier_points, and takes as many of current_points as fit.
std::vector<RestartPoint> select_points(const std::vector<RestartPoint>& current_points,
                                        std::vector<RestartPoint> earlier_points,
                                        SlotSizeLimits limits) {
  if (count_snapshot_bytes(current_points) <= limits.target_bytes) return current_points;
  std::vector<RestartPoint> points = std::move(earlier_points);
  for (size_t index = 0; index < points.size(); ++index) {
    const size_t max_bytes = points[index].lsn == Lsn{}
                                 ? limits.max_bytes
                                 : std::max(limits.target_bytes, count_snapshot_bytes(points));
    const RestartPoint earlier_point = std::exchange(points[index], current_points[index]);
    if (count_snapshot_bytes(points) > max_bytes) points[index] = earlier_point;
  }
  while (count_snapshot_bytes(points) > limits.max_bytes)
    *std::ranges::max_element(points, {}, &RestartPoint::snapshot_bytes) = {};
  return points;
}

void set_restart_lsn(File& file, SlotState state, Lsn restart_lsn) {
  state.restart_lsn = restart_lsn;
  if (restart_lsn == Lsn{}) state.invalidation_cause = SlotState::kWalRemoved;
  Bytes content(to_bytes(file.content));
  store(content.data(), state);
  state.checksum = compute_crc32c(ByteSpan(content).subspan(offsetof(SlotState, version)));
  store(content.data(), state);
  file.content = to_text(content);
}

}  // namespace

std::string get_snapshot_path(Lsn lsn) {
  return fmt::format("pg_logical/snapshots/{:X}-{:X}.snap", lsn.value >> 32,
                     lsn.value & UINT32_MAX);
}

Lsn find_restart_lsn(const FileList& files) {
  Lsn lsn = kMaxLsn;
  for (const File& file : files) {
    if (const auto slot = parse_slot(file); slot && slot->needs_wal())
      lsn = std::min(lsn, slot->restart_lsn);
  }
  return lsn;
}

bool has_invalidated_slot(const FileList& files) {
  return std::ranges::any_of(files, [](const File& file) {
    const auto slot = parse_slot(file);
    return slot && !slot->needs_wal();
  });
}

void invalidate_slots(FileList& files, std::string_view cause) {
  for (File& file : files) {
    const std::optional<SlotState> slot = parse_slot(file);
    if (!slot || !slot->needs_wal()) continue;
    set_restart_lsn(file, *slot, Lsn{});
    log_warning("slot_invalidated", {{"path", file.path}, {"cause", cause}});
  }
}

size_t get_saved_size(std::string_view path, size_t content_size) {
  constexpr size_t kMaxPrefixBytes = 8;
  return path.size() + content_size + kMaxPrefixBytes;
}

FileList select_slot_files(FileList states, const FileList& saved_files,
                           const SnapshotSizeFinder& find_snapshot_size, SlotSizeLimits limits) {
  const std::vector<SavedSlot> saved_slots = list_saved_slots(saved_files);
  std::vector<RestartPoint> current_points;
  std::vector<RestartPoint> earlier_points;
  for (const File& file : states) {
    const size_t size = get_saved_size(file.path, file.content.size());
    limits.target_bytes -= std::min(limits.target_bytes, size);
    limits.max_bytes -= std::min(limits.max_bytes, size);
    RestartPoint& current = current_points.emplace_back();
    RestartPoint& earlier = earlier_points.emplace_back();
    const SlotState state = *parse_slot(file);
    if (!state.needs_wal()) continue;
    earlier = find_earlier_point(saved_slots, file.path, state);
    const std::string path = get_snapshot_path(state.restart_lsn);
    if (const std::optional<size_t> snapshot_size = find_snapshot_size(path)) {
      current = {state.restart_lsn, get_saved_size(path, *snapshot_size)};
    } else if (std::ranges::count(saved_slots, file.path, &SavedSlot::path) == 0) {
      current = {state.restart_lsn};
    } else {
      current = earlier;  // The slot has not advanced, or a checkpoint has removed its snapshot.
    }
  }
  const auto points = select_points(current_points, std::move(earlier_points), limits);
  for (size_t index = 0; index < points.size(); ++index) {
    const SlotState state = *parse_slot(states[index]);
    if (!state.needs_wal() || points[index].lsn == state.restart_lsn) continue;
    set_restart_lsn(states[index], state, points[index].lsn);
    if (points[index].lsn != Lsn{}) continue;
    log_warning("slot_saved_as_invalid",
                {{"path", states[index].path},
                 {"cause", "its snapshot exceeds the limit of the saved files"},
                 {"effect", "a replacement invalidates the slot, until it has advanced"}});
  }
  for (const auto& [lsn, size] : list_snapshot_sizes(points))
    states.push_back({get_snapshot_path(lsn)});
  return states;
}

}  // namespace pagestore::compute
