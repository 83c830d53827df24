#include "base/test_hook.h"

namespace pagestore {

[[gnu::weak]] bool is_test_hook_active(std::string_view /*name*/) { return false; }

}  // namespace pagestore
