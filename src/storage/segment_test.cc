#include "storage/segment.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <functional>
#include <set>

#include "common/decimal.h"
#include "common/error.h"
#include "common/hash.h"
#include "common/serialization.h"
#include "common/test_simd_targets.h"
#include "storage/encoding/column_format.h"
#include "storage/encoding/encoded_column.h"
#include "storage/segment_lookup.h"
#include "storage/test_columns.h"

namespace mpp {
namespace {

constexpr size_t kCacheBytes = 256 << 20;
constexpr ColumnNumber kColumnNumbers[] = {1};

std::string encode_one_column(const Vector& column, bool is_lookup_column = false) {
  return encode_segment(kColumnNumbers, {{column}, column.row_count},
                        std::span(kColumnNumbers, is_lookup_column ? 1 : 0));
}

void expect_identical_rows(const Vector& actual, const Vector& expected) {
  ASSERT_EQ(actual.row_count, expected.row_count);
  for (uint32_t row = 0; row < expected.row_count; ++row) {
    ASSERT_EQ(serialize(actual.get_value(row)), serialize(expected.get_value(row))) << row;
  }
  const Vector flat = flatten_vector(actual);
  for (uint32_t row = 0; flat.range && row < flat.row_count; ++row) {
    ASSERT_GE(flat.get_values<int64_t>()[row], flat.range->min);
    ASSERT_LE(flat.get_values<int64_t>()[row], flat.range->max);
  }
}

std::vector<uint32_t> draw_positions(std::mt19937_64& random, uint32_t row_count) {
  const uint64_t period = std::array{1, 2, 5, 30, 3000}[random() % 5];
  std::vector<uint32_t> positions;
  for (uint32_t row = 0; row < row_count; ++row) {
    if (random() % period == 0) positions.push_back(row);
  }
  return positions;
}

uint32_t draw_row_count(std::mt19937_64& random) {
  return std::array<uint32_t, 8>{1, 2, 64, 65, 700, 3000, 8192, 20001}[random() % 8];
}

Vector make_integers(uint32_t row_count, const std::function<int64_t(uint32_t)>& get_value) {
  Vector column = make_flat_vector(TypeId::kInt64, row_count);
  for (uint32_t row = 0; row < row_count; ++row) column.get_values<int64_t>()[row] = get_value(row);
  return column;
}

using SegmentTargetTest = SimdTargetTest;

TEST_P(SegmentTargetTest, ReadsTheRowsThatWereEncoded) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed + GetParam());
    const Vector column =
        make_shaped_column(random, seed % kColumnShapeCount, draw_row_count(random));
    const auto segment = Segment::from_bytes(encode_one_column(column));
    const ColumnSchema schema{1, {column.type_id}};
    expect_identical_rows(segment->read_column(schema), column);
    const std::vector<uint32_t> positions = draw_positions(random, column.row_count);
    expect_identical_rows(segment->read_rows(schema, positions), select_rows(column, positions));
  }
}

TEST_P(SegmentTargetTest, FindsExactlyTheEqualRows) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed + GetParam());
    const Vector all_rows =
        make_shaped_column(random, seed % kColumnShapeCount, draw_row_count(random) + 10);
    const Vector column = slice_rows(all_rows, 0, all_rows.row_count - 10);
    std::vector<uint32_t> key_rows(std::array{1, 3, 20, 300}[random() % 4]);
    for (uint32_t& row : key_rows) row = random() % all_rows.row_count;
    const auto is_less = [&](const Value& left, const Value& right) {
      return compare_values(column.type_id, left, right) < 0;
    };
    std::set<Value, decltype(is_less)> keys(is_less);
    for (const uint32_t row : key_rows) {
      if (!all_rows.is_null(row)) keys.insert(all_rows.get_value(row));
    }
    std::vector<uint32_t> expected;
    for (uint32_t row = 0; row < column.row_count; ++row) {
      if (!column.is_null(row) && keys.contains(column.get_value(row))) expected.push_back(row);
    }
    const auto segment = Segment::from_bytes(encode_one_column(column, random() % 2 == 0));
    ASSERT_EQ(segment->find_rows({1, {column.type_id}}, select_rows(all_rows, key_rows)), expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, SegmentTargetTest, testing::ValuesIn(list_simd_targets()));

