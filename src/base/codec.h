// The binary encoding of messages and stored metadata.
//
// An aggregate is the concatenation of its fields in declaration order, so a new field of an
// encoded struct is a Since (base/since.h). Unsigned integers and enumerations are LEB128 varints;
// signed integers are zigzag varints; strings, buffers and vectors have a varint count prefix; an
// optional has a presence byte; a variant has its alternative index.
#pragma once

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <concepts>
#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/since.h"

namespace pagestore {

constexpr size_t kMaxVarintBytes = 10;

// Writes at most kMaxVarintBytes bytes and returns the address after them.
inline uint8_t* store_varint(uint8_t* address, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *address++ = static_cast<uint8_t>(value | 0x80);
  *address++ = static_cast<uint8_t>(value);
  return address;
}

inline void append_varint(Bytes& output, uint64_t value) {
  output.reserve(output.size() + kMaxVarintBytes);
  output.resize(store_varint(output.end(), value) - output.data());
}

template <typename T>
void append_fixed(Bytes& output, const T& value) {
  store(output.extend(sizeof(T)), value);
}

// Reads untrusted bytes. A read past the end sets a sticky failure flag and returns zeros or an
// empty span, so a caller can check has_failed() once after a group of reads.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes, size_t max_element_count = SIZE_MAX,
                      uint32_t version = kCurrentVersion)
      : remaining_(bytes), max_element_count_(max_element_count), version_(version) {}

  [[nodiscard]] ByteSpan read_bytes(size_t byte_count) {
    if (byte_count > remaining_.size()) [[unlikely]] {
      set_failed();
      return {};
    }
    const ByteSpan bytes = remaining_.first(byte_count);
    remaining_ = remaining_.subspan(byte_count);
    return bytes;
  }

  template <typename T>
  [[nodiscard]] T read_fixed() {
    const ByteSpan bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : load<T>(bytes.data());
  }

  // It has no branch between one and two bytes, which is unpredictable for the fields of a piece.
  [[nodiscard]] uint64_t read_varint() {
    if (remaining_.size() < sizeof(uint16_t)) return read_long_varint();
    const uint64_t bits = load<uint16_t>(remaining_.data());
    if ((bits & 0x8080) == 0x8080) return read_long_varint();
    const uint64_t has_second_byte = bits >> 7 & 1;
    remaining_ = remaining_.subspan(1 + has_second_byte);
    return (bits & 0x7F) | (bits >> 1 & 0x3F80 & (0 - has_second_byte));
  }

  // Reads the length of a vector, whose elements have at least one byte each.
  [[nodiscard]] uint64_t read_element_count() {
    const uint64_t count = read_varint();
    if (count > std::min(remaining_.size(), max_element_count_)) set_failed();
    return count;
  }

  [[nodiscard]] uint32_t get_version() const { return version_; }
  [[nodiscard]] ByteSpan get_remaining() const { return remaining_; }
  [[nodiscard]] bool is_at_end() const { return remaining_.empty(); }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  void set_failed() {
    has_failed_ = true;
    remaining_ = {};
  }

 private:
  [[nodiscard]] uint64_t read_long_varint() {
    const auto [value, byte_count] = decode_varint(remaining_);
    remaining_ = remaining_.subspan(byte_count);
    if (byte_count == 0) set_failed();
    return value;
  }
  // Returns the value and its size, or zeros. It is static so that a reader can stay in registers.
  [[nodiscard]] static std::pair<uint64_t, size_t> decode_varint(ByteSpan bytes);

  ByteSpan remaining_;
  size_t max_element_count_;
  uint32_t version_;
  bool has_failed_ = false;
};

namespace codec_internal {

template <typename T, template <typename...> class Template>
constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Arguments>
constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
constexpr bool kIsSince = false;
template <uint32_t kVersion, typename T>
constexpr bool kIsSince<Since<kVersion, T>> = true;

// Returns the highest version of a Since within T, or 0.
template <typename T>
constexpr uint32_t find_newest_field_version() {
  if constexpr (kIsSince<T>) {
    return std::max(T::kFirstVersion, find_newest_field_version<typename T::value_type>());
  } else if constexpr (kIsInstance<T, std::vector> || kIsInstance<T, std::optional>) {
    return find_newest_field_version<typename T::value_type>();
  } else if constexpr (kIsInstance<T, std::variant>) {
    return []<typename... Types>(std::type_identity<std::variant<Types...>>) {
      return std::max({find_newest_field_version<Types>()...});
    }(std::type_identity<T>());
  } else if constexpr (std::is_aggregate_v<T> && !std::is_empty_v<T>) {
    return []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return std::max({find_newest_field_version<boost::pfr::tuple_element_t<kIndexes, T>>()...});
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  } else {
    return 0;
  }
}

template <typename T>
void read_value(ByteReader& reader, const Buffer& source, T& value);

template <typename Variant, size_t kIndex = 0>
void read_alternative(ByteReader& reader, const Buffer& source, size_t index, Variant& value) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    reader.set_failed();
  } else if (index == kIndex) {
    read_value(reader, source, value.template emplace<kIndex>());
  } else {
    read_alternative<Variant, kIndex + 1>(reader, source, index, value);
  }
}

