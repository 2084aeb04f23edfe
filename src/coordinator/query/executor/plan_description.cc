#include "coordinator/query/executor/plan_description.h"

#include <absl/functional/overload.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "planner/node_placeholders.h"
#include "postgres/datum_conversion.h"
#include "postgres/settings.h"

extern "C" {
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/ruleutils.h"
}

namespace mpp {
namespace {

// Definitions nest, so without a bound the text could grow exponentially.
constexpr size_t kMaxColumnNameLength = 200;
constexpr size_t kMaxListedValueCount = 20;
constexpr const char* kHiddenValue = "?";

constexpr const char* kComparisonNames[] = {"=", "<>", "<", "<=", ">", ">="};
constexpr const char* kAggregateNames[] = {"count",
                                           "count",
                                           "sum",
                                           "min",
                                           "max",
                                           "any_value",
                                           "moments",
                                           "key_sample",
                                           "list",
                                           "distinct_sketch",
                                           "percentile_sketch",
                                           "percentile"};
constexpr const char* kJoinNames[] = {
    "Join",      "Left Join",       "Right Join",      "Full Join",   "Semi Join",
    "Anti Join", "Right Semi Join", "Right Anti Join", "Single Join", "Mark Join"};
constexpr const char* kWindowFunctionNames[] = {
    "",      "row_number", "rank", "dense_rank",  "percent_rank", "cume_dist",
    "ntile", "lag",        "lead", "first_value", "last_value",   "nth_value"};
constexpr const char* kExchangeNames[] = {"Gather", "Repartition", "Broadcast", "Consolidate"};
constexpr const char* kCachingNames[] = {"", "Fill", "Read"};

template <typename Enum>
const char* get_name(std::span<const char* const> names, Enum value) {
  return names[static_cast<size_t>(value)];
}

template <typename Elements, typename Format>
std::string join_formatted(const Elements& elements, std::string_view separator, Format format) {
  return absl::StrJoin(elements, separator,
                       [&](std::string* text, const auto& element) { *text += format(element); });
}

std::string format_constant(const Expression& constant) {
  if (is_null(constant.value)) return "NULL";
  if (const auto* number = std::get_if<int64_t>(&constant.value)) {
    if (constant.type.id == TypeId::kBool) return *number != 0 ? "true" : "false";
    if (is_integer(constant.type.id)) return std::to_string(*number);
  }
  if (const auto* number = std::get_if<double>(&constant.value)) return fmt::to_string(*number);
  if (constant.type.id == TypeId::kNumeric) return std::get<std::string>(constant.value);
  if (constant.type.postgres_oid == InvalidOid) {
    const auto* bytes = std::get_if<std::string>(&constant.value);
    return bytes != nullptr ? fmt::format("'{}'", absl::CHexEscape(*bytes)) : "constant";
  }
  const Datum datum = DatumConverter(constant.type).to_datum(constant.value);
  return call_postgres([&] {
    Oid output_function = InvalidOid;
    bool is_varlena = false;
    getTypeOutputInfo(constant.type.postgres_oid, &output_function, &is_varlena);
    return quote_literal_cstr(OidOutputFunctionCall(output_function, datum));
  });
}

std::string format_postgres_call(const Expression& call, const std::vector<std::string>& arguments,
                                 bool are_constants_hidden) {
  const char* location = call.is_coordinator_only ? "coordinator" : "evaluator";
  if (are_constants_hidden)
    return fmt::format("{}[{}({})]", location, kHiddenValue, absl::StrJoin(arguments, ", "));
  const std::string_view text = call_postgres([&] {
    return deparse_expression(as_node(stringToNode(call.text.c_str())), NIL, false, false);
  });
  std::vector<std::pair<std::string, std::string>> replacements;
  for (size_t index = 0; index < arguments.size(); ++index) {
    replacements.emplace_back(fmt::format("${}", index + 1), arguments[index]);
  }
  return fmt::format("{}[{}]", location, absl::StrReplaceAll(text, replacements));
}

}  // namespace

PlanDescriber::PlanDescriber(const BoundQuery& bound, const QueryPlan& plan,
                             bool are_constants_hidden)
    : bound_(bound),
      are_constants_hidden_(are_constants_hidden),
      column_names_(bound.column_names) {
  column_names_.resize(plan.column_types.size());
  visit_roots(plan, [&](const PlanNode& root) { name_columns(root); });
}

void PlanDescriber::name_columns(const PlanNode& node) {
  for (const PlanNode& child : node.children) name_columns(child);
  const auto set_name = [&](ColumnId column_id, std::string name) {
    if (name.size() > kMaxColumnNameLength) name = fmt::format("column{}", column_id);
    if (column_names_[column_id].empty()) column_names_[column_id] = std::move(name);
  };
  std::visit(
      absl::Overload{
          [&](const ScanOperator& scan) {
            const BoundTable& table = bound_.tables[scan.table_index];
            for (const ScanColumn& column : scan.columns) {
              const char* name = call_postgres([&] {
                return get_attname(table.relation_oid, column.schema.column_number, true);
              });
              set_name(column.column_id, fmt::format("{}.{}", table.alias, name ? name : "?"));
            }
          },
          [&](const ProjectOperator& project) {
            for (const NamedExpression& named : project.expressions) {
              set_name(named.column_id, format_expression(named.expression));
            }
          },
          [&](const AggregateOperator& grouping) {
            if (const auto& join = grouping.group_join; join && join->key_count_column)
              set_name(*join->key_count_column,
                       fmt::format("count({})", format_columns({join->key})));
            for (const Aggregate& aggregate : grouping.aggregates) {
              set_name(
                  aggregate.column_id,
                  fmt::format("{}({})", get_name(kAggregateNames, aggregate.function),
                              aggregate.argument ? format_columns({*aggregate.argument}) : "*"));
            }
          },
          [&](const WindowOperator& window) {
            for (const WindowFunction& function : window.functions) {
              const char* name = function.kind == WindowFunctionKind::kAggregate
                                     ? get_name(kAggregateNames, function.aggregate_function)
                                     : get_name(kWindowFunctionNames, function.kind);
              set_name(function.column_id,
                       fmt::format("{}({}) OVER w", name, format_columns(function.arguments)));
            }
          },
          [&](const SharedScanOperator& scan) {
            for (size_t index = 0; index < scan.columns.size(); ++index) {
              set_name(scan.columns[index], format_columns({scan.source_columns[index]}));
            }
          },
          [&](const ExpandOperator& expand) {
            for (size_t index = 0; index < expand.keys.size(); ++index) {
              set_name(expand.set_keys[index], format_columns({expand.keys[index]}));
            }
            set_name(expand.set_index_column, "grouping_set");
          },
          [&](const AppendOperator& append) {
            for (size_t index = 0; index < append.columns.size(); ++index) {
              set_name(append.columns[index], format_columns({append.child_columns[0][index]}));
            }
          },
          [&](const JoinOperator& join) {
            if (join.kind == JoinKind::kMark) set_name(join.mark_column, "mark");
          },
          [](const auto&) {}},
      node.operation);
}

std::string PlanDescriber::format_expression(const Expression& expression) const {
  std::vector<std::string> arguments;
  for (const Expression& argument : expression.arguments) {
    if (expression.kind == ExpressionKind::kInList && arguments.size() > kMaxListedValueCount) {
      arguments.emplace_back("...");
      break;
    }
    arguments.push_back(format_expression(argument));
  }
  const auto format_call = [&](std::string_view name) {
    return fmt::format("{}({})", name, absl::StrJoin(arguments, ", "));
  };
  using enum ExpressionKind;
  switch (expression.kind) {
    case kColumn:
      return format_columns({expression.column_id});
    case kConstant:
      return are_constants_hidden_ ? kHiddenValue : format_constant(expression);
    case kCompare:
      return fmt::format("({} {} {})", arguments[0],
                         get_name(kComparisonNames, expression.comparison), arguments[1]);
    case kAnd:
    case kOr:
      return fmt::format("({})",
                         absl::StrJoin(arguments, expression.kind == kAnd ? " AND " : " OR "));
    case kNot:
      return fmt::format("(NOT {})", arguments[0]);
    case kIsNull:
      return fmt::format("({} IS NULL)", arguments[0]);
    case kInList:
      return fmt::format("({} IN ({}))", arguments[0],
                         absl::StrJoin(arguments.begin() + 1, arguments.end(), ", "));
    case kCase: {
      std::string text = "CASE";
      for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
        text += fmt::format(" WHEN {} THEN {}", arguments[index], arguments[index + 1]);
      }
      return fmt::format("{} ELSE {} END", text, arguments.back());
    }
    case kCoalesce:
      return format_call("COALESCE");
    case kGreatest:
      return format_call("GREATEST");
    case kLeast:
      return format_call("LEAST");
    case kFunction:
      return format_call(expression.text);
    default:
      return format_postgres_call(expression, arguments, are_constants_hidden_);
  }
}

