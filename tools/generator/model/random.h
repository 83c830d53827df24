#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace pagestore::generator {

// SplitMix64. Unlike the standard distributions, its results are the same in every library.
class Random {
 public:
  // Different streams of one seed are independent.
  Random(uint64_t seed, uint64_t stream) : state_(seed) {
    state_ = draw_bits() + stream;
    state_ = draw_bits();
  }

  uint64_t draw_bits() {
    uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }
  // Returns a value in [0, bound).
  uint64_t draw_below(uint64_t bound) {
    return static_cast<uint64_t>(static_cast<__uint128_t>(draw_bits()) * bound >> 64);
  }
  // Returns a value in [minimum, maximum].
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  // Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }

  template <typename T>
  void shuffle(std::vector<T>& values) {
    for (size_t count = values.size(); count > 1; --count) {
      std::swap(values[count - 1], values[draw_below(count)]);
    }
  }

 private:
  uint64_t state_;
};

}  // namespace pagestore::generator
