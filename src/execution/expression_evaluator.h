#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/vector.h"
#include "execution/expression.h"

namespace mpp {

// The session's settings that expressions depend on, such as TimeZone and DateStyle.
using SessionSettings = std::vector<std::pair<std::string, std::string>>;

// Returns an empty string if `settings` lacks `name`.
std::string_view get_setting(const SessionSettings& settings, std::string_view name);

// Returns the greatest size of one computed value, which cannot spill, in a process whose operators
// share `memory_limit_bytes`.
constexpr size_t get_max_value_bytes(size_t memory_limit_bytes) {
  constexpr size_t kMaxDatumBytes = (size_t{1} << 30) - 1;
  return std::clamp(memory_limit_bytes / 2, size_t{64} << 20, kMaxDatumBytes);
}
[[noreturn]] void throw_value_too_large(std::string_view description, size_t limit_bytes);

struct EvaluationContext;

// Runs kPostgresCall expressions: in the session itself on the coordinator, and in the evaluator
// processes on a data node.
class PostgresEvaluator {
 public:
  virtual ~PostgresEvaluator() = default;
  // Returns one row per row of `arguments`, whose columns are the values of call.arguments. May
  // yield the time slice. Throws PostgreSQL's error, or kQueryCanceled soon after the context is
  // cancelled.
  virtual Vector evaluate(const Expression& call, const Batch& arguments,
                          const EvaluationContext& context) = 0;
};

struct EvaluationContext {
  PostgresEvaluator* postgres_evaluator = nullptr;
  SessionSettings settings;
  std::atomic<bool> is_cancelled = false;
  // Set by the PostgresEvaluator when one row has taken very long.
  mutable std::atomic<bool> has_slow_rows = false;
  size_t max_value_bytes = get_max_value_bytes(SIZE_MAX);
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
};

// Returns whether `call`, of kind kFunction, has a kernel that gives exactly PostgreSQL's results
// and errors for its argument types and constant arguments. Callers offer collation-sensitive
// functions only with a collation that orders by bytes.
bool has_native_function(const Expression& call, const SessionSettings& settings);

// The non-ASCII characters that a case conversion changes, each with its replacement, in UTF-8.
using CaseMapping = std::vector<std::pair<std::string, std::string>>;

// Sets the mappings of the builtin C.UTF-8 collation, the only one with which callers may offer
// lower, upper and ILIKE. Without them these have no kernels. Call it before any thread starts.
void set_case_mappings(const CaseMapping& lower, const CaseMapping& upper);

// Returns whether evaluating `expression` can raise an error for some input.
bool can_raise_error(const Expression& expression);

// A compiled expression. Not thread-safe: each task creates its own.
class ExpressionEvaluator {
 public:
  // Batches will have the columns `input_columns`, in that order.
  static std::unique_ptr<ExpressionEvaluator> create(const Expression& expression,
                                                     std::span<const ColumnId> input_columns,
                                                     const EvaluationContext& context);
  virtual ~ExpressionEvaluator() = default;

  // The result may have any layout.
  virtual Vector evaluate(const Batch& input) = 0;
  // Replaces `row_indexes` with the ascending indexes of the rows for which the result is true.
  virtual void select(const Batch& input, std::vector<uint32_t>& row_indexes) = 0;
};

}  // namespace mpp