std::string PlanDescriber::format_conjunction(const std::vector<Expression>& conjuncts) const {
  return join_formatted(conjuncts, " AND ",
                        [&](const Expression& conjunct) { return format_expression(conjunct); });
}

std::string PlanDescriber::format_columns(const std::vector<ColumnId>& columns) const {
  return join_formatted(columns, ", ", [&](ColumnId column_id) {
    const std::string& name = column_names_[column_id];
    return name.empty() ? fmt::format("column{}", column_id) : name;
  });
}

std::string PlanDescriber::format_sort_keys(const std::vector<SortKey>& keys) const {
  return join_formatted(keys, ", ", [&](const SortKey& key) {
    const char* null_order = key.are_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    const std::string collation =
        key.collation ? fmt::format(" COLLATE \"{}\"", key.collation->locale) : "";
    return fmt::format("{}{}{}{}", format_columns({key.column_id}), collation,
                       key.is_descending ? " DESC" : "",
                       key.are_nulls_first == key.is_descending ? "" : null_order);
  });
}

OperatorDescription PlanDescriber::describe_join(const JoinOperator& join) const {
  std::vector<std::string> equalities;
  const auto add_equality = [&](ColumnId left, ColumnId right) {
    equalities.push_back(fmt::format("({} = {})", format_columns({left}), format_columns({right})));
  };
  for (size_t index = 0; index < join.left_keys.size(); ++index) {
    add_equality(join.left_keys[index], join.right_keys[index]);
  }
  if (join.in_columns) add_equality(join.in_columns->first, join.in_columns->second);
  return {.name = fmt::format("{} {}", equalities.empty() ? "Nested Loop" : "Hash",
                              get_name(kJoinNames, join.kind)),
          .details = {{"Hash Cond", absl::StrJoin(equalities, " AND ")},
                      {"Join Filter", format_conjunction(join.conditions)}}};
}

