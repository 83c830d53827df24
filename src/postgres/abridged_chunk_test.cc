#include "postgres/abridged_chunk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "postgres/record_parser.h"
#include "postgres/state/state_decoder.h"
#include "postgres/wal_test_support.h"

namespace pagestore::postgres {
namespace {

using namespace test_support;
using testing::HasSubstr;

Result<Buffer> abridge_chunk(const WalCursor& cursor, ByteSpan chunk, size_t part_size = 100'003,
                             size_t* max_retained_size = nullptr,
                             size_t max_size_with_raw_wal = kMaxSizeWithRawWal) {
  ChunkAbridger abridger(cursor, max_size_with_raw_wal);
  for (size_t offset = 0; offset < chunk.size(); offset += part_size) {
    RETURN_IF_ERROR(
        abridger.append_part(chunk.subspan(offset, std::min(part_size, chunk.size() - offset))));
    if (max_retained_size == nullptr) continue;
    *max_retained_size = std::max(*max_retained_size, abridger.get_retained_size());
  }
  return abridger.finish_chunk();
}

Bytes write_chunk(const TestRecord& record) {
  WalWriter writer;
  append_record(writer, record);
  return writer.take_chunk();
}

// Compares the effects in each form of a chunk with those of the whole record. The sizes exclude
// the raw WAL.
void expect_original_effects(const TestRecord& record, size_t max_retained_size) {
  const Bytes chunk = write_chunk(record);
  size_t retained_size = 0;
  const Buffer abridged =
      abridge_chunk(make_initial_cursor(), chunk, 100'003, &retained_size, 0).value();
  size_t retained_size_with_raw_wal = 0;
  const Buffer with_raw_wal =
      abridge_chunk(make_initial_cursor(), chunk, 100'003, &retained_size_with_raw_wal).value();
  EXPECT_LE(retained_size_with_raw_wal, max_retained_size + chunk.size() + chunk.size() / 100);
  EXPECT_LE(retained_size, max_retained_size);
  EXPECT_LT(abridged.size(), 256 * kKiB);
  EXPECT_LT(with_raw_wal.size(), abridged.size() + chunk.size() + chunk.size() / 100);
  for (const ByteSpan bytes : {ByteSpan(chunk), ByteSpan(abridged), ByteSpan(with_raw_wal)}) {
    WalDecoder decoder;
    decoder.start_chunk(make_initial_cursor(), bytes);
    const DecodedRecord& decoded = *decoder.read_record().value();
    WalRecord whole = decoded.record;
    whole.main_data = record.main_data;
    RecordEffects expected;
    ASSERT_EQ(derive_effects(*find_wal_version(15), whole, expected), nullptr);
    ASSERT_EQ(collect_state_effects(make_initial_cursor(), whole, expected.state), nullptr);
    EXPECT_TRUE(decoded.effects.dropped_relations == expected.dropped_relations);
    EXPECT_EQ(decoded.effects.blocks.size(), record.blocks.size());
    EXPECT_EQ(decoded.effects.state.changes.size(), expected.state.changes.size());
    EXPECT_TRUE(std::ranges::equal(decoded.effects.state.operands, expected.state.operands));
    if (expected.state.creates_relation) {
      EXPECT_LE(decoded.effects.state.operands.size(),
                2 * kPageSize + record.main_data.size() / 256);
    }
    const auto get_text = [](const StateChange& change) {
      return to_text(change.borrowed_operands);
    };
    EXPECT_TRUE(std::ranges::equal(decoded.effects.state.changes, expected.state.changes, {},
                                   get_text, get_text));
    EXPECT_EQ(decoder.read_record().value(), nullptr);
  }
}

TEST(AbridgedChunkTest, KeepsOnlyWhatEffectsNeed) {
  expect_original_effects(make_message(40 * kMiB), 5 * kMiB);
  expect_original_effects(make_large_commit({5, 3, 1'000'000, 2'000'000}), 5 * kMiB);
  expect_original_effects(make_large_commit({2'000'000, 100'000, 7, 1'000'000}), 10 * kMiB);
  expect_original_effects(make_large_commit({0, 1'000'000, 0, 0}), 12 * kMiB);
  expect_original_effects(make_prepare(10 * kMiB), 11 * kMiB);
  TestRecord insert = make_insert(0, 1, "row");
  insert.main_data.append(make_message(20 * kMiB).main_data);
  expect_original_effects(insert, 5 * kMiB);
}

TEST(AbridgedChunkTest, OmitsAnArrayWhoseCountCrossesAPageBoundary) {
  // The first page has room for 8,152 bytes, and each later one for 8,168.
  for (uint32_t count = 1'049'570; count < 1'049'585; ++count) {
    expect_original_effects(make_large_commit({count, 0, 1, 1000}), 5 * kMiB);
  }
}

TEST(AbridgedChunkTest, YieldsTheRecordsAndTheCursorOfTheRawChunk) {
  WalWriter writer;
  std::vector<Lsn> end_lsns;
  for (const size_t size : {size_t{100}, 5 * kMiB, size_t{9000}, size_t{27}}) {
    end_lsns.push_back(append_record(writer, make_message(size)));
  }
  end_lsns.push_back(writer.append_segment_switch());
  const Bytes chunk = writer.take_chunk();
  for (const WalCursor& cursor : {make_initial_cursor(), WalCursor{}}) {
    for (const size_t part_size : {size_t{13}, kWalPageSize, chunk.size()}) {
      const Buffer abridged = abridge_chunk(cursor, chunk, part_size).value();
      EXPECT_EQ(get_stated_start_lsn(abridged), make_initial_cursor().end_lsn);
      WalDecoder decoder;
      decoder.start_chunk(cursor, abridged);
      for (const Lsn lsn : end_lsns) EXPECT_EQ(decoder.read_record().value()->record.end_lsn, lsn);
      EXPECT_EQ(decoder.read_record().value(), nullptr);
      EXPECT_EQ(decoder.get_cursor(), writer.get_cursor());
    }
  }
}

Result<Bytes> read_raw_wal(const Buffer& abridged) {
  std::optional<RawWalReader> reader = RawWalReader::open_chunk(abridged);
  if (!reader) return make_error(ErrorCode::kNotFound, "the chunk has no trailer");
  Bytes raw_wal;
  while (true) {
    ASSIGN_OR_RETURN(const ByteSpan bytes, reader->read_from(raw_wal.size()));
    if (bytes.empty()) return raw_wal;
    raw_wal.append(bytes.first(std::min<size_t>(bytes.size(), 300'007)));
  }
}

Bytes write_incompressible_chunk(size_t byte_count) {
  TestRecord record = make_message(byte_count);
  std::ranges::generate(record.main_data,
                        std::independent_bits_engine<std::mt19937, 8, uint32_t>());
  return write_chunk(record);
}

TEST(AbridgedChunkTest, TrailerHasTheRawChunk) {
  for (const Bytes& chunk :
       {write_incompressible_chunk(9 * kMiB), write_chunk(make_prepare(5 * kMiB)),
        write_chunk(make_insert(0, 1, "row"))}) {
    for (const size_t part_size : {size_t{4099}, kMiB, 64 * kMiB}) {
      const Buffer abridged = abridge_chunk(make_initial_cursor(), chunk, part_size).value();
      EXPECT_TRUE(std::ranges::equal(read_raw_wal(abridged).value(), chunk));
    }
  }
}

TEST(AbridgedChunkTest, ChunkWithNothingToOmitIsNotStoredTwice) {
  std::mt19937 random(1);
  WalWriter writer;
  for (BlockNumber block = 0; block < 400; ++block) {
    std::string row(7000, 0);
    std::ranges::generate(row, [&] { return static_cast<char>(random()); });
    append_record(writer, make_insert(block, 1, row));
  }
  const Bytes chunk = writer.take_chunk();
  const Buffer abridged = abridge_chunk(make_initial_cursor(), chunk).value();
  EXPECT_TRUE(std::ranges::equal(select_stored_form(abridged, chunk.size()).value(), chunk));
}

TEST(AbridgedChunkTest, DetectsDamageOfTheTrailer) {
  Bytes abridged(
      abridge_chunk(make_initial_cursor(), write_incompressible_chunk(6 * kMiB)).value());
  abridged[3 * kMiB] ^= 1;
  EXPECT_EQ(read_raw_wal(std::move(abridged)).error().code, ErrorCode::kCorruption);
}

TEST(AbridgedChunkTest, OmitsATrailerAboveTheLimit) {
  const Bytes chunk = write_incompressible_chunk(9 * kMiB);
  ChunkAbridger abridger(make_initial_cursor(), 8 * kMiB);
  ASSERT_TRUE(abridger.append_part(chunk));
  const Buffer abridged = abridger.finish_chunk().value();
  EXPECT_LT(abridged.size(), kMiB);
  EXPECT_FALSE(RawWalReader::open_chunk(abridged));
  EXPECT_EQ(validate_chunk(make_initial_cursor(), abridged).value(),
            validate_chunk(make_initial_cursor(), chunk).value());
}

TEST(AbridgedChunkTest, RefusesDamageInOmittedBytesAndWrongEnds) {
  const WalCursor cursor = make_initial_cursor();
  Bytes chunk = write_chunk(make_message(8 * kMiB));
  EXPECT_THAT(abridge_chunk(cursor, ByteSpan(chunk).first(chunk.size() - 8)).error().message,
              HasSubstr("torn record"));
  chunk[7 * kMiB + 100] ^= 1;
  EXPECT_THAT(abridge_chunk(cursor, chunk).error().message, HasSubstr("computed CRC"));
  EXPECT_THAT(validate_chunk(cursor, chunk).error().message, HasSubstr("computed CRC"));

  WalWriter writer;
  writer.append_segment_switch();
  chunk = writer.take_chunk();
  append_fixed(chunk, uint64_t{0});
  EXPECT_FALSE(abridge_chunk(cursor, chunk));

  TestRecord commit = make_large_commit({.invalidations = 1'000'000});
  commit.main_data.resize(8 * kMiB);
  EXPECT_THAT(abridge_chunk(cursor, write_chunk(commit)).error().message,
              HasSubstr("main data is too short"));
}

TEST(AbridgedChunkTest, DetectsDamageOfTheAbridgedForm) {
  const WalCursor cursor = make_initial_cursor();
  const Bytes chunk = write_chunk(make_insert(0, 1, "row"));
  const Buffer without_raw_wal = abridge_chunk(cursor, chunk, kMiB, nullptr, 0).value();
  for (const Buffer& form : {without_raw_wal, abridge_chunk(cursor, chunk).value()}) {
    Bytes abridged(form);
    ASSERT_TRUE(validate_chunk(cursor, abridged));
    abridged[without_raw_wal.size() - 1] ^= 1;
    EXPECT_FALSE(validate_chunk(cursor, abridged));
  }
}

}  // namespace
}  // namespace pagestore::postgres
