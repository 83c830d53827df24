#include "storage/format/manifest.h"

#include <gtest/gtest.h>

namespace pagestore::storage {
namespace {

TEST(ManifestFormatTest, Version4KeepsItsFields) {
  const PageKey first_key{.block = 1};
  const PageKey last_key{.block = 2};
  const Quarantine quarantine{
      .failed_keys = {{first_key, Lsn{3}, Lsn{4}, "cause", true}},
      .lost_ranges = {{{5}, {6}, Lsn{7}, Lsn{8}, "name", LostContent::kDependentImages}},
      .failed_ranges = {{first_key, last_key, Lsn{9}, Lsn{10}}}};
  const Manifest expected{.layers = {{.end_index = 11, .lacks_images = true}},
                          .oldest_lsn = Lsn{12},
                          .materialized_copies = {{Lsn{13}, Lsn{14}}},
                          .quarantine = quarantine,
                          .pending_versions = {{last_key, Lsn{15}, true}},
                          .expired_copies = {{.lsn = Lsn{16}}},
                          .released_failures = quarantine};

  Bytes content;
  const auto append_fields = [&](const auto&... fields) { (append_encoded(content, fields), ...); };
  const auto append_quarantine = [&] {
    append_fields(quarantine.failed_keys);
    append_fields(1U, LayerKey{5}, LayerKey{6}, Lsn{7}, Lsn{8}, std::string("name"),
                  LostContent::kDependentImages);
    append_fields(1U, first_key, last_key, Lsn{9}, Lsn{10});
  };
  append_fields(expected.layers, expected.oldest_lsn, expected.materialized_copies);
  append_quarantine();
  append_fields(expected.pending_versions, expected.expired_copies);
  append_quarantine();

  const Result<Manifest> decoded = decode_manifest(add_envelope({"PSMF", 4}, content));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), encode(expected));
}

}  // namespace
}  // namespace pagestore::storage