TEST(SegmentTest, MissingColumnHasItsMissingValue) {
  const auto segment = Segment::from_bytes(encode_one_column(make_integers(3, std::identity())));
  const ColumnSchema added{2, {TypeId::kText}, "none"};
  const Vector expected = make_constant_vector(TypeId::kText, "none", 3);
  expect_identical_rows(segment->read_column(added), expected);
  EXPECT_THAT(segment->find_rows(added, expected), testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(segment->find_rows(added, make_constant_vector(TypeId::kText, "other", 1)),
              testing::IsEmpty());
}

TEST(SegmentTest, ConsecutiveAndRepeatedColumnsTakeAlmostNoSpace) {
  const Vector row_ids = make_integers(100000, [](uint32_t row) { return 5000 + row; });
  const ColumnNumber numbers[] = {kRowIdColumn, kOriginColumn};
  const std::string bytes = encode_segment(numbers, {{row_ids, row_ids}, 100000}, numbers);
  EXPECT_LT(bytes.size(), 256);
  expect_identical_rows(Segment::from_bytes(bytes)->read_column({kOriginColumn}), row_ids);
}

TEST(SegmentTest, OnlyUnclusteredKeysGetAnIndex) {
  std::mt19937_64 random(1);
  const auto has_index = [](const Vector& keys) {
    return Segment::from_bytes(encode_one_column(keys, true))->find_column({1})->get_index() !=
           nullptr;
  };
  EXPECT_FALSE(
      has_index(make_integers(50000, [&](uint32_t row) { return row * 8 + random() % 8; })));
  EXPECT_TRUE(has_index(make_integers(50000, [&](uint32_t) { return random(); })));
}

TEST(SegmentTest, CompressesDistinctTexts) {
  constexpr std::array kWords = {"parcel ",  "delayed ", "at ", "the ",
                                 "customs ", "dépôt ",   "\xFF"};
  std::mt19937_64 random(1);
  std::vector<Value> texts(20000);
  size_t byte_count = 0;
  for (Value& value : texts) {
    std::string text(random() % 100 == 0 ? 1 : 0, static_cast<char>(random()));
    for (uint64_t count = random() % 30; count > 0; --count)
      text += kWords[random() % kWords.size()];
    byte_count += text.size();
    value = text;
  }
  const Vector column = make_vector(TypeId::kText, texts);
  const std::string bytes = encode_one_column(column);
  EXPECT_LT(bytes.size(), byte_count / 3);
  expect_identical_rows(Segment::from_bytes(bytes)->read_column({1, {TypeId::kText}}), column);
}

TEST(SegmentTest, RestoresNumberedTextsOfEveryWidth) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 400; ++round) {
    const std::string prefix(random() % 20, '#');
    const size_t min_digit_count = 1 + random() % 12;
    const auto limit = static_cast<uint64_t>(get_power_of_ten(1 + static_cast<int>(random() % 12)));
    std::vector<Value> texts(300);
    for (Value& text : texts) {
      text = fmt::format("{}{:0{}}", prefix, random() % limit >> random() % 8, min_digit_count);
    }
    // The neighbors of the digits in ASCII are no digits.
    if (round % 4 == 0) std::get<std::string>(texts[7]).back() = round % 8 == 0 ? '/' : ':';
    const Vector column = make_vector(TypeId::kText, texts);
    expect_identical_rows(
        Segment::from_bytes(encode_one_column(column))->read_column({1, {TypeId::kText}}), column);
  }
}

TEST(SegmentTest, EncodesADictionaryVectorLikeItsRows) {
  std::mt19937_64 random(1);
  for (const uint32_t entry_count : {3, 400, 900, 5000}) {
    std::vector<Value> entries(entry_count);
    for (Value& entry : entries) {
      if (random() % 10 > 0) entry = fmt::format("entry {}.", random() % 300);
    }
    constexpr uint32_t kRowCount = 1000;
    const auto codes = allocate_array<uint32_t>(kRowCount);
    std::generate_n(codes.get(), kRowCount, [&] { return random() % entry_count; });
    const Vector column = make_dictionary_vector(
        std::make_shared<Vector>(make_vector(TypeId::kText, entries)), codes, kRowCount);
    EXPECT_EQ(encode_one_column(column), encode_one_column(flatten_vector(column)));
  }
}

