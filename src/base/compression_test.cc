#include "base/compression.h"

#include <gtest/gtest.h>

#include <random>

namespace pagestore {
namespace {

// Each byte has one of value_count values, and is repeated four times if that is below 256.
Bytes make_content(size_t byte_count, uint32_t value_count) {
  std::mt19937 random(byte_count);
  Bytes content(byte_count);
  for (size_t index = 0; index < byte_count; ++index) {
    const bool is_repeated = value_count < 256 && index % 4 != 0;
    content[index] = is_repeated ? content[index - 1] : random() % value_count;
  }
  return content;
}

class CompressionTest : public testing::TestWithParam<Compression> {};

TEST_P(CompressionTest, ConsecutiveFramesDecodeToTheirConcatenatedContent) {
  Bytes frames;
  Bytes expected;
  for (const size_t byte_count : {0, 1, 7, 127, 128, 5000, 200'000}) {
    for (const uint32_t value_count : {1, 3, 256}) {
      const Bytes content = make_content(byte_count, value_count);
      append_frame(frames, content, GetParam());
      expected.append(content);
      EXPECT_TRUE(decode_frames(Bytes(frames)).value() == Buffer::copy_from(expected));
    }
  }
}

TEST_P(CompressionTest, OnlyCompressibleContentIsCompressed) {
  Bytes frame;
  append_frame(frame, make_content(5000, 256), GetParam());
  EXPECT_EQ(frame.size(), 5003);
  frame.clear();
  append_frame(frame, make_content(5000, 2), GetParam());
  EXPECT_EQ(frame.size() < 2500, GetParam() != Compression::kNone);
}

TEST_P(CompressionTest, TruncatedFrameIsRefusedAndChangedBytesAreHarmless) {
  Bytes frame;
  append_frame(frame, make_content(600, 3), GetParam());
  for (size_t offset = 1; offset < frame.size(); ++offset) {
    EXPECT_EQ(decode_frames(Buffer::copy_from(ByteSpan(frame).first(offset))).error().code,
              ErrorCode::kCorruption);
    Bytes changed = frame;
    changed[offset] ^= 0x55;
    if (const Result<Buffer> content = decode_frames(std::move(changed)); content && offset > 2) {
      EXPECT_EQ(content->size(), 600);
    }
  }
  frame[0] = 0;
  EXPECT_FALSE(decode_frames(std::move(frame)));
}

INSTANTIATE_TEST_SUITE_P(Codecs, CompressionTest,
                         testing::Values(Compression::kNone, Compression::kLz4,
                                         Compression::kZstd));

}  // namespace
}  // namespace pagestore
