// Test programs link tests/hooks, to plant a defect that a checker must find ("defect.*",
// "fault.*") or to hold a protocol at a step ("hold.*"). No hook is active in any other program.
//
// The pagestore program has no code of a defect: cmake/components.cmake compiles the files that
// name one a second time, with PAGESTORE_WITHOUT_DEFECTS. So call these functions only in .cc
// files.
#pragma once

#include <string_view>

namespace pagestore {

#ifdef PAGESTORE_WITHOUT_DEFECTS

static constexpr bool is_test_hook_active(std::string_view /*name*/) { return false; }
static constexpr bool is_defect_enabled(bool /*flag*/) { return false; }

#else

// Code on the data path evaluates it once, at construction, and stores the result in a flag.
[[nodiscard]] bool is_test_hook_active(std::string_view name);
// Wraps each read of such a flag.
[[nodiscard]] constexpr bool is_defect_enabled(bool flag) { return flag; }

#endif

}  // namespace pagestore
