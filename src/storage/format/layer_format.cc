#include "storage/format/layer_format.h"

#include <algorithm>

#include "base/compression.h"

namespace pagestore::storage {
namespace {

constexpr size_t kSearchFanout = 12;
constexpr uint32_t kLeafGroupSize = 16;
// Of a leaf with consecutive whole pages. Those are most of the index, and a miss searches only
// one.
constexpr uint32_t kDenseLeafGroupSize = 32;

// The low bits of a packed entry's first varint. The others have the increment of LayerKey::page.
constexpr uint64_t kEntryIsContinuation = 1;
constexpr uint64_t kEntryHasFullKey = 2;  // The key and the block's offset follow.
constexpr int kEntryFlagBitCount = 2;

// The header byte of a piece. With neither key flag, the piece has the previous piece's key.
constexpr uint8_t kKindMask = 0x0F;
constexpr uint8_t kHasDigests = 0x10;
constexpr uint8_t kHasFullKey = 0x20;
constexpr uint8_t kHasPageIncrement = 0x40;
// With kHasPageIncrement: the LSN is a signed difference from the previous piece's. With the
// previous piece's key: the before digest is omitted, and equals the previous after digest.
constexpr uint8_t kIsRelative = 0x80;
// Blocks of version 1 are not in frames. They start with a piece, which is never a barrier.
static_assert(is_barrier(PieceKind{kFirstFrameMarker}));
constexpr size_t kMaxPieceHeaderBytes =
    1 + sizeof(LayerKey) + 2 * kMaxVarintBytes + sizeof(PageDigests);

constexpr size_t kFilterLineBits = 512;
constexpr size_t kFilterBitsPerItem = 12;
constexpr int kFilterProbeCount = 7;

size_t get_filter_line_index(uint64_t key_hash, size_t line_count) {
  return (key_hash >> 32) * line_count >> 32;
}

// Calls visit(word_index, mask) for each bit of one item in its line.
template <typename Visitor>
void visit_filter_bits(uint64_t key_hash, bool is_base_item, Visitor visit) {
  uint64_t bits = mix_bits(is_base_item ? ~key_hash : key_hash);
  for (int index = 0; index < kFilterProbeCount; ++index, bits /= kFilterLineBits) {
    visit(bits % kFilterLineBits / 64, uint64_t{1} << (bits % 64));
  }
}

bool test_filter_line(std::span<const uint64_t> words, uint64_t key_hash, bool is_base_item) {
  uint64_t missing_bits = 0;
  visit_filter_bits(key_hash, is_base_item, [&](size_t word_index, uint64_t mask) {
    missing_bits |= mask & ~words[word_index];
  });
  return missing_bits == 0;
}

template <typename T>
void append_array(Bytes& output, std::span<const T> elements) {
  append_fixed(output, static_cast<uint32_t>(elements.size()));
  output.append({reinterpret_cast<const uint8_t*>(elements.data()), elements.size_bytes()});
}

template <typename T>
void read_array(ByteReader& reader, std::vector<T>& elements) {
  const ByteSpan bytes = reader.read_bytes(size_t{reader.read_fixed<uint32_t>()} * sizeof(T));
  elements.resize(bytes.size() / sizeof(T));
  std::ranges::copy(bytes, reinterpret_cast<uint8_t*>(elements.data()));
}

uint64_t encode_zigzag(uint64_t difference) { return difference << 1 ^ (0 - (difference >> 63)); }
uint64_t decode_zigzag(uint64_t number) { return number >> 1 ^ (0 - (number & 1)); }

void append_packed_entry(Bytes& output, const IndexEntry& previous, const IndexEntry& entry) {
  const uint64_t page_increment = entry.first_key.page - previous.first_key.page;
  const bool has_full_key = entry.first_key.prefix != previous.first_key.prefix ||
                            entry.first_key.directory != previous.first_key.directory ||
                            page_increment > UINT32_MAX ||
                            entry.block.offset != previous.block.offset + previous.block.byte_count;
  append_varint(output, (has_full_key ? kEntryHasFullKey : page_increment << kEntryFlagBitCount) |
                            (entry.is_continuation != 0 ? kEntryIsContinuation : 0));
  if (has_full_key) {
    append_fixed(output, entry.first_key);
    append_fixed(output, entry.block.offset);
  }
  append_varint(output, encode_zigzag(entry.first_lsn.value - previous.first_lsn.value));
  append_varint(output, entry.block.byte_count);
  append_fixed(output, entry.block.crc);
}

bool has_consecutive_pages(std::span<const IndexEntry> entries) {
  const auto skips_page = [](const IndexEntry& left, const IndexEntry& right) {
    return left.first_key.prefix != right.first_key.prefix ||
           left.first_key.directory != right.first_key.directory ||
           right.first_key.page - left.first_key.page > 1;
  };
  return std::ranges::adjacent_find(entries, skips_page) == entries.end();
}

// Replaces entry by the one that follows it.
void read_packed_entry(ByteReader& reader, IndexEntry& entry) {
  const uint64_t header = reader.read_varint();
  entry.is_continuation = header & kEntryIsContinuation;
  if ((header & kEntryHasFullKey) != 0) {
    entry.first_key = reader.read_fixed<LayerKey>();
    entry.block.offset = reader.read_fixed<uint32_t>();
  } else {
    entry.first_key.page += header >> kEntryFlagBitCount;
    entry.block.offset += entry.block.byte_count;
  }
  entry.first_lsn.value += decode_zigzag(reader.read_varint());
  entry.block.byte_count = static_cast<uint32_t>(reader.read_varint());
  entry.block.crc = reader.read_fixed<uint32_t>();
}

}  // namespace

void IndexBlock::append_encoding(Bytes& output, std::span<const IndexEntry> entries,
                                 std::span<const FilterItem> filter_items) {
  const size_t item_count =
      filter_items.size() + std::ranges::count(filter_items, true, &FilterItem::has_base);
  std::vector<FilterLine> filter(item_count * kFilterBitsPerItem / kFilterLineBits + 1);
  for (const FilterItem& item : filter_items) {
    FilterLine& line = filter[get_filter_line_index(item.key_hash, filter.size())];
    const auto set_bit = [&](size_t word_index, uint64_t mask) { line.words[word_index] |= mask; };
    visit_filter_bits(item.key_hash, false, set_bit);
    if (item.has_base) visit_filter_bits(item.key_hash, true, set_bit);
  }
  append_array(output, entries);
  append_array<FilterLine>(output, filter);
}

Result<IndexBlock> IndexBlock::decode(ByteSpan bytes) {
  ByteReader reader(bytes);
  IndexBlock block;
  std::vector<IndexEntry> entries;
  read_array(reader, entries);
  read_array(reader, block.filter_);
  if (!reader.is_at_end() || entries.empty() || block.filter_.empty()) {
    return make_malformed_block_error();
  }
  const bool is_root = block.filter_.size() == 1 && block.filter_[0].words == FilterLine().words;
  block.group_size_ = is_root ? 1 : kLeafGroupSize;
  const auto lacks_base = [&](const IndexEntry& entry) {
    return !block.may_have_base(compute_key_hash(entry.first_key.get_page_key()));
  };
  // The filter of such a leaf would pass every key that can reach it, except after its last one.
  if (entries.size() > kDenseLeafGroupSize && has_consecutive_pages(entries) &&
      std::ranges::none_of(entries, lacks_base)) {
    block.filter_ = std::vector<FilterLine>();
    block.group_size_ = kDenseLeafGroupSize;
  }
  block.pack_entries(entries);
  return block;
}

void IndexBlock::pack_entries(std::span<const IndexEntry> entries) {
  entry_count_ = static_cast<uint32_t>(entries.size());
  last_start_key_ = entries.back().first_key;
  const size_t group_count = (entries.size() + group_size_ - 1) / group_size_;
  group_starts_.reserve(group_count);
  group_offsets_.reserve(group_count);
  Bytes packed;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index % group_size_ == 0) {
      group_starts_.push_back(entries[index]);
      group_offsets_.push_back(static_cast<uint32_t>(packed.size()));
    } else {
      append_packed_entry(packed, entries[index - 1], entries[index]);
    }
  }
  packed_entries_.assign(packed.begin(), packed.end());
}

