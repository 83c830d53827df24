#include "log/leader/append_validation.h"

#include <gmock/gmock.h>

#include "postgres/control_file.h"
#include "postgres/wal_test_support.h"

namespace pagestore {
namespace {

using postgres::test_support::kRelation;

void expect_refused(const LogTail& tail, const AppendContent& content, const std::string& cause) {
  const Result<LogTail> result = validate_append(tail, content);
  ASSERT_FALSE(result) << cause;
  EXPECT_THAT(result.error().message, testing::HasSubstr(cause));
}

// Returns two heap inserts, of which the second clears a visibility-map bit.
WalChunk make_chunk(std::vector<RecordDigest> digests = {}) {
  postgres::WalWriter writer;
  const Lsn start_lsn = writer.get_cursor().end_lsn;
  append_record(writer, postgres::test_support::make_insert(0, 1, "row"));
  append_record(writer, postgres::test_support::make_insert(0, 2, "row", /*flags=*/1));
  Bytes digest_bytes;
  for (const RecordDigest& digest : digests) append_fixed(digest_bytes, digest);
  return {start_lsn, writer.take_chunk(), std::move(digest_bytes)};
}

ImportChunk make_import(size_t byte_count = kPageSize, PageKey key = {kRelation}) {
  return {.lsn = Lsn{16 * kMiB}, .runs = {{key, Bytes(byte_count)}}};
}

TEST(AppendValidationTest, WalBindsCursorAndMustBeContiguous) {
  WalChunk chunk = make_chunk();
  const LogTail tail = validate_append({}, chunk).value();
  EXPECT_EQ(tail.position.lsn, chunk.start_lsn + chunk.bytes.size());
  expect_refused(tail, chunk, "not contiguous");
  expect_refused(tail, WalChunk{tail.position.lsn}, "empty");
  chunk.start_lsn = Lsn{8};
  expect_refused({}, chunk, "not contiguous");
}

TEST(AppendValidationTest, RefusesChangeToMinimalWalLevel) {
  postgres::WalWriter writer;
  const Lsn start_lsn = writer.get_cursor().end_lsn;
  const postgres::ServerParameters parameters{.wal_level = postgres::kMinimalWalLevel};
  writer.append_record({.info = postgres::kXlogParameterChange,
                        .main_data = postgres::test_support::pack_values(parameters)});
  expect_refused({}, WalChunk{start_lsn, writer.take_chunk()}, "wal_level=minimal");
}

TEST(AppendValidationTest, DigestsNameExistingTargetsInOrder) {
  constexpr uint32_t kVmClear = RecordDigest::kFirstVmClearTarget;
  EXPECT_TRUE(validate_append({}, make_chunk({{0, 0}, {1, 0}, {1, kVmClear}})));
  expect_refused({}, make_chunk({{1, 0}, {0, 0}}), "follows");
  expect_refused({}, make_chunk({{0, 1}}), "target=1");
  expect_refused({}, make_chunk({{0, kVmClear}}), "target=64");
  expect_refused({}, make_chunk({{2, 0}}), "record_count=2");
  WalChunk chunk = make_chunk({{0, 0}});
  chunk.digests = chunk.digests.get_slice(0, 5);
  expect_refused({}, chunk, "partial digest");
}

TEST(AppendValidationTest, ImportHasWholePagesOfKnownForks) {
  expect_refused({}, make_import(kPageSize + 1), "whole pages");
  expect_refused({}, make_import(2 * kPageSize, {kRelation, Fork::kMain, kSizeBlock - 1}),
                 "whole pages");
  expect_refused({}, make_import(kPageSize, {kRelation, static_cast<Fork>(9)}), "fork=9");
}

TEST(AppendValidationTest, ImportPrecedesWalAndEndsAtItsLsn) {
  const LogTail importing = validate_append({}, make_import()).value();
  EXPECT_EQ(importing.position.lsn, Lsn{});
  expect_refused(importing, make_chunk(), "unfinished import");
  expect_refused(importing, ImportEnd{postgres::make_initial_cursor(1, Lsn{32 * kMiB})}, "differs");
  expect_refused(importing, ImportEnd{{.end_lsn = Lsn{16 * kMiB}}}, "major_version=0");
  const LogTail imported =
      validate_append(importing, ImportEnd{postgres::make_initial_cursor()}).value();
  EXPECT_EQ(imported.position.lsn, Lsn{16 * kMiB});
  expect_refused(imported, make_import(), "empty log");
  EXPECT_TRUE(validate_append(imported, make_chunk()));
}

}  // namespace
}  // namespace pagestore
