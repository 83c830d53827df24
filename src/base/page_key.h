// The names of relations, forks and pages.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pagestore {

constexpr size_t kPageSize = 8192;
using Page = std::array<uint8_t, kPageSize>;
using BlockNumber = uint32_t;

// The numbers are PostgreSQL's.
enum class Fork : uint8_t { kMain = 0, kFsm = 1, kVm = 2, kInit = 3 };

[[nodiscard]] constexpr bool is_map_fork(Fork fork) {
  return fork == Fork::kFsm || fork == Fork::kVm;
}
constexpr std::array kAllForks{Fork::kMain, Fork::kFsm, Fork::kVm, Fork::kInit};

// The directory of one PostgreSQL database in one tablespace.
struct DirectoryId {
  uint32_t tablespace_oid = 0;
  uint32_t database_oid = 0;

  friend constexpr auto operator<=>(const DirectoryId&, const DirectoryId&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const DirectoryId& id) {
    return State::combine(std::move(state), uint64_t{id.tablespace_oid} << 32 | id.database_oid);
  }
};

// Has the layout of PostgreSQL's RelFileNode.
struct RelationId {
  DirectoryId directory;
  uint32_t relation_number = 0;

  friend constexpr auto operator<=>(const RelationId&, const RelationId&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const RelationId& id) {
    return State::combine(std::move(state), id.directory, id.relation_number);
  }
};

struct ForkId {
  RelationId relation;
  Fork fork = Fork::kMain;

  friend constexpr auto operator<=>(const ForkId&, const ForkId&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const ForkId& id) {
    return State::combine(std::move(state), id.relation, id.fork);
  }
};

// The block number of a fork's size key. PostgreSQL reserves it as InvalidBlockNumber.
constexpr BlockNumber kSizeBlock = 0xFFFFFFFF;

// Names one page, or the size of a fork if block is kSizeBlock.
struct PageKey {
  RelationId relation;
  Fork fork = Fork::kMain;
  BlockNumber block = 0;

  [[nodiscard]] constexpr bool is_size_key() const { return block == kSizeBlock; }
  [[nodiscard]] constexpr ForkId get_fork_id() const { return {relation, fork}; }

  friend constexpr auto operator<=>(const PageKey&, const PageKey&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const PageKey& key) {
    return State::combine(std::move(state), key.relation.directory,
                          uint64_t{key.relation.relation_number} << 32 | key.block, key.fork);
  }
};

[[nodiscard]] constexpr PageKey make_page_key(const ForkId& fork_id, BlockNumber block) {
  return {fork_id.relation, fork_id.fork, block};
}

[[nodiscard]] constexpr PageKey make_size_key(const ForkId& fork_id) {
  return make_page_key(fork_id, kSizeBlock);
}

[[nodiscard]] std::string to_string(Fork fork);                   // "vm"
[[nodiscard]] std::string to_string(const RelationId& relation);  // "1663/5/16384"
[[nodiscard]] std::string to_string(const ForkId& fork_id);       // "1663/5/16384:vm"
[[nodiscard]] std::string to_string(const PageKey& key);  // "1663/5/16384:vm:7" or "...:vm:size"

Result<Fork> parse_fork(std::string_view text);
Result<RelationId> parse_relation(std::string_view text);

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::Fork);
PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::RelationId);
PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::ForkId);
PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::PageKey);
