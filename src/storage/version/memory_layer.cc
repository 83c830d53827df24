#include "storage/version/memory_layer.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace pagestore::storage {
namespace {

constexpr size_t kMinChunkBytes = 1 * kKiB;
constexpr size_t kMaxChunkBytes = 120 * kKiB;
constexpr size_t kPrefetchBytes = 1 * kKiB;  // Ahead of the next entry.
constexpr size_t kBarrierBytes = 192;        // With its share of the index.
constexpr size_t kCacheLineBytes = 64;
constexpr size_t kMaxLineTag = 7;  // Fits in the alignment of allocate_bytes.
constexpr size_t kMinBlockLength = 4;
// Entries are in the order of the log, so each is a cache miss. This many are loaded concurrently.
constexpr size_t kPrefetchedPieceCount = 24;

// Above this size, the vectorized library is faster than one instruction for each word.
constexpr size_t kMaxScalarCrcBytes = 512;

// Unlike the intrinsic, this is inlined without a compiler option for SSE 4.2.
uint64_t extend_crc(uint64_t crc, uint64_t word) {
  asm("crc32q %1, %0" : "+r"(crc) : "r"(word));
  return crc;
}

uint64_t compute_payload_crc(ByteSpan payload) {
  constexpr size_t kWordBytes = sizeof(uint64_t);
  if (payload.size() > kMaxScalarCrcBytes) return compute_crc32c(payload);
  uint64_t crc = 0;
  if (payload.size() < kWordBytes) {
    for (const uint8_t byte : payload) crc = extend_crc(crc, byte);
    return crc;
  }
  const size_t last_offset = payload.size() - kWordBytes;
  size_t offset = 0;
  for (; offset < last_offset; offset += kWordBytes) {
    crc = extend_crc(crc, load<uint64_t>(&payload[offset]));
  }
  // The shift removes the bytes that the loop has included.
  return extend_crc(crc, load<uint64_t>(&payload[last_offset]) >> 8 * (offset - last_offset));
}

[[gnu::always_inline]] inline uint16_t compute_checksum(const Piece& piece, uint64_t key_hash) {
  uint64_t crc = extend_crc(extend_crc(0, key_hash), piece.lsn.value);
  crc = extend_crc(crc, piece.digests ? ~std::bit_cast<uint64_t>(*piece.digests) : 0);
  crc = extend_crc(crc, piece.payload.size() << 8 | static_cast<uint64_t>(piece.kind));
  crc = extend_crc(crc, compute_payload_crc(piece.payload));
  return crc ^ (crc >> 16);
}

}  // namespace

void MemoryLayer::Reference::prefetch_entry() const {
  const size_t tag = reinterpret_cast<uintptr_t>(tagged_address) & kMaxLineTag;
  // Repeating the last line costs less than a mispredicted branch.
  for (size_t index = 0; index < 4 || index <= tag; ++index) {
    __builtin_prefetch(tagged_address + std::min(index, tag) * kCacheLineBytes);
  }
}

[[gnu::always_inline]] inline Piece MemoryLayer::Reference::get_piece(const PageKey& key) const {
  const auto* const entry = reinterpret_cast<const Entry*>(
      tagged_address - (reinterpret_cast<uintptr_t>(tagged_address) & kMaxLineTag));
  const Piece piece{entry->kind,
                    key,
                    lsn,
                    entry->has_digests ? std::optional(entry->digests) : std::nullopt,
                    {reinterpret_cast<const uint8_t*>(entry + 1), entry->payload_bytes}};
  CHECK(compute_checksum(piece, compute_key_hash(key)) == entry->checksum,
        "memory corruption: an unflushed piece fails its checksum: key={} lsn={}", key, lsn);
  return piece;
}

MemoryLayer::Slot& MemoryLayer::Table::probe(const PageKey& key, uint64_t key_hash) const {
  const uint64_t directory = pack_directory(key.relation.directory);
  const uint64_t page = pack_page(key);
  for (size_t index = key_hash & mask;; index = (index + 1) & mask) {
    Slot& slot = slots[index];
    if ((slot.page == page && slot.directory == directory && Fork(slot.fork) == key.fork) ||
        !slot.is_used()) {
      return slot;
    }
  }
}

