// What a WAL record changes, in terms that do not depend on the PostgreSQL version.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/page_key.h"
#include "postgres/state/state_effects.h"

namespace pagestore::postgres {

// The change of one referenced block. References that change nothing have no BlockEffect.
struct BlockEffect {
  uint8_t block_index = 0;  // Index into WalRecord::blocks.
  // The resulting page does not depend on the previous one.
  bool is_base = false;
  // Redo creates the fork and extends it to include the block.
  bool extends_fork = false;
};

// Clears bits of one heap block in the visibility map, and extends that fork to the map page.
struct VmClear {
  RelationId relation;
  BlockNumber heap_block = 0;
  uint8_t bits = 0;
};

// Creates the main fork if it is missing, and shortens the selected forks.
struct Truncation {
  RelationId relation;
  BlockNumber heap_block_count = 0;
  bool truncates_main = false;
  bool truncates_vm = false;
  bool truncates_fsm = false;
};

// Replaces the files of destination with those of source.
struct DirectoryCopy {
  DirectoryId source;
  DirectoryId destination;
};

struct RecordEffects {
  absl::InlinedVector<BlockEffect, 4> blocks;
  absl::InlinedVector<VmClear, 2> vm_clears;
  // The heap page whose redo may report RedoResult::fsm_value.
  std::optional<PageKey> fsm_candidate;
  std::optional<ForkId> created_fork;  // An existing fork is kept.
  std::optional<Truncation> truncation;
  std::optional<DirectoryCopy> directory_copy;
  std::vector<RelationId> dropped_relations;
  std::vector<DirectoryId> dropped_directories;
  StateEffects state;
};

}  // namespace pagestore::postgres
