// Borrowed, owned and shared byte sequences, and unaligned little-endian access.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/result.h"

namespace pagestore {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kKiB = 1024;
constexpr size_t kMiB = 1024 * kKiB;
constexpr size_t kGiB = 1024 * kMiB;

using ByteSpan = std::span<const uint8_t>;
using MutableByteSpan = std::span<uint8_t>;

// A growable byte array. Unlike std::vector, growth leaves the new bytes uninitialized.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(size_t size) { resize(size); }
  explicit Bytes(ByteSpan bytes) { append(bytes); }
  Bytes(const Bytes& other) { append(other); }
  Bytes(Bytes&& other) noexcept { swap(other); }
  Bytes& operator=(Bytes other) noexcept {
    swap(other);
    return *this;
  }
  ~Bytes() = default;

  [[nodiscard]] uint8_t* data() { return data_.get(); }
  [[nodiscard]] const uint8_t* data() const { return data_.get(); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] uint8_t* begin() { return data(); }
  [[nodiscard]] uint8_t* end() { return data() + size_; }
  [[nodiscard]] const uint8_t* begin() const { return data(); }
  [[nodiscard]] const uint8_t* end() const { return data() + size_; }
  uint8_t& operator[](size_t index) { return data_[index]; }
  uint8_t operator[](size_t index) const { return data_[index]; }

  void clear() { size_ = 0; }
  void reserve(size_t capacity) {
    if (capacity > capacity_) [[unlikely]]
      grow(capacity);
  }
  void resize(size_t size) {
    reserve(size);
    size_ = size;
  }
  // Adds byte_count uninitialized bytes and returns their address.
  uint8_t* extend(size_t byte_count) {
    resize(size_ + byte_count);
    return end() - byte_count;
  }
  // bytes must not point into this array.
  void append(ByteSpan bytes) {
    if (!bytes.empty()) std::memcpy(extend(bytes.size()), bytes.data(), bytes.size());
  }
  void push_back(uint8_t byte) { *extend(1) = byte; }
  void swap(Bytes& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

 private:
  void grow(size_t minimum_capacity);

  std::unique_ptr<uint8_t[]> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// An immutable, reference-counted byte sequence. Copies and slices share the storage, and may be
// passed between threads.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Bytes&& bytes);
  // bytes must stay valid and unchanged while owner exists.
  Buffer(std::shared_ptr<const void> owner, ByteSpan bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}
  [[nodiscard]] static Buffer copy_from(ByteSpan bytes) { return Bytes(bytes); }

  [[nodiscard]] const uint8_t* data() const { return bytes_.data(); }
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] const uint8_t* begin() const { return data(); }
  [[nodiscard]] const uint8_t* end() const { return data() + size(); }

  [[nodiscard]] Buffer get_slice(size_t offset, size_t byte_count) const {
    CHECK(offset <= size() && byte_count <= size() - offset);
    return {owner_, bytes_.subspan(offset, byte_count)};
  }

  // Compares contents.
  friend bool operator==(const Buffer& left, const Buffer& right);

 private:
  std::shared_ptr<const void> owner_;
  ByteSpan bytes_;
};

template <typename T>
  requires std::is_trivially_copyable_v<T>
[[nodiscard]] T load(const uint8_t* address) {
  T value;
  std::memcpy(&value, address, sizeof(T));
  return value;
}

template <typename T>
  requires std::is_trivially_copyable_v<T>
void store(uint8_t* address, const T& value) {
  std::memcpy(address, &value, sizeof(T));
}

[[nodiscard]] inline ByteSpan to_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

[[nodiscard]] inline std::string_view to_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Returns the CRC-32C of bytes. Pass the CRC of the preceding bytes to continue a sequence.
[[nodiscard]] uint32_t compute_crc32c(ByteSpan bytes, uint32_t preceding_crc = 0);

}  // namespace pagestore