void MemoryLayer::grow_table(Table& table) {
  const size_t old_capacity = table.slots ? table.mask + 1 : 0;
  const size_t capacity = std::max<size_t>(4, 2 * old_capacity);
  const auto old_slots = std::exchange(table.slots, std::make_unique<Slot[]>(capacity));
  table.mask = capacity - 1;
  for (const Slot& slot : std::span(old_slots.get(), old_capacity)) {
    if (slot.is_used()) table.probe(slot.get_key(), compute_key_hash(slot.get_key())) = slot;
  }
  byte_count_ += (capacity - old_capacity) * sizeof(Slot);
}

MemoryLayer::Slot& MemoryLayer::find_or_add_slot(const PageKey& key, uint64_t key_hash) {
  Table& table = tables_[get_table_index(key_hash)];
  if (table.used_count * 3 >= table.mask * 2) [[unlikely]]
    grow_table(table);
  Slot& slot = table.probe(key, key_hash);
  if (!slot.is_used()) {
    slot.directory = pack_directory(key.relation.directory);
    slot.page = pack_page(key);
    slot.fork = static_cast<uint32_t>(key.fork);
    ++table.used_count;
    if (key.is_size_key()) size_keys_.push_back(key);
  }
  return slot;
}

MemoryLayer::History& MemoryLayer::get_history(Slot& slot) {
  if (slot.history_number == 0) {
    histories_.emplace_back();
    slot.history_number = histories_.size();
    CHECK(slot.history_number != 0);
  }
  return histories_[slot.history_number - 1];
}

uint8_t* MemoryLayer::allocate_bytes(MutableByteSpan& arena, size_t byte_count) {
  byte_count = (byte_count + alignof(Reference) - 1) & ~(alignof(Reference) - 1);
  if (byte_count > arena.size()) [[unlikely]] {
    const size_t chunk_bytes =
        std::max(byte_count, std::clamp(byte_count_ / 16, kMinChunkBytes, kMaxChunkBytes));
    arena = {chunks_.emplace_back(std::make_unique_for_overwrite<uint8_t[]>(chunk_bytes)).get(),
             chunk_bytes};
    byte_count_ += chunk_bytes;
  }
  uint8_t* const address = std::exchange(arena, arena.subspan(byte_count)).data();
  // A store that misses the cache would delay all later stores.
  const size_t end_offset = std::min(arena.size(), kPrefetchBytes) + byte_count;
  for (size_t offset = std::max(kPrefetchBytes, byte_count); offset < end_offset;
       offset += kCacheLineBytes) {
    __builtin_prefetch(address + offset, 1);
  }
  return address;
}

MemoryLayer::Reference* MemoryLayer::allocate_block(size_t length) {
  FreeBlock*& first = free_blocks_[std::countr_zero(length)];
  if (first == nullptr)
    return reinterpret_cast<Reference*>(allocate_bytes(index_arena_, length * sizeof(Reference)));
  void* const block = std::exchange(first, first->next);
  if (first != nullptr) __builtin_prefetch(first, 1);
  return static_cast<Reference*>(block);
}

void MemoryLayer::grow_index(Slot& slot) {
  const size_t length = slot.last_block_length;
  Reference* const previous = std::exchange(
      slot.last_block, allocate_block(std::clamp(2 * length, kMinBlockLength, kBlockLength)));
  if (length == kBlockLength) {
    get_history(slot).blocks.push_back(previous);
    slot.last_block_length = 0;
  } else if (length > 0) {
    std::uninitialized_copy_n(previous, length, slot.last_block);
    FreeBlock*& first = free_blocks_[std::countr_zero(length)];
    first = new (previous) FreeBlock{first};
  }
}

void MemoryLayer::prefetch_index(const PageKey& key, uint64_t key_hash) const {
  const Table& table = tables_[get_table_index(key_hash)];
  if (!table.slots) return;
  // A probe would mispredict its branches, so this only tries the first two slots.
  const size_t offset = table.slots[key_hash & table.mask].page != pack_page(key);
  const Slot& slot = table.slots[(key_hash + offset) & table.mask];
  // The prefetch of an unmapped address would cost a walk of the page tables.
  const void* const address = slot.last_block + slot.last_block_length;
  __builtin_prefetch(address != nullptr ? address : &slot, 1);
}