ByteReader IndexBlock::make_group_reader(size_t group_index) const {
  return ByteReader(ByteSpan(packed_entries_).subspan(group_offsets_[group_index]));
}

IndexEntries IndexBlock::unpack_entries(size_t first_index, size_t end_index) const {
  end_index = std::min<size_t>(end_index, entry_count_);
  CHECK(first_index < end_index, "first_index={} end_index={}", first_index, end_index);
  IndexEntries entries;
  entries.reserve(end_index - first_index);
  ByteReader reader = make_group_reader(first_index / group_size_);
  IndexEntry entry;
  for (size_t index = first_index - first_index % group_size_; index < end_index; ++index) {
    if (index % group_size_ == 0) {
      entry = group_starts_[index / group_size_];
    } else {
      read_packed_entry(reader, entry);
    }
    if (index >= first_index) entries.push_back(entry);
  }
  return entries;
}

size_t IndexBlock::get_memory_bytes() const {
  return sizeof(IndexBlock) + group_starts_.size() * (sizeof(IndexEntry) + sizeof(uint32_t)) +
         packed_entries_.size() + filter_.size() * sizeof(FilterLine);
}

bool are_blocks_intact(std::span<const IndexEntry> blocks, ByteSpan bytes) {
  return std::ranges::all_of(blocks, [&](const IndexEntry& entry) {
    const BlockReference& block = entry.block;
    const size_t offset = block.offset - blocks.front().block.offset;
    return offset + block.byte_count <= bytes.size() &&
           compute_crc32c(bytes.subspan(offset, block.byte_count)) == block.crc;
  });
}

