#pragma once

#include <set>

#include "postgres/state/restored_settings.h"

namespace pagestore::compute {

// The content of postgresql.auto.conf across the replacements of a primary. A setting that the WAL
// records, such as max_prepared_transactions, has its last logged value, because that can have been
// an option of the predecessor. Only one that ALTER SYSTEM has set or reset follows the saved file,
// whose first line therefore names those.
class AutomaticSettings {
 public:
  // Returns the content with which the server starts. restored_content is that of the restore, and
  // saved_content the last result of make_saved_content, if there is one. For is_copy, see
  // wal_server::is_copy.
  std::string make_initial_content(std::string_view restored_content,
                                   std::optional<std::string_view> saved_content,
                                   const postgres::ServerParameters& parameters, bool has_slots,
                                   bool is_copy);

  // content is that of the running server.
  std::string make_saved_content(std::string_view content);

 private:
  std::map<std::string, std::optional<std::string>> initial_values_;  // Of the logged settings.
  std::set<std::string> altered_names_;
};

}  // namespace pagestore::compute
