#include "storage/format/page_payload.h"

#include "base/codec.h"

namespace pagestore::storage {
namespace {

constexpr size_t kLineBytes = 64;

struct Hole {
  uint16_t offset = 0;
  uint16_t length = 0;
};

bool is_zero_line(const uint8_t* line) {
  uint64_t bits = 0;
  for (size_t offset = 0; offset < kLineBytes; offset += sizeof(bits)) {
    bits |= load<uint64_t>(line + offset);
  }
  return bits == 0;
}

// Returns the run of zeros that has the most whole lines, or an empty one.
Hole find_hole(ByteSpan page) {
  size_t begin = 0;
  size_t end = 0;
  for (size_t run_begin = 0, offset = 0; offset < kPageSize; offset += kLineBytes) {
    if (!is_zero_line(&page[offset])) {
      run_begin = offset + kLineBytes;
    } else if (offset + kLineBytes - run_begin > end - begin) {
      begin = run_begin;
      end = offset + kLineBytes;
    }
  }
  if (begin == end) return {};
  while (begin > 0 && page[begin - 1] == 0) --begin;
  while (end < kPageSize && page[end] == 0) ++end;
  return {static_cast<uint16_t>(begin), static_cast<uint16_t>(end - begin)};
}

}  // namespace

void append_page_payload(Bytes& output, ByteSpan page) {
  const Hole hole = find_hole(page);
  if (hole.length > 0) append_fixed(output, hole);
  output.append(page.first(hole.offset));
  output.append(page.subspan(hole.offset + hole.length));
}

bool decode_page_payload(ByteSpan payload, Page& page) {
  ByteReader reader(payload);
  const Hole hole = payload.size() == kPageSize ? Hole() : reader.read_fixed<Hole>();
  const ByteSpan bytes = reader.get_remaining();
  if (bytes.size() + hole.length != kPageSize || hole.offset > bytes.size()) return false;
  std::memcpy(page.data(), bytes.data(), hole.offset);
  std::memset(page.data() + hole.offset, 0, hole.length);
  std::memcpy(page.data() + hole.offset + hole.length, bytes.data() + hole.offset,
              bytes.size() - hole.offset);
  return true;
}

}  // namespace pagestore::storage