void IndexBlock::prefetch_lookup(uint64_t key_hash) const {
  __builtin_prefetch(filter_.data() + get_filter_line_index(key_hash, filter_.size()));
  __builtin_prefetch(group_offsets_.data());
  const size_t step = group_starts_.size() / kSearchFanout + 1;
  for (size_t index = step; index < group_starts_.size(); index += step) {
    __builtin_prefetch(&group_starts_[index]);
  }
}

// The entries that one round compares are independent loads, so a leaf that is not in the CPU's
// cache costs two memory latencies, and not the seven of a binary search.
IndexBlock::Match IndexBlock::find_entry(const LayerKey& key, Lsn lsn) const {
  const auto starts_at_or_before = [&](const IndexEntry& entry) {
    return std::tie(entry.first_key, entry.first_lsn) <= std::tie(key, lsn);
  };
  std::span<const IndexEntry> candidates = group_starts_;
  while (candidates.size() > 1) {
    const size_t step = candidates.size() / kSearchFanout + 1;
    for (size_t index = step; index < candidates.size(); index += step) {
      __builtin_prefetch(&candidates[index]);
    }
    size_t first_index = 0;
    while (first_index + step < candidates.size() &&
           starts_at_or_before(candidates[first_index + step])) {
      first_index += step;
    }
    candidates = candidates.subspan(first_index, std::min(step, candidates.size() - first_index));
  }
  const size_t group_index = candidates.data() - group_starts_.data();
  Match match{group_index * group_size_, candidates.front()};
  if (group_size_ == 1) return match;
  const size_t last_index = std::min<size_t>(match.index + group_size_, entry_count_) - 1;
  ByteReader reader = make_group_reader(group_index);
  for (IndexEntry next = match.entry; match.index < last_index; match = {match.index + 1, next}) {
    read_packed_entry(reader, next);
    if (!starts_at_or_before(next)) break;
  }
  return match;
}

bool IndexBlock::test_filter(uint64_t key_hash, bool is_base_item) const {
  if (filter_.empty()) return true;
  const FilterLine& line = filter_[get_filter_line_index(key_hash, filter_.size())];
  return test_filter_line(line.words, key_hash, is_base_item);
}

