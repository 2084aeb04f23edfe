#include "common/batch_codec.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace mpp {
namespace {

constexpr uint32_t kRowCount = 4000;

// Checks the round trip, and returns the encoded bits per row.
double measure_bits_per_row(TypeId type_id, uint32_t row_count,
                            const std::function<Value(int64_t row_index)>& make_value) {
  std::vector<Value> values;
  for (uint32_t index = 0; index < row_count; ++index) values.push_back(make_value(index));
  std::string bytes;
  encode_batch({{make_vector(type_id, values)}, row_count}, bytes);
  const Vector decoded = decode_batch(bytes).columns.at(0);
  std::vector<Value> decoded_values;
  for (uint32_t index = 0; index < row_count; ++index) {
    decoded_values.push_back(decoded.get_value(index));
  }
  EXPECT_TRUE(decoded_values == values);
  return 8.0 * static_cast<double>(bytes.size()) / row_count;
}

TEST(BatchCodec, RoundTripsIntegersOfEveryWidthSlopeAndDivisor) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    const uint64_t base = random() >> random() % 64;
    const uint64_t mask = ~uint64_t{0} >> random() % 64;
    const uint64_t slope = random() % 2 * (random() >> random() % 64);
    const uint64_t divisor = random() % 2 == 0 ? 1 : random() >> random() % 64;
    measure_bits_per_row(TypeId::kInt64, 1 + random() % 600, [&](int64_t row_index) -> Value {
      return static_cast<int64_t>(base + (row_index * slope + (random() & mask)) * divisor);
    });
  }
}

TEST(BatchCodec, RoundTripsAscendingIntegersWithDescentsAndOverflow) {
  std::mt19937_64 random(4);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    uint64_t value = random() >> random() % 64;
    const uint64_t gap_mask = ~uint64_t{0} >> random() % 64;
    const uint64_t descent_interval = 2 + random() % 200;
    measure_bits_per_row(TypeId::kInt64, 1 + random() % 600, [&](int64_t) -> Value {
      value +=
          random() % descent_interval == 0 ? -(random() >> random() % 64) : random() & gap_mask;
      return static_cast<int64_t>(value);
    });
  }
}

TEST(BatchCodec, PacksIntegers) {
  std::mt19937_64 random(2);
  const auto draw = [&](int64_t limit) { return static_cast<int64_t>(random() % limit); };
  const auto measure = [](const std::function<Value(int64_t)>& make_value) {
    return measure_bits_per_row(TypeId::kInt64, kRowCount, make_value);
  };
  EXPECT_LT(measure([&](int64_t) { return draw(1 << 17) - 5; }), 17.5);
  EXPECT_LT(measure([&](int64_t) { return draw(1 << 10) * 1'000'000 + 7; }), 10.5);
  EXPECT_LT(measure([&](int64_t row_index) { return row_index * 100 + draw(300); }), 13.5);
  int64_t sum = 0;
  EXPECT_LT(measure([&](int64_t) { return sum += draw(1 << 6); }), 6.5);
  EXPECT_LT(measure([&](int64_t) { return draw(2) == 0 ? Value() : Value(draw(8)); }), 4.5);
  EXPECT_LT(measure_bits_per_row(TypeId::kUuid, kRowCount,
                                 [&](int64_t) { return Int128{draw(256) - 128}; }),
            9.5);
}

TEST(BatchCodec, PacksStrings) {
  std::mt19937_64 random(3);
  const auto measure = [](const std::function<Value(int64_t)>& make_value) {
    return measure_bits_per_row(TypeId::kText, kRowCount, make_value);
  };
  const Value labels[] = {Value(), "", "third party", "prepaid"};
  EXPECT_LT(measure([&](int64_t) { return labels[random() % 4]; }), 2.5);
  EXPECT_LT(measure([&](int64_t) { return fmt::format("Order {:09}", random() % 1'000'000'000); }),
            36.5);
  EXPECT_LT(measure([&](int64_t row_index) { return std::string(100 + row_index % 500, 'x'); }),
            8 * 300);
}

}  // namespace
}  // namespace mpp
