#include "tests/simulation/corruption_injector.h"

#include <spdlog/spdlog.h>

#include "metadata/records.h"
#include "storage/format/manifest.h"

namespace pagestore::simulation {
namespace {

constexpr size_t kSectorBytes = 512;
constexpr std::array kKindNames{"bit_flip",   "zeroed_sector", "swapped_blocks",
                                "lost_write", "truncation",    "missing_file"};

// Padding and preallocated space are not data.
size_t count_data_bytes(ByteSpan bytes) {
  while (!bytes.empty() && bytes.back() == 0) bytes = bytes.first(bytes.size() - 1);
  return bytes.size();
}

}  // namespace

ReferencedObjects find_referenced_objects(Simulator& simulator) {
  ReferencedObjects referenced;
  const auto& objects = simulator.get_object_store_state().objects;
  for (const auto& [key, entry] : simulator.get_metadata_store_state().entries) {
    const auto pointer = decode_record<PointerRecord>(entry);
    if (!pointer || pointer->record.pointer.object_name.empty()) continue;
    const auto object =
        objects.find(referenced.manifests.emplace_back(pointer->record.pointer.object_name));
    if (object == objects.end()) continue;
    const auto manifest =
        decode_versioned<storage::Manifest>(storage::kManifestFormat, object->second);
    if (!manifest) continue;
    for (const storage::LayerInfo& layer : manifest->layers) {
      layer.visit_files([&](const auto& file) { referenced.layer_files.push_back(file.name); });
    }
  }
  return referenced;
}

CorruptionInjector::CorruptionInjector(Simulator& simulator,
                                       std::vector<SimulatedServer*> shard_servers,
                                       SimulatedServer& journal_server, FaultCounts& counts)
    : simulator_(simulator),
      random_(simulator.get_random_source()),
      shard_servers_(std::move(shard_servers)),
      journal_server_(journal_server),
      counts_(counts) {}

void CorruptionInjector::count_fault(const std::string& target, Kind kind) {
  ++counts_[{target, kKindNames[static_cast<size_t>(kind)]}];
}

bool CorruptionInjector::corrupt_bytes(Kind kind, Bytes& bytes) {
  const Bytes original = bytes;
  const size_t data_bytes = count_data_bytes(bytes);
  if (data_bytes < 2) return false;
  const size_t block_bytes = std::min(kSectorBytes, data_bytes / 2);
  const auto draw_block = [&] {
    return random_.draw_below(data_bytes / block_bytes) * block_bytes;
  };
  uint8_t* const block = bytes.data() + draw_block();
  if (kind == Kind::kBitFlip) bytes[random_.draw_below(data_bytes)] ^= 1 << random_.draw_below(8);
  if (kind == Kind::kZeroedSector) std::fill_n(block, block_bytes, 0);
  if (kind == Kind::kSwappedBlocks) {
    std::swap_ranges(block, block + block_bytes, bytes.data() + draw_block());
  }
  if (kind == Kind::kLostWrite) {
    const size_t offset = block - bytes.data();
    for (size_t index = offset; index < std::min(offset + 8 * block_bytes, bytes.size()); ++index) {
      bytes[index] = index < stale_bytes_.size() ? stale_bytes_[index] : 0;
    }
  }
  if (kind == Kind::kTruncation || kind == Kind::kMissingFile) {
    bytes.resize(random_.draw_below(data_bytes));
  }
  stale_bytes_ = original;
  return !std::ranges::equal(bytes, original);
}

void CorruptionInjector::start_wire_faults(double probability) {
  NetworkFaults& faults = simulator_.get_network().get_faults();
  faults.corruption_probability = probability;
  faults.corrupt_bytes = [this](Bytes& bytes) {
    const auto kind = static_cast<Kind>(random_.draw_below(kKindNames.size() - 1));
    if (corrupt_bytes(kind, bytes)) count_fault("wire", kind);
  };
}

void CorruptionInjector::damage_object(const std::string& target,
                                       const std::vector<std::string>& names, Kind kind) {
  auto& objects = simulator_.get_object_store_state().objects;
  if (names.empty()) return;
  const auto object = objects.find(names[random_.draw_below(names.size())]);
  if (object == objects.end()) return;
  Bytes bytes(object->second);
  if (!corrupt_bytes(kind, bytes)) return;
  spdlog::info("fault: {} of object={}", kKindNames[static_cast<size_t>(kind)], object->first);
  count_fault(target, kind);
  original_objects_.insert(*object);
  object->second = std::move(bytes);
  if (kind == Kind::kMissingFile) objects.erase(object);
}

void CorruptionInjector::damage_file(const std::string& target, SimulatedDisk& disk,
                                     std::string_view directory, Kind kind) {
  std::vector<std::string> paths = disk.get_file_paths();
  std::erase_if(paths, [&](const std::string& path) { return path.find(directory) == path.npos; });
  if (paths.empty()) return;
  const std::string& path = paths[random_.draw_below(paths.size())];
  Bytes bytes(disk.read_file(path).value());
  if (!corrupt_bytes(kind, bytes)) return;
  spdlog::info("fault: {} of path={}", kKindNames[static_cast<size_t>(kind)], path);
  count_fault(target, kind);
  if (kind == Kind::kMissingFile) return disk.unlink_file(path);
  disk.replace_content(path, std::move(bytes));
}

void CorruptionInjector::damage_random_file() {
  const auto kind = static_cast<Kind>(random_.draw_below(kKindNames.size()));
  const uint64_t choice = random_.draw_below(10);
  if (choice < 3) {
    SimulatedServer& server = *shard_servers_[random_.draw_below(shard_servers_.size())];
    damage_file("cached_layer", server.get_node().get_disk(), "/cache/", kind);
  } else if (choice < 5) {
    damage_object("stored_layer", find_referenced_objects(simulator_).layer_files, kind);
  } else if (choice < 6) {
    damage_object("manifest", find_referenced_objects(simulator_).manifests, kind);
  } else if (choice < 8) {
    damage_file("journal", journal_server_.get_node().get_disk(), "/journal/", kind);
  } else {
    std::vector<std::string> names;
    for (const auto& [name, content] : simulator_.get_object_store_state().objects) {
      if (name.find("/log/") != name.npos) names.push_back(name);
    }
    damage_object("archive", names, kind);
  }
}

}  // namespace pagestore::simulation
