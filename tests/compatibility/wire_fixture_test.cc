// The C++ codec decodes and re-encodes the recorded frames. test_wire_fixture.py does so in Python.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "net/frame_format.h"
#include "protocol/admin_messages.h"
#include "protocol/controller_messages.h"
#include "protocol/log_messages.h"
#include "protocol/shard_messages.h"

namespace pagestore {
namespace {

template <typename T>
Result<Buffer> reencode_payload(const Buffer& payload) {
  ASSIGN_OR_RETURN(const T value, decode<T>(payload));
  return encode(value);
}

struct MessageCodec {
  Result<Buffer> (*reencode_request)(const Buffer&);
  Result<Buffer> (*reencode_reply)(const Buffer&);
};

template <typename... Requests>
std::map<uint16_t, MessageCodec> make_codecs() {
  return {{Requests::kType,
           {reencode_payload<Requests>, reencode_payload<typename Requests::Response>}}...};
}

Result<Frame> parse_frame(std::string_view bytes) {
  FrameParser parser;
  while (!bytes.empty()) {
    const MutableByteSpan space = parser.prepare_read();
    const size_t byte_count = bytes.copy(reinterpret_cast<char*>(space.data()), space.size());
    parser.commit_read(byte_count);
    bytes.remove_prefix(byte_count);
    ASSIGN_OR_RETURN(std::optional<Frame> frame, parser.take_frame());
    if (frame) return std::move(*frame);
  }
  return make_error(ErrorCode::kCorruption, "the frame is incomplete");
}

TEST(WireFixtureTest, RecordedFramesAreReencodedExactly) {
  const auto codecs =
      make_codecs<GetRouteRequest, ListDatabasesRequest, OpenWriterRequest, AppendRequest,
                  AppendPartRequest, GetLogStatusRequest, GetPagesRequest, GetSizesRequest>();
  std::ifstream file(fmt::format("{}/frames-{}.txt", FIXTURE_DIRECTORY, kCurrentVersion));
  std::map<uint16_t, size_t> frame_counts;
  uint16_t request_type = 0;
  for (std::string line; std::getline(file, line);) {
    const std::string bytes = absl::HexStringToBytes(line);
    Result<Frame> frame = parse_frame(bytes);
    ASSERT_TRUE(frame) << to_string(frame.error());
    auto* reencode = &reencode_payload<Error>;
    if (frame->type == kReplyFrameType) {
      reencode = codecs.at(request_type).reencode_reply;
    } else if (frame->type != kErrorFrameType) {
      request_type = frame->type;
      reencode = codecs.at(request_type).reencode_request;
    }
    const Result<Buffer> payload = reencode(frame->payload);
    ASSERT_TRUE(payload) << "request_type=" << request_type << " frame_type=" << frame->type;
    frame->payload = *payload;
    Bytes encoding;
    append_fixed(encoding, make_frame_header(*frame));
    encoding.append(*payload);
    EXPECT_EQ(to_text(encoding), bytes) << "request_type=" << request_type;
    ++frame_counts[frame->type];
  }
  EXPECT_EQ(frame_counts.size(), codecs.size() + 2) << "each request, a reply and an error";
}

}  // namespace
}  // namespace pagestore
