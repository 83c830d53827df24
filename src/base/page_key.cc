#include "base/page_key.h"

#include <charconv>

namespace pagestore {

std::string to_string(Fork fork) {
  switch (fork) {
    case Fork::kMain:
      return "main";
    case Fork::kFsm:
      return "fsm";
    case Fork::kVm:
      return "vm";
    case Fork::kInit:
      return "init";
  }
  return fmt::format("fork{}", static_cast<int>(fork));
}

std::string to_string(const RelationId& relation) {
  return fmt::format("{}/{}/{}", relation.directory.tablespace_oid, relation.directory.database_oid,
                     relation.relation_number);
}

std::string to_string(const ForkId& fork_id) {
  return fmt::format("{}:{}", fork_id.relation, fork_id.fork);
}

std::string to_string(const PageKey& key) {
  return key.is_size_key() ? fmt::format("{}:size", key.get_fork_id())
                           : fmt::format("{}:{}", key.get_fork_id(), key.block);
}

Result<Fork> parse_fork(std::string_view text) {
  for (const Fork fork : kAllForks) {
    if (text == to_string(fork)) return fork;
  }
  return make_error(ErrorCode::kInvalidArgument, "fork '{}' is not main, fsm, vm or init", text);
}

Result<RelationId> parse_relation(std::string_view text) {
  std::array<uint32_t, 3> numbers{};
  const char* cursor = text.begin();
  for (size_t index = 0; index < numbers.size(); ++index) {
    const auto [end, error] = std::from_chars(cursor, text.end(), numbers[index]);
    const bool is_last = index + 1 == numbers.size();
    if (error != std::errc() || is_last != (end == text.end()) || (!is_last && *end != '/')) {
      return make_error(ErrorCode::kInvalidArgument,
                        "relation '{}' is not TABLESPACE/DATABASE/RELATION such as 1663/5/16384",
                        text);
    }
    cursor = is_last ? end : end + 1;
  }
  return RelationId{{numbers[0], numbers[1]}, numbers[2]};
}

}  // namespace pagestore
