#pragma once

// Seeded columns that exercise every encoding, for the tests of segments and scans.

#include <fmt/format.h>

#include <random>
#include <vector>

#include "common/random_vectors.h"
#include "common/vector_builder.h"

namespace mpp {

inline constexpr int kColumnShapeCount = 16;

inline Vector make_shaped_column(std::mt19937_64& random, int shape, uint32_t row_count) {
  constexpr int kIntegerShapeCount = 6;
  constexpr TypeId kOtherTypeIds[] = {TypeId::kFloat64, TypeId::kFloat64, TypeId::kUuid,
                                      TypeId::kText,    TypeId::kText,    TypeId::kText,
                                      TypeId::kNumeric};
  if (shape >= kIntegerShapeCount + std::ssize(kOtherTypeIds)) {
    return make_random_vector(random, kRandomTypeIds[random() % std::size(kRandomTypeIds)],
                              row_count);
  }
  const uint64_t mask = ~uint64_t{0} >> random() % 64;
  const uint64_t base = random() % 2 == 0 ? random() : random() % 100 - 50;
  const uint64_t step = 1 + random() % 1000;
  const uint64_t null_percent = std::array{0, 0, 0, 3, 50, 99, 100}[random() % 7];
  VectorBuilder builder(shape < kIntegerShapeCount ? TypeId::kInt64
                                                   : kOtherTypeIds[shape - kIntegerShapeCount]);
  uint64_t sum = base;
  for (uint32_t row = 0; row < row_count; ++row) {
    const uint64_t bits = random() & mask;
    const auto make_value = [&]() -> Value {
      switch (shape) {
        case 0:
          return static_cast<int64_t>(base + bits);
        case 1:
          return static_cast<int64_t>(base + bits % 3000 * step + (random() % 20000 == 0));
        case 2:
          return static_cast<int64_t>(base + row * step);
        case 3:
          return static_cast<int64_t>(base - row / step);
        case 4:
          return static_cast<int64_t>((sum += bits % 16) + (row % 2000 > 1990 ? bits >> 20 : 0));
        case 5:
          return static_cast<int64_t>(bits % step * 0x9E3779B97F4A7C15);
        case 6:
          return static_cast<double>(static_cast<int64_t>(bits % 100000) - 500) / 100;
        case 7:
          return std::bit_cast<double>(bits >> 2);
        case 8:
          return Int128{static_cast<int64_t>(bits * step)} << 64 | bits;
        case 9:
          return fmt::format("id-7{:0{}}", bits % 1'000'000'000'000, step % 20);
        case 10:
          return fmt::format("{}", bits >> 2);
        case 11:
          return fmt::format("https://example.org/{:x}/item?{}{}", bits % (step * step),
                             bits % 7 == 0,
                             std::string(bits % 50 == 0 ? 2 : 0, static_cast<char>(bits / 50)));
        default:
          return format_decimal({static_cast<int64_t>(bits % 20000) - 1000, 2});
      }
    };
    builder.append_value(random() % 100 < null_percent ? Value() : make_value());
  }
  return builder.finish();
}

}  // namespace mpp