template <typename T>
void read_value(ByteReader& reader, const Buffer& source, T& value) {
  if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number{};
    read_value(reader, source, number);
    value = static_cast<T>(number);
  } else if constexpr (std::unsigned_integral<T>) {
    const uint64_t number = reader.read_varint();
    if (number > std::numeric_limits<T>::max()) reader.set_failed();
    value = static_cast<T>(number);
  } else if constexpr (std::signed_integral<T>) {
    const uint64_t number = reader.read_varint();
    if (number > std::numeric_limits<std::make_unsigned_t<T>>::max()) reader.set_failed();
    value = static_cast<T>((number >> 1) ^ (0 - (number & 1)));
  } else if constexpr (std::same_as<T, std::string>) {
    value = to_text(reader.read_bytes(reader.read_varint()));
  } else if constexpr (std::same_as<T, Buffer>) {
    const ByteSpan bytes = reader.read_bytes(reader.read_varint());
    value = bytes.empty() ? Buffer() : source.get_slice(bytes.data() - source.data(), bytes.size());
  } else if constexpr (kIsInstance<T, std::vector>) {
    const uint64_t count = reader.read_element_count();
    for (uint64_t index = 0; index < count && !reader.has_failed(); ++index) {
      read_value(reader, source, value.emplace_back());
    }
  } else if constexpr (kIsInstance<T, std::optional>) {
    if (reader.read_varint() != 0) read_value(reader, source, value.emplace());
  } else if constexpr (kIsInstance<T, std::variant>) {
    read_alternative(reader, source, reader.read_varint(), value);
  } else if constexpr (kIsSince<T>) {
    if (reader.get_version() >= T::kFirstVersion) read_value(reader, source, *value);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { read_value(reader, source, field); });
  }
}

}  // namespace codec_internal

// An encoding in parts, which share the storage of the value's large Buffer fields.
struct SplitBuffer {
  Buffer first_part;
  std::vector<Buffer> other_parts;

  [[nodiscard]] size_t get_byte_count() const {
    size_t byte_count = first_part.size();
    for (const Buffer& part : other_parts) byte_count += part.size();
    return byte_count;
  }
};

// An output of append_encoded that refers to large Buffer fields instead of copying them.
class SplitEncoder : public Bytes {
 public:
  static constexpr size_t kMinSharedBytes = 2 * kKiB;

  void add_shared_field(const Buffer& field) { shared_fields_.emplace_back(size(), field); }
  [[nodiscard]] SplitBuffer take_parts();

 private:
  std::vector<std::pair<size_t, Buffer>> shared_fields_;  // With their offsets in the other bytes.
};

// Omits the fields of later versions.
template <std::derived_from<Bytes> Output, typename T>
void append_encoded(Output& output, const T& value, uint32_t version = kCurrentVersion) {
  using codec_internal::kIsInstance;
  if constexpr (std::is_enum_v<T>) {
    append_encoded(output, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::unsigned_integral<T>) {
    append_varint(output, value);
  } else if constexpr (std::signed_integral<T>) {
    const int64_t number = value;
    append_varint(output,
                  (static_cast<uint64_t>(number) << 1) ^ static_cast<uint64_t>(number >> 63));
  } else if constexpr (std::same_as<T, std::string>) {
    append_varint(output, value.size());
    output.append(to_bytes(value));
  } else if constexpr (std::same_as<T, Buffer>) {
    if constexpr (std::same_as<Output, SplitEncoder>) {
      if (value.size() >= SplitEncoder::kMinSharedBytes) {
        append_varint(output, value.size());
        return output.add_shared_field(value);
      }
    }
    constexpr size_t kTrailingFieldBytes = 256;  // Avoids a second copy for the fields that follow.
    output.reserve(output.size() + value.size() + kTrailingFieldBytes);
    append_varint(output, value.size());
    output.append(value);
  } else if constexpr (kIsInstance<T, std::vector>) {
    append_varint(output, value.size());
    for (const auto& element : value) append_encoded(output, element, version);
  } else if constexpr (kIsInstance<T, std::optional>) {
    append_varint(output, value.has_value());
    if (value) append_encoded(output, *value, version);
  } else if constexpr (kIsInstance<T, std::variant>) {
    append_varint(output, value.index());
    std::visit([&](const auto& alternative) { append_encoded(output, alternative, version); },
               value);
  } else if constexpr (codec_internal::kIsSince<T>) {
    if (version >= T::kFirstVersion) append_encoded(output, *value, version);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value,
                               [&](const auto& field) { append_encoded(output, field, version); });
  }
}

