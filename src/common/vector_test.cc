#include "common/vector.h"

#include <gtest/gtest.h>

#include "common/batch_codec.h"
#include "common/hash.h"
#include "common/random_vectors.h"
#include "common/serialization.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

// Serialized values compare bitwise, so NaN equals NaN and 1.0 differs from 1.00.
std::vector<std::string> get_rows(const Vector& vector) {
  std::vector<std::string> rows;
  for (uint32_t index = 0; index < vector.row_count; ++index) {
    rows.push_back(serialize(vector.get_value(index)));
  }
  return rows;
}

template <typename Check>
void check_for_all_types(int repeat_count, Check check) {
  std::mt19937_64 random(1);
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    for (const TypeId type_id : kRandomTypeIds) check(random, type_id);
  }
}

TEST(VectorBuilder, KeepsValuesAndDisplayScalesWhileWidening) {
  check_for_all_types(200, [](auto& random, TypeId type_id) {
    VectorBuilder builder(type_id);
    std::vector<std::string> expected;
    for (int part = 0; part < 4; ++part) {
      const Value value = make_random_value(random, type_id, part == 3);
      builder.append_value(value);
      expected.push_back(serialize(value));
      const Vector source = make_random_vector(random, type_id, random() % 20);
      if (random() % 2 == 0) {
        builder.append_vector(source);
      } else {
        for (uint32_t index = 0; index < source.row_count; ++index)
          builder.append_row(source, index);
      }
      std::ranges::copy(get_rows(source), std::back_inserter(expected));
    }
    ASSERT_EQ(get_rows(builder.finish()), expected);
  });
}

TEST(Vector, SelectsAndSlicesEveryLayout) {
  check_for_all_types(30, [](auto& random, TypeId type_id) {
    const Vector vector = make_random_vector(random, type_id, 9);
    const std::vector<std::string> rows = get_rows(vector);
    const std::vector expected{rows[3], rows[4]};
    EXPECT_EQ(get_rows(flatten_vector(vector)), rows);
    EXPECT_EQ(get_rows(select_rows(vector, std::vector<uint32_t>{3, 4})), expected);
    EXPECT_EQ(get_rows(slice_rows(vector, 3, 2)), expected);
  });
}

TEST(Hash, IsEqualForAllRepresentationsOfANumeric) {
  std::mt19937_64 random(1);
  constexpr uint32_t kRowCount = 700;
  Vector narrow = make_flat_vector(TypeId::kNumeric, PhysicalType::kInt64, kRowCount);
  const std::span values(narrow.get_values<int64_t>(), kRowCount);
  for (int64_t& value : values) {
    const auto factor = static_cast<int64_t>(get_power_of_ten(static_cast<int>(random() % 19)));
    value = static_cast<int64_t>(random()) / factor * factor;
  }
  std::ranges::copy(std::array<int64_t, 3>{0, INT64_MIN, INT64_MAX}, values.begin());
  for (const uint8_t scale : {0, 2, 20}) {
    narrow.scale = scale;
    const Vector text = normalize_keys(narrow);
    std::array<uint64_t, kRowCount> actual{};
    std::array<uint64_t, kRowCount> expected{};
    hash_keys(std::span(&narrow, 1), actual);
    hash_keys(std::span(&text, 1), expected);
    EXPECT_EQ(actual, expected);
  }
}

TEST(Hash, AgreesWithSqlEquality) {
  check_for_all_types(60, [](auto& random, TypeId type_id) {
    constexpr uint32_t kRowCount = 24;
    const Vector vectors[] = {make_random_vector(random, type_id, kRowCount),
                              make_random_vector(random, type_id, kRowCount)};
    uint64_t hashes[2][kRowCount];
    std::vector<std::string> keys[2];
    for (int side = 0; side < 2; ++side) {
      hash_keys(std::span(&vectors[side], 1), hashes[side]);
      keys[side] = get_rows(normalize_keys(vectors[side]));
    }
    for (uint32_t left = 0; left < kRowCount; ++left) {
      for (uint32_t right = 0; right < kRowCount; ++right) {
        if (vectors[0].is_null(left) || vectors[1].is_null(right)) continue;
        const bool is_equal =
            compare_values(type_id, vectors[0].get_value(left), vectors[1].get_value(right)) == 0;
        ASSERT_EQ(hashes[0][left] == hashes[1][right], is_equal);
        ASSERT_EQ(keys[0][left] == keys[1][right], is_equal);
      }
    }
  });
}

TEST(Decimal, OrdersTextLikePostgres) {
  const std::vector<std::string_view> ascending = {"-Infinity", "-10.5", "-9.75",    "-0.01",
                                                   "0.00",      "0.001", "0.01",     "9",
                                                   "9.5",       "10",    "Infinity", "NaN"};
  for (size_t left = 0; left < ascending.size(); ++left) {
    for (size_t right = 0; right < ascending.size(); ++right) {
      EXPECT_EQ(compare_numeric_text(ascending[left], ascending[right]) <=> 0, left <=> right);
    }
  }
}

TEST(BatchCodec, RoundTripsAndRejectsTruncation) {
  check_for_all_types(40, [](auto& random, TypeId type_id) {
    const uint32_t row_count = random() % 400;
    const Batch batch{{make_random_vector(random, type_id, row_count)}, row_count};
    std::string bytes;
    encode_batch(batch, bytes);
    EXPECT_EQ(get_rows(decode_batch(bytes).columns.at(0)), get_rows(batch.columns[0]));
    EXPECT_THROW(decode_batch(std::string_view(bytes).substr(0, random() % bytes.size())), Error);
  });
}

TEST(BatchCodec, DecodesMutatedInputToReadableRowsOrAnError) {
  int error_count = 0;
  check_for_all_types(300, [&](auto& random, TypeId type_id) {
    std::string bytes;
    encode_batch({{make_random_vector(random, type_id, 50)}, 50}, bytes);
    bytes[4 + random() % std::min<size_t>(bytes.size() - 4, 40)] ^= 1 << random() % 8;
    try {
      for (const Vector& column : decode_batch(bytes).columns) {
        EXPECT_EQ(get_rows(column).size(), 50);
      }
    } catch (const Error&) {
      ++error_count;
    }
  });
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace mpp
