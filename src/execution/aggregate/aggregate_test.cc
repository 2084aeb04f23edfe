#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <thread>

#include "common/hash.h"
#include "common/random_vectors.h"
#include "execution/aggregate/partial_aggregate.h"
#include "execution/expression/big_numeric.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

using Row = std::vector<Value>;
using enum AggregateFunction;

// Orders rows as SQL groups them.
struct KeyOrder {
  std::vector<TypeId> type_ids;

  bool operator()(const Row& left, const Row& right) const {
    for (size_t index = 0; index < type_ids.size(); ++index) {
      const int order = is_null(left[index]) || is_null(right[index])
                            ? is_null(left[index]) - is_null(right[index])
                            : compare_values(type_ids[index], left[index], right[index]);
      if (order != 0) return order < 0;
    }
    return false;
  }
};

std::vector<Row> get_rows(std::span<const Batch> batches) {
  std::vector<Row> rows;
  for (const Batch& batch : batches) {
    for (uint32_t row_index = 0; row_index < batch.row_count; ++row_index) {
      Row& row = rows.emplace_back();
      for (const Vector& column : batch.columns) row.push_back(column.get_value(row_index));
    }
  }
  return rows;
}

bool is_identical(const Value& left, const Value& right) {
  const auto* left_float = std::get_if<double>(&left);
  const auto* right_float = std::get_if<double>(&right);
  if (left_float == nullptr || right_float == nullptr) return left == right;
  return std::bit_cast<int64_t>(*left_float) == std::bit_cast<int64_t>(*right_float);
}

Value sum_values(TypeId result_type, const Row& values) {
  BigNumeric sum;
  for (const Value& value : values) {
    const auto* text = std::get_if<std::string>(&value);
    sum = add_numerics(sum, text ? parse_big_numeric(*text) : BigNumeric{std::get<int64_t>(value)});
  }
  if (result_type == TypeId::kInt64) return sum.unscaled.convert_to<int64_t>();
  return format_big_numeric(sum);
}

// One aggregation over input columns 0, 1 and so on, of which the first are the keys.
class AggregationFixture {
 public:
  AggregationFixture(const std::vector<TypeId>& input_types, size_t key_count, size_t memory_limit)
      : budget_(memory_limit) {
    PlanNode& child = plan_.root.children.emplace_back();
    for (const TypeId type_id : input_types) {
      child.output_columns.push_back(plan_.add_column({type_id}));
    }
    operation_.keys.resize(key_count);
    std::iota(operation_.keys.begin(), operation_.keys.end(), 0);
    plan_.root.output_columns = operation_.keys;
  }
  ~AggregationFixture() { EXPECT_EQ(budget_.get_used_bytes(), 0); }

  void add_aggregate(AggregateFunction function, TypeId result_type,
                     std::optional<ColumnId> argument = {}, std::optional<ColumnId> filter = {}) {
    const ColumnId column_id = plan_.add_column({result_type});
    operation_.aggregates.push_back({column_id, function, argument, filter});
    plan_.root.output_columns.push_back(column_id);
  }

  void add_percentile(ColumnId argument, Percentile percentile, std::optional<ColumnId> weight) {
    add_aggregate(kPercentile, plan_.column_types[argument].id, argument);
    operation_.aggregates.back().percentile = percentile;
    operation_.aggregates.back().weight = weight;
  }

  std::vector<Batch> run_blocking(std::span<const Batch> input, size_t thread_count) {
    const std::unique_ptr<BlockingOperator> aggregate = make_aggregate(get_context());
    std::vector<std::jthread> threads;
    for (size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
      threads.emplace_back([&, thread_index] {
        const auto writer = aggregate->create_writer();
        for (size_t index = thread_index; index < input.size(); index += thread_count) {
          writer->write(input[index]);
        }
        writer->finish();
      });
    }
    threads.clear();
    std::mutex mutex;
    std::vector<Batch> output;
    const size_t reader_count = std::min(thread_count, aggregate->get_max_reader_count());
    while (threads.size() < reader_count) {
      threads.emplace_back([&] {
        const auto reader = aggregate->create_reader();
        for (Batch batch; reader->read(batch) == ReadResult::kBatch;) {
          const std::scoped_lock lock(mutex);
          output.push_back(batch);
        }
      });
    }
    threads.clear();
    return output;
  }

