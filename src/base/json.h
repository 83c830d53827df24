// Declares Json. A source file that uses its members includes <nlohmann/json.hpp>.
#pragma once

#include <nlohmann/json_fwd.hpp>

namespace pagestore {

using Json = nlohmann::ordered_json;

}  // namespace pagestore
