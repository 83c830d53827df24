// Fuzzes the decoding of every message, every response and the stored protocol structs. The first
// byte of an input selects the type.
#include <message_list.h>

#include <vector>

#include "base/codec.h"

namespace pagestore::fuzz {
namespace {

using Check = void (*)(const Buffer& bytes);

// Whatever decodes must have an encoding that decodes to the same value.
template <typename T>
void check_decoding(const Buffer& bytes) {
  const Result<T> value = decode<T>(bytes);
  if (!value) {
    CHECK(value.error().code == ErrorCode::kCorruption);
    return;
  }
  const Buffer canonical_bytes = encode(*value);
  const Result<T> second_value = decode<T>(canonical_bytes);
  CHECK(second_value && encode(*second_value) == canonical_bytes);
  if constexpr (std::same_as<T, ShardMap>) std::ignore = value->find_owner({}, Lsn{1});
}

void check_envelope(const Buffer& bytes) {
  constexpr Format kFormat{"FUZZ", 1};
  const auto content = remove_envelope(kFormat, bytes);
  CHECK(!content || add_envelope(kFormat, content->bytes) == bytes);
}

template <typename Message>
void add_message_checks(std::vector<Check>& checks) {
  checks.push_back(check_decoding<Message>);
  if constexpr (requires { typename Message::Response; }) {
    checks.push_back(check_decoding<typename Message::Response>);
  }
}

template <typename... Messages>
std::vector<Check> list_checks(std::type_identity<std::tuple<Messages...>>) {
  static_assert(sizeof...(Messages) > 0, "message_list.h is empty");
  std::vector<Check> checks{check_envelope, check_decoding<Error>, check_decoding<LogEntry>,
                            check_decoding<ManifestPointer>, check_decoding<ShardMap>};
  (add_message_checks<Messages>(checks), ...);
  return checks;
}

}  // namespace
}  // namespace pagestore::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto checks = pagestore::fuzz::list_checks(std::type_identity<MessageList>());
  if (size == 0) return -1;
  // Borrows libFuzzer's allocation, which has the exact size of the input.
  checks[data[0] % checks.size()](pagestore::Buffer(nullptr, {data + 1, size - 1}));
  return 0;
}
