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
                          .expired_copies = {{.lsn = Lsn{16}}},
                          .released_failures = quarantine};

  Bytes content;
  const auto append_fields = [&](const auto&... fields) {
    (append_encoded(content, fields, 4), ...);
  };
  const auto append_quarantine = [&] {
    append_fields(quarantine.failed_keys);
    append_fields(1U, LayerKey{5}, LayerKey{6}, Lsn{7}, Lsn{8}, std::string("name"),
                  LostContent::kDependentImages);
    append_fields(1U, first_key, last_key, Lsn{9}, Lsn{10});
  };
  append_fields(expected.layers, expected.oldest_lsn, expected.materialized_copies);
  append_quarantine();
  append_fields(1U, last_key, Lsn{15}, true, expected.expired_copies);
  append_quarantine();

  const Result<Manifest> decoded = decode_manifest(add_envelope({"PSMF", 4}, content));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), encode(expected));
}

TEST(ManifestFormatTest, AllEvidenceOfVersion5IsUnverified) {
  const PageKey key{.block = 1};
  const Manifest expected{
      .layers = {{.max_lsn = Lsn{9}}},
      .oldest_lsn = Lsn{2},
      .materialized_copies = {{Lsn{3}, Lsn{4}}},
      .quarantine = {.failed_keys = {{key, Lsn{5}, Lsn{6},
                                      "evidence=hint_image: has_wrong_free_space=true", false,
                                      FailureTraits{true, true}}}},
      .expired_copies = {{.lsn = Lsn{1}}},
      .released_failures = {.failed_keys = {{key, Lsn{1}, Lsn{2}}}},
      .damaged_files = {{"name", "cause", 7}}};
  Bytes content;
  const auto append_fields = [&](const auto&... fields) {
    (append_encoded(content, fields, 5), ...);
  };
  append_fields(expected.layers, expected.oldest_lsn, expected.materialized_copies,
                expected.quarantine, 1U, key, Lsn{8}, true, expected.expired_copies,
                expected.released_failures, expected.damaged_files);

  const Result<Manifest> decoded = decode_manifest(add_envelope({"PSMF", 5}, content));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), encode(expected));
  EXPECT_EQ(decoded->layers[0].get_last_evidence_lsn(), Lsn{9});
}

}  // namespace
}  // namespace pagestore::storage
