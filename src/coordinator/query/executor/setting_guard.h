#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "coordinator/query/executor/setting_values.h"
#include "coordinator/query/streamed_expressions.h"

struct PlanState;

namespace mpp {

// Guards a plan node that computes its rows in advance. If a setting that those rows depend on
// changes between two of them, raises 55000 in a cursor's later fetch, and 0A000 otherwise. Methods
// throw Error or PostgresError.
class SettingGuard {
 public:
  using ExpressionSource = absl::FunctionRef<void(StreamedExpressions&)>;

  explicit SettingGuard(PlanState& node) : node_(node) {}

  // Called before the node returns a row, or reports the end of its rows (`has_row` is false). The
  // first call stores the values of the settings that the expressions of `add_expressions` read.
  // `is_last_fetch` means that the node is the root of its plan, and runs to its end.
  void check_settings(bool has_row, bool is_last_fetch, ExpressionSource add_expressions) {
    if (state_ != State::kDisabled)
      store_or_compare_values(has_row, is_last_fetch, add_expressions);
  }
  // Called when the node discards its rows, so that it computes the next ones with new values.
  void discard_values() {
    if (state_ == State::kHasValues) state_ = State::kAnalyzed;
  }

 private:
  enum class State : uint8_t { kInitial, kAnalyzed, kHasValues, kDisabled };

  // An expression that reads no column, and whose settings are unknown.
  struct OpaqueConstant {
    Node* expression;
    // Null if the evaluation has failed.
    Node* value = nullptr;
  };

  struct Dependencies {
    SettingSet settings;
    SettingValues values;
    // After a change of any setting, these are evaluated again, and only another value is an error.
    std::vector<OpaqueConstant> constants;
    SettingValues all_values;
    // Holds the values of `constants`.
    MemoryContext memory = nullptr;
  };

  void store_or_compare_values(bool has_row, bool is_last_fetch, ExpressionSource add_expressions);
  // Returns whether an expression may read a setting.
  bool find_dependencies(ExpressionSource add_expressions);
  static void add_dependencies(Node* node, Dependencies& dependencies);
  void store_values(Dependencies& dependencies) const;
  void compare_values(Dependencies& dependencies) const;
  [[nodiscard]] Node* try_evaluate(Node* expression) const;
  [[noreturn]] void report_change(const char* setting_name) const;

  PlanState& node_;
  State state_ = State::kInitial;
  // The statement has a trigger or a volatile function.
  bool may_change_settings_ = false;
  uint64_t run_count_ = 0;
  Dependencies conditions_;
  Dependencies columns_;
};

}  // namespace mpp
