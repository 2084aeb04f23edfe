#include "planner/cost_history.h"

#include <cmath>

#include "common/hash.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

// The weights of a new measurement. An average that is too high costs more: the query queues behind
// long ones, whereas a data node soon demotes a query that exceeds its expected time.
constexpr float kHigherTimeWeight = 0.25;
constexpr float kLowerTimeWeight = 0.5;

uint32_t get_tag(uint64_t shape) { return (shape >> 32) | 1; }

class ShapeHasher {
 public:
  [[nodiscard]] uint64_t get_hash() const { return hash_; }

  void add_integer(uint64_t value) { hash_ = hash_integer(hash_ + value + 1); }

  void add_node(const PlanNode& node) {
    add_integer(node.operation.index());
    add_integer(node.output_columns.size());
    if (const auto* scan = std::get_if<ScanOperator>(&node.operation)) {
      add_integer(scan->storage_id);
      for (const ScanColumn& column : scan->columns) add_integer(column.schema.column_number);
      for (const Expression& filter : scan->filters) add_expression(filter);
    } else if (const auto* filtering = std::get_if<FilterOperator>(&node.operation)) {
      for (const Expression& filter : filtering->filters) add_expression(filter);
    } else if (const auto* projection = std::get_if<ProjectOperator>(&node.operation)) {
      for (const NamedExpression& named : projection->expressions) add_expression(named.expression);
    }
  }

 private:
  void add_expression(const Expression& expression) {
    if (expression.kind == ExpressionKind::kConstant) return;
    add_integer(static_cast<uint64_t>(expression.kind));
    add_integer(static_cast<uint64_t>(expression.comparison));
    // The text of a kPostgresCall has constants.
    if (expression.kind == ExpressionKind::kFunction)
      add_integer(std::hash<std::string>()(expression.text));
    for (const Expression& argument : expression.arguments) add_expression(argument);
  }

  uint64_t hash_ = 0;
};

}  // namespace

double sum_estimated_rows(const QueryPlan& plan) {
  double row_count = 0;
  visit_roots(plan, [&](const PlanNode& root) {
    visit_plan(root, [&](const PlanNode& node) { row_count += node.estimated_row_count; });
  });
  return row_count;
}

uint64_t hash_plan_shape(const QueryPlan& plan) {
  ShapeHasher hasher;
  visit_roots(plan, [&](const PlanNode& root) {
    visit_plan(root, [&](const PlanNode& node) { hasher.add_node(node); });
  });
  // Each magnitude spans a factor of 4.
  hasher.add_integer(std::ilogb(1 + sum_estimated_rows(plan)) / 2);
  return hasher.get_hash();
}

std::optional<std::chrono::nanoseconds> CostHistory::find_time(uint64_t shape) const {
  for (const std::atomic<Entry>& slot : sets_[shape % kSetCount]) {
    const Entry entry = slot.load(std::memory_order_relaxed);
    if (entry.tag == get_tag(shape))
      return std::chrono::nanoseconds(std::llround(std::exp2(entry.log_nanoseconds)));
  }
  return std::nullopt;
}

void CostHistory::record_time(uint64_t shape, std::chrono::nanoseconds time, bool is_lower_bound) {
  Entry measured{get_tag(shape), std::log2(static_cast<float>(time.count() + 1))};
  auto& set = sets_[shape % kSetCount];
  // The low bits of a measured time are random.
  std::atomic<Entry>* replaced_slot = &set[hash_integer(time.count()) % kEntriesPerSet];
  for (std::atomic<Entry>& slot : set) {
    const Entry entry = slot.load(std::memory_order_relaxed);
    if (entry.tag == 0) replaced_slot = &slot;
    if (entry.tag != measured.tag) continue;
    const bool is_higher = measured.log_nanoseconds > entry.log_nanoseconds;
    if (is_lower_bound && !is_higher) return;
    measured.log_nanoseconds = std::lerp(entry.log_nanoseconds, measured.log_nanoseconds,
                                         is_higher ? kHigherTimeWeight : kLowerTimeWeight);
    return slot.store(measured, std::memory_order_relaxed);
  }
  if (!is_lower_bound) replaced_slot->store(measured, std::memory_order_relaxed);
}

}  // namespace mpp