std::vector<uint64_t> IndexBlock::copy_filter_words() const {
  std::vector<uint64_t> words;
  for (const FilterLine& line : filter_) std::ranges::copy(line.words, std::back_inserter(words));
  return words;
}

bool may_filter_have_key(std::span<const uint64_t> filter_words, uint64_t key_hash) {
  constexpr size_t kLineWordCount = kFilterLineBits / 64;
  const size_t line_count = filter_words.size() / kLineWordCount;
  if (line_count == 0) return true;
  const size_t word_index = get_filter_line_index(key_hash, line_count) * kLineWordCount;
  return test_filter_line(filter_words.subspan(word_index), key_hash, /*is_base_item=*/false);
}

void DataBlockWriter::append(Bytes& output, const KeyedPiece& item) {
  const auto& [key, piece] = item;
  output.reserve(output.size() + kMaxPieceHeaderBytes + piece.payload.size());
  uint8_t* cursor = output.end();
  uint8_t& header = *cursor++;
  header = static_cast<uint8_t>(piece.kind) | (piece.digests ? kHasDigests : 0);
  uint64_t lsn_number = piece.lsn - previous_lsn_;
  bool is_linked = false;
  if (key.prefix != previous_key_.prefix || key.directory != previous_key_.directory) {
    header |= kHasFullKey;
    store(cursor, key);
    cursor += sizeof(key);
    lsn_number = piece.lsn.value;
  } else if (key.page != previous_key_.page) {
    header |= kHasPageIncrement | kIsRelative;
    cursor = store_varint(cursor, key.page - previous_key_.page);
    lsn_number = encode_zigzag(lsn_number);
  } else if (piece.digests && previous_digest_ == piece.digests->before) {
    header |= kIsRelative;
    is_linked = true;
  }
  cursor = store_varint(cursor, lsn_number);
  previous_digest_.reset();
  if (piece.digests) {
    store(cursor, piece.digests->before);
    if (!is_linked) cursor += sizeof(uint32_t);
    store(cursor, previous_digest_.emplace(piece.digests->after));
    cursor += sizeof(uint32_t);
  }
  cursor = store_varint(cursor, piece.payload.size());
  output.resize(cursor - output.data());
  output.append(piece.payload);
  previous_key_ = key;
  previous_lsn_ = piece.lsn;
}

Result<Buffer> decompress_blocks(const Buffer& blocks) {
  if (blocks.empty() || !is_frame_marker(*blocks.begin())) return blocks;
  return decode_frames(blocks);
}

[[gnu::flatten]] bool DataBlockReader::read(KeyedPiece& item) {
  if (reader_.is_at_end()) return false;
  auto& [key, piece] = item;
  const auto header = reader_.read_fixed<uint8_t>();
  const bool is_new_key = (header & (kHasFullKey | kHasPageIncrement)) != 0;
  const bool is_relative = (header & kIsRelative) != 0;
  if (is_new_key) {
    if ((header & kHasFullKey) != 0) {
      key = reader_.read_fixed<LayerKey>();
    } else {
      key.page += reader_.read_varint();
    }
    piece.key = key.get_page_key();
    if (!is_relative) piece.lsn = {};
  }
  piece.kind = static_cast<PieceKind>(header & kKindMask);
  if (is_barrier(piece.kind)) reader_.set_failed();
  const uint64_t lsn_number = reader_.read_varint();
  piece.lsn.value += is_new_key && is_relative ? decode_zigzag(lsn_number) : lsn_number;
  if ((header & kHasDigests) == 0) {
    piece.digests.reset();
  } else if (is_relative && !is_new_key) {
    piece.digests = {piece.digests.value_or(PageDigests()).after, reader_.read_fixed<uint32_t>()};
  } else {
    piece.digests = reader_.read_fixed<PageDigests>();
  }
  piece.payload = reader_.read_bytes(reader_.read_varint());
  return !reader_.has_failed();
}

}  // namespace pagestore::storage
