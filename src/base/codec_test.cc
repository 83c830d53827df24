#include "base/codec.h"

#include <gmock/gmock.h>

namespace pagestore {
namespace {

using testing::HasSubstr;

struct Empty {
  friend bool operator==(Empty, Empty) = default;
};

struct Sample {
  bool flag = false;
  int64_t signed_number = 0;
  uint64_t unsigned_number = 0;
  ErrorCode code{};
  std::string text;
  Buffer bytes;
  std::vector<std::optional<uint16_t>> numbers;
  std::variant<Empty, std::string> alternative;

  friend bool operator==(const Sample&, const Sample&) = default;
};

Buffer make_buffer(const std::vector<uint8_t>& bytes) { return Buffer::copy_from(bytes); }

Sample make_sample() {
  return {true,
          INT64_MIN,
          UINT64_MAX,
          ErrorCode::kFenced,
          "text",
          make_buffer({1, 2}),
          {65535, std::nullopt},
          "second"};
}

TEST(CodecTest, EveryFieldKindRoundTrips) {
  EXPECT_TRUE(decode<Sample>(encode(make_sample())).value() == make_sample());
  EXPECT_TRUE(decode<Sample>(encode(Sample{})).value() == Sample{});
}

TEST(CodecTest, EncodingIsStable) {
  EXPECT_TRUE(encode(uint32_t{300}) == make_buffer({0xAC, 0x02}));
  EXPECT_TRUE(encode(int32_t{-2}) == make_buffer({3}));
  EXPECT_TRUE(encode(std::optional<std::string>("a")) == make_buffer({1, 1, 'a'}));
}

TEST(CodecTest, DecodedBufferSharesTheSource) {
  const Buffer source = encode(make_buffer({1, 2, 3}));
  EXPECT_EQ(decode<Buffer>(source).value().data(), source.data() + 1);
}

TEST(CodecTest, TruncatedAndExtendedInputsAreRefused) {
  const Buffer source = encode(make_sample());
  for (size_t byte_count = 0; byte_count < source.size(); ++byte_count) {
    EXPECT_FALSE(decode<Sample>(source.get_slice(0, byte_count))) << byte_count;
  }
  Bytes extended(source);
  extended.push_back(0);
  EXPECT_EQ(decode<Sample>(std::move(extended)).error().code, ErrorCode::kCorruption);
}

TEST(CodecTest, ValuesOutOfRangeAreRefused) {
  EXPECT_FALSE(decode<uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<bool>(encode(2U)));
  EXPECT_FALSE(decode<int8_t>(encode(128)));
  EXPECT_FALSE(decode<int8_t>(encode(-129)));
  EXPECT_FALSE(decode<uint64_t>(make_buffer({255, 255, 255, 255, 255, 255, 255, 255, 255, 2})));
  EXPECT_FALSE((decode<std::variant<Empty, bool>>(encode(2U))));
  EXPECT_FALSE(decode<std::vector<uint64_t>>(encode(UINT64_MAX)));
  EXPECT_FALSE(decode<std::string>(encode(UINT64_MAX)));
}

TEST(CodecTest, EnvelopeDetectsEveryBitFlipAndNamesVersionMismatch) {
  constexpr Format kFormat{"TEST", 3};
  const Buffer source = encode_versioned(kFormat, make_sample());
  EXPECT_TRUE(decode_versioned<Sample>(kFormat, source).value() == make_sample());
  for (size_t bit_index = 0; bit_index < source.size() * 8; ++bit_index) {
    Bytes damaged(source);
    damaged[bit_index / 8] ^= 1 << bit_index % 8;
    EXPECT_FALSE(decode_versioned<Sample>(kFormat, std::move(damaged))) << bit_index;
  }
  EXPECT_THAT(decode_versioned<Sample>({"TEST", 4}, source).error().message, HasSubstr("version"));
}

TEST(CodecTest, LaterVersionIsUnsupportedOnlyIfItsChecksumMatches) {
  const Buffer later = encode_versioned({"TEST", 4}, make_sample());
  const Error error = remove_envelope({"TEST", 3}, later).error();
  EXPECT_EQ(error.code, ErrorCode::kUnsupportedFormat);
  EXPECT_THAT(error.message, HasSubstr("magic=TEST version=4 supported_version=3"));
  Bytes damaged(later);
  damaged[damaged.size() - 1] ^= 1;
  EXPECT_EQ(remove_envelope({"TEST", 3}, std::move(damaged)).error().code, ErrorCode::kCorruption);
}

TEST(CodecTest, FlippedBitOfAnyVersionIsCorruption) {
  constexpr size_t kVersionOffset = 4;
  for (uint32_t version = 1; version <= 8; ++version) {
    const Format format{"TEST", version};
    for (size_t bit_index = 0; bit_index < 32; ++bit_index) {
      Bytes damaged(add_envelope(format, encode(make_sample())));
      damaged[kVersionOffset + bit_index / 8] ^= 1 << bit_index % 8;
      EXPECT_EQ(remove_envelope(format, std::move(damaged)).error().code, ErrorCode::kCorruption)
          << "version=" << version << " bit_index=" << bit_index;
    }
  }
}

struct RowV5 {
  uint32_t first = 0;
  uint32_t last = 0;
};

struct Row {
  uint32_t first = 0;
  Since<6, std::string> added;
  uint32_t last = 0;

