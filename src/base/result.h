// Errors as values, and assertions for internal invariants.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace pagestore {

// Determines the caller's action. The numbers are part of the wire format.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,  // Bad input; a retry cannot succeed.
  kNotFound = 2,
  kAlreadyExists = 3,
  kUnavailable = 4,  // A peer is unreachable or not ready. The request may have taken effect.
  kTimeout = 5,      // No answer before the deadline. The request may have taken effect.
  kWrongShard = 6,   // The shard does not own the key at the LSN; refresh the map and retry.
  kNotLeader = 7,    // The node does not hold the role; refresh the route and retry.
  kFenced = 8,       // A newer writer, epoch or incarnation exists; stop.
  kLsnTooOld = 9,    // The LSN is below the retention LSN.
  kInvalidWal = 10,  // The WAL is torn, foreign, not contiguous or of an unsupported type.
  kCorruption = 11,  // A checksum, a digest or a format check failed.
  kIoError = 12,
  kConflict = 13,          // A precondition on shared state does not hold.
  kOverloaded = 14,        // A bounded queue is full; retry later.
  kUnauthenticated = 15,   // A token or a certificate is missing, invalid or expired.
  kPermissionDenied = 16,  // The token lacks the scope that the request needs.
  // Stored data has a format version of a later release. It must not be repaired or removed.
  kUnsupportedFormat = 17,
};

// Returns the lower-case name of code, for example "wrong shard".
[[nodiscard]] std::string_view get_error_name(ErrorCode code);

// Returns true if the same request can succeed later or at another node.
[[nodiscard]] bool is_transient(ErrorCode code);

enum class ErrorReason : uint8_t;  // See base/error_reason.h.

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;  // For people. Programs branch on code and reason.
  ErrorReason reason{};
};

// Returns "<code name>: <message>".
[[nodiscard]] std::string to_string(const Error& error);

template <typename T>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;
  Result(tl::expected<T, Error> other) : tl::expected<T, Error>(std::move(other)) {}
};

// `return {};` is success.
using Status = Result<void>;
// Converts to a failed Result of any type.
using Failure = tl::unexpected<Error>;

template <typename... Arguments>
[[nodiscard, gnu::cold]] Failure make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                            Arguments&&... arguments) {
  return Failure(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

template <typename... Arguments>
[[nodiscard, gnu::cold]] Failure make_error(ErrorCode code, ErrorReason reason,
                                            fmt::format_string<Arguments...> format,
                                            Arguments&&... arguments) {
  return Failure(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...), reason});
}

// Returns an error with the code and reason of cause, and a new message.
template <typename... Arguments>
[[nodiscard, gnu::cold]] Failure wrap_error(const Error& cause,
                                            fmt::format_string<Arguments...> format,
                                            Arguments&&... arguments) {
  return make_error(cause.code, cause.reason, format, std::forward<Arguments>(arguments)...);
}

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        const std::string& message = {});

}  // namespace pagestore

// Aborts, in every build, if an internal invariant is violated. Never use it on external input.
// Optional arguments are a format string and its values.
#define CHECK(condition, ...)                                                                \
  do {                                                                                       \
    if (!(condition)) [[unlikely]] {                                                         \
      ::pagestore::abort_on_failed_check(__FILE__, __LINE__,                                 \
                                         #condition __VA_OPT__(, fmt::format(__VA_ARGS__))); \
    }                                                                                        \
  } while (false)

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define PAGESTORE_CONCATENATE_TOKENS(left, right) left##right
#define PAGESTORE_CONCATENATE(left, right) PAGESTORE_CONCATENATE_TOKENS(left, right)
#define PAGESTORE_PROPAGATE(keyword, name, ...) \
  auto name = (__VA_ARGS__);                    \
  if (!name) [[unlikely]]                       \
  keyword ::pagestore::Failure(std::move(name.error()))
#define PAGESTORE_ASSIGN(keyword, name, target, ...) \
  PAGESTORE_PROPAGATE(keyword, name, __VA_ARGS__);   \
  target = std::move(*name)

#define RETURN_IF_ERROR(...)                                     \
  do {                                                           \
    PAGESTORE_PROPAGATE(return, propagated_status, __VA_ARGS__); \
  } while (false)
#define CO_RETURN_IF_ERROR(...)                                     \
  do {                                                              \
    PAGESTORE_PROPAGATE(co_return, propagated_status, __VA_ARGS__); \
  } while (false)
#define ASSIGN_OR_RETURN(target, ...) \
  PAGESTORE_ASSIGN(return, PAGESTORE_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  PAGESTORE_ASSIGN(co_return, PAGESTORE_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)

// Makes a type formattable by fmt through its to_string overload. Use at global scope.
#define PAGESTORE_FORMAT_WITH_TO_STRING(Type)                                     \
  template <>                                                                     \
  struct fmt::formatter<Type> : fmt::formatter<fmt::string_view> {                \
    auto format(const Type& value, fmt::format_context& context) const {          \
      return fmt::formatter<fmt::string_view>::format(to_string(value), context); \
    }                                                                             \
  }

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::Error);
