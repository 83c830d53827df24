// A compact in-memory form of consecutive structs whose fields change little from one to the next.
// Each integer field becomes a column of differences, and LZ4 removes constant and equal columns.
#pragma once

#include "base/codec.h"

namespace pagestore {

class ColumnWriter {
 public:
  void start_row() { column_index_ = 0; }
  template <typename Scalar>
  void transfer_scalar(const Scalar& scalar) {
    write_value(static_cast<uint64_t>(scalar));
  }
  [[nodiscard]] Buffer pack_columns() const;

 private:
  struct Column {
    uint64_t last_value = 0;
    Bytes differences;
  };

  void write_value(uint64_t value);

  std::vector<Column> columns_;
  size_t column_index_ = 0;
};

class ColumnReader {
 public:
  // Aborts if packed_columns fails its checksum.
  explicit ColumnReader(const Buffer& packed_columns);

  void start_row() { column_index_ = 0; }
  template <typename Scalar>
  void transfer_scalar(Scalar& scalar) {
    scalar = static_cast<Scalar>(read_value());
  }

 private:
  struct Column {
    uint64_t last_value = 0;
    ByteReader differences;
  };

  uint64_t read_value();

  Buffer content_;
  std::vector<Column> columns_;
  size_t column_index_ = 0;
};

// Writes or reads every scalar of value. A ColumnWriter leaves value unchanged.
template <typename Columns, typename T>
void transfer_fields(Columns& columns, T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    columns.transfer_scalar(value);
  } else if constexpr (requires { value.resize(0); }) {
    size_t element_count = value.size();
    columns.transfer_scalar(element_count);
    value.resize(element_count);
    for (auto& element : value) transfer_fields(columns, element);
  } else if constexpr (requires { value.has_value(); }) {
    bool has_value = value.has_value();
    columns.transfer_scalar(has_value);
    if (has_value) transfer_fields(columns, value ? *value : value.emplace());
  } else if constexpr (requires { T::kFirstVersion; }) {
    transfer_fields(columns, *value);
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { transfer_fields(columns, field); });
  }
}

template <typename Row>
[[nodiscard]] Buffer pack_rows(std::vector<Row> rows) {
  ColumnWriter writer;
  for (Row& row : rows) {
    writer.start_row();
    transfer_fields(writer, row);
  }
  return writer.pack_columns();
}

// Returns a reference into a small cache of the thread, which is valid until the next call.
template <typename Row>
[[nodiscard]] const std::vector<Row>& unpack_rows(const Buffer& packed_rows, size_t row_count) {
  struct CacheEntry {
    Buffer packed_rows;
    std::vector<Row> rows;
  };
  thread_local std::array<CacheEntry, 8> cache;  // The most recently used is first.
  auto entry = std::find_if(cache.begin(), cache.end() - 1, [&](const CacheEntry& candidate) {
    return candidate.packed_rows.data() == packed_rows.data();
  });
  if (entry->packed_rows.data() != packed_rows.data()) {
    *entry = {packed_rows, std::vector<Row>(row_count)};
    ColumnReader reader(packed_rows);
    for (Row& row : entry->rows) {
      reader.start_row();
      transfer_fields(reader, row);
    }
  }
  std::rotate(cache.begin(), entry, entry + 1);
  return cache.front().rows;
}

}  // namespace pagestore