TEST(SegmentTest, StoresHugeOpaqueValues) {
  std::mt19937_64 random(1);
  std::string huge(5'000'000, '\0');
  std::ranges::generate(huge, std::ref(random));
  const Vector column = make_vector(TypeId::kOpaque, std::vector<Value>{huge, {}, "", huge + "x"});
  const auto segment = Segment::from_bytes(encode_one_column(column));
  expect_identical_rows(segment->read_column({1, {TypeId::kOpaque}}), column);
}

TEST(SegmentTest, DamagedFileGivesAnErrorThatNamesIt) {
  const std::string path = fmt::format("{}segment_{}", testing::TempDir(), getpid());
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const Vector column = make_integers(draw_row_count(random), [&](uint32_t) { return random(); });
    std::string bytes = encode_one_column(column);
    std::ofstream(path) << bytes;
    expect_identical_rows(Segment::open_file(path)->read_column({1}), column);
    const size_t offset = random() % (iteration % 4 == 0 ? 20 : bytes.size());
    iteration % 3 == 0 ? bytes.resize(offset) : void(bytes[offset] ^= 1 << random() % 8);
    std::ofstream(path) << bytes;
    EXPECT_THAT([&] { return Segment::open_file(path)->read_column({1}); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(path + "\" is corrupt")));
  }
  std::filesystem::remove(path);
  EXPECT_THAT([&] { return Segment::open_file(path)->get_row_count(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(path)));
}

// Neither the size nor the modification time shows the damage, as after a fault of the medium.
TEST(SegmentTest, DamageOfAFileInUseNeverChangesItsRows) {
  const std::string path = fmt::format("{}used_segment_{}", testing::TempDir(), getpid());
  const absl::Cleanup restore_capacity = [] { set_segment_cache_capacity(kCacheBytes); };
  for (int seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Vector column =
        make_shaped_column(random, seed % kColumnShapeCount, draw_row_count(random));
    const ColumnSchema schema{1, {column.type_id}};
    const std::string bytes = encode_one_column(column);
    std::ofstream(path) << bytes;
    int report_count = 0;
    const auto segment = Segment::open_file(path, [&](const Error&) { ++report_count; });
    set_segment_cache_capacity(kCacheBytes);
    expect_identical_rows(segment->read_column(schema), column);

    std::string damaged = bytes;
    const size_t offset = random() % bytes.size();
    seed % 4 == 0 ? damaged.resize(offset) : void(damaged[offset] ^= 1 << random() % 8);
    const auto modification_time = std::filesystem::last_write_time(path);
    std::ofstream(path) << damaged;
    std::filesystem::last_write_time(path, modification_time);
    expect_identical_rows(segment->read_column(schema), column);
    EXPECT_EQ(report_count, 0);

    set_segment_cache_capacity(0);
    EXPECT_EQ(get_segment_cache_usage(), 0);
    EXPECT_THAT([&] { return segment->read_column(schema); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(path)));
    EXPECT_GT(report_count, 0);
    std::ofstream(path) << bytes;
    expect_identical_rows(segment->read_column(schema), column);
  }
  std::filesystem::remove(path);
}

TEST(SegmentTest, ReadersShareAColumnEvenIfTheCacheIsFull) {
  const std::string path = fmt::format("{}shared_segment_{}", testing::TempDir(), getpid());
  std::ofstream(path) << encode_one_column(make_integers(5000, std::identity()));
  const auto segment = Segment::open_file(path);
  const auto column = segment->find_column({1});
  set_segment_cache_capacity(0);
  EXPECT_EQ(segment->find_column({1}), column);
  set_segment_cache_capacity(kCacheBytes);
  std::filesystem::remove(path);
}

