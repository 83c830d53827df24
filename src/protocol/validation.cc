#include "protocol/validation.h"

#include "postgres/recovery_checks.h"

namespace pagestore {

std::string to_string(ValidationState state) {
  switch (state) {
    case ValidationState::kPending:
      return "pending";
    case ValidationState::kValid:
      return "valid";
    case ValidationState::kRefused:
      return "refused";
    case ValidationState::kUndecidable:
      return "undecidable";
    case ValidationState::kBlocked:
      return "blocked";
    case ValidationState::kAccepted:
      return "accepted";
  }
  return "unknown";
}

Status check_readable(const Validation& validation, std::string_view database_name) {
  if (validation.is_readable()) return {};
  if (validation.state == ValidationState::kPending) {
    return make_error(ErrorCode::kUnavailable,
                      "the validation of database '{}' is pending; it needs a controller, the "
                      "log's leader and the shards",
                      database_name);
  }
  if (validation.state == ValidationState::kRefused) {
    return make_error(ErrorCode::kInvalidArgument,
                      "database '{}' has failed its validation and must be imported again: {}",
                      database_name, validation.cause);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "database '{0}' cannot be validated: {1}. Import it again, or run `pagestore "
                    "database accept {0}` to read it as it is",
                    database_name, validation.cause);
}

Status check_readable_at(const Validation& validation, std::string_view database_name, Lsn lsn) {
  if (validation.is_readable_at(lsn)) return {};
  RETURN_IF_ERROR(check_readable(validation, database_name));
  if (validation.minimal_wal_lsn != Lsn{} && lsn >= validation.minimal_wal_lsn) {
    return postgres::make_minimal_wal_error(validation.minimal_wal_lsn);
  }
  return make_error(ErrorCode::kLsnTooOld,
                    "lsn={} is below the base backup's consistency point, {}", lsn,
                    validation.first_readable_lsn);
}

}  // namespace pagestore
