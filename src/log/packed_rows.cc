#include "log/packed_rows.h"

#include "base/compression.h"

namespace pagestore {

void ColumnWriter::write_value(uint64_t value) {
  if (column_index_ == columns_.size()) columns_.emplace_back();
  Column& column = columns_[column_index_++];
  const uint64_t difference = value - std::exchange(column.last_value, value);
  append_varint(column.differences, (difference << 1) ^ (0 - (difference >> 63)));
}

Buffer ColumnWriter::pack_columns() const {
  Bytes content;
  for (const Column& column : columns_) {
    append_varint(content, column.differences.size());
    content.append(column.differences);
  }
  Bytes packed;
  append_frame(packed, content, Compression::kLz4);
  append_fixed(packed, compute_crc32c(packed));
  return Buffer::copy_from(packed);  // Without the unused capacity.
}

ColumnReader::ColumnReader(const Buffer& packed_columns) {
  const Buffer frame = packed_columns.get_slice(0, packed_columns.size() - sizeof(uint32_t));
  CHECK(compute_crc32c(frame) == load<uint32_t>(frame.data() + frame.size()),
        "packed rows in memory fail their checksum: byte_count={}", frame.size());
  content_ = decode_frames(frame).value();
  for (ByteReader reader(content_); !reader.is_at_end();) {
    columns_.push_back({0, ByteReader(reader.read_bytes(reader.read_varint()))});
  }
}

uint64_t ColumnReader::read_value() {
  Column& column = columns_.at(column_index_++);
  const uint64_t zigzag = column.differences.read_varint();
  return column.last_value += (zigzag >> 1) ^ (0 - (zigzag & 1));
}

}  // namespace pagestore