  std::vector<Batch> run_partial(std::vector<Batch> input) {
    const auto transform = make_partial_aggregate(get_context(), plan_.root.output_columns);
    std::vector<Batch> output;
    for (Batch& batch : input) {
      while (transform->transform(batch, output.emplace_back()) != TransformResult::kNeedsInput) {
      }
    }
    while (transform->flush(output.emplace_back())) {
    }
    return output;
  }

  void expect_correct_output(std::span<const Batch> input, std::span<const Batch> output) const {
    KeyOrder order;
    for (const ColumnId key : operation_.keys) order.type_ids.push_back(plan_.column_types[key].id);
    std::map<Row, std::vector<Row>, KeyOrder> groups(order);
    if (operation_.keys.empty()) groups[{}];
    for (const Row& row : get_rows(input)) groups[row].push_back(row);

    for (const Row& result : get_rows(output)) {
      const auto group = groups.extract(result);
      ASSERT_FALSE(group.empty()) << "a group is unknown or repeated";
      for (const ColumnId key : operation_.keys) {
        ASSERT_TRUE(std::ranges::any_of(
            group.mapped(), [&](const Row& row) { return is_identical(row[key], result[key]); }));
      }
      for (size_t index = 0; index < operation_.aggregates.size(); ++index) {
        expect_correct_value(operation_.aggregates[index], group.mapped(),
                             result[operation_.keys.size() + index]);
        ASSERT_FALSE(testing::Test::HasFailure()) << "aggregate " << index;
      }
    }
    EXPECT_EQ(groups.size(), 0) << "groups are missing";
  }

  [[nodiscard]] uint64_t get_spilled_byte_count() const { return counters_.spilled_byte_count; }

 private:
  OperatorContext get_context() {
    plan_.root.operation = operation_;
    return {plan_, plan_.root, evaluation_, budget_, directory_, counters_, 0};
  }

  void expect_correct_value(const Aggregate& aggregate, std::span<const Row> rows,
                            const Value& actual) const {
    Row values;
    for (const Row& row : rows) {
      if (aggregate.filter && row[*aggregate.filter] != Value(int64_t{1})) continue;
      const Value& value = aggregate.argument ? row[*aggregate.argument] : Value(int64_t{0});
      if (!is_null(value)) values.push_back(value);
    }
    const TypeId type_id = plan_.column_types[aggregate.column_id].id;
    if (aggregate.function == kCount || aggregate.function == kCountRows) {
      EXPECT_EQ(actual, Value(std::ssize(values)));
    } else if (values.empty()) {
      EXPECT_TRUE(is_null(actual));
    } else if (aggregate.function == kSum) {
      EXPECT_EQ(actual, sum_values(type_id, values));
    } else {
      ASSERT_TRUE(std::ranges::any_of(values, std::bind_front(is_identical, actual)));
      const int sign = aggregate.function == kMin ? 1 : aggregate.function == kMax ? -1 : 0;
      for (const Value& value : values) EXPECT_LE(sign * compare_values(type_id, actual, value), 0);
    }
  }

  QueryPlan plan_;
  AggregateOperator operation_;
  EvaluationContext evaluation_;
  MemoryBudget budget_;
  std::filesystem::path directory_ = testing::TempDir();
  OperatorCounters counters_;
};

constexpr size_t kNoLimit = size_t{1} << 40;

template <typename Generator>
Vector generate_column(TypeId type_id, uint32_t row_count, Generator generate_value) {
  Row values(row_count);
  std::ranges::generate(values, generate_value);
  return make_vector(type_id, values);
}

