#pragma once

#include <cstdint>

#include "runtime/scheduler.h"

namespace pagestore {

// SplitMix64. Unlike the standard distributions, its results are the same in every library.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : state_(seed) {}

  [[nodiscard]] static uint64_t mix_bits(uint64_t value) {
    value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
    value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
    return value ^ (value >> 31);
  }

  uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }
  // Returns a number in [0, limit). limit is positive.
  uint64_t draw_below(uint64_t limit) { return draw_bits() % limit; }
  // Returns a number in [minimum, maximum].
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  bool draw_boolean(double true_probability) {
    return true_probability > 0 &&
           static_cast<double>(draw_bits() >> 11) * 0x1p-53 < true_probability;
  }
  template <typename Container>
  auto& draw_element(Container& container) {
    return container[draw_below(container.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace pagestore