uint32_t MemoryLayer::add_piece(const Piece& piece, uint64_t key_hash) {
  Slot& slot = find_or_add_slot(piece.key, key_hash);
  const size_t length = slot.last_block_length;
  if (length % kMinBlockLength == 0 && (length & (length - 1)) == 0) grow_index(slot);
  uint8_t* const address = allocate_bytes(entry_arena_, sizeof(Entry) + piece.payload.size());
  new (address)
      Entry{piece.digests.value_or(PageDigests{}), static_cast<uint32_t>(piece.payload.size()),
            piece.kind, piece.digests.has_value(), compute_checksum(piece, key_hash)};
  std::copy_n(piece.payload.data(), piece.payload.size(), address + sizeof(Entry));
  const size_t last_offset = reinterpret_cast<uintptr_t>(address) % kCacheLineBytes +
                             sizeof(Entry) + piece.payload.size() - 1;
  new (slot.last_block + slot.last_block_length++)
      Reference{piece.lsn, address + std::min(last_offset / kCacheLineBytes, kMaxLineTag)};
  include_lsn(piece.lsn);
  slot.delta_count = is_base(piece.kind) ? 0 : slot.delta_count + 1;
  return slot.delta_count;
}

void MemoryLayer::add_barrier(const Barrier& barrier) {
  barriers_.add(barrier);
  byte_count_ += kBarrierBytes;
  include_lsn(barrier.lsn);
}

void MemoryLayer::add_image(const PageKey& key, Lsn lsn, ValuePtr value) {
  std::vector<Image>& images = get_history(find_or_add_slot(key, compute_key_hash(key))).images;
  const auto successor = std::ranges::lower_bound(images, lsn, {}, &Image::lsn);
  if (successor != images.end() && successor->lsn == lsn) return;
  images.insert(successor, {lsn, std::move(value)});
  byte_count_ += kAllocatedValueBytes;
  include_lsn(lsn);
}

size_t MemoryLayer::Versions::count_pieces(Lsn lsn) const {
  const auto is_included = [&](size_t index) { return get_reference(index).lsn <= lsn; };
  size_t min_count = piece_count;
  size_t max_count = piece_count;
  for (size_t step = 1; min_count > 0 && !is_included(min_count - 1); step *= 2) {
    max_count = min_count - 1;
    min_count -= std::min(step, min_count);
  }
  const auto indexes = std::views::iota(min_count, max_count);
  return min_count + (std::ranges::partition_point(indexes, is_included) - indexes.begin());
}

const MemoryLayer::Image* MemoryLayer::Versions::find_image(Lsn lsn) const {
  if (!images.empty() && images.back().lsn <= lsn) return &images.back();
  const auto successor = std::ranges::upper_bound(images, lsn, {}, &Image::lsn);
  return successor != images.begin() ? &*(successor - 1) : nullptr;
}

MemoryLayer::Versions MemoryLayer::get_versions(const Slot& slot) const {
  if (slot.history_number == 0) return {{}, slot.last_block, slot.last_block_length};
  const auto& [blocks, images] = histories_[slot.history_number - 1];
  return {blocks, slot.last_block, blocks.size() * kBlockLength + slot.last_block_length, images};
}

MemoryLayer::Versions MemoryLayer::find_versions(const PageKey& key, uint64_t key_hash) const {
  const Table& table = tables_[get_table_index(key_hash)];
  return table.slots ? get_versions(table.probe(key, key_hash)) : Versions();
}

bool MemoryLayer::has_newer_piece(const PageKey& key, uint64_t key_hash, Lsn after_lsn) const {
  if (max_lsn_ <= after_lsn) return false;
  const Versions versions = find_versions(key, key_hash);
  return versions.piece_count > 0 &&
         versions.get_reference(versions.piece_count - 1).lsn > after_lsn;
}