TEST(Aggregate, MatchesReferenceForRandomTypesAndLayouts) {
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto key_count = static_cast<ColumnId>(random() % 4);
    std::vector<TypeId> type_ids(key_count + 1);
    for (TypeId& type_id : type_ids) type_id = kRandomTypeIds[random() % std::size(kRandomTypeIds)];
    type_ids.insert(type_ids.end(), {TypeId::kNumeric, TypeId::kInt64, TypeId::kInt32});

    AggregationFixture fixture(type_ids, key_count, random() % 2 == 0 ? 1 : kNoLimit);
    const auto choose_filter = [&] {
      return random() % 3 == 0 ? std::optional(key_count + 3) : std::nullopt;
    };
    for (const AggregateFunction function : {kMin, kMax, kAnyValue}) {
      fixture.add_aggregate(function, type_ids[key_count], key_count, choose_filter());
    }
    for (uint64_t count = random() % 8; count > 0; --count) {
      const ColumnId offset = 1 + random() % 3;
      const AggregateFunction function = std::array{kSum, kSum, kCount, kCountRows}[random() % 4];
      fixture.add_aggregate(
          function, function == kSum && offset < 3 ? TypeId::kNumeric : TypeId::kInt64,
          function == kCountRows ? std::nullopt : std::optional(key_count + offset),
          choose_filter());
    }
    std::vector<Batch> input(random() % 8);
    for (Batch& batch : input) {
      batch.row_count = 1 + random() % 300;
      for (const TypeId type_id : type_ids) {
        batch.columns.push_back(make_random_vector(random, type_id, batch.row_count));
      }
    }
    fixture.expect_correct_output(input, fixture.run_blocking(input, 1 + random() % 3));
  }
}

TEST(Aggregate, KeepsGroupsWhileKeyRangesDriftAndWiden) {
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const size_t key_count = 1 + random() % 3;
    AggregationFixture fixture(std::vector(key_count, TypeId::kInt64), key_count, kNoLimit);
    if (random() % 2 == 0) fixture.add_aggregate(kSum, TypeId::kNumeric, 0);
    std::vector<uint64_t> centers(key_count);
    for (uint64_t& center : centers) center = std::array{0UL, 1UL << 63, random()}[random() % 3];
    std::vector<Batch> input(12);
    for (size_t index = 0; index < input.size(); ++index) {
      Batch& batch = input[index];
      if (index % 3 == 2) {
        batch = input[random() % index];
        continue;
      }
      batch.row_count = 1 + random() % 500;
      for (uint64_t& center : centers) {
        const uint64_t width = uint64_t{1} << random() % (1 + (index + 1) * (seed % 6));
        center += random() % (2 * width) - width;
        batch.columns.push_back(generate_column(TypeId::kInt64, batch.row_count, [&] {
          return static_cast<int64_t>(center + random() % width);
        }));
      }
    }
    fixture.expect_correct_output(input, fixture.run_blocking(input, 1));
  }
}

std::vector<Batch> make_many_groups(size_t batch_count, uint64_t key_count) {
  std::mt19937_64 random(1);
  const auto dictionary = std::make_shared<const Vector>(
      generate_column(TypeId::kText, 5000, [&] { return "name " + std::to_string(random() % 3); }));
  std::vector<Batch> input(batch_count);
  for (Batch& batch : input) {
    const auto codes = allocate_array<uint32_t>(kBatchRowCount);
    std::generate_n(codes.get(), kBatchRowCount, [&] { return random() % dictionary->row_count; });
    const auto draw_key = [&] { return static_cast<int64_t>(random() % key_count * 1000); };
    batch = {{generate_column(TypeId::kInt64, kBatchRowCount, draw_key),
              make_dictionary_vector(dictionary, codes, kBatchRowCount)},
             kBatchRowCount};
  }
  return input;
}

