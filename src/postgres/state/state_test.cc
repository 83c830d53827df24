#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "postgres/state/origin_file.h"
#include "postgres/state/slru_segments.h"
#include "postgres/state/state_redo.h"
#include "postgres/timestamp.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_test_support.h"

namespace pagestore::postgres {
namespace {

using namespace test_support;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint8_t kCommitted = 1;
constexpr uint8_t kAborted = 2;

// Replays through the stored form, as a shard does.
class StateTest : public testing::Test {
 protected:
  // Returns the keys that the record changes.
  Result<std::vector<PageKey>> apply_record(const TestRecord& record, uint32_t transaction_id = 0) {
    const WalCursor cursor = writer.get_cursor();
    const Lsn lsn = writer.append_record({.transaction_id = transaction_id,
                                          .resource_manager = record.resource_manager,
                                          .info = record.info,
                                          .main_data = record.main_data});
    const Bytes chunk = writer.take_chunk();
    decoder.start_chunk(cursor, chunk);
    ASSIGN_OR_RETURN(const DecodedRecord* decoded, decoder.read_record());
    std::vector<PageKey> keys;
    for (const StateChange& change : decoded->effects.state.changes) {
      Bytes stored;
      append_state_change(stored, decoded->effects.state, keys.size());
      stored_size += stored.size();
      keys.push_back(change.key);
      RETURN_IF_ERROR(
          redo_block(decode_block_change(stored, change.key, lsn).value(), pages[change.key]));
    }
    return keys;
  }

  std::vector<PageKey> end_transaction(uint8_t info, uint32_t id, int64_t timestamp = 1,
                                       const std::vector<uint32_t>& subtransaction_ids = {}) {
    Bytes data = pack_values(timestamp, 2U, static_cast<uint32_t>(subtransaction_ids.size()));
    for (const uint32_t subtransaction_id : subtransaction_ids)
      append_fixed(data, subtransaction_id);
    return apply_record({kTransactionId, static_cast<uint8_t>(info | 0x80), data}, id).value();
  }

  static PageKey make_status_key(uint32_t id) {
    return make_state_key(StateKind::kTransactionStatus, id / kTransactionsPerStatusPage);
  }

  uint8_t get_status(uint32_t id) {
    return pages[make_status_key(id)][id % kTransactionsPerStatusPage / 4] >> id % 4 * 2 & 3;
  }

  ControlState get_control_state() { return load<ControlState>(pages[kControlKey].data()); }

