// The order of keys in a layer, and their hash. Both are part of the stored format.
#pragma once

#include "sharding/piece.h"
#include "sharding/stripe_hash.h"

namespace pagestore::storage {

// The other classes are small, so they can be enumerated without reading kPage. A key of kFsmEntry
// is not a page: see format/fsm_entry.h.
enum class KeyClass : uint8_t { kSize = 0, kFsmPage = 1, kPage = 2, kFsmEntry = 3 };

[[nodiscard]] constexpr KeyClass get_key_class(const PageKey& key) {
  if (key.is_size_key()) return KeyClass::kSize;
  return key.fork == Fork::kFsm ? KeyClass::kFsmPage : KeyClass::kPage;
}

// Orders keys by class, stripe hash, fork, directory, relation number and block.
struct LayerKey {
  uint64_t prefix = 0;     // Class in bits 40-41, stripe hash in bits 8-39, fork in bits 0-1.
  uint64_t directory = 0;  // Tablespace and database OID.
  uint64_t page = 0;       // Relation number and block.

  [[nodiscard]] constexpr PageKey get_page_key() const {
    const DirectoryId id{static_cast<uint32_t>(directory >> 32), static_cast<uint32_t>(directory)};
    return {{id, static_cast<uint32_t>(page >> 32)},
            static_cast<Fork>(prefix & 3),
            static_cast<BlockNumber>(page)};
  }
  [[nodiscard]] constexpr StripeHash get_stripe_hash() const {
    return static_cast<StripeHash>(prefix >> 8);
  }
  [[nodiscard]] constexpr KeyClass get_class() const { return static_cast<KeyClass>(prefix >> 40); }

  friend constexpr auto operator<=>(const LayerKey&, const LayerKey&) = default;
};

[[nodiscard]] constexpr uint64_t make_key_prefix(KeyClass key_class, StripeHash hash) {
  return static_cast<uint64_t>(key_class) << 40 | uint64_t{hash} << 8;
}

[[nodiscard]] constexpr uint64_t pack_directory(const DirectoryId& directory) {
  return uint64_t{directory.tablespace_oid} << 32 | directory.database_oid;
}

[[nodiscard]] constexpr uint64_t pack_page(const PageKey& key) {
  return uint64_t{key.relation.relation_number} << 32 | key.block;
}

[[nodiscard]] constexpr LayerKey make_layer_key(const PageKey& key, uint32_t stripe_size_pages) {
  const StripeHash hash = compute_stripe_hash(key, stripe_size_pages);
  return {make_key_prefix(get_key_class(key), hash) | static_cast<uint64_t>(key.fork),
          pack_directory(key.relation.directory), pack_page(key)};
}

constexpr LayerKey kMaxLayerKey{UINT64_MAX, UINT64_MAX, UINT64_MAX};

// The keys of the classes from first_class to last_class whose stripe hash is in range.
struct KeySelection {
  HashRange range;
  KeyClass last_class = KeyClass::kFsmEntry;
  KeyClass first_class = KeyClass::kSize;

  [[nodiscard]] constexpr bool contains(const LayerKey& key) const {
    return range.contains(key.get_stripe_hash()) && key.get_class() >= first_class &&
           key.get_class() <= last_class;
  }
  // Returns true if a selected key can lie between first and last, both inclusive.
  [[nodiscard]] constexpr bool intersects(const LayerKey& first, const LayerKey& last) const {
    for (auto number = uint8_t(first_class); number <= uint8_t(last_class); ++number) {
      const KeyClass key_class{number};
      if (last.prefix >= make_key_prefix(key_class, range.first) &&
          first.prefix <= (make_key_prefix(key_class, range.last) | 0xFF)) {
        return true;
      }
    }
    return false;
  }
};

// Returns the XOR of the halves of the 128-bit product of value and an odd constant.
[[nodiscard]] constexpr uint64_t mix_bits(uint64_t value) {
  const __uint128_t product = static_cast<__uint128_t>(value) * 0x9E3779B97F4A7C15;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

[[nodiscard]] constexpr uint64_t compute_key_hash(const PageKey& key) {
  const uint64_t seed =
      mix_bits(pack_directory(key.relation.directory) * 4 + static_cast<uint64_t>(key.fork) + 1);
  return mix_bits(mix_bits(seed ^ pack_page(key)));
}

struct KeyedPiece {
  LayerKey key;
  Piece piece;
};

}  // namespace pagestore::storage
