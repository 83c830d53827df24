#pragma once

#include <optional>

#include "base/lsn.h"
#include "base/result.h"
#include "pagestore/pagestore.h"

namespace pagestore {

static_assert(PAGESTORE_UNSUPPORTED_FORMAT == static_cast<int>(ErrorCode::kUnsupportedFormat));

// Runs the body of a C function, which returns a Status, and reports its error or exception.
template <typename Body>
PagestoreStatus run_c_function(PagestoreContext* context, const Body& body) noexcept {
  const auto report_error = [&](ErrorCode code, ErrorReason reason, std::string_view message) {
    if (context != nullptr) {
      auto& text = context->error_message;
      text[message.copy(text, sizeof(text) - 1)] = '\0';
      context->error_reason = static_cast<uint32_t>(reason);
    }
    return static_cast<PagestoreStatus>(code);
  };
  try {
    const Status status = body();
    if (status) return PAGESTORE_OK;
    return report_error(status.error().code, status.error().reason, status.error().message);
  } catch (const std::exception& exception) {
    return report_error(ErrorCode::kIoError, {}, exception.what());
  }
}

[[nodiscard]] inline std::optional<Lsn> convert_optional_lsn(const uint64_t* lsn) {
  return lsn != nullptr ? std::optional(Lsn{*lsn}) : std::nullopt;
}

}  // namespace pagestore