TEST(Aggregate, MergesLargeTablesAndSpillsRecursively) {
  const std::vector<Batch> input = make_many_groups(30, 20'000);
  for (const size_t memory_limit : {kNoLimit, size_t{200'000}, size_t{1}}) {
    AggregationFixture fixture({TypeId::kInt64, TypeId::kText}, 2, memory_limit);
    fixture.add_aggregate(kSum, TypeId::kNumeric, 0);
    fixture.expect_correct_output(input, fixture.run_blocking(input, 2));
    EXPECT_EQ(fixture.get_spilled_byte_count() > 0, memory_limit != kNoLimit);
  }
}

TEST(Aggregate, KeepsManyGroupsWhileKeysAscendOrDescend) {
  for (const int64_t step : {1, -3, 1001}) {
    AggregationFixture fixture({TypeId::kInt64, TypeId::kInt64}, 2, kNoLimit);
    fixture.add_aggregate(kCountRows, TypeId::kInt64);
    std::vector<Batch> input(40);
    int64_t row_index = 0;
    for (Batch& batch : input) {
      const auto get_key = [&] { return row_index++ % 70'000 * step; };
      batch = {{make_constant_vector(TypeId::kInt64, row_index / 50'000, kBatchRowCount)},
               kBatchRowCount};
      batch.columns.push_back(generate_column(TypeId::kInt64, kBatchRowCount, get_key));
    }
    fixture.expect_correct_output(input, fixture.run_blocking(input, 1));
  }
}

// The keys outgrow 32 bits, and then one word, while they are appended. The last case has a million
// rows.
TEST(Aggregate, RemovesDuplicatesOfMostlyDistinctKeys) {
  for (const auto& [batch_count, late_shift] : {std::pair(20, 0), {20, 20}, {20, 40}, {540, 0}}) {
    std::mt19937_64 random(1);
    AggregationFixture fixture({TypeId::kInt64, TypeId::kInt64}, 2, kNoLimit);
    std::vector<Batch> input;
    for (int index = 0; index < batch_count; ++index) {
      const auto draw_key = [&, shift = index < 15 ? 0 : late_shift] {
        return (static_cast<int64_t>(random() % 20'000) * 100 - 1000) << shift;
      };
      const auto draw_code = [&] {
        return random() % 9 == 0 ? Value() : Value(static_cast<int64_t>(random() % 3 * 10));
      };
      input.push_back({{generate_column(TypeId::kInt64, kBatchRowCount, draw_key),
                        generate_column(TypeId::kInt64, kBatchRowCount, draw_code)},
                       kBatchRowCount});
    }
    fixture.expect_correct_output(input, fixture.run_blocking(input, batch_count < 100 ? 2 : 1));
  }
}

// The keys are sorted several times while they arrive. With the most, a table takes over.
TEST(Aggregate, RemovesDuplicatesOfMillionsOfKeys) {
  for (const uint64_t key_count : {100'000, 600'000, 2'200'000}) {
    AggregationFixture fixture({TypeId::kInt64}, 1, kNoLimit);
    std::vector<Batch> input(3300);
    for (uint64_t first_row = 0; Batch& batch : input) {
      batch = {{generate_vector<int64_t>(
                   TypeId::kInt64, kBatchRowCount,
                   [=](size_t row) { return (first_row + row) * 7919 % key_count * 1009; })},
               kBatchRowCount};
      first_row += kBatchRowCount;
    }
    std::vector<bool> is_returned(key_count);
    for (const Batch& batch : fixture.run_blocking(input, 1)) {
      for (uint32_t row = 0; row < batch.row_count; ++row) {
        const int64_t key = batch.columns[0].get_values<int64_t>()[row];
        ASSERT_FALSE(key % 1009 != 0 || is_returned.at(key / 1009));
        is_returned[key / 1009] = true;
      }
    }
    EXPECT_EQ(std::ranges::count(is_returned, true), key_count);
  }
}

// The first key has too many values for one table. It is dense, skewed or sparse, by seed.
TEST(Aggregate, MatchesReferenceAfterItPartitionsItsInput) {
  for (uint64_t seed = 0; seed < std::size(kRandomTypeIds) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const TypeId type_id = kRandomTypeIds[seed];
    const TypeId argument_type =
        get_physical_type(type_id) == PhysicalType::kString ? TypeId::kInt64 : type_id;
    AggregationFixture fixture({TypeId::kInt64, type_id, argument_type, TypeId::kNumeric}, 2,
                               seed == 1 ? 5 << 20 : kNoLimit);
    if (seed != 0) {
      fixture.add_aggregate(kMax, argument_type, 2);
      fixture.add_aggregate(kCount, TypeId::kInt64, 2);
      fixture.add_aggregate(kSum, TypeId::kNumeric, 3);
    }
    std::vector<Batch> input(32);
    for (size_t index = 0; index < input.size(); ++index) {
      const auto draw_key = [&]() -> Value {
        const int64_t key = static_cast<int64_t>(random() % 1'000'000) - 1000;
        if (key % 500 == 0) return {};
        return std::array{key, key % 501 == 0 ? INT64_MAX : key, key << 40}[seed % 3];
      };
      const auto draw_amount = [&] { return format_decimal({random() % (1UL << index), 2}); };
      Batch& batch = input[index];
      batch = {{generate_column(TypeId::kInt64, kBatchRowCount, draw_key),
                make_random_vector(random, type_id, kBatchRowCount),
                make_random_vector(random, argument_type, kBatchRowCount),
                index < 24 ? generate_column(TypeId::kNumeric, kBatchRowCount, draw_amount)
                           : make_random_vector(random, TypeId::kNumeric, kBatchRowCount)},
               kBatchRowCount};
      if (index >= 20 && index % 2 == 0) {
        const Batch& earlier = input[random() % index];
        std::copy_n(earlier.columns.begin(), 2, batch.columns.begin());
      }
    }
    fixture.expect_correct_output(input, fixture.run_blocking(input, 1));
  }
}

TEST(Aggregate, MergesItsPartitionedInputWhileRowsArrive) {
  constexpr int64_t kKeyCount = 1500 * kBatchRowCount / 3;
  AggregationFixture fixture({TypeId::kInt64, TypeId::kInt64}, 1, kNoLimit);
  fixture.add_aggregate(kCountRows, TypeId::kInt64);
  fixture.add_aggregate(kMin, TypeId::kInt64, 1);
  std::vector<Batch> input(1500);
  for (int64_t first_row = 0; Batch& batch : input) {
    const Vector keys = generate_vector<int64_t>(TypeId::kInt64, kBatchRowCount, [=](size_t row) {
      return static_cast<int64_t>(hash_integer((first_row + row) % kKeyCount));
    });
    batch = {{keys, keys}, kBatchRowCount};
    first_row += kBatchRowCount;
  }
  int64_t group_count = 0;
  for (const Batch& batch : fixture.run_blocking(input, 1)) {
    group_count += batch.row_count;
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      ASSERT_EQ(batch.columns[1].get_values<int64_t>()[row], 3);
      ASSERT_EQ(batch.columns[2].get_value(row), batch.columns[0].get_value(row));
    }
  }
  EXPECT_EQ(group_count, kKeyCount);
}

// Each key has kRowsPerKey rows, either adjacent or far apart, and is a pair of an integer and a
// dictionary of a wide type. The writers share the ids of its values, unless they spill.
TEST(Aggregate, MergesTheLargeTablesOfSeveralWriters) {
  constexpr size_t kRowsPerKey = 4;
  constexpr size_t kEntryCount = 5000;
  constexpr size_t kKeyCount = 100 * kBatchRowCount;
  for (size_t variant = 0; variant < 8 && !HasFailure(); ++variant) {
    SCOPED_TRACE(variant);
    const TypeId type_id = variant % 2 == 0 ? TypeId::kText : TypeId::kUuid;
    const bool is_clustered = variant / 2 % 2 == 0;
    const auto make_entry = [=](size_t index) -> Value {
      if (index == 0) return {};
      if (type_id == TypeId::kUuid) return Int128{index} << 70;
      return std::string(index % 30, 'x') + std::to_string(index);
    };
    const auto dictionary = std::make_shared<Vector>(generate_column(
        type_id, kEntryCount, [&, index = size_t{0}]() mutable { return make_entry(index++); }));
    std::vector<Batch> input;
    for (size_t first_row = 0; first_row < kKeyCount * kRowsPerKey; first_row += kBatchRowCount) {
      const Vector numbers =
          generate_vector<int64_t>(TypeId::kInt64, kBatchRowCount, [=](size_t row) {
            const size_t index = is_clustered ? (first_row + row) / kRowsPerKey : first_row + row;
            return static_cast<int64_t>(hash_integer(index % kKeyCount) >> 8);
          });
      const auto codes = allocate_array<uint32_t>(kBatchRowCount);
      for (uint32_t row = 0; row < kBatchRowCount; ++row)
        codes[row] = numbers.get_values<int64_t>()[row] % kEntryCount;
      input.push_back(
          {{make_dictionary_vector(dictionary, codes, kBatchRowCount), numbers}, kBatchRowCount});
    }
    AggregationFixture fixture({type_id, TypeId::kInt64}, 2, variant < 4 ? kNoLimit : 9 << 20);
    fixture.add_aggregate(kCountRows, TypeId::kInt64);
    fixture.add_aggregate(kMin, TypeId::kInt64, 1);
    const std::vector<Row> rows = get_rows(fixture.run_blocking(input, 3));
    ASSERT_EQ(rows.size(), kKeyCount);
    for (const Row& row : rows) {
      const Row expected{make_entry(std::get<int64_t>(row[1]) % kEntryCount), row[1],
                         int64_t{kRowsPerKey}, row[1]};
      ASSERT_TRUE(row == expected);
    }
  }
}

// Group 0 has half of the rows, which exceed the small limit by themselves. The values of a group
// are the multiples of its key plus 1, so the position determines each percentile.
TEST(Aggregate, SelectsPercentilesBeyondTheMemoryLimit) {
  constexpr size_t kRowCount = 128 * kBatchRowCount;
  constexpr size_t kSmallGroupCount = 1024;
  std::vector<Batch> input;
  for (size_t first_row = 0; first_row < kRowCount; first_row += kBatchRowCount) {
    const auto get_index = [=](size_t row) { return (first_row + row) * 7919 % kRowCount; };
    const auto get_key = [=](size_t row) {
      return get_index(row) % 2 * (get_index(row) / 2 % kSmallGroupCount + 1);
    };
    const auto get_value = [=](size_t row) {
      return get_index(row) / 2 / (get_key(row) == 0 ? 1 : kSmallGroupCount) * (get_key(row) + 1);
    };
    input.push_back({{generate_vector<int64_t>(TypeId::kInt64, kBatchRowCount, get_key),
                      generate_vector<int64_t>(TypeId::kInt64, kBatchRowCount, get_value),
                      make_constant_vector(TypeId::kInt64, int64_t{3}, kBatchRowCount)},
                     kBatchRowCount});
  }
  for (const size_t memory_limit : {kNoLimit, size_t{1} << 20}) {
    AggregationFixture fixture({TypeId::kInt64, TypeId::kInt64, TypeId::kInt64}, 1, memory_limit);
    fixture.add_aggregate(kCountRows, TypeId::kInt64);
    fixture.add_percentile(1, {0.5, PercentileRounding::kDown}, {});
    fixture.add_percentile(1, {0.5, PercentileRounding::kUp}, {});
    fixture.add_percentile(1, {0.25, PercentileRounding::kDiscrete, true}, 2);
    const std::vector<Row> rows = get_rows(fixture.run_blocking(input, 2));
    ASSERT_EQ(rows.size(), kSmallGroupCount + 1);
    for (const Row& row : rows) {
      const int64_t step = std::get<int64_t>(row[0]) + 1;
      const int64_t count = kRowCount / 2 / (step == 1 ? 1 : kSmallGroupCount);
      ASSERT_TRUE(row == Row({row[0], count, (count / 2 - 1) * step, count / 2 * step,
                              count / 4 * 3 * step}));
    }
  }
}

// Sums by one integer key move to a DenseTable, and leave it when a batch no longer qualifies.
TEST(Aggregate, MatchesReferenceForSumsByOneIntegerKey) {
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint64_t key_count = seed % 2 == 0 ? 40'000 : 2'000'000;
    const int64_t min_key =
        std::array<int64_t, 4>{1, -30'000, INT64_MIN, INT64_MAX - 8'000'000}[random() % 4];
    AggregationFixture fixture({TypeId::kInt64, TypeId::kNumeric}, 1, kNoLimit);
    fixture.add_aggregate(kSum, TypeId::kNumeric, 1);
    if (random() % 2 == 0) fixture.add_aggregate(kCountRows, TypeId::kInt64);
    // From the middle of the input on.
    enum class Change : uint8_t {
      kNone,
      kKeyRange,
      kOutlierKey,
      kNullKey,
      kScale,
      kOverflow,
      kCount
    };
    const auto later_change = static_cast<Change>(seed / 2 % static_cast<uint64_t>(Change::kCount));
    std::vector<Batch> input(8);
    for (size_t index = 0; index < input.size(); ++index) {
      const Change change = index >= 5 ? later_change : Change::kNone;
      const auto draw_key = [&]() -> Value {
        const uint64_t offset =
            random() % (change == Change::kKeyRange ? 4 * key_count : key_count);
        if (offset % 100 == 0 && change == Change::kNullKey) return {};
        if (offset % 100 == 0 && change == Change::kOutlierKey) return int64_t{1} << 50;
        return min_key + static_cast<int64_t>(offset);
      };
      const auto draw_amount = [&] {
        const Int128 unscaled = change == Change::kOverflow ? INT64_MAX : Int128{random() % 9} - 4;
        return format_decimal({unscaled, change == Change::kScale ? 3 : 2});
      };
      input[index] = {{generate_column(TypeId::kInt64, kBatchRowCount, draw_key),
                       generate_column(TypeId::kNumeric, kBatchRowCount, draw_amount)},
                      kBatchRowCount};
    }
    // A partial aggregation also merges its buffered rows, to sample the repeats.
    fixture.expect_correct_output(
        input, seed < 12 ? fixture.run_blocking(input, 1) : fixture.run_partial(input));
  }
}

// What makes later batches of make_sorted_runs() differ from the first ones.
enum class RunChange : uint8_t {
  kNone,
  kUnorderedBatch,
  kDistantKeys,
  kOutlierKey,
  kNullKey,
  kWideValues,
  kOverflow,
  kCount
};

// Column 0 has ascending runs of sparse keys, column 1 `value_count` integers, and column 2 text.
std::vector<Batch> make_sorted_runs(std::mt19937_64& random, RunChange later_change,
                                    uint64_t value_count) {
  const auto step = static_cast<int64_t>(400 + random() % 1000);
  constexpr int64_t kKeyCount = 4000;
  const int64_t min_key = std::array<int64_t, 4>{1, -30'000, INT64_MIN,
                                                 INT64_MAX - (kKeyCount - 1) * step}[random() % 4];
  std::vector<Batch> input(8);
  for (size_t index = 0; index < input.size(); ++index) {
    const RunChange change = index == 5 || index == 6 ? later_change : RunChange::kNone;
    const int64_t first_key = change == RunChange::kDistantKeys ? int64_t{1} << 40 : min_key;
    Row keys;
    for (uint64_t run_count = 1 + random() % 3; run_count > 0; --run_count) {
      std::vector<int64_t> run(500 + random() % 1000);
      for (int64_t& key : run) key = first_key + static_cast<int64_t>(random() % kKeyCount) * step;
      if (change != RunChange::kUnorderedBatch) std::ranges::sort(run);
      keys.insert(keys.end(), run.begin(), run.end());
    }
    if (change == RunChange::kOutlierKey) keys[100] = int64_t{1} << 50;
    if (change == RunChange::kNullKey) keys[100] = {};
    const auto draw_integer = [&] {
      const uint64_t limit = change == RunChange::kWideValues ? uint64_t{1} << 40 : value_count;
      return change == RunChange::kOverflow ? INT64_MAX
                                            : static_cast<int64_t>(random() % limit) - 2;
    };
    const auto draw_text = [&] { return std::array<Value, 3>{Value(), "", "text"}[random() % 3]; };
    const auto row_count = static_cast<uint32_t>(keys.size());
    input[index] = {{make_vector(TypeId::kInt64, keys),
                     generate_column(TypeId::kInt64, row_count, draw_integer),
                     generate_column(TypeId::kText, row_count, draw_text)},
                    row_count};
  }
  return input;
}

TEST(Aggregate, MatchesReferenceForSortedRuns) {
  for (uint64_t seed = 0; seed < 42 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto change = static_cast<RunChange>(seed % static_cast<uint64_t>(RunChange::kCount));
    const bool has_sums = seed % 2 == 0;
    const bool is_limited = seed % 3 == 0;
    AggregationFixture fixture({TypeId::kInt64, TypeId::kInt64, TypeId::kText},
                               has_sums ? 1 : 1 + random() % 3, is_limited ? 150'000 : kNoLimit);
    for (uint64_t count = has_sums ? 1 + random() % 4 : 0; count > 0; --count) {
      random() % 3 == 0 ? fixture.add_aggregate(kCountRows, TypeId::kInt64)
                        : fixture.add_aggregate(kSum, TypeId::kNumeric, 1);
    }
    const std::vector<Batch> input = make_sorted_runs(random, change, 1 + random() % 80);
    const std::vector<Batch> output =
        seed % 3 == 1 ? fixture.run_partial(input)
                      : fixture.run_blocking(input, is_limited ? 1 + random() % 2 : 1);
    fixture.expect_correct_output(input, output);
    // Of all tables, only a RangeTable orders these groups.
    if (!is_limited && change <= RunChange::kDistantKeys) {
      EXPECT_TRUE(std::ranges::is_sorted(get_rows(output), KeyOrder{{TypeId::kInt64}}));
    }
  }
}

TEST(Aggregate, MergesSortedRunsInsteadOfSpillingThem) {
  std::mt19937_64 random(1);
  const std::vector<Batch> runs = make_sorted_runs(random, RunChange::kNone, 10);
  std::vector<Batch> input;
  while (input.size() < 80) input.insert(input.end(), runs.begin(), runs.end());
  AggregationFixture fixture({TypeId::kInt64, TypeId::kInt64, TypeId::kText}, 1, 400'000);
  fixture.add_aggregate(kSum, TypeId::kNumeric, 1);
  fixture.expect_correct_output(input, fixture.run_blocking(input, 1));
  EXPECT_EQ(fixture.get_spilled_byte_count(), 0);
}

TEST(Aggregate, KeepsStringExtremaWhileItDropsReplacedOnes) {
  AggregationFixture fixture({TypeId::kInt64, TypeId::kText}, 1, kNoLimit);
  fixture.add_aggregate(kMin, TypeId::kText, 1);
  fixture.add_aggregate(kMax, TypeId::kText, 1);
  std::vector<Batch> input(4);
  int64_t counter = 100'000;
  for (Batch& batch : input) {
    const auto get_text = [&] { return std::to_string(++counter) + std::string(100, 'x'); };
    batch = {{generate_column(TypeId::kInt64, kBatchRowCount, [&] { return ++counter % 5; }),
              generate_column(TypeId::kText, kBatchRowCount, get_text)},
             kBatchRowCount};
  }
  fixture.expect_correct_output(input, fixture.run_blocking(input, 1));
}

TEST(PartialAggregate, PreservesTotalsWhenItDrainsAndPassesRowsThrough) {
  const std::vector<Batch> input = make_many_groups(40, 20'000);
  std::map<Row, int64_t> expected;
  for (const Row& row : get_rows(input)) ++expected[row];
  for (const size_t memory_limit : {kNoLimit, size_t{300'000}}) {
    AggregationFixture fixture({TypeId::kInt64, TypeId::kText}, 2, memory_limit);
    fixture.add_aggregate(kCountRows, TypeId::kInt64);
    const std::vector<Row> rows = get_rows(fixture.run_partial(input));
    std::map<Row, int64_t> actual;
    for (const Row& row : rows) actual[{row[0], row[1]}] += std::get<int64_t>(row[2]);
    EXPECT_TRUE(actual == expected);
    EXPECT_EQ(rows.size() == expected.size(), memory_limit == kNoLimit);
  }
}

}  // namespace
}  // namespace mpp
