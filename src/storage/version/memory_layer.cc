#include "storage/version/memory_layer.h"

#include <algorithm>
#include <bit>

namespace pagestore::storage {
namespace {

constexpr size_t kMinChunkBytes = 1 * kKiB;
constexpr size_t kMaxChunkBytes = 120 * kKiB;
constexpr size_t kPrefetchBytes = 1 * kKiB;  // Ahead of the next entry.
constexpr size_t kBarrierBytes = 192;        // With its share of the index.
constexpr size_t kPrefetchedSegmentCount = 16;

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

uint16_t compute_checksum(const Piece& piece, uint64_t key_hash) {
  uint64_t crc = extend_crc(extend_crc(0, key_hash), piece.lsn.value);
  crc = extend_crc(crc, piece.digests ? ~std::bit_cast<uint64_t>(*piece.digests) : 0);
  crc = extend_crc(crc, piece.payload.size() << 8 | static_cast<uint64_t>(piece.kind));
  crc = extend_crc(crc, compute_payload_crc(piece.payload));
  return crc ^ (crc >> 16);
}

}  // namespace

Piece MemoryLayer::Entry::get_piece(const PageKey& key) const {
  const Piece piece{kind,
                    key,
                    lsn,
                    has_digests ? std::optional(digests) : std::nullopt,
                    {reinterpret_cast<const uint8_t*>(this + 1), payload_bytes}};
  CHECK(compute_checksum(piece, compute_key_hash(key)) == checksum,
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

uint8_t* MemoryLayer::allocate_bytes(size_t byte_count) {
  byte_count = (byte_count + alignof(Entry) - 1) & ~(alignof(Entry) - 1);
  if (byte_count > free_bytes_) [[unlikely]] {
    const size_t chunk_bytes =
        std::max(byte_count, std::clamp(byte_count_ / 16, kMinChunkBytes, kMaxChunkBytes));
    free_address_ =
        chunks_.emplace_back(std::make_unique_for_overwrite<uint8_t[]>(chunk_bytes)).get();
    free_bytes_ = chunk_bytes;
    byte_count_ += chunk_bytes;
  }
  free_bytes_ -= byte_count;
  for (size_t offset = kPrefetchBytes; offset < std::min(free_bytes_, kPrefetchBytes + 192);
       offset += 64) {
    __builtin_prefetch(free_address_ + offset, 1);
  }
  return std::exchange(free_address_, free_address_ + byte_count);
}

uint32_t MemoryLayer::add_piece(const Piece& piece, uint64_t key_hash) {
  Slot& slot = find_or_add_slot(piece.key, key_hash);
  uint8_t* const address = allocate_bytes(sizeof(Entry) + piece.payload.size());
  slot.newest_entry = new (address) Entry{slot.newest_entry,
                                          piece.lsn,
                                          piece.digests.value_or(PageDigests{}),
                                          static_cast<uint32_t>(piece.payload.size()),
                                          piece.kind,
                                          piece.digests.has_value(),
                                          compute_checksum(piece, key_hash)};
  std::ranges::copy(piece.payload, address + sizeof(Entry));
  if (++slot.entry_count == 0) {
    get_history(slot).checkpoints.push_back({piece.lsn, slot.newest_entry});
    byte_count_ += sizeof(Checkpoint);
  }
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

bool MemoryLayer::has_newer_piece(const PageKey& key, uint64_t key_hash, Lsn after_lsn) const {
  const Table& table = tables_[get_table_index(key_hash)];
  if (max_lsn_ <= after_lsn || !table.slots) return false;
  const Slot& slot = table.probe(key, key_hash);
  return slot.newest_entry != nullptr && slot.newest_entry->lsn > after_lsn;
}

MemoryLayer::Versions MemoryLayer::find_segment(const PageKey& key, uint64_t key_hash,
                                                Lsn lsn) const {
  const Table& table = tables_[get_table_index(key_hash)];
  if (!table.slots) return {};
  const Slot& slot = table.probe(key, key_hash);
  Versions versions{slot.newest_entry};
  if (slot.history_number != 0) {
    const History& history = histories_[slot.history_number - 1];
    const auto image = std::ranges::upper_bound(history.images, lsn, {}, &Image::lsn);
    if (image != history.images.begin()) versions.image = &*(image - 1);
    versions.checkpoints = history.checkpoints;
    if (!history.checkpoints.empty() && history.checkpoints.back().lsn > lsn) {
      const auto next = std::ranges::upper_bound(history.checkpoints, lsn, {}, &Checkpoint::lsn);
      versions.entry = next->entry;
      versions.checkpoints = {history.checkpoints.begin(), next};
    }
  }
  return versions;
}

MemoryLayer::Versions MemoryLayer::find_versions(const PageKey& key, uint64_t key_hash,
                                                 Lsn lsn) const {
  Versions versions = find_segment(key, key_hash, lsn);
  while (versions.entry != nullptr && versions.entry->lsn > lsn) {
    versions.next_entry = std::exchange(versions.entry, versions.entry->previous);
  }
  return versions;
}

std::optional<Piece> MemoryLayer::find_next_piece(const PageKey& key, uint64_t key_hash,
                                                  Lsn lsn) const {
  if (max_lsn_ <= lsn) return std::nullopt;
  const Entry* const entry = find_versions(key, key_hash, lsn).next_entry;
  return entry != nullptr ? std::optional(entry->get_piece(key)) : std::nullopt;
}

MemoryLayer::PieceList MemoryLayer::get_pieces(const PageKey& key, Lsn lsn) const {
  return {key, find_versions(key, compute_key_hash(key), lsn).entry};
}

std::vector<Piece> MemoryLayer::PieceList::copy_pieces(Lsn after_lsn) const {
  std::vector<Piece> pieces;
  for (const Entry* entry = newest_entry_; entry != nullptr && entry->lsn > after_lsn;
       entry = entry->previous) {
    pieces.push_back(entry->get_piece(key_));
  }
  std::reverse(pieces.begin(), pieces.end());
  return pieces;
}

Lsn MemoryLayer::find_image_lsn(const PageKey& key, Lsn lsn) const {
  const Image* const image = find_versions(key, compute_key_hash(key), lsn).image;
  return image != nullptr ? image->lsn : Lsn{};
}

Lsn MemoryLayer::find_last_lsn(const PageKey& key, Lsn lsn) const {
  const auto [entry, image, next_entry, checkpoints] =
      find_versions(key, compute_key_hash(key), lsn);
  return std::max(entry != nullptr ? entry->lsn : Lsn{}, image != nullptr ? image->lsn : Lsn{});
}

// Each step along a list is a cache miss, so the segments advance together.
void MemoryLayer::prefetch_segments(const Entry* last_entry,
                                    std::span<const Checkpoint> checkpoints, Lsn after_lsn) {
  absl::InlinedVector<const Entry*, kPrefetchedSegmentCount + 1> entries{last_entry};
  for (const Checkpoint& checkpoint : checkpoints) {
    __builtin_prefetch(checkpoint.entry);
    entries.push_back(checkpoint.entry);
  }
  for (size_t step = 1; step < kCheckpointInterval; ++step) {
    for (const Entry*& entry : entries) {
      if (entry->previous == nullptr || entry->lsn <= after_lsn) continue;
      entry = entry->previous;
      // An entry can span two cache lines.
      __builtin_prefetch(entry);
      __builtin_prefetch(entry + 1);
    }
  }
}

void MemoryLayer::collect_versions(const PageKey& key, uint64_t key_hash, Lsn covered_lsn, Lsn lsn,
                                   Chain& chain) const {
  if (max_lsn_ <= chain.after_lsn || min_lsn_ > lsn) return;
  auto [entry, image, next_entry, checkpoints] = find_segment(key, key_hash, lsn);
  if (image != nullptr && image->lsn > std::max(chain.after_lsn, covered_lsn)) {
    chain.set_base_value(image->value, image->lsn);
  }
  const auto is_needed = [&](Lsn version_lsn) {
    return version_lsn > std::max(chain.after_lsn, covered_lsn);
  };
  const Entry* next_unloaded_entry = entry;
  for (; entry != nullptr && is_needed(entry->lsn); entry = entry->previous) {
    if (entry == next_unloaded_entry) {
      size_t count = 0;
      while (count < std::min(checkpoints.size(), kPrefetchedSegmentCount) &&
             is_needed(checkpoints[checkpoints.size() - 1 - count].lsn)) {
        ++count;
      }
      if (count > 0) {
        prefetch_segments(entry, checkpoints.last(count), std::max(chain.after_lsn, covered_lsn));
      }
      checkpoints = checkpoints.first(checkpoints.size() - count);
      next_unloaded_entry = checkpoints.empty() ? nullptr : checkpoints.back().entry;
      chain.pieces.reserve((count + 1) * kCheckpointInterval);
    }
    if (entry->lsn > lsn) continue;
    // Redo reads the payload.
    __builtin_prefetch(reinterpret_cast<const uint8_t*>(entry) + 64);
    __builtin_prefetch(reinterpret_cast<const uint8_t*>(entry + 1) + entry->payload_bytes - 1);
    chain.add_piece(entry->get_piece(key));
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
  const Slot& slot = *slots_[next_slot_index_++].second;
  remaining_entry_count_ =
      layer_.get_checkpoints(slot).size() * kCheckpointInterval + slot.entry_count;
  if (slot.history_number != 0) images_ = layer_.histories_[slot.history_number - 1].images;
}

// Each step along a list is a cache miss, so many segments of lists advance together.
void MemoryLayer::Cursor::load_entries() {
  constexpr size_t kMaxWalkCount = 32;
  struct Walk {
    const Entry* entry;
    size_t begin_index;
    size_t end_index;
  };
  absl::InlinedVector<Walk, kMaxWalkCount> walks;
  size_t entry_count = 0;
  while (walks.size() < kMaxWalkCount && loaded_slot_index_ < slots_.size()) {
    __builtin_prefetch(
        slots_[std::min(loaded_slot_index_ + kMaxWalkCount, slots_.size() - 1)].second);
    const Slot& slot = *slots_[loaded_slot_index_].second;
    const std::span<const Checkpoint> checkpoints = layer_.get_checkpoints(slot);
    const bool is_last = loaded_segment_index_ == checkpoints.size();
    const size_t count = is_last ? slot.entry_count : kCheckpointInterval;
    const Entry* const entry =
        is_last ? slot.newest_entry : checkpoints[loaded_segment_index_].entry;
    __builtin_prefetch(entry);
    if (count > 0) walks.push_back({entry, entry_count, entry_count + count});
    entry_count += count;
    loaded_slot_index_ += is_last;
    loaded_segment_index_ = is_last ? 0 : loaded_segment_index_ + 1;
  }
  entries_.resize(entry_count);
  entry_index_ = 0;
  while (!walks.empty()) {
    size_t kept_count = 0;
    for (Walk walk : walks) {
      entries_[--walk.end_index] = walk.entry;
      __builtin_prefetch(reinterpret_cast<const uint8_t*>(walk.entry) + 64);
      if (walk.end_index == walk.begin_index) continue;
      walk.entry = walk.entry->previous;
      __builtin_prefetch(walk.entry);
      walks[kept_count++] = walk;
    }
    walks.resize(kept_count);
  }
}

const MemoryLayer::Entry* MemoryLayer::Cursor::peek_entry() {
  if (remaining_entry_count_ == 0) return nullptr;
  if (entry_index_ == entries_.size()) load_entries();
  return entries_[entry_index_];
}

bool MemoryLayer::Cursor::read(KeyedPiece& output, std::vector<Buffer>& buffers) {
  if (remaining_entry_count_ == 0 && images_.empty()) {
    if (next_slot_index_ == slots_.size()) return read_fsm_entry(output);
    load_next_key();
  }
  const LayerKey& key = slots_[next_slot_index_ - 1].first;
  output.key = key;
  const Entry* const entry = peek_entry();
  if (images_.empty() || (entry != nullptr && entry->lsn < images_.front().lsn)) {
    output.piece = entry->get_piece(key.get_page_key());
    skip_entry();
    return true;
  }
  const Image& image = images_.front();
  images_ = images_.subspan(1);
  has_corrupt_image_ |= !is_intact(*image.value);
  if (entry != nullptr && entry->lsn == image.lsn) skip_entry();
  Bytes payload;
  append_image(payload, *image.value);
  output.piece = {PieceKind::kImage, key.get_page_key(), image.lsn, std::nullopt,
                  buffers.emplace_back(std::move(payload))};
  return true;
}

}  // namespace pagestore::storage
