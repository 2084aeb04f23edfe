#include "execution/expression/statistics_kernels.h"

#include <array>
#include <bit>
#include <tuple>

#include "common/distinct_sketch.h"
#include "common/hash.h"
#include "common/percentile_sketch.h"
#include "execution/expression/float_arithmetic.h"
#include "execution/expression/moments.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

template <double Moments::* kField>
double read_moment(std::string_view state) {
  const double moment = Moments::decode(state).*kField;
  // An infinite input gives NaN.
  if (std::isinf(moment)) throw_float_overflow();
  return moment;
}

// The lookup3 hash of three words, with PostgreSQL's initial value.
uint32_t hash_words(std::array<uint32_t, 3> words) {
  constexpr uint32_t kInitialValue = 0x9e3779b9 + sizeof words + 3923095;
  for (uint32_t& word : words) word += kInitialValue;
  auto [a, b, c] = words;
  for (const int shift : {4, 6, 8, 16, 19, 4}) {
    std::tie(a, b, c) = std::tuple(b, c + b, (a - c) ^ std::rotl(c, shift));
  }
  for (const int shift : {14, 11, 25, 16, 4, 14, 24}) {
    std::tie(a, b, c) = std::tuple(b, (c ^ b) - std::rotl(b, shift), a);
  }
  return b;
}

// The arguments are a key, and a result of AggregateFunction::kKeySample that is the same in all
// rows. Returns the number of sampled keys below the key. All binary searches advance together, so
// that none waits for its own loads.
Vector find_key_ranges(TypeId type_id, Arguments arguments) {
  const std::string_view bytes = arguments[1].get_values<std::string_view>()[0];
  std::vector<int64_t> sample(bytes.size() / sizeof(int64_t));
  bytes.copy(reinterpret_cast<char*>(sample.data()), sample.size() * sizeof(int64_t));
  const Vector keys = flatten_vector(arguments[0]);
  Vector result = generate_vector<int64_t>(type_id, keys.row_count, [](size_t) { return 0; });
  for (int64_t count = std::ssize(sample) + 1; count > 1; count -= count / 2) {
    for_each_row(keys.row_count,
                 [step = count / 2, bounds = sample.data(), values = keys.get_values<int64_t>(),
                  ranges = result.get_values<int64_t>()](size_t row) {
                   ranges[row] += step * (bounds[ranges[row] + step - 1] < values[row]);
                 });
  }
  result.nulls = keys.nulls;
  result.range = IntegerRange{0, std::ssize(sample)};
  return result;
}

// Unlike most kernels, it has a result for NULL.
Vector hash_key_values(TypeId type_id, Arguments arguments) {
  Vector hashes = make_flat_vector(type_id, arguments[0].row_count);
  hash_keys(arguments, {hashes.get_values<uint64_t>(), hashes.row_count});
  return hashes;
}

// The arguments are a constant bucket count, which is a power of two, and results of hash_key.
Vector find_hash_buckets(TypeId type_id, Arguments arguments) {
  const int64_t max_bucket = arguments[0].get_values<int64_t>()[0] - 1;
  Vector buckets = flatten_vector(arguments[1]);
  const auto map_buckets = [&](auto function) {
    buckets = generate_vector<int64_t>(type_id, buckets.row_count,
                                       [=, values = buckets.get_values<uint64_t>()](size_t row) {
                                         return function(values[row], row);
                                       });
  };
  for (const Vector& argument : arguments.subspan(2)) {
    const Vector hashes = flatten_vector(argument);
    // The odd factor keeps (a, b) apart from (b, a).
    map_buckets([values = hashes.get_values<uint64_t>()](uint64_t hash, size_t row) {
      return hash * 0x9E3779B1 + values[row];
    });
  }
  map_buckets([=](uint64_t hash, size_t /*row*/) { return hash & max_bucket; });
  buckets.range = IntegerRange{0, max_bucket};
  return buckets;
}

