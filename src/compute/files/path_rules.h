// What a path of the data directory means. All paths are relative to it.
#pragma once

#include "fuse/file_system.h"

namespace pagestore::compute {

// Every process that uses a database or the roles reads this file at its start.
constexpr std::string_view kSharedRelationMapPath = "global/pg_filenode.map";
constexpr std::string_view kAutomaticSettingsPath = "postgresql.auto.conf";
constexpr std::string_view kNewSettingsPath = "postgresql.auto.conf.tmp";
// postgresql.conf includes these. Base backups omit the files of their directory, so a copy of the
// server has its own settings.
constexpr std::string_view kDefaultSettingsPath = "pg_stat_tmp/pagestore_defaults.conf";
constexpr std::string_view kPageImageSettingPath = "pg_stat_tmp/pagestore_page_images.conf";
constexpr std::string_view kSizeLimitSettingPath = "pg_stat_tmp/pagestore_size_limit.conf";
constexpr std::string_view kSlotDirectory = "pg_replslot";
// Has the new locations of the catalog rows that a rewrite has moved, for logical decoding.
constexpr std::string_view kMappingDirectory = "pg_logical/mappings";

// Returns true for temporary relations, and for the files of sorts, hash joins and logical
// decoding.
[[nodiscard]] bool is_temporary_path(std::string_view path);
[[nodiscard]] bool is_slot_state_path(std::string_view path);
// Returns true for the files that a standby on timeline changes only to become a primary.
[[nodiscard]] bool is_promotion_path(std::string_view path, uint32_t timeline);

// Refuses the creation, change or removal of a configuration file.
[[nodiscard]] fuse::Reply<> check_changeable(std::string_view path);

// Logs the refusal of a change that the WAL would not record, and returns its error.
[[nodiscard]] fuse::ErrorReply refuse_change(std::string_view change, std::string_view alternative);

}  // namespace pagestore::compute
