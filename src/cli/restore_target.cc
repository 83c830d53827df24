#include "cli/restore_target.h"

namespace pagestore {

void RestoreTarget::declare_options(ArgumentList& arguments) {
  arguments.add_option("--lsn", "LSN", lsn_,
                       "Include the records that end at or below LSN (default: the whole log)");
  arguments.add_option("--time", "TIMESTAMP", time_text_,
                       "Stop before the first commit after TIMESTAMP, as recovery_target_time "
                       "does; for example '2027-01-06 08:19:24.5+01'");
}

Status RestoreTarget::parse_options() {
  if (lsn_ && time_text_) {
    return make_error(ErrorCode::kInvalidArgument, "--lsn and --time exclude each other");
  }
  if (time_text_) {
    ASSIGN_OR_RETURN(time_, postgres::parse_timestamp(*time_text_));
  }
  return {};
}

std::string RestoreTarget::format_option() const {
  if (!lsn_ && !time_text_) return "the newest LSN";
  return lsn_ ? fmt::format("--lsn {}", *lsn_) : fmt::format("--time '{}'", time_);
}

Task<Result<postgres::RestorePoint>> RestoreTarget::resolve_point(AdminSession& session,
                                                                  Database& database) const {
  return resolve_restore_point(session, database, get_target());
}

}  // namespace pagestore
