#include "postgres/state/imported_settings.h"

#include <gmock/gmock.h>

namespace pagestore::postgres {
namespace {

std::string_view import_line(std::string_view text) {
  const ConfigurationLine line = parse_configuration_lines(text).front();
  return is_imported_setting(line) ? line.assignment : "";
}

TEST(ImportedSettingsTest, KeepsSettingsThatCannotHaveSecret) {
  for (const char* text :
       {"work_mem = 7MB", "Work_Mem '7 MB'", "random_page_cost=1.1", "log_temp_files = -1",
        "autovacuum_freeze_max_age = 200000000", "unix_socket_permissions = 0x1FF", "fsync = OFF",
        "wal_level = logical", R"(log_line_prefix = '%m\t[%p#%l] it''s \'')",
        "pg_stat_statements.track = all", "app.is_enabled = on", "app.worker_count = 16",
        "app.timeout = 60000ms", "include_dir 'conf.d'"}) {
    EXPECT_EQ(import_line(text), text);
    const std::string commented_text = std::string("\t") + text + "# it's secret\r\n";
    EXPECT_EQ(import_line(commented_text), text);
  }
}

TEST(ImportedSettingsTest, OmitsFreeText) {
  for (const char* text :
       {"archive_command = 'KEY=secret push %p'", "RESTORE_COMMAND 'secret'",
        "archive_cleanup_command = secret", "recovery_end_command = secret",
        "ssl_passphrase_command = 'echo secret'", "primary_conninfo = 'password=secret'",
        "app.key = secret", "app.pin = 4711", "app.key = 12secret", "AWS_KEY=secret"}) {
    EXPECT_EQ(import_line(text), "") << text;
  }
}

TEST(ImportedSettingsTest, RemovesCommentsAndSecretOptionsFromRules) {
  const FilteredRules rules = filter_authentication_rules(
      "# secret \\\n secret\r\n"
      "host \"a=#b\",c @users all ldap ldapbindpasswd=\"a #secret\",ldaptls=1# secret\n"
      "local all all radius \"radiussecrets=sec\\\nret\" secret @options\n"
      "local all all @method",
      3);
  EXPECT_EQ(rules.text,
            "host \"a=#b\",c @users all ldap ldapbindpasswd=removed,ldaptls=1\n"
            "local all all radius radiussecrets=removed =removed @options\n"
            "local all all @method\n");
  using testing::FieldsAre;
  EXPECT_THAT(rules.includes,
              testing::ElementsAre(FieldsAre("users", true), FieldsAre("options", false),
                                   FieldsAre("method", false)));
}

}  // namespace
}  // namespace pagestore::postgres