template <typename T>
void add_order_key(KernelRegistry& registry, ValueClass value_class) {
  registry.add_vector_function(
      {"order_key"}, {value_class}, kCheapAndTotal, [](TypeId type_id, Arguments arguments) {
        return map_rows(type_id, arguments, [argument_type = arguments[0].type_id](T value) {
          return get_order_key(argument_type, value);
        });
      });
}

}  // namespace

void register_statistics_kernels(KernelRegistry& registry) {
  using Text = std::string_view;
  registry.add_row_function({"pair_values"}, kCheapAndTotal, [](double x, double y) {
    return std::bit_cast<Int128>(ValuePair{x, y});
  });
  registry.add_row_function({"moments_count"}, kCheapAndTotal,
                            [](Text state) { return Moments::decode(state).count; });
  registry.add_row_function({"moments_sxx"}, kCheap,
                            [](Text state) { return read_moment<&Moments::sxx>(state); });
  registry.add_row_function({"moments_syy"}, kCheap,
                            [](Text state) { return read_moment<&Moments::syy>(state); });
  registry.add_row_function({"moments_sxy"}, kCheap,
                            [](Text state) { return read_moment<&Moments::sxy>(state); });
  // The hash that PostgreSQL's BERNOULLI method computes in a scan by the access method, which
  // presents each row as the first of a block of its own.
  registry.add_row_function(
      {"hash_sampled_row"}, kCheapAndTotal, [](int64_t locator, int64_t seed) -> int64_t {
        return hash_words(
            {static_cast<uint32_t>(hash_integer(locator)), 1, static_cast<uint32_t>(seed)});
      });
  registry.add_vector_function({"find_key_range"}, {ValueClass::kInteger, ValueClass::kString},
                               kCheapAndTotal, find_key_ranges);
  for (const ValueClass value_class :
       {ValueClass::kInteger, ValueClass::kWideInteger, ValueClass::kFloat, ValueClass::kString,
        ValueClass::kNumeric}) {
    registry.add_vector_function(
        {"hash_key"}, {value_class},
        {.can_raise_error = false, .is_expensive = false, .accepts_opaque = true}, hash_key_values);
    registry.add_vector_function(
        {"hash_value"}, {value_class},
        {.can_raise_error = false, .is_expensive = false, .accepts_opaque = true},
        [](TypeId type_id, Arguments arguments) {
          Vector hashes = hash_key_values(type_id, arguments);
          hashes.nulls = get_null_mask(arguments[0]);
          return hashes;
        });
  }
  registry.add_row_function({"estimate_count"}, kCheapAndTotal, [](Text state) {
    DistinctSketch sketch;
    sketch.merge_state(state);
    return sketch.estimate_count();
  });
  registry.add_row_function({"estimate_percentile"}, kCheap, [](Text state, double fraction) {
    PercentileSketch sketch;
    sketch.merge_state(state);
    return sketch.estimate_percentile(fraction);
  });
  registry.add_vector_function(
      {"find_hash_bucket"}, {ValueClass::kInteger, ValueClass::kInteger},
      {.can_raise_error = false, .is_expensive = false, .is_variadic = true}, find_hash_buckets);
  registry.add_row_function({"check_pruned_groups"}, kCheap, [](int64_t is_sentinel) {
    if (is_sentinel == 0) return true;
    throw Error(sqlstate::kGroupPruningFailed, "a pruned group may be within the LIMIT");
  });
  registry.add_row_function({"check_view_changes"}, kCheap, [](int64_t is_refused, Text code) {
    if (is_refused == 0) return false;
    throw Error(code, "the plan cannot apply a change to an incremental view");
  });
  add_order_key<int64_t>(registry, ValueClass::kInteger);
  add_order_key<Int128>(registry, ValueClass::kWideInteger);
  add_order_key<double>(registry, ValueClass::kFloat);
  add_order_key<Text>(registry, ValueClass::kString);
}

}  // namespace mpp