OperatorDescription PlanDescriber::describe_operator(const PlanNode& node) const {
  using Description = OperatorDescription;
  const auto format_count = [&](std::optional<int64_t> count) -> std::string {
    if (!count) return "";
    return are_constants_hidden_ ? kHiddenValue : std::to_string(*count);
  };
  Description description = std::visit(
      absl::Overload{
          [&](const ScanOperator& scan) -> Description {
            const BoundTable& table = bound_.tables[scan.table_index];
            const size_t count = scan.partition_storage_ids.size();
            return {scan.versions.log_selection   ? "Log Scan"
                    : scan.versions.from_snapshot ? "Change Scan"
                                                  : "Scan",
                    call_postgres([&] {
                      return get_rel_name(count > 0 ? table.named_oid : table.relation_oid);
                    }),
                    table.alias,
                    {{"Partitions", count > 0 ? std::to_string(count) : ""},
                     {"Filter", format_conjunction(scan.filters)}}};
          },
          [&](const CopyScanOperator&) -> Description { return {"Copy Scan"}; },
          [&](const ExportOperator&) -> Description { return {"Export"}; },
          [&](const EncodeOperator&) -> Description { return {"Encode"}; },
          [&](const ClaimOperator&) -> Description { return {"Claim Rows"}; },
          [&](const WriteOperator& write) -> Description {
            return {write.claimed_input ? "Write Changes" : "Insert"};
          },
          [&](const SharedScanOperator& scan) -> Description {
            return {.name = "Shared Scan",
                    .details = {{"Shared Plan", std::to_string(scan.plan_index + 1)}}};
          },
          [&](const UnnestOperator& unnest) -> Description {
            return {.name = unnest.is_outer ? "Outer Unnest" : "Unnest",
                    .details = {{"Function", format_expression(unnest.call)}}};
          },
          [&](const ValuesOperator&) -> Description { return {"Values"}; },
          [&](const PostgresScanOperator&) -> Description { return {"PostgreSQL Scan"}; },
          [&](const FilterOperator& filter) -> Description {
            return {.name = "Filter", .details = {{"Filter", format_conjunction(filter.filters)}}};
          },
          [&](const ProjectOperator& project) -> Description {
            const std::string text = join_formatted(
                project.expressions, ", ",
                [&](const NamedExpression& named) { return format_expression(named.expression); });
            return {.name = "Project", .details = {{"Expressions", text}}};
          },
          [&](const JoinOperator& join) { return describe_join(join); },
          [&](const AggregateOperator& grouping) -> Description {
            return {.name = grouping.is_partial ? "Partial Aggregate" : "Aggregate",
                    .details = {
                        {"Group Key", format_columns(grouping.keys)},
                        {"Group-Join Key",
                         grouping.group_join ? format_columns({grouping.group_join->key}) : ""}}};
          },
          [&](const ExpandOperator& expand) -> Description {
            const std::string text = join_formatted(expand.sets, ", ", [&](const auto& set) {
              return fmt::format("({})", format_columns(set));
            });
            return {.name = "Expand", .details = {{"Grouping Sets", text}}};
          },
          [&](const SortOperator& sort) -> Description {
            return {.name = "Sort",
                    .details = {{"Sort Key", format_sort_keys(sort.keys)},
                                {"Limit", format_count(sort.row_limit)}}};
          },
          [&](const LimitOperator& limit) -> Description {
            return {.name = "Limit",
                    .details = {{"Limit", format_count(limit.row_limit)},
                                {"Offset", limit.offset > 0 ? format_count(limit.offset) : ""}}};
          },
          [&](const WindowOperator& window) -> Description {
            return {.name = "Window",
                    .details = {{"Partition Key", format_columns(window.partition_keys)},
                                {"Sort Key", format_sort_keys(window.order_keys)}}};
          },
          [&](const RankFilterOperator& filter) -> Description {
            return {.name = "Rank Filter",
                    .details = {{"Partition Key", format_columns(filter.partition_keys)},
                                {"Sort Key", format_sort_keys({filter.order_key})},
                                {"Limit", format_count(filter.rank_limit)}}};
          },
          [&](const AppendOperator&) -> Description { return {"Append"}; },
          [&](const ExchangeOperator& exchange) -> Description {
            return {.name = get_name(kExchangeNames, exchange.kind),
                    .details = {{"Hash Key", format_columns(exchange.keys)},
                                {exchange.are_frequent_rows_copied ? "Copied Keys" : "Spread Keys",
                                 exchange.frequent_key_hashes.empty()
                                     ? ""
                                     : std::to_string(exchange.frequent_key_hashes.size())},
                                {"Merge Key", format_sort_keys(exchange.merge_keys)},
                                {"Cache", get_name(kCachingNames, exchange.caching)}}};
          }},
      node.operation);
  std::erase_if(description.details, [](const auto& detail) { return detail.second.empty(); });
  return description;
}

std::string describe_location(const QueryPlan& plan, const std::vector<NodeIndex>& node_indexes) {
  if (node_indexes[0] == kCoordinatorIndex) return "coordinator";
  const uint32_t node_count = count_processes(plan, node_indexes);
  if (node_count != 1) return fmt::format("{} data nodes", node_count);
  if (node_indexes[0] < kShardNodes) return get_data_nodes()[node_indexes[0]].name;
  const NodeGroup* group = find_node_group(plan, node_indexes[0]);
  if (group == nullptr || !group->key_hash) return "1 data node";
  return get_data_nodes()[get_shard_map()->get_shard_for_hash(*group->key_hash).get_leader_node()]
      .name;
}

}  // namespace mpp