  friend bool operator==(const Row&, const Row&) = default;
};

template <typename T>
using Nested = std::vector<std::optional<std::variant<uint8_t, T>>>;

const Nested<RowV5> kOldRows{RowV5{128, 2}};
const Nested<Row> kUpgradedRows{Row{.first = 128, .last = 2}};
const Nested<Row> kNewRows{Row{128, std::string("text"), 2}};

TEST(CodecTest, EarlierVersionOmitsAddedField) {
  EXPECT_EQ(encode(kNewRows, 5), encode(kOldRows));
  EXPECT_EQ(decode<Nested<Row>>(encode(kNewRows)).value(), kNewRows);
}

TEST(CodecTest, EnvelopeSelectsFieldsByStoredVersion) {
  constexpr Format kFormat{"TEST", 6, 2};
  const auto decode_rows = [&](const Buffer& bytes) {
    return decode_versioned<Nested<Row>>(kFormat, bytes);
  };
  EXPECT_EQ(decode_rows(encode_versioned(kFormat, kNewRows)).value(), kNewRows);
  EXPECT_EQ(decode_rows(encode_versioned({"TEST", 2}, kOldRows)).value(), kUpgradedRows);
  EXPECT_EQ(decode_rows(encode_versioned({"TEST", 1}, kOldRows)).error().code,
            ErrorCode::kCorruption);
}

TEST(CodecDeathTest, FormatThatWouldOmitFieldAborts) {
  EXPECT_DEATH(std::ignore = encode_versioned({"TEST", 5}, kNewRows), "would omit a field");
}

TEST(CodecTest, TagSelectsFieldsByStoredVersion) {
  EXPECT_EQ(decode_tagged<Nested<Row>>(encode_tagged(kNewRows)).value(), kNewRows);
  EXPECT_EQ(decode_tagged<Nested<Row>>(encode_tagged(kNewRows, 5)).value(), kUpgradedRows);
  // The varint 128 starts with the same byte as a tag.
  EXPECT_EQ(decode_tagged<Row>(encode(RowV5{128, 2})).value(), (Row{.first = 128, .last = 2}));
  EXPECT_EQ(decode_tagged<Row>(encode_tagged(Row{}, kCurrentVersion + 1)).error().code,
            ErrorCode::kUnsupportedFormat);
  EXPECT_EQ(decode_tagged<Row>(encode_tagged(Row{}).get_slice(0, 2)).error().code,
            ErrorCode::kCorruption);
}

TEST(CodecTest, VarintOfEachLengthIsReadUnlessItIsTruncatedOrOverflows) {
  for (int shift = 0; shift < 64; ++shift) {
    for (const uint64_t value : {uint64_t{1} << shift, UINT64_MAX >> shift}) {
      Bytes bytes;
      append_varint(bytes, value);
      const size_t byte_count = bytes.size();
      bytes.push_back(0xFF);
      for (size_t size = 0; size <= bytes.size(); ++size) {
        ByteReader reader(ByteSpan(bytes).first(size));
        EXPECT_EQ(reader.read_varint(), size < byte_count ? 0 : value);
        EXPECT_EQ(reader.has_failed(), size < byte_count);
        EXPECT_EQ(reader.is_at_end(), size <= byte_count);
      }
    }
  }
  Bytes bytes;
  append_varint(bytes, UINT64_MAX);
  ++bytes[bytes.size() - 1];
  EXPECT_FALSE(decode<uint64_t>(std::move(bytes)));
}

}  // namespace
}  // namespace pagestore
