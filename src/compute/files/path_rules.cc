#include "compute/files/path_rules.h"

#include "base/log.h"
#include "postgres/wal_files.h"

namespace pagestore::compute {

bool is_temporary_path(std::string_view path) {
  if (path.starts_with("pg_replslot/")) return path.ends_with(".spill");
  if (!path.starts_with("base/") && !path.starts_with("pg_tblspc/")) return false;
  return path.find("/pgsql_tmp") != std::string_view::npos ||
         path.substr(path.rfind('/')).starts_with("/t");
}

bool is_slot_state_path(std::string_view path) {
  return path.starts_with("pg_replslot/") && path.ends_with("/state.tmp");
}

bool is_promotion_path(std::string_view path, uint32_t timeline) {
  if (!path.starts_with("pg_wal/")) return path == "promote" || path == "standby.signal";
  const std::string_view name = path.substr(path.find('/') + 1);
  const auto segment = postgres::parse_segment_file_name(name);
  return (segment ? segment->timeline : postgres::parse_history_file_name(name)) > timeline;
}

fuse::Reply<> check_changeable(std::string_view path) {
  if (!path.ends_with(".conf")) return {};
  return refuse_change(
      fmt::format("a write of {}", path),
      "use ALTER SYSTEM on a primary, or pass settings to `pagestore compute` after --");
}

fuse::ErrorReply refuse_change(std::string_view change, std::string_view alternative) {
  log_warning("change_refused",
              {{"change", change},
               {"cause", "it is not in the WAL, so the next compute would lack it"},
               {"alternative", alternative}});
  return fuse::ErrorReply(std::errc::operation_not_supported);
}

}  // namespace pagestore::compute
