// Whether a database is readable. The controller decides that once; see src/validation/README.md.
#pragma once

#include <string>

#include "base/lsn.h"
#include "base/result.h"

namespace pagestore {

// The numbers are stored.
enum class ValidationState : uint8_t {
  kPending = 0,
  kValid = 1,
  kRefused = 2,      // The base backup is incomplete.
  kUndecidable = 3,  // Release 0.1.0 may have stored pages that differ from stock recovery.
  kBlocked = 4,      // A check needs corrupt data. The validation is repeated.
  kAccepted = 5,     // An operator has made an undecidable or blocked database readable.
};
[[nodiscard]] std::string to_string(ValidationState state);

struct Validation {
  ValidationState state = ValidationState::kPending;
  Lsn first_readable_lsn;  // The consistency point of the base backup; 0 without one.
  // The first unreadable LSN: a change to wal_level=minimal, which only release 0.1.0 has accepted.
  // 0 if there is none.
  Lsn minimal_wal_lsn;
  std::string cause;  // Empty in the states kPending and kValid.

  [[nodiscard]] bool is_readable() const {
    return state == ValidationState::kValid || state == ValidationState::kAccepted;
  }
  [[nodiscard]] bool is_readable_at(Lsn lsn) const {
    return is_readable() && lsn >= first_readable_lsn &&
           (minimal_wal_lsn == Lsn{} || lsn < minimal_wal_lsn);
  }
  [[nodiscard]] bool is_finished() const {
    return state != ValidationState::kPending && state != ValidationState::kBlocked;
  }
};

// Returns kUnavailable if validation is pending, and kInvalidArgument with the cause and the remedy
// if the database is not readable for another reason.
Status check_readable(const Validation& validation, std::string_view database_name);
// Also returns kLsnTooOld below first_readable_lsn, and kInvalidWal from minimal_wal_lsn on.
Status check_readable_at(const Validation& validation, std::string_view database_name, Lsn lsn);

}  // namespace pagestore