std::optional<Piece> MemoryLayer::find_next_piece(const PageKey& key, uint64_t key_hash,
                                                  Lsn lsn) const {
  if (max_lsn_ <= lsn) return std::nullopt;
  const Versions versions = find_versions(key, key_hash);
  const size_t index = versions.count_pieces(lsn);
  if (index == versions.piece_count) return std::nullopt;
  return versions.get_reference(index).get_piece(key);
}

MemoryLayer::PieceList MemoryLayer::get_pieces(const PageKey& key, Lsn lsn) const {
  Versions versions = find_versions(key, compute_key_hash(key));
  versions.piece_count = versions.count_pieces(lsn);
  return {key, versions};
}

MemoryLayer::PieceList::PieceList(const PageKey& key, const Versions& versions) : key_(key) {
  for (size_t index = 0; index < versions.piece_count; index += kBlockLength) {
    const Reference* const block = &versions.get_reference(index);
    if (index + kBlockLength <= versions.piece_count) {
      blocks_.push_back(block);
    } else {
      last_block_.assign(block, block + (versions.piece_count - index));
    }
  }
}

std::vector<Piece> MemoryLayer::PieceList::copy_pieces(Lsn after_lsn) const {
  const size_t end_index = blocks_.size() * kBlockLength + last_block_.size();
  const Versions versions{blocks_, last_block_.data(), end_index};
  const size_t first_index = versions.count_pieces(after_lsn);
  std::vector<Piece> pieces;
  pieces.reserve(end_index - first_index);
  for (size_t index = first_index, prefetched_index = index; index < end_index; ++index) {
    while (prefetched_index < std::min(index + kPrefetchedPieceCount, end_index)) {
      versions.get_reference(prefetched_index++).prefetch_entry();
    }
    pieces.push_back(versions.get_reference(index).get_piece(key_));
  }
  return pieces;
}

Lsn MemoryLayer::find_image_lsn(const PageKey& key, Lsn lsn) const {
  const Image* const image = find_versions(key, compute_key_hash(key)).find_image(lsn);
  return image != nullptr ? image->lsn : Lsn{};
}

Lsn MemoryLayer::find_last_lsn(const PageKey& key, Lsn lsn) const {
  const Versions versions = find_versions(key, compute_key_hash(key));
  const size_t count = versions.count_pieces(lsn);
  const Image* const image = versions.find_image(lsn);
  return std::max(count > 0 ? versions.get_reference(count - 1).lsn : Lsn{},
                  image != nullptr ? image->lsn : Lsn{});
}

void MemoryLayer::collect_versions(const PageKey& key, uint64_t key_hash, Lsn covered_lsn, Lsn lsn,
                                   Chain& chain) const {
  if (max_lsn_ <= chain.after_lsn || min_lsn_ > lsn) return;
  Versions versions = find_versions(key, key_hash);
  const Image* const image = versions.find_image(lsn);
  if (image != nullptr && image->lsn > std::max(chain.after_lsn, covered_lsn)) {
    chain.set_base_value(image->value, image->lsn);
  }
  versions.piece_count = versions.count_pieces(lsn);
  const size_t first_index = versions.count_pieces(std::max(chain.after_lsn, covered_lsn));
  if (chain.pieces.empty()) {
    chain.pieces.reserve(std::min(versions.piece_count - first_index, kBlockLength));
  }
  for (size_t index = versions.piece_count, prefetched_index = index; index > first_index;) {
    while (prefetched_index > first_index && prefetched_index + kPrefetchedPieceCount > index) {
      versions.get_reference(--prefetched_index).prefetch_entry();
    }
    const Reference& reference = versions.get_reference(--index);
    if (reference.lsn <= chain.after_lsn) return;
    chain.add_piece(reference.get_piece(key));
  }
}

MemoryLayer::Cursor::Cursor(const MemoryLayer& layer, uint32_t stripe_size_pages) : layer_(layer) {
  CHECK(layer.is_frozen());
  for (const Table& table : layer.tables_) {
    for (const Slot& slot : std::span(table.slots.get(), table.slots ? table.mask + 1 : 0)) {
      if (slot.is_used())
        slots_.emplace_back(make_layer_key(slot.get_key(), stripe_size_pages), &slot);
    }
  }
  std::sort(slots_.begin(), slots_.end(),
            [](const auto& left, const auto& right) { return left.first < right.first; });
  for (const PageKey& group : layer.fsm_updates_.list_groups()) {
    remaining_groups_.push_back(make_group_layer_key(group, stripe_size_pages));
  }
  std::ranges::sort(remaining_groups_, std::greater());
  for (size_t count = 0; count < kPrefetchedPieceCount; ++count) prefetch_next_piece();
}

