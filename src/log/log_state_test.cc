#include "log/log_state.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace pagestore {
namespace {

const LogTail kTail{.pending_backup = postgres::PendingBackup{Lsn{300}, Lsn{400}, 5, 1, 1},
                    .last_timed_record = {Lsn{500}, 6},
                    .writer_epoch = 7,
                    .sequence = 8,
                    .import_lsn = Lsn{9},
                    .first_index = 10};

// Returns a record that starts with the StateChange of kTail, and continues with later_fields.
Buffer encode_version_2_record(uint32_t variant_index, const auto&... later_fields) {
  Bytes bytes;
  const auto append_fields = [&](const auto&... fields) { (append_encoded(bytes, fields), ...); };
  append_fields(variant_index, kTail.pending_backup, kTail.last_timed_record, kTail.position,
                kTail.cursor, kTail.writer_epoch, kTail.sequence, kTail.import_lsn,
                kTail.first_index, std::optional<ShardMap>(), std::optional<Voters>(),
                later_fields...);
  return bytes;
}

TEST(ReplicaRecordTest, EntryOfVersion2KeepsItsFields) {
  const auto decoded = decode_replica_record(encode_version_2_record(3, 11U, 12U, true, 13U, 14U));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), encode(ReplicaRecord(EntryRecord{{{kTail}, 11, 12}, true, 13, 14})));
}

TEST(ReplicaRecordTest, CheckpointOfVersion2KeepsItsFields) {
  const auto decoded = decode_replica_record(encode_version_2_record(4, LogPosition{11, 12}, true));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), encode(ReplicaRecord(CheckpointRecord{{kTail}, {11, 12}, true})));
}

TEST(ReplicaRecordTest, TruncatedRecordOfVersion2IsAnError) {
  const Buffer record = encode_version_2_record(4, LogPosition{11, 12}, true);
  for (size_t byte_count = 0; byte_count < record.size(); ++byte_count) {
    EXPECT_FALSE(decode_replica_record(record.get_slice(0, byte_count))) << byte_count;
  }
}

}  // namespace
}  // namespace pagestore
