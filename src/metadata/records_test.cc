#include "metadata/records.h"

#include <gmock/gmock.h>

namespace pagestore {
namespace {

TEST(DatabaseRecordTest, Version3KeepsItsLeasesAndImportFlag) {
  Bytes content;
  boost::pfr::for_each_field(DatabaseRecord{.name = "db"},
                             [&](const auto& field, size_t field_index) {
                               if (field_index < 13) append_encoded(content, field, 3);
                             });
  const auto append_fields = [&](const auto&... fields) { (append_encoded(content, fields), ...); };
  append_fields(1U, Lsn{99}, std::string("mount"), 12'000U, 11'000U, true);

  const auto decoded = decode_value<DatabaseRecord>(add_envelope({"PSDB", 3}, content));
  ASSERT_TRUE(decoded);
  const auto rewritten =
      decode_value<DatabaseRecord>(encode_versioned(DatabaseRecord::kFormat, *decoded));
  for (const DatabaseRecord& record : {*decoded, rewritten.value()}) {
    EXPECT_EQ(record.name, "db");
    EXPECT_TRUE(record.starts_with_import);
    EXPECT_THAT(record.leases, testing::ElementsAre(testing::FieldsAre(
                                   Lsn{99}, "mount", 12'000, 11'000, kMaxLeaseSeconds, 0)));
  }
}

}  // namespace
}  // namespace pagestore
