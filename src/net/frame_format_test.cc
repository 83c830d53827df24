#include "net/frame_format.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "simulation/random_source.h"

namespace pagestore {
namespace {

Bytes encode_frame(const Frame& frame) {
  Bytes bytes;
  append_fixed(bytes, make_frame_header(frame));
  bytes.append(frame.payload);
  return bytes;
}

// Feeds stream in reads of random size.
Result<std::vector<Frame>> parse_stream(ByteSpan stream, size_t max_read_bytes) {
  RandomSource random(max_read_bytes);
  FrameParser parser;
  std::vector<Frame> frames;
  while (!stream.empty()) {
    const MutableByteSpan space = parser.prepare_read();
    const size_t byte_count =
        std::min({space.size(), stream.size(), random.draw_between(1, max_read_bytes)});
    std::memcpy(space.data(), stream.data(), byte_count);
    stream = stream.subspan(byte_count);
    parser.commit_read(byte_count);
    while (true) {
      ASSIGN_OR_RETURN(std::optional<Frame> frame, parser.take_frame());
      if (!frame) break;
      frames.push_back(std::move(*frame));
    }
  }
  return frames;
}

TEST(FrameFormatTest, RetainedPayloadsSurviveLaterReadsOfAnySize) {
  std::vector<Buffer> payloads;
  Bytes stream;
  for (size_t byte_count = 0; byte_count < kMiB; byte_count += byte_count / 4 + 1) {
    payloads.push_back(Buffer::copy_from(std::vector<uint8_t>(byte_count, payloads.size())));
    stream.append(encode_frame({7, byte_count, payloads.back()}));
  }
  for (const size_t max_read_bytes : {size_t{20}, 10 * kKiB, kGiB}) {
    const std::vector<Frame> frames = parse_stream(stream, max_read_bytes).value();
    ASSERT_EQ(frames.size(), payloads.size());
    for (size_t index = 0; index < frames.size(); ++index) {
      EXPECT_EQ(frames[index].request_id, payloads[index].size());
      EXPECT_TRUE(frames[index].payload == payloads[index]);
    }
  }
}

TEST(FrameFormatTest, EveryBitFlipIsDetected) {
  const Bytes stream = encode_frame({7, 8, Buffer::copy_from(to_bytes("payload"))});
  for (size_t bit_index = 0; bit_index < stream.size() * 8; ++bit_index) {
    Bytes damaged = stream;
    damaged[bit_index / 8] ^= 1 << bit_index % 8;
    EXPECT_EQ(parse_stream(damaged, 100).error().code, ErrorCode::kCorruption) << bit_index;
  }
}

TEST(FrameFormatTest, OversizedLengthAndOtherVersionAreNamed) {
  const auto get_message = [](WireHeader header) {
    header.header_crc = compute_header_crc(header);
    Bytes stream;
    append_fixed(stream, header);
    return parse_stream(stream, 100).error().message;
  };
  EXPECT_THAT(get_message({.payload_bytes = kMaxFramePayloadBytes + 1}),
              testing::HasSubstr("too large"));
  EXPECT_THAT(get_message({.protocol_version = kCurrentVersion + 2}),
              testing::HasSubstr(fmt::format("protocol_version={}", kCurrentVersion + 2)));
}

TEST(FrameFormatTest, ShorterHeaderOfPreviousVersionIsRefused) {
  const std::array<uint8_t, 24> header{2};
  EXPECT_THAT(parse_stream(header, 100).error().message, testing::HasSubstr("protocol_version=2"));
}

}  // namespace
}  // namespace pagestore