template <typename T>
[[nodiscard]] Buffer encode(const T& value, uint32_t version = kCurrentVersion) {
  Bytes output;
  append_encoded(output, value, version);
  return output;
}

// The concatenation of the parts is encode(value, version).
template <typename T>
[[nodiscard]] SplitBuffer encode_split(const T& value, uint32_t version = kCurrentVersion) {
  SplitEncoder output;
  append_encoded(output, value, version);
  return output.take_parts();
}

// Decodes exactly one T from untrusted bytes, or returns kCorruption. Buffer fields of the result
// share the storage of source. Enumeration values are not range-checked. A decoded element can be
// far larger than its encoding; max_element_count limits each vector.
template <typename T>
Result<T> decode(const Buffer& source, size_t max_element_count = SIZE_MAX,
                 uint32_t version = kCurrentVersion) {
  ByteReader reader(source, max_element_count, version);
  T value{};
  codec_internal::read_value(reader, source, value);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "malformed encoding: byte_count={}", source.size());
  }
  return value;
}

// An encoding with its version.
struct VersionedBuffer {
  Buffer bytes;
  uint32_t version = 0;
};

template <typename T>
Result<T> decode_content(const VersionedBuffer& content) {
  return decode<T>(content.bytes, SIZE_MAX, content.version);
}

// A stored value without an envelope of its own starts with a tag: the bytes 0x80 and 0x00, with
// which no encoding starts, and its version as a varint.
void append_version_tag(Bytes& output, uint32_t version);
// Bytes without a tag have version 5. Returns kUnsupportedFormat above kCurrentVersion.
Result<VersionedBuffer> remove_version_tag(const Buffer& bytes);

template <typename T>
[[nodiscard]] Buffer encode_tagged(const T& value, uint32_t version = get_active_version()) {
  Bytes output;
  append_version_tag(output, version);
  append_encoded(output, value, version);
  return output;
}

template <typename T>
Result<T> decode_tagged(const Buffer& bytes) {
  ASSIGN_OR_RETURN(const VersionedBuffer content, remove_version_tag(bytes));
  return decode_content<T>(content);
}

// Identifies a stored format. magic is four ASCII characters. A format that changes takes
// kCurrentVersion, so its versions can have gaps.
struct Format {
  std::string_view magic;
  uint32_t version = 0;
  uint32_t first_version = version;  // The oldest one that differs only by Since fields.
  uint32_t previous_version = 0;     // Is stored until `version` is active.
};

// Returns format with the version in which it is stored at active_version.
[[nodiscard]] Format select_stored_format(Format format,
                                          uint32_t active_version = get_active_version());

// Returns magic, version, CRC-32C of content, content.
[[nodiscard]] Buffer add_envelope(Format format, ByteSpan content);

// Returns kUnsupportedFormat if stored_version is above format.version. The caller has verified the
// checksum of the data.
Status check_format_version(Format format, uint32_t stored_version);

// Returns the content; kUnsupportedFormat for an intact envelope of a later version; or kCorruption
// that names the mismatch of magic, version or CRC.
Result<VersionedBuffer> remove_envelope(Format format, const Buffer& bytes);

template <typename T>
[[nodiscard]] Buffer encode_versioned(Format format, const T& value) {
  constexpr uint32_t kFieldVersion = codec_internal::find_newest_field_version<T>();
  CHECK(kFieldVersion <= format.version, "magic={} version={} would omit a field of version={}",
        format.magic, format.version, kFieldVersion);
  const Format stored_format = select_stored_format(format);
  return add_envelope(stored_format, encode(value, stored_format.version));
}

template <typename T>
Result<T> decode_versioned(Format format, const Buffer& bytes) {
  ASSIGN_OR_RETURN(const VersionedBuffer content, remove_envelope(format, bytes));
  return decode_content<T>(content);
}

}  // namespace pagestore
