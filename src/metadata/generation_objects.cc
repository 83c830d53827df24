#include "metadata/generation_objects.h"

#include "base/parse_number.h"
#include "metadata/history.h"

namespace pagestore {
namespace {

constexpr std::string_view kGenerationPrefix = "metadata/generations/";

}  // namespace

Task<Status> store_generation(ObjectStore& object_store, uint64_t term) {
  if (term < kGenerationSpan) co_return {};
  co_return co_await object_store.put(
      fmt::format("{}{}", kGenerationPrefix, term / kGenerationSpan), Buffer());
}

Task<Result<uint64_t>> load_last_generation(ObjectStore& object_store) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await object_store.list(std::string(kGenerationPrefix)));
  uint64_t generation = 0;
  for (const ObjectInfo& object : objects) {
    const auto number = parse_number<uint64_t>(object.name.substr(kGenerationPrefix.size()));
    generation = std::max(generation, number.value_or(0));
  }
  co_return generation;
}

}  // namespace pagestore