TEST(SegmentTest, VerificationCoversEveryByte) {
  const std::string path = fmt::format("{}verified_segment_{}", testing::TempDir(), getpid());
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::string bytes = encode_one_column(
        make_shaped_column(random, seed % kColumnShapeCount, draw_row_count(random)), true);
    std::ofstream(path) << bytes;
    verify_segment_file(path);
    std::string damaged;
    for (int iteration = 0; iteration < 50; ++iteration) {
      damaged = bytes;
      damaged[random() % std::min<size_t>(bytes.size(), 16 << random() % 16)] ^= 1 << random() % 8;
      ASSERT_THROW(verify_segment_bytes(damaged, "a copy"), Error);
    }
    std::ofstream(path) << damaged;
    EXPECT_THROW(verify_segment_file(path), Error);
    EXPECT_THROW(verify_segment_bytes(bytes + '\0', "a copy"), Error);
  }
  std::filesystem::remove(path);
}

// Without checksums the mutations reach the decoders, which must stay within their buffers.
TEST(SegmentTest, DecodersRejectOrSurviveMutatedColumns) {
  int rejected_count = 0;
  for (int seed = 0; seed < 160; ++seed) {
    std::mt19937_64 random(seed);
    const Vector column =
        make_shaped_column(random, seed % kColumnShapeCount, draw_row_count(random) / 2 + 1);
    std::string original;
    encode_column(column, {.has_checksums = false, .is_lookup_column = seed % 3 == 0}, original);
    for (int iteration = 0; iteration < 100; ++iteration) {
      std::string bytes = original;
      for (uint64_t count = 1 + random() % 3; count > 0; --count) {
        bytes[random() % std::min<size_t>(bytes.size(), 16 << random() % 12)] = random();
      }
      const auto source = std::make_shared<SegmentSource>(bytes);
      try {
        const EncodedColumn encoded(source, {0, bytes.size()}, column.type_id, column.row_count,
                                    false);
        const Vector rows = flatten_vector(encoded.read_all_rows());
        EXPECT_EQ(rows.row_count, column.row_count);
        for (uint32_t row = 0; rows.string_owner && row < rows.row_count; ++row) {
          compute_checksum(rows.get_values<std::string_view>()[row]);
        }
        if (column.type_id != TypeId::kNumeric) find_positions(encoded, slice_rows(column, 0, 1));
      } catch (const Error& error) {
        EXPECT_EQ(error.get_info().sqlstate, sqlstate::kDataCorrupted);
        ++rejected_count;
      }
    }
  }
  EXPECT_GT(rejected_count, 1000);
}

TEST(Segment, ReadsLargeDictionariesWholeOrByEntry) {
  constexpr uint32_t kRowCount = 250'000;
  constexpr uint32_t kValueCount = 75'000;
  std::mt19937_64 random(1);
  Vector column = make_integers(kRowCount, [](uint32_t row) {
    return static_cast<int64_t>(hash_integer(row % kValueCount));
  });
  column.nulls = allocate_array<uint8_t>(kRowCount);
  std::generate_n(column.nulls.get(), kRowCount, [&] { return random() % 10 == 0; });
  const auto open_column = [&](const Vector& values, ColumnOptions options) {
    std::string bytes;
    encode_column(values, options, bytes);
    const auto source = std::make_shared<const SegmentSource>(bytes);
    return std::make_unique<EncodedColumn>(source, ByteRange{0, bytes.size()}, TypeId::kInt64,
                                           kRowCount, true);
  };
  EXPECT_FALSE(open_column(column, {.is_lookup_column = true})->has_dictionary());
  const Vector sorted = make_integers(kRowCount, [](uint32_t row) {
    return (int64_t{row * 3 / 10} << 44) + static_cast<int64_t>(hash_integer(row * 3 / 10) >> 20);
  });
  EXPECT_FALSE(open_column(sorted, {})->has_dictionary());

  const auto encoded = open_column(column, {});
  ASSERT_TRUE(encoded->has_dictionary());
  EXPECT_GT(encoded->get_entry_count(), kMaxSmallDictionaryEntryCount);
  const std::vector<uint32_t> positions{0, 1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 75'001, kRowCount - 1};
  const Vector few_rows = encoded->read_rows(positions);
  EXPECT_EQ(few_rows.layout, Layout::kFlat);
  expect_identical_rows(few_rows, select_rows(column, positions));
  expect_identical_rows(encoded->read_all_rows(), column);
}

}  // namespace
}  // namespace mpp
