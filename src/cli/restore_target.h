// The options --lsn and --time of the commands that produce a data directory.
#pragma once

#include "admin/snapshot/restore_point.h"
#include "cli/arguments.h"

namespace pagestore {

class RestoreTarget {
 public:
  void declare_options(ArgumentList& arguments);
  // Must precede the other calls. Without either option, the target is the end of the log.
  Status parse_options();
  [[nodiscard]] std::optional<Lsn> get_lsn() const { return lsn_; }
  [[nodiscard]] HistoryTarget get_target() const {
    return {lsn_, time_text_ ? std::optional(time_) : std::nullopt};
  }

  // Returns the given option in a canonical form, for example "--lsn 0/16B3748".
  [[nodiscard]] std::string format_option() const;
  Task<Result<postgres::RestorePoint>> resolve_point(AdminSession& session,
                                                     Database& database) const;

 private:
  std::optional<Lsn> lsn_;
  std::optional<std::string> time_text_;
  postgres::Timestamp time_;
};

}  // namespace pagestore
