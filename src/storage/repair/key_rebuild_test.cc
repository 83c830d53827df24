// The rebuild and the removal of quarantine entries.
#include "storage/layered_store.h"
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

PageKey make_copied_key(uint32_t database_oid) {
  PageKey key = make_key(0);
  key.relation.directory.database_oid = database_oid;
  return key;
}

class KeyRebuildTest : public StoreFixture {
 protected:
  KeyRebuildTest() { cluster.first_log_index = 1; }

  StoreState& get_state() { return static_cast<LayeredStore&>(*primary.store).get_state(); }

  TestReplica& primary = cluster.add_primary();
};

TEST_F(KeyRebuildTest, ReplacingAnImageOfVersion3IsNoRepair) {
  const PageKey key = make_copied_key(10);
  append({make_base(make_key(0), 1)});
  append({make_copy(kDirectory, key.relation.directory)});
  const Lsn lsn = append({make_delta(key, 2)}, 0);
  auto image = std::make_shared<Value>(*read(primary, key, lsn));
  image->source_start_lsn = kMaxLsn;  // Version 3 lacks the field.
  get_state().add_image(key, lsn, std::move(image));
  flush(primary);
  primary.store->quarantine_key(key, lsn, lsn, "planted");
  run_for(5s);
  ASSERT_FALSE(try_read(primary, key, lsn));
  EXPECT_TRUE(get_state().get_layers()->quarantine->failed_keys.at(0).is_rebuild_attempted);
}

TEST_F(KeyRebuildTest, IngestDuringTheRebuildIsNoRepair) {
  const Lsn lsn = append({make_base(make_key(0), 1)}, 0);
  // As in a catch-up, last_lsn is above the store's position.
  primary.store->quarantine_key(make_key(0), lsn, lsn + kGiB, "planted");
  write_deltas(make_key(0), 500);
  run_for(5s);
  EXPECT_FALSE(try_read(primary, make_key(0), get_last_lsn()));
}

TEST_F(KeyRebuildTest, RebuildOfManyKeysBatchesItsEdits) {
  write_pages(kMaxFailedKeyCount, 1);
  flush(primary);
  for (BlockNumber block = 0; block < kMaxFailedKeyCount; ++block) {
    primary.store->quarantine_key(make_key(block), get_last_lsn(), get_last_lsn(), "planted");
  }
  const uint64_t first_edit_count = get_state().versions.get_edit_count();
  const auto is_complete = [&] {
    return std::ranges::all_of(get_state().get_layers()->quarantine->failed_keys,
                               &FailedKey::is_rebuild_attempted);
  };
  ASSERT_TRUE(cluster.simulator.run_until(is_complete, 600s));
  EXPECT_LE(get_state().versions.get_edit_count() - first_edit_count, 256);
}

TEST_F(KeyRebuildTest, StoredFailuresAreConfirmedWithoutAWriterTerm) {
  const Lsn lsn = append({make_base(make_key(0), 1)}, 0);
  primary.store->quarantine_key(make_key(0), lsn, lsn, "planted", {.contradicts_image = true});
  run_for(5s);
  cluster.pointer_faults.is_unavailable = true;
  restart(primary);
  EXPECT_TRUE(cluster.simulator.run_task(primary.store->prefetch_layers()));
  EXPECT_TRUE(cluster.simulator.run_task(primary.store->confirm_failures()));
  EXPECT_EQ(primary.store->list_failures().failed_keys.size(), 1);
}

TEST_F(KeyRebuildTest, EntryExpiresWithTheLastOfASeriesOfCopies) {
  const Lsn lsn = append({make_base(make_key(0), 1)}, 0);
  append({make_copy(kDirectory, {1663, 10})});
  append({make_copy({1663, 10}, {1663, 11})});
  primary.store->quarantine_key(make_key(0), lsn, lsn, "planted");
  for (const uint32_t database_oid : {10, 11}) {
    EXPECT_FALSE(try_read(primary, make_copied_key(11), get_last_lsn()));
    append({{PieceKind::kDropDirectory, make_copied_key(database_oid)}});
    append({make_base(make_key(0), 2)});
    flush(primary);
    advance_retention(get_last_lsn());
    restart(primary);
    run_for(10s);
    EXPECT_EQ(primary.store->list_quarantine().size(), database_oid == 10 ? 1 : 0);
  }
}

}  // namespace
}  // namespace pagestore::storage::testing
