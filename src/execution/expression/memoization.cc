// Evaluates an expression over one column once per distinct value. The possible values, called the
// domain, are the rows of the column's dictionary or a short run of integers. The result is a
// dictionary vector.

#include <algorithm>
#include <limits>

#include "common/batch_limiter.h"
#include "common/error.h"
#include "common/vector_builder.h"
#include "execution/expression/calendar.h"
#include "execution/expression/evaluation_slicer.h"
#include "execution/expression/node.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// The results count against no memory budget, and are computed without yielding.
constexpr uint32_t kMaxDictionarySize = 1 << 18;
constexpr uint64_t kMaxIntegerDomainSize = 1 << 15;
// Integer domains begin and end at multiples of this, so that a drifting range rarely rebuilds one.
constexpr int64_t kIntegerDomainAlignment = 256;
// Each extension of the lazy results copies them, which bounds the useful domain size.
constexpr uint32_t kMaxLazyDomainSize = kMaxIntegerDomainSize + 1;
constexpr uint32_t kNotEvaluated = std::numeric_limits<uint32_t>::max();

class MemoizedNode final : public ExpressionNode {
 public:
  MemoizedNode(const Expression& expression, const ExpressionProperties& properties,
               const CompilationScope& scope)
      : column_index_(scope.get_column_index(properties.columns.front())),
        root_(compile_expression(expression, {properties.columns, scope.context, true})),
        is_expensive_(properties.is_expensive),
        is_lazy_(properties.has_postgres_call) {}

  Vector evaluate(const Batch& input) override {
    const Vector& column = input.columns[column_index_];
    unamortized_row_count_ += input.row_count;
    if (const auto codes = encode_column(column)) {
      if (!is_lazy_ && !results_ && unamortized_row_count_ >= domain_->row_count) evaluate_domain();
      if (!is_lazy_ && results_) return make_dictionary_vector(results_, codes, input.row_count);
      if (is_lazy_ && domain_->row_count <= kMaxLazyDomainSize) {
        return evaluate_lazily(codes.get(), input.row_count);
      }
    }
    return evaluate_rows(column);
  }

 private:
  Vector evaluate_rows(const Vector& values) {
    return root_->evaluate({.columns = {values}, .row_count = values.row_count});
  }

  void set_domain(std::shared_ptr<const Vector> domain, uint32_t row_count) {
    domain_ = std::move(domain);
    integer_bounds_.reset();
    // The rows that an evaluated domain has served pay for the next one, so a scan that reads most
    // rows of each segment evaluates no value twice.
    if (is_lazy_ || !results_) unamortized_row_count_ = row_count;
    discard_results();
  }

  void discard_results() {
    results_ = nullptr;
    result_indexes_.clear();
    result_byte_count_ = 0;
  }

  // Returns each row's index in the domain, or null if the column has no usable domain.
  std::shared_ptr<uint32_t[]> encode_column(const Vector& column) {
    if (column.layout == Layout::kDictionary) {
      if (column.dictionary->row_count > kMaxDictionarySize) return nullptr;
      if (column.dictionary != domain_) set_domain(column.dictionary, column.row_count);
      return column.codes;
    }
    if (!is_expensive_ || column.layout != Layout::kFlat ||
        column.physical_type != PhysicalType::kInt64 || column.display_scales ||
        !(covers_range(column, column.range) || extend_integer_domain(column))) {
      return nullptr;
    }
    auto codes = allocate_array<uint32_t>(column.row_count);
    uint32_t* output = codes.get();
    for_each_row(column.row_count, [output, base = static_cast<uint32_t>(integer_bounds_->min),
                                    values = column.get_values<int64_t>()](size_t row) {
      output[row] = static_cast<uint32_t>(values[row]) - base;
    });
    if (column.nulls) {
      for_each_row(column.row_count,
                   [output, nulls = column.nulls.get(), null_code = domain_->row_count - 1](
                       size_t row) { output[row] = nulls[row] != 0 ? null_code : output[row]; });
    }
    return codes;
  }

  [[nodiscard]] bool covers_range(const Vector& column,
                                  const std::optional<IntegerRange>& range) const {
    return range && integer_bounds_ && range->min >= integer_bounds_->min &&
           range->max <= integer_bounds_->max && column.scale == domain_->scale &&
           (!column.nulls || domain_->nulls);
  }

  static bool is_small(IntegerRange range) {
    return Int128{range.max} - range.min < static_cast<Int128>(kMaxIntegerDomainSize);
  }

