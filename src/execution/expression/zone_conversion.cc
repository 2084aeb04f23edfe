// AT TIME ZONE with a zone that differs between rows. The engine reads no time zone file, so it
// asks the PostgresEvaluator for the rules of each distinct name, once per task.

#include <absl/container/flat_hash_map.h>

#include "execution/expression/node.h"
#include "execution/expression/time_zone.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// The rules count against no memory budget. There are about 600 named zones.
constexpr size_t kMaxZoneCount = 1024;
constexpr size_t kMaxNameBytes = 255;

class ZoneConversionNode final : public ExpressionNode {
 public:
  ZoneConversionNode(const Expression& call, const CompilationScope& scope)
      : call_(call), context_(scope.context), children_(compile_arguments(call, scope)) {}

  Vector evaluate(const Batch& input) override {
    const Batch arguments{{flatten_vector(children_[0]->evaluate(input)),
                           flatten_vector(children_[1]->evaluate(input))},
                          input.row_count};
    std::optional<Vector> result = convert_rows(arguments);
    if (!result && load_new_zones(arguments.columns[0])) result = convert_rows(arguments);
    return result ? *result : context_.postgres_evaluator->evaluate(call_, arguments, context_);
  }

 private:
  // Returns nullopt if a row names a zone whose rules are unknown.
  [[nodiscard]] std::optional<Vector> convert_rows(const Batch& arguments) const {
    const auto* names = arguments.columns[0].get_values<std::string_view>();
    const auto* timestamps = arguments.columns[1].get_values<int64_t>();
    Vector result = make_flat_vector(call_.type.id, arguments.row_count);
    result.nulls = merge_null_masks(arguments.columns);
    auto* output = result.get_values<int64_t>();
    for (uint32_t row = 0; row < arguments.row_count; ++row) {
      output[row] = 0;
      if (result.nulls && result.nulls[row] != 0) continue;
      const auto entry = zones_.find(names[row]);
      if (entry == zones_.end() || !entry->second) return std::nullopt;
      output[row] = call_.type.id == TypeId::kTimestamp
                        ? entry->second->cast_to_local_time(timestamps[row])
                        : entry->second->cast_to_instant(timestamps[row]);
    }
    return result;
  }

  // Returns false if there are none, or too many.
  bool load_new_zones(const Vector& names) {
    std::vector<uint32_t> new_rows;
    const auto* values = names.get_values<std::string_view>();
    for (uint32_t row = 0; row < names.row_count && zones_.size() < kMaxZoneCount; ++row) {
      if (!names.is_null(row) && values[row].size() <= kMaxNameBytes &&
          zones_.try_emplace(values[row]).second) {
        new_rows.push_back(row);
      }
    }
    if (new_rows.empty()) return false;
    Expression lookup = call_;
    lookup.text = kTimeZoneRulesCall;
    lookup.type = {TypeId::kText};
    lookup.arguments.resize(1);
    const Vector rules = context_.postgres_evaluator->evaluate(
        lookup, select_rows(Batch{{names}, names.row_count}, new_rows), context_);
    for (uint32_t index = 0; index < new_rows.size(); ++index) {
      if (!rules.is_null(index))
        zones_[values[new_rows[index]]] = TimeZone::find({.value = rules.get_value(index)});
    }
    return true;
  }

  const Expression call_;
  const EvaluationContext& context_;
  std::vector<NodePointer> children_;
  // Has no rules for a name that is invalid, or whose offset only PostgreSQL can compute.
  absl::flat_hash_map<std::string, std::optional<TimeZone>> zones_;
};

}  // namespace

NodePointer compile_zone_conversion(const Expression& expression, const CompilationScope& scope) {
  // The optimizer may have replaced the call with a column.
  const Expression& call = expression.arguments.at(0);
  if (call.kind != ExpressionKind::kPostgresCall) return compile_expression(call, scope);
  return std::make_unique<ZoneConversionNode>(call, scope);
}

}  // namespace mpp
