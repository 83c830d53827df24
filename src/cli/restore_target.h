// The options --lsn and --time of the commands that produce a data directory.
#pragma once

#include "cli/log_end.h"
#include "postgres/state/restored_directory.h"
#include "postgres/timestamp.h"

namespace pagestore {

struct TimeRange {
  postgres::Timestamp start;
  postgres::Timestamp end;  // Exclusive. The range is empty unless it is above start.
};

// Returns the values that --time accepts. Calls database.skip_range_check().
Task<Result<TimeRange>> find_restorable_times(ClientContext& context, Database& database);

class RestoreTarget {
 public:
  void declare_options(ArgumentList& arguments);
  // Must precede the other calls. Without either option, the target is the end of the log.
  Status parse_options();
  [[nodiscard]] std::optional<Lsn> get_lsn() const { return lsn_; }
  [[nodiscard]] bool has_time() const { return time_text_.has_value(); }

  // Returns the given option in a canonical form, for example "--lsn 0/16B3748".
  [[nodiscard]] std::string format_option() const;
  // The point's LSN is at or above the base backup's consistent point.
  Task<Result<postgres::RestorePoint>> resolve_point(ClientContext& context,
                                                     Database& database) const;

 private:
  Task<Result<Lsn>> resolve_lsn(ClientContext& context, Database& database, const LogEnd& end,
                                const postgres::ControlState& state) const;

  std::optional<Lsn> lsn_;
  std::optional<std::string> time_text_;
  postgres::Timestamp time_;
};

}  // namespace pagestore
