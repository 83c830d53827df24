#include "base/quote.h"

#include <nlohmann/json.hpp>

namespace pagestore {

std::string quote_text(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace pagestore
