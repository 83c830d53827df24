#include "base/result.h"

#include <cstdio>
#include <cstdlib>

namespace pagestore {

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return "invalid argument";
    case ErrorCode::kNotFound:
      return "not found";
    case ErrorCode::kAlreadyExists:
      return "already exists";
    case ErrorCode::kUnavailable:
      return "unavailable";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kWrongShard:
      return "wrong shard";
    case ErrorCode::kNotLeader:
      return "not leader";
    case ErrorCode::kFenced:
      return "fenced";
    case ErrorCode::kLsnTooOld:
      return "LSN too old";
    case ErrorCode::kInvalidWal:
      return "invalid WAL";
    case ErrorCode::kCorruption:
      return "corruption";
    case ErrorCode::kIoError:
      return "I/O error";
    case ErrorCode::kConflict:
      return "conflict";
    case ErrorCode::kOverloaded:
      return "overloaded";
    case ErrorCode::kUnauthenticated:
      return "unauthenticated";
    case ErrorCode::kPermissionDenied:
      return "permission denied";
    case ErrorCode::kUnsupportedFormat:
      return "unsupported format";
  }
  return "unknown error";
}

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ||
         code == ErrorCode::kWrongShard || code == ErrorCode::kNotLeader ||
         code == ErrorCode::kOverloaded || code == ErrorCode::kUnauthenticated;
}

std::string to_string(const Error& error) {
  return fmt::format("{}: {}", get_error_name(error.code), error.message);
}

void abort_on_failed_check(const char* file, int line, const char* condition,
                           const std::string& message) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace pagestore
