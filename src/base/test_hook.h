#pragma once

#include <string_view>

namespace pagestore {

// Always false in the pagestore program. Test programs link another definition (tests/hooks), to
// plant a defect that a checker must find ("defect.*") or to hold a protocol at a step ("hold.*").
// Code on the data path evaluates it once, at construction.
[[nodiscard]] bool is_test_hook_active(std::string_view name);

}  // namespace pagestore
