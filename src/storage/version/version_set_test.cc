#include "storage/version/version_set.h"

#include <gtest/gtest.h>

namespace pagestore::storage {
namespace {

constexpr uint64_t kTerm = 3;

LogPosition make_position(uint64_t index) { return {.index = index, .lsn = Lsn{100 * index}}; }

ManifestPointer make_pointer(uint64_t index, uint64_t revision, uint64_t writer_term = kTerm + 1) {
  return {.object_name = fmt::format("manifest-{}", revision),
          .position = make_position(index),
          .writer_term = writer_term,
          .revision = revision};
}

LayerPtr make_layer(uint64_t start_index, uint64_t end_index) {
  return std::make_shared<Layer>(Layer{{.start_index = start_index, .end_index = end_index}});
}

LayerSet make_manifest_layers(uint64_t end_index) {
  return {.layers = {{make_layer(0, end_index)}}, .is_loaded = true};
}

// The writer of kTerm, whose published layer ends at index 10.
class VersionSetTest : public ::testing::Test {
 protected:
  VersionSetTest() {
    versions.install_manifest(make_manifest_layers(10));
    versions.set_primary(true);
    ManifestPointer claim = versions.get_pointer();
    claim.writer_term = kTerm;
    ++claim.revision;
    versions.begin_term(claim);
  }

  // Returns the edit that flushes the entries up to end_index.
  VersionEdit ingest_layer(uint64_t end_index) {
    const uint64_t start_index = versions.get_active_layer().get_start().index;
    versions.advance_position(make_position(end_index), /*has_pieces=*/true);
    versions.freeze_active_layer();
    return {.flushed_layer = versions.get_layers()->memory_layers.back().layer,
            .output = make_layer(start_index, end_index)};
  }

  ShardVersionSet versions{make_pointer(10, 1, kTerm - 1),
                           [](const LayerSet&, const std::string&) {}};
};

TEST_F(VersionSetTest, PublishesOnlyTheFlushedPosition) {
  const VersionEdit first_flush = ingest_layer(20);
  ingest_layer(30);
  EXPECT_EQ(versions.prepare_publication().pointer.position, make_position(10));
  ASSERT_TRUE(versions.apply_edit(kTerm, first_flush));
  const Publication publication = versions.prepare_publication();
  EXPECT_TRUE(publication.has_new_manifest);
  EXPECT_EQ(publication.pointer.position, make_position(20));
  EXPECT_EQ(publication.layers.layers.size(), 2);
}

TEST_F(VersionSetTest, EditDuringPublicationStaysUnpublished) {
  ASSERT_TRUE(versions.apply_edit(kTerm, ingest_layer(20)));
  const Publication publication = versions.prepare_publication();
  ASSERT_TRUE(versions.apply_edit(kTerm, ingest_layer(30)));
  EXPECT_TRUE(versions.complete_publication(publication, make_pointer(20, 3, kTerm)));
  EXPECT_TRUE(versions.is_published(publication.edit_count));
  EXPECT_TRUE(versions.has_unpublished_edits());
}

TEST_F(VersionSetTest, RefusesEditOfEndedTermOrReplacedInput) {
  const VersionEdit flush = ingest_layer(20);
  EXPECT_FALSE(versions.apply_edit(kTerm - 1, flush));
  EXPECT_FALSE(versions.apply_edit(kTerm, {.replaced_layers = {{make_layer(0, 10)}}}));
  versions.set_primary(false);
  EXPECT_FALSE(versions.apply_edit(kTerm, flush));
  EXPECT_FALSE(versions.has_unpublished_edits());
  EXPECT_EQ(versions.get_layers()->memory_layers.size(), 1);
}

TEST_F(VersionSetTest, AdoptionKeepsLayersBeyondThePointer) {
  ASSERT_TRUE(versions.apply_edit(kTerm, ingest_layer(20)));
  ingest_layer(30);
  EXPECT_FALSE(versions.adopt_pointer(make_pointer(15, 5), make_manifest_layers(15)));
  EXPECT_EQ(versions.get_position(), make_position(30));
  EXPECT_EQ(versions.get_writer_term(), 0);
  EXPECT_TRUE(versions.has_orphan_layer());
  EXPECT_EQ(versions.get_layers()->memory_layers.at(0).covered_lsn, make_position(15).lsn);

  EXPECT_FALSE(versions.adopt_pointer(make_pointer(40, 6), make_manifest_layers(40)));
  EXPECT_EQ(versions.get_position(), make_position(40));
  EXPECT_FALSE(versions.has_orphan_layer());
  EXPECT_TRUE(versions.get_layers()->memory_layers.empty());
}

TEST_F(VersionSetTest, AdoptionOfLowerPositionRewinds) {
  ingest_layer(20);
  EXPECT_TRUE(versions.adopt_pointer(make_pointer(9, 5), make_manifest_layers(9)));
  EXPECT_EQ(versions.get_position(), make_position(9));
  EXPECT_TRUE(versions.get_layers()->memory_layers.empty());
}

using VersionSetDeathTest = VersionSetTest;

TEST_F(VersionSetDeathTest, AbortsIfFlushOmitsEntries) {
  VersionEdit flush = ingest_layer(20);
  flush.output = make_layer(11, 20);
  EXPECT_DEATH(std::ignore = versions.apply_edit(kTerm, flush), "unpublished entries \\(10, 20]");
}

TEST_F(VersionSetDeathTest, AbortsIfPointerOrPositionRegresses) {
  EXPECT_DEATH(versions.confirm_pointer(make_pointer(9, 5, kTerm)), "the pointer regresses");
  EXPECT_DEATH(versions.advance_position(make_position(9), false), "to=");
}

}  // namespace
}  // namespace pagestore::storage
