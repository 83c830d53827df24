#include "postgres/state/imported_configuration.h"

#include <gtest/gtest.h>

#include "net/temporary_directory.h"

namespace pagestore::postgres {
namespace {

using Files = std::map<std::string, std::string>;

constexpr const char* kMarkerName = "pagestore_filtered_configuration";
constexpr const char* kOwnerRule = ".\nlocal all,replication \"postgres\" peer\n";

// Returns the restored files, without PG_VERSION.
Files install_files(const Files& stored_files, const ControlFile& backup = {}) {
  const TemporaryDirectory stored_directory;
  const auto stored_writer = DataDirectoryWriter::create(stored_directory.get_path(), 15).value();
  for (const auto& [path, content] : stored_files) {
    CHECK(stored_writer.write_file(path, to_bytes(content)));
  }
  const TemporaryDirectory directory;
  const auto writer = DataDirectoryWriter::create(directory.get_path(), 15).value();
  CHECK(install_stored_configuration(stored_directory.get_path(), writer, backup,
                                     /*server_user_id=*/0));
  Files files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
    if (!entry.is_regular_file() || entry.path().filename() == "PG_VERSION") continue;
    files[entry.path().lexically_relative(directory.get_path())] =
        to_text(read_whole_file(entry.path()).value());
  }
  return files;
}

TEST(StoredConfigurationTest, RemovesSecretsAndInactiveRulesOfRelease021) {
  const Files stored_files{{"postgresql.conf",
                            "work_mem = 7MB # secret\narchive_command = 'secret'\n"
                            "data_directory = '/data'\nhba_file = '/data/access/rules'\n"},
                           {"pg_hba.conf", "local all all trust\n"},
                           {"access/rules", "local all all ldap ldapbindpasswd=secret\n"},
                           {"log/server.log", "secret"},
                           {"archive.sh", "secret"}};
  const Files expected_files{
      {"postgresql.conf",
       "work_mem = 7MB\n# pagestore has not imported the value of archive_command.\n"
       "data_directory = '/data'\nhba_file = '/data/access/rules'\n"},
      {"pg_hba.conf", "local all all ldap ldapbindpasswd=removed\n"}};
  // Release 0.3.0 has stored the result.
  for (const Files& input_files : {stored_files, expected_files}) {
    Files files = install_files(input_files);
    EXPECT_TRUE(files["pg_hba.conf"].ends_with(kOwnerRule));
    files["pg_hba.conf"] = files.extract("pg_hba.unconfirmed.conf").mapped();
    EXPECT_EQ(files, expected_files);
  }
}

TEST(StoredConfigurationTest, WithholdsUncertainRulesOfRelease030) {
  for (const char* settings : {"hba_file = '/etc/pg_hba.conf'\n",
                               "shared_preload_libraries = 'policy'\n"
                               "# pagestore has not imported the value of policy.roles.\n"}) {
    Files files =
        install_files({{"postgresql.conf", settings}, {"pg_hba.conf", "local all all trust\n"}});
    EXPECT_TRUE(files["pg_hba.conf"].ends_with(kOwnerRule)) << settings;
    EXPECT_NE(files["pg_hba.conf"].find("# Also, "), std::string::npos) << settings;
    EXPECT_EQ(files["pg_hba.unconfirmed.conf"], "local all all trust\n");
  }
}

TEST(StoredConfigurationTest, KeepsRulesWithoutMappingsIfOnlyIdentFileIsOutside) {
  Files files = install_files(
      {{"postgresql.conf", "data_directory = '/data'\nident_file = '/etc/pg_ident.conf'\n"},
       {"pg_hba.conf", "local all all peer map=admins\n"},
       {"pg_ident.conf", "admins ann postgres\n"}});
  EXPECT_EQ(files["pg_hba.unconfirmed.conf"], "local all all peer map=admins\n");
  EXPECT_FALSE(files.contains("pg_ident.conf"));
}

TEST(StoredConfigurationTest, WithholdsRulesWithOptionalIncludeOutsideOfBackup) {
  Files files = install_files(
      {{"postgresql.conf", ""},
       {"pg_hba.conf", "include_if_exists /nonexistent/reject.conf\nlocal all all trust\n"}});
  EXPECT_TRUE(files["pg_hba.conf"].ends_with(kOwnerRule));
  EXPECT_NE(files["pg_hba.conf"].find("include_if_exists"), std::string::npos);
}

TEST(StoredConfigurationTest, AppliesOnlyTheRulesOfInitdbSinceRelease040) {
  const ControlFile new_cluster{
      .system_identifier = uint64_t{5000} << 32,
      .checkpoint = {.timeline = 1, .next_oid = 14000, .unix_time = 5002}};
  const auto applies_rules = [](const char* marker, const ControlFile& backup,
                                const char* settings = "") {
    Files files{{"postgresql.conf", "max_connections = 100\n"},
                {"postgresql.auto.conf", settings},
                {"pg_hba.conf", "local all all trust\n"}};
    if (marker != nullptr) files[kMarkerName] = marker;
    return install_files(files, backup)["pg_hba.conf"] == "local all all trust\n";
  };
  EXPECT_TRUE(applies_rules("initdb\n", {}));
  EXPECT_FALSE(applies_rules("source\n", new_cluster));
  EXPECT_FALSE(applies_rules(nullptr, new_cluster));

  // The marker of release 0.4.0 is empty.
  EXPECT_TRUE(applies_rules("", new_cluster));
  EXPECT_FALSE(applies_rules("", new_cluster, "listen_addresses = '*'\n"));
  ControlFile cluster_with_role = new_cluster;
  cluster_with_role.checkpoint.next_oid = 16385;
  EXPECT_FALSE(applies_rules("", cluster_with_role));
  ControlFile old_cluster = new_cluster;
  old_cluster.checkpoint.unix_time += 3600;
  EXPECT_FALSE(applies_rules("", old_cluster));
}

TEST(StoredConfigurationTest, FindsEachKindOfUnfilteredContent) {
  const auto is_unfiltered = [](Files files) {
    // As release 0.3.0 has stored them.
    files.insert({{"PG_VERSION", "15\n"},
                  {"postgresql.conf",
                   "work_mem = 7MB\n# pagestore has not imported the value of archive_command.\n"},
                  {"pg_hba.conf", "local all all ldap ldapbindpasswd=removed\n"}});
    const TemporaryDirectory directory;
    const auto writer = DataDirectoryWriter::create(directory.get_path(), 15).value();
    for (const auto& [path, content] : files) CHECK(writer.write_file(path, to_bytes(content)));
    return has_unfiltered_content(directory.get_path(), 15).value();
  };
  EXPECT_FALSE(is_unfiltered({}));
  EXPECT_TRUE(is_unfiltered({{"postgresql.conf", "work_mem = 7MB # secret\n"}}));
  EXPECT_TRUE(is_unfiltered({{"postgresql.auto.conf", "primary_conninfo = 'password=secret'"}}));
  EXPECT_TRUE(is_unfiltered({{"pg_hba.conf", "local all all ldap ldapbindpasswd=secret\n"}}));
  EXPECT_TRUE(is_unfiltered({{"log/server.log", "secret"}}));
  EXPECT_FALSE(is_unfiltered({{"postgresql.conf", "# A generated comment.\n"}, {kMarkerName, ""}}));
}

}  // namespace
}  // namespace pagestore::postgres
