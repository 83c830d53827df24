#pragma once

#include <map>

#include "tests/simulation/simulated_server.h"

namespace pagestore::simulation {

// By target and kind.
using FaultCounts = std::map<std::pair<std::string, std::string>, uint64_t>;

// Changes stored bytes and frames in place. Counts only faults that change at least one byte.
class CorruptionInjector {
 public:
  // Only journal_server's journal is damaged, so that each log entry keeps an intact copy.
  CorruptionInjector(Simulator& simulator, std::vector<SimulatedServer*> shard_servers,
                     SimulatedServer& journal_server, FaultCounts& counts);

  void start_wire_faults(double probability);
  void stop_wire_faults() { simulator_.get_network().get_faults().corruption_probability = 0; }
  // Damages one cached layer, stored layer, manifest, journal segment or archive object.
  void damage_random_file();

  // The content that each damaged object had before its first fault.
  [[nodiscard]] const std::map<std::string, Buffer>& get_original_objects() const {
    return original_objects_;
  }

 private:
  enum class Kind : uint8_t {
    kBitFlip,
    kZeroedSector,
    kSwappedBlocks,
    kLostWrite,
    kTruncation,
    kMissingFile,
  };

  // Returns false if that has changed nothing.
  bool corrupt_bytes(Kind kind, Bytes& bytes);
  void count_fault(const std::string& target, Kind kind);
  void damage_object(const std::string& target, const std::vector<std::string>& names, Kind kind);
  void damage_file(const std::string& target, SimulatedDisk& disk, std::string_view directory,
                   Kind kind);

  Simulator& simulator_;
  RandomSource& random_;
  std::vector<SimulatedServer*> shard_servers_;
  SimulatedServer& journal_server_;
  FaultCounts& counts_;
  std::map<std::string, Buffer> original_objects_;
  Bytes stale_bytes_;  // What a lost write exposes: the content of an earlier victim.
};

struct ReferencedObjects {
  std::vector<std::string> manifests;
  std::vector<std::string> layer_files;  // Of the manifests that can be decoded.
};

// Returns what the pointers in etcd refer to, directly or not.
[[nodiscard]] ReferencedObjects find_referenced_objects(Simulator& simulator);

}  // namespace pagestore::simulation