  // Returns false if the values of `column` are too far apart.
  bool extend_integer_domain(const Vector& column) {
    const std::optional<IntegerRange> range = compute_range(column);
    if (covers_range(column, range)) return true;
    if (!range) return false;
    IntegerRange bounds{range->min & -kIntegerDomainAlignment,
                        range->max | (kIntegerDomainAlignment - 1)};
    if (column.type_id == TypeId::kBool) bounds = {0, 1};
    if (!is_small(bounds)) return false;
    // The integers next to an infinity are invalid timestamps, on which kernels would overflow.
    if (!is_finite_timestamp(bounds.min) || !is_finite_timestamp(bounds.max)) return false;
    bool has_null = !!column.nulls;
    if (integer_bounds_) {
      const IntegerRange merged{std::min(bounds.min, integer_bounds_->min),
                                std::max(bounds.max, integer_bounds_->max)};
      if (is_small(merged)) bounds = merged;
      has_null |= !!domain_->nulls;
    }
    const auto value_count = static_cast<uint32_t>(bounds.max - bounds.min + 1);
    if (value_count > unamortized_row_count_) return false;

    const uint32_t size = value_count + (has_null ? 1 : 0);
    Vector domain = generate_vector<int64_t>(column.type_id, size, [=](size_t row) {
      return bounds.min + static_cast<int64_t>(row < value_count ? row : 0);
    });
    domain.scale = column.scale;
    domain.range = bounds;
    if (has_null) domain.nulls = make_mask(size, [=](size_t row) { return row == value_count; });
    set_domain(std::make_shared<const Vector>(std::move(domain)), size);
    integer_bounds_ = bounds;
    return true;
  }

  // An error may come from a value that no row refers to, so it only switches to lazy evaluation.
  void evaluate_domain() {
    try {
      const StringAllocationLimit limit(kMaxEvaluationBytes);
      Vector results = flatten_vector(evaluate_rows(*domain_));
      if (results.physical_type == PhysicalType::kInt64) results.range = compute_bounds(results);
      results_ = std::make_shared<const Vector>(std::move(results));
      unamortized_row_count_ = 0;
    } catch (const Error&) {
      is_lazy_ = true;
    } catch (const StringAllocationError&) {
      is_lazy_ = true;
    }
  }

  // Evaluates only the values that rows refer to, when they first do.
  Vector evaluate_lazily(const uint32_t* codes, uint32_t row_count) {
    if (result_byte_count_ > kMaxBatchStringBytes) discard_results();
    result_indexes_.resize(domain_->row_count, kNotEvaluated);
    const uint32_t result_count = results_ ? results_->row_count : 0;
    auto result_codes = allocate_array<uint32_t>(row_count);
    std::vector<uint32_t> new_codes;
    for (uint32_t row = 0; row < row_count; ++row) {
      uint32_t& index = result_indexes_[codes[row]];
      if (index == kNotEvaluated) {
        index = result_count + new_codes.size();
        new_codes.push_back(codes[row]);
      }
      result_codes[row] = index;
    }
    if (!new_codes.empty()) append_results(new_codes);
    return make_dictionary_vector(results_, std::move(result_codes), row_count);
  }

  void append_results(std::span<const uint32_t> new_codes) {
    try {
      const Vector new_results = evaluate_rows(select_rows(*domain_, new_codes));
      VectorBuilder builder(new_results.type_id);
      if (results_) builder.append_vector(*results_);
      builder.append_vector(new_results);
      result_byte_count_ = builder.get_byte_count();
      results_ = std::make_shared<const Vector>(builder.finish());
    } catch (...) {
      // A speculating ancestor may call again.
      for (const uint32_t code : new_codes) result_indexes_[code] = kNotEvaluated;
      throw;
    }
  }

  size_t column_index_;
  NodePointer root_;
  bool is_expensive_;
  bool is_lazy_;

  std::shared_ptr<const Vector> domain_;
  // Set if the domain is this run of integers, followed by NULL if it has a NULL mask.
  std::optional<IntegerRange> integer_bounds_;
  // A domain is evaluated only after as many rows as it has values, which at most doubles the work
  // if it turns out to be short-lived.
  uint64_t unamortized_row_count_ = 0;
  // Indexed like the domain, or through result_indexes_ if is_lazy_.
  std::shared_ptr<const Vector> results_;
  std::vector<uint32_t> result_indexes_;
  // Of the lazy results.
  size_t result_byte_count_ = 0;
};

}  // namespace

NodePointer compile_memoized(const Expression& expression, const ExpressionProperties& properties,
                             const CompilationScope& scope) {
  return std::make_unique<MemoizedNode>(expression, properties, scope);
}

}  // namespace mpp
