// Damages the published objects of a TestCluster, whose whole log it makes available to repairs.
#pragma once

#include <set>

#include "storage/format/manifest.h"
#include "storage/testing/test_cluster.h"

namespace pagestore::storage::testing {

class ObjectDamage {
 public:
  // Without allows_loss, causes only damage whose repair src/integrity/behavior.md promises.
  ObjectDamage(TestCluster& cluster, bool allows_loss)
      : cluster_(cluster), allows_loss_(allows_loss) {
    cluster.first_log_index = 1;
    cluster.collects_after_backup = true;
  }

  void damage_random_object() {
    const TestCluster::ShardRecord& shard =
        std::next(cluster_.shards.begin(), random_.draw_below(cluster_.shards.size()))->second;
    const std::vector<LayerInfo> layers = read_manifest(shard.pointer).layers;
    if (layers.empty()) return;
    if (random_.draw_boolean(0.2)) {
      if (allows_loss_ || shard.saved_manifest) damage_object(shard.pointer.object_name);
      return;
    }
    // A summary can be lost at any time.
    if (const std::vector<SummaryInfo> summaries = *read_manifest(shard.pointer).summaries;
        !summaries.empty() && random_.draw_boolean(0.3)) {
      std::vector<std::string> names;
      random_.draw_element(summaries).layer.visit_files(
          [&](const FileInfo& file) { names.push_back(file.name); });
      return damage_object(random_.draw_element(names));
    }
    const LayerInfo& layer = layers[random_.draw_below(layers.size())];
    std::vector<std::string> names;
    layer.visit_files([&](const FileInfo& file) { names.push_back(file.name); });
    if (allows_loss_) {
      for (const std::string& name : names) {
        if (random_.draw_boolean(0.6)) damage_object(name);
      }
      return;
    }
    // Only the oldest layer can have been merged with an expired copy barrier.
    const bool has_expired_history = &layer == layers.data() && cluster_.retention_lsn != Lsn{};
    const auto is_damaged = [&](const std::string& name) { return damaged_names_.contains(name); };
    if (!has_expired_history && std::ranges::none_of(names, is_damaged)) {
      damage_object(names[random_.draw_below(names.size())]);
    }
  }

  // Returns the name of a damaged object that a pointer refers to, or an empty string.
  [[nodiscard]] std::string find_referenced_damage() const {
    std::string name;
    for (const auto& [shard_id, shard] : cluster_.shards) {
      if (damaged_names_.contains(shard.pointer.object_name)) name = shard.pointer.object_name;
      read_manifest(shard.pointer).visit_files([&](const FileInfo& file) {
        // A repair from a copy also restores the object, and its own manifest can be lost.
        const auto object = objects_.find(file.name);
        if (object == objects_.end() || compute_crc32c(object->second) != file.crc) {
          name = file.name;
        }
      });
    }
    return name;
  }

 private:
  // Returns nothing if the manifest is damaged.
  [[nodiscard]] Manifest read_manifest(const ManifestPointer& pointer) const {
    if (pointer.object_name.empty() || damaged_names_.contains(pointer.object_name)) return {};
    return decode_manifest(objects_.at(pointer.object_name)).value();
  }

  void damage_object(const std::string& name) {
    if (!damaged_names_.insert(name).second) return;
    spdlog::info("fault: damage to object={}", name);
    Bytes bytes(objects_.at(name));
    size_t data_bytes = bytes.size();
    while (bytes[data_bytes - 1] == 0) --data_bytes;
    bytes[random_.draw_below(data_bytes)] ^= 1;
    objects_[name] = std::move(bytes);
    if (random_.draw_boolean(0.5)) objects_.erase(name);
  }

  TestCluster& cluster_;
  bool allows_loss_;
  RandomSource& random_ = cluster_.simulator.get_random_source();
  std::map<std::string, Buffer>& objects_ = cluster_.simulator.get_object_store_state().objects;
  std::set<std::string> damaged_names_;
};

}  // namespace pagestore::storage::testing