  WalWriter writer;
  WalDecoder decoder;
  std::map<PageKey, Page> pages;
  size_t stored_size = 0;
};

// Known bug 16: each copy of a commit also set the slot of the top-level transaction.
TEST_F(StateTest, CommitChangesOnlyItsOwnSlotsOnEachPage) {
  end_transaction(0x20, 700 + 32768);
  EXPECT_THAT(end_transaction(0x00, 700, 1, {701 + 32768}),
              ElementsAre(make_status_key(700), make_status_key(700 + 32768)));
  EXPECT_EQ(get_status(700), kCommitted);
  EXPECT_EQ(get_status(701), 0);
  EXPECT_EQ(get_status(700 + 32768), kAborted);
  EXPECT_EQ(get_status(701 + 32768), kCommitted);
}

TEST_F(StateTest, LargeCommitAcrossWraparoundChangesEachPageOnceInLinearSpace) {
  std::vector<uint32_t> ids(100'000);
  std::iota(ids.begin(), ids.end(), UINT32_MAX - 50'000);
  const std::vector<PageKey> keys = end_transaction(0x00, UINT32_MAX - 50'001, 1, ids);
  EXPECT_EQ(keys.size(), pages.size());
  EXPECT_TRUE(std::ranges::is_sorted(keys));
  EXPECT_LT(stored_size, 3 * ids.size());
  EXPECT_TRUE(std::ranges::all_of(ids, [&](uint32_t id) { return get_status(id) == kCommitted; }));
}

TEST_F(StateTest, LatestEndNeverDecreasesAndOutlastsReuseOfPage) {
  end_transaction(0x00, 700, 50);
  const Lsn start_lsn = writer.get_cursor().last_record_lsn;
  end_transaction(0x00, 701, 40);
  end_transaction(0x20, 702, 50);
  ASSERT_TRUE(apply_record({kClogId, kSlruZeroPage, pack_values(0U)}));
  EXPECT_EQ(get_status(700), 0);
  EXPECT_EQ(get_latest_end(pages[make_status_key(700)]).timestamp, 50);
  EXPECT_EQ(get_latest_end(pages[make_status_key(700)]).start_lsn, start_lsn);
}

TEST_F(StateTest, UnusedTransactionIdFollowsLastZeroedPageIntoNextEpoch) {
  constexpr uint64_t kEpoch = uint64_t{1} << 32;
  const auto apply_checkpoint = [&](uint8_t info) {
    const Checkpoint checkpoint{.next_transaction_id = 6 * kEpoch - 40'000};
    ASSERT_TRUE(apply_record({kXlogId, info, pack_values(checkpoint)}));
  };
  apply_checkpoint(kXlogShutdownCheckpoint);
  EXPECT_EQ(get_unused_transaction_id(get_control_state()), 6 * kEpoch - 32768);
  ASSERT_TRUE(apply_record({kClogId, kSlruZeroPage, pack_values(131071U)}));
  EXPECT_EQ(get_unused_transaction_id(get_control_state()), 6 * kEpoch + 3);
  ASSERT_TRUE(apply_record({kClogId, kSlruZeroPage, pack_values(0U)}));
  apply_checkpoint(0x10);  // An online checkpoint with an older counter.
  EXPECT_EQ(get_unused_transaction_id(get_control_state()), 6 * kEpoch + 32768);
}

TEST_F(StateTest, TruncationsAdvanceOldestIdsAndFirstSegments) {
  const Checkpoint checkpoint{.next_transaction_id = 3'000'000,
                              .next_multixact_id = 140'000,
                              .oldest_transaction = {700, 1},
                              .oldest_multixact = {1, 1}};
  ASSERT_TRUE(apply_record({kXlogId, kXlogShutdownCheckpoint, pack_values(checkpoint)}));
  ASSERT_TRUE(apply_record({kClogId, kSlruTruncate, pack_values(64U, 2'200'000U, 5U)}));
  ASSERT_TRUE(
      apply_record({kMultiXactId, kMultiXactTruncate, pack_values(5U, 1U, 70'000U, 0U, 0U)}));
  const auto has_path = [](const char* path) {
    return testing::Property(&SlruSegment::get_path, path);
  };
  EXPECT_THAT(list_transaction_segments(get_control_state(), {}),
              ElementsAre(has_path("pg_xact/0002")));
  EXPECT_THAT(
      list_offset_segments(get_control_state()),
      ElementsAre(has_path("pg_multixact/offsets/0001"), has_path("pg_multixact/offsets/0002")));
  EXPECT_EQ(get_control_state().checkpoint.oldest_transaction.database_oid, 5);
}

// The order of releases before 15.16.
TEST_F(StateTest, ZeroingOffsetsPageKeepsEndOfPreviousMultixact) {
  const PageKey key = make_state_key(kOffsetSlru.kind, 1);
  pages[key].fill(0xAA);  // From before a wraparound.
  ASSERT_TRUE(apply_record({kMultiXactId, kMultiXactCreate, pack_values(2047U, 90U, 1U, 7U, 0U)}));
  ASSERT_TRUE(apply_record({kMultiXactId, kMultiXactZeroOffsetPage, pack_values(1U)}));
  Page expected{};
  store(expected.data(), 91U);
  EXPECT_EQ(pages[key], expected);
}

TEST(SlruSegmentTest, ClearsOnlyFirstOffsetThatIsNotBetweenItsNeighbors) {
  const ControlState state{.checkpoint = {.next_multixact_id = 2060,
                                          .next_member_offset = 120,
                                          .oldest_multixact = {1}}};
  for (const auto& [offset, expected] : {std::pair(95U, 95U), {50U, 0U}, {110U, 0U}, {500U, 0U}}) {
    std::vector<uint32_t> entries(4096);
    entries[2046] = 90;
    entries[2048] = offset;
    entries[2050] = 100;
    clear_stale_offsets(state, {kOffsetSlru},
                        {reinterpret_cast<uint8_t*>(entries.data()), 2 * kPageSize});
    EXPECT_EQ(entries[2048], expected) << offset;
  }
}

TEST(SlruSegmentTest, FileEndsBeforeMissingPageUnlessLaterPageIsNeeded) {
  const ControlState state{
      .checkpoint = {.next_multixact_id = 34 * 2048 + 5, .oldest_multixact = {2 * 2048 + 5}}};
  const std::vector<SlruSegment> segments = list_offset_segments(state);
  std::vector<bool> is_present(kSlruPagesPerSegment, true);
  is_present[1] = false;  // Below the oldest ID.
  EXPECT_EQ(segments[0].find_missing_page(is_present).value(), std::nullopt);
  is_present[31] = false;
  EXPECT_EQ(segments[0].find_missing_page(is_present).value(), 31);
  is_present[2] = false;
  EXPECT_THAT(segments[0].find_missing_page(is_present).error().message,
              HasSubstr("pg_multixact/offsets/0000 was missing"));
  EXPECT_FALSE(segments[1].find_missing_page({true, true, false}));
}

TEST_F(StateTest, RemembersFirstChangeToMinimalWalLevel) {
  std::vector<Lsn> lsns;
  for (const uint32_t level : {1, 0, 1, 0, 2}) {
    const ServerParameters parameters{.wal_level = level};
    ASSERT_TRUE(apply_record({kXlogId, kXlogParameterChange, pack_values(parameters)}));
    lsns.push_back(writer.get_cursor().end_lsn);
  }
  EXPECT_EQ(get_control_state().minimal_wal_lsn, lsns[1]);
}

TEST_F(StateTest, RefusesMalformedRecords) {
  const std::vector<std::pair<TestRecord, const char*>> cases{
      {{kTransactionId, 0x00, pack_values(0U)}, "too short"},
      {{kTransactionId, 0x10, pack_values(0U)}, "too short"},
      {{kXlogId, kXlogShutdownCheckpoint, pack_values(0U)}, "too short"},
      {{kMultiXactId, kMultiXactCreate, pack_values(1U, 1U, UINT32_MAX)}, "too short"},
      {{kRelMapId, 0x00, pack_values(5U, 1663U, 512U)}, "too short"},
      {{kClogId, kSlruZeroPage, pack_values(131072U)}, "page number"}};
  for (const auto& [record, cause] : cases) {
    const auto result = apply_record(record);
    ASSERT_FALSE(result) << cause;
    EXPECT_EQ(result.error().code, ErrorCode::kInvalidWal);
    EXPECT_THAT(result.error().message, HasSubstr(cause));
  }
}

TEST(StateRedoTest, RefusesOperandsBeyondPage) {
  const std::vector<std::pair<StateOperation, Bytes>> cases{
      {StateOperation::kWrite, Bytes(std::array<uint8_t, 5>{0xFF, 0x3F, 2, 1, 1})},
      {StateOperation::kCommit, pack_values(int64_t{0}, uint8_t{0}, uint16_t{16384})},
      {StateOperation::kAdvanceOrigin, Bytes(std::array<uint8_t, 3>{0, 1, 1})},
      {StateOperation::kUpdateControl, Bytes(std::array<uint8_t, 3>{kXlogId, 0x30, 1})}};
  for (const auto& [operation, operands] : cases) {
    const StateEffects effects{.changes = {{.operation = operation}}, .operands = operands};
    Page page{};
    Bytes buffer;
    EXPECT_FALSE(redo_block(make_state_change(effects, 0, Lsn{8}, buffer), page));
  }
}

TEST(OriginFileTest, ParsesWhatItMakesAndDetectsDamage) {
  const Bytes entries = pack_values(uint64_t{0}, uint64_t{1}, uint64_t{0}, uint64_t{0x201});
  Bytes file = make_origin_file(entries);
  EXPECT_TRUE(std::ranges::equal(parse_origin_file(file).value(), entries));
  file[12] ^= 1;
  EXPECT_FALSE(parse_origin_file(file));
  EXPECT_FALSE(parse_origin_file({}));
}

TEST(TimestampTest, ParsesPostgresAndRfc3339FormsWithOffset) {
  for (const char* text :
       {"2000-01-01 00:00:01.5+00", "2000-01-01T05:30:01.500+05:30", "2000-01-01T00:00:01.5Z",
        "2000-01-01 00:00:01.5 UTC", "2000-01-01 00:00:01.5 GMT"}) {
    EXPECT_EQ(parse_timestamp(text).value().microseconds, 1'500'000) << text;
  }
  EXPECT_EQ(to_string(Timestamp{1'500'000}), "2000-01-01 00:00:01.5+00");
  EXPECT_FALSE(parse_timestamp("2000-01-01 00:00:01"));
}

}  // namespace
}  // namespace pagestore::postgres