bool MemoryLayer::Cursor::read_fsm_entry(KeyedPiece& output) {
  while (group_entries_.empty()) {
    if (remaining_groups_.empty()) return false;
    group_key_ = remaining_groups_.back();
    remaining_groups_.pop_back();
    layer_.fsm_updates_.collect_entries({group_key_.get_page_key(), Lsn{}, kMaxLsn}, SIZE_MAX,
                                        group_entries_);
    entry_payloads_.emplace_back().reserve(group_entries_.size() * kMaxEntryPayloadBytes +
                                           kMaxVarintBytes);
  }
  const FsmEntry entry = group_entries_.back();
  group_entries_.pop_back();
  Bytes& payloads = entry_payloads_.back();
  const size_t offset = payloads.size();
  const PageKey group = group_key_.get_page_key();
  append_entry_payload(payloads, group, entry);
  output = {group_key_,
            {PieceKind::kFsmCandidate, group, entry.lsn, std::nullopt,
             ByteSpan(payloads).subspan(offset)}};
  return true;
}

void MemoryLayer::Cursor::load_next_key() {
  versions_ = layer_.get_versions(*slots_[next_slot_index_++].second);
  piece_index_ = 0;
}

void MemoryLayer::Cursor::prefetch_next_piece() {
  constexpr size_t kSlotDistance = 8;
  while (prefetched_piece_index_ == prefetched_versions_.piece_count) {
    if (next_prefetched_slot_index_ == slots_.size()) return;
    const auto get_slot = [&](size_t distance) {
      return slots_[std::min(next_prefetched_slot_index_ + distance, slots_.size() - 1)].second;
    };
    __builtin_prefetch(get_slot(2 * kSlotDistance));
    __builtin_prefetch(get_slot(kSlotDistance)->last_block);
    prefetched_versions_ = layer_.get_versions(*get_slot(0));
    prefetched_piece_index_ = 0;
    ++next_prefetched_slot_index_;
  }
  prefetched_versions_.get_reference(prefetched_piece_index_++).prefetch_entry();
}

bool MemoryLayer::Cursor::read(KeyedPiece& output, std::vector<Buffer>& buffers) {
  std::span<const Image>& images = versions_.images;
  if (piece_index_ == versions_.piece_count && images.empty()) {
    if (next_slot_index_ == slots_.size()) return read_fsm_entry(output);
    load_next_key();
  }
  const LayerKey& key = slots_[next_slot_index_ - 1].first;
  output.key = key;
  const Reference* const reference =
      piece_index_ < versions_.piece_count ? &versions_.get_reference(piece_index_) : nullptr;
  if (reference != nullptr && (images.empty() || reference->lsn <= images.front().lsn)) {
    ++piece_index_;
    prefetch_next_piece();
    if (images.size() > 1 && reference->lsn == images.front().lsn &&
        !is_dependent(key.get_page_key())) {
      // Only reads at old LSNs use the images before the last, so every second one is enough.
      const size_t image_count =
          layer_.get_versions(*slots_[next_slot_index_ - 1].second).images.size();
      if ((image_count - images.size()) % 2 == 1) images = images.subspan(1);
    }
    if (images.empty() || reference->lsn < images.front().lsn) {
      output.piece = reference->get_piece(key.get_page_key());
      return true;
    }
  }
  const Image& image = images.front();
  images = images.subspan(1);
  has_corrupt_image_ |= !is_intact(*image.value);
  Bytes payload;
  append_image(payload, *image.value);
  output.piece = {PieceKind::kImage, key.get_page_key(), image.lsn, std::nullopt,
                  buffers.emplace_back(std::move(payload))};
  return true;
}

}  // namespace pagestore::storage
