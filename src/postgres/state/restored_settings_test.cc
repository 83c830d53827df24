#include "postgres/state/restored_settings.h"

#include <gmock/gmock.h>

#include "base/blocking_file.h"
#include "net/temporary_directory.h"

namespace pagestore::postgres {
namespace {

using testing::Contains;
using testing::Key;
using testing::Not;
using testing::Pair;

// Returns the values that take effect if a server reads the files in this order.
SettingValues read_values(const DataDirectoryWriter& writer,
                          std::initializer_list<const char*> names) {
  SettingValues values;
  for (const char* name : names) {
    const Bytes content = read_whole_file(writer.get_directory() / name).value();
    for (const ConfigurationLine& line : parse_configuration_lines(to_text(content)))
      values[line.name] = line.value;
  }
  return values;
}

// Release 0.2.1 and earlier have stored such files unchanged.
TEST(RestoredSettingsTest, NoFileKeepsTheRoleOfTheSource) {
  constexpr std::array kDisabledNames{"archive_command",           "archive_cleanup_command",
                                      "archive_library",           "basebackup_to_shell.command",
                                      "primary_conninfo",          "promote_trigger_file",
                                      "recovery_end_command",      "recovery_min_apply_delay",
                                      "recovery_target",           "recovery_target_time",
                                      "restore_command",           "ssl_passphrase_command",
                                      "synchronized_standby_slots"};
  std::string text =
      "work_mem = 7MB\nARCHIVE_MODE on\r\nsynchronous_standby_names='a'\nssl = on\n"
      "max_logical_replication_workers = 8\napp.last_command = 'kept'";
  for (const char* name : kDisabledNames) text += fmt::format("\n{} = 'source'", name);
  const TemporaryDirectory directory;
  const auto writer = DataDirectoryWriter::create(directory.get_path(), 17).value();
  ASSERT_TRUE(writer.write_file("postgresql.conf", to_bytes("include 'site.conf'\n" + text)));
  ASSERT_TRUE(writer.write_file("site.conf", to_bytes(text)));
  ASSERT_TRUE(writer.write_file("postgresql.auto.conf", to_bytes(text)));
  ASSERT_TRUE(write_restored_settings(writer, {.wal_segment_size = 16 * kMiB}));

  // After ALTER SYSTEM RESET ALL, and with another config_file.
  for (const SettingValues& values : {read_values(writer, {"site.conf", "postgresql.conf"}),
                                      read_values(writer, {"postgresql.auto.conf"})}) {
    for (const char* name : kDisabledNames) EXPECT_THAT(values, Not(Contains(Key(name))));
    EXPECT_THAT(values,
                testing::IsSupersetOf({Pair("archive_mode", "off"), Pair("ssl", "off"),
                                       Pair("synchronous_standby_names", ""),
                                       Pair("max_logical_replication_workers", "0"),
                                       Pair("work_mem", "7MB"), Pair("app.last_command", "kept")}));
  }
}

}  // namespace
}  // namespace pagestore::postgres
