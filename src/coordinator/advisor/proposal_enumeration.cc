#include "coordinator/advisor/proposal_enumeration.h"

#include "planner/plan_tree.h"

extern "C" {
#include "access/transam.h"
#include "catalog/pg_type_d.h"
#include "nodes/plannodes.h"
#include "pgtime.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/ruleutils.h"
}

namespace mpp {
namespace {

// Subsets are enumerated in the order of their size.
constexpr size_t kMaxSubsetCount = 400;

struct Period {
  const char* unit;
  double seconds;
};

constexpr double kDaySeconds = 86'400;
// The last leaves the values as they are.
constexpr Period kPeriods[] = {{"year", 365 * kDaySeconds},
                               {"quarter", 91 * kDaySeconds},
                               {"month", 30 * kDaySeconds},
                               {"day", kDaySeconds},
                               {"hour", 3600},
                               {"", 0}};

// Var::varno of some of an aggregation's tables.
using TableSet = std::set<int>;
using JoinColumns = std::pair<const Var*, const Var*>;

Node* strip_relabeling(void* node) {
  return IsA(node, RelabelType) ? as_node(as<RelabelType>(node)->arg) : as_node(node);
}

std::optional<JoinColumns> parse_join(Node* filter) {
  const auto* comparison = as<OpExpr>(filter);
  if (!IsA(filter, OpExpr) || list_length(comparison->args) != 2 ||
      strcmp(call_postgres([&] { return get_opname(comparison->opno); }), "=") != 0) {
    return std::nullopt;
  }
  const auto* left = as<Var>(strip_relabeling(linitial(comparison->args)));
  const auto* right = as<Var>(strip_relabeling(lsecond(comparison->args)));
  if (!IsA(left, Var) || !IsA(right, Var) || left->varno == right->varno) return std::nullopt;
  return JoinColumns(left, right);
}

bool has_node(Node* tree, NodeTag tag) {
  return has_descendant(tree, [&](Node* node, Index) { return nodeTag(node) == tag; });
}

// Returns false only if `node` has a result for all values of its arguments. A stored numeric has
// at most 1,000 digits, so that its arithmetic does not overflow.
bool may_fail(Node* node, Index /*depth*/) {
  constexpr NodeTag kTotalTags[] = {T_BoolExpr, T_BooleanTest,  T_CaseExpr,    T_CaseTestExpr,
                                    T_CaseWhen, T_CoalesceExpr, T_Const,       T_DistinctExpr,
                                    T_FuncExpr, T_List,         T_MinMaxExpr,  T_NullIfExpr,
                                    T_NullTest, T_OpExpr,       T_RelabelType, T_Var};
  constexpr std::string_view kTotalSymbols[] = {
      "numeric_abs", "numeric_add", "numeric_eq", "numeric_ge",    "numeric_gt",  "numeric_le",
      "numeric_lt",  "numeric_mul", "numeric_ne", "numeric_round", "numeric_sub", "numeric_uminus"};
  bool is_total = contains(kTotalTags, nodeTag(node));
  visit_node_functions(node, [&](Oid function_oid) {
    is_total = is_total && function_oid != InvalidOid &&
               (contains(kTotalSymbols, get_builtin_symbol(function_oid)) ||
                call_postgres([&] { return get_func_leakproof(function_oid); }));
  });
  return !is_total;
}

// A key of a timestamptz needs a zone that does not depend on the settings.
std::string get_key_time_zone() {
  const std::string name = pg_get_timezone_name(session_timezone);
  return name.find('/') != std::string::npos ? name : "UTC";
}

// Converts the expressions of one aggregation to SQL.
class Deparser {
 public:
  explicit Deparser(const Aggregation& aggregation) : table_oids_(aggregation.tables) {
    call_postgres([&] {
      PlannedStmt* statement = makeNode(PlannedStmt);
      for (const Oid table_oid : table_oids_) {
        RangeTblEntry* entry = makeNode(RangeTblEntry);
        entry->rtekind = RTE_RELATION;
        entry->relid = table_oid;
        entry->eref = makeAlias(get_rel_name(table_oid), NIL);
        statement->rtable = lappend(statement->rtable, entry);
      }
      aliases_ = select_rtable_names_for_explain(
          statement->rtable, bms_add_range(nullptr, 1, list_length(statement->rtable)));
      context_ = deparse_context_for_plan_tree(statement, aliases_);
    });
  }

  [[nodiscard]] std::pair<std::string, Oid> describe_table(int number) const {
    return {static_cast<const char*>(list_nth(aliases_, number - 1)), table_oids_[number - 1]};
  }

  [[nodiscard]] ProposedColumn describe_column(const Var& column) const {
    const auto [alias, table_oid] = describe_table(column.varno);
    return {alias, table_oid,
            call_postgres([&] { return get_attname(table_oid, column.varattno, false); })};
  }

  [[nodiscard]] std::string format_expression(Node* value) const {
    return call_postgres([&] { return deparse_expression(value, context_, true, false); });
  }

 private:
  const std::vector<Oid>& table_oids_;
  List* aliases_ = NIL;
  List* context_ = NIL;
};

class ProposalBuilder {
 public:
  ProposalBuilder(const Deparser& deparser, const TableSet& tables, Period period)
      : deparser_(deparser), tables_(tables), period_(period) {}

  ViewProposal build_proposal(const Aggregation& aggregation, int largest_table) {
    for (const int number : tables_) {
      if (number != largest_table) view_.tables.push_back(deparser_.describe_table(number));
    }
    std::ranges::sort(view_.tables);
    view_.tables.insert(view_.tables.begin(), deparser_.describe_table(largest_table));
    for (Node* filter : aggregation.filters) add_filter(filter);
    const bool has_further_rows = aggregation.may_exclude_groups ||
                                  tables_.size() < aggregation.tables.size() ||
                                  view_.joins.size() < aggregation.filters.size();
    for (Node* value : aggregation.key_values) add_keys(value);
    for (const auto& [name, argument, filter] : aggregation.aggregates) {
      is_guard_omitted_ = has_further_rows;
      const bool is_stored_filter = filter != nullptr && is_storable(filter);
      if (!is_stored_filter) add_keys(filter);
      is_guard_omitted_ |= filter != nullptr && !is_stored_filter;
      add_aggregate(name == "avg" ? "sum" : name, argument, is_stored_filter ? filter : nullptr);
    }
    return std::move(view_);
  }

 private:
  void add_filter(Node* filter) {
    const std::optional<JoinColumns> join = parse_join(filter);
    if (join && tables_.contains(join->first->varno) && tables_.contains(join->second->varno)) {
      view_.joins.insert(std::minmax(
          {deparser_.describe_column(*join->first), deparser_.describe_column(*join->second)}));
    } else {
      add_keys(filter, /*is_filtered=*/!join);
    }
  }

  void add_keys(Node* value, bool is_filtered = false) {
    if (value == nullptr) return;
    visit_descendants(value, [&](Node* node, Index) {
      if (IsA(node, Var) && tables_.contains(as<Var>(node)->varno))
        add_key(*as<Var>(node), is_filtered);
    });
  }

  void add_key(const Var& column, bool is_filtered) {
    const bool is_date = column.vartype == DATEOID;
    ProposedKey key{.column = deparser_.describe_column(column),
                    .is_temporal = is_date || column.vartype == TIMESTAMPOID ||
                                   column.vartype == TIMESTAMPTZOID,
                    .is_filtered = is_filtered};
    key.sql = key.column.format_reference();
    if (key.is_temporal && period_.seconds > (is_date ? kDaySeconds : 0)) {
      if (column.vartype == TIMESTAMPTZOID)
        key.sql += " AT TIME ZONE " + quote_text(get_key_time_zone());
      key.sql = is_date
                    ? fmt::format("date_trunc('{}', {}::timestamp)::date", period_.unit, key.sql)
                    : fmt::format("date_trunc('{}', {})", period_.unit, key.sql);
      key.unit = period_.unit;
      key.period_seconds = period_.seconds;
    }
    view_.add_key(std::move(key));
  }

  [[nodiscard]] bool is_storable(Node* value) const {
    if (is_guard_omitted_ && has_descendant(value, may_fail)) return false;
    return !has_descendant(value, [&](Node* node, Index) -> bool {
      // Parsing a constant of a user-defined type can run the constraints of a domain.
      if (IsA(node, Const)) return as<Const>(node)->consttype >= FirstNormalObjectId;
      if (IsA(node, Var)) return !tables_.contains(as<Var>(node)->varno);
      if (IsA(node, List) || IsA(node, CaseWhen)) return false;
      // Any constant of a condition may be a parameter.
      const bool is_condition =
          IsA(node, NullIfExpr) || call_postgres([&] { return exprType(node); }) == BOOLOID;
      return IsA(node, Param) || (is_condition && has_node(node, T_Const));
    });
  }

  [[nodiscard]] bool is_storable_measure(Node* value) const {
    return is_storable(value) && has_node(value, T_Var);
  }

  // Stores the parts of `argument` that have no parameter, and makes keys of the other columns.
  void add_aggregate(std::string_view name, Node* argument, Node* filter) {
    if (argument != nullptr && add_aggregate_parts(name, argument, filter)) return;
    if (argument != nullptr && !is_storable_measure(argument)) {
      add_keys(argument);
      name = "count";
      argument = nullptr;
    }
    if (argument == nullptr && filter == nullptr) return;
    ProposedAggregate aggregate{
        fmt::format("{}({})", name, argument ? deparser_.format_expression(argument) : "*"),
        std::string(name)};
    if (filter != nullptr)
      aggregate.sql += fmt::format(" FILTER (WHERE {})", deparser_.format_expression(filter));
    if (argument != nullptr && IsA(argument, Var))
      aggregate.name += "_" + deparser_.describe_column(*as<Var>(argument)).name;
    view_.aggregates.insert(std::move(aggregate));
  }

  bool add_aggregate_parts(std::string_view name, Node* argument, Node* filter) {
    if (const auto* choice = as<CaseExpr>(argument);
        IsA(argument, CaseExpr) && !is_storable(argument)) {
      is_guard_omitted_ = true;
      add_keys(as_node(choice->arg));
      foreach_node(CaseWhen, branch, choice->args) {
        add_keys(as_node(branch->expr));
        add_aggregate(name, as_node(branch->result), filter);
      }
      add_aggregate(name, as_node(choice->defresult), filter);
      return true;
    }
    const auto* product = as<OpExpr>(argument);
    if (name != "sum" || !IsA(argument, OpExpr) || product->opfuncid != F_NUMERIC_MUL) return false;
    Node* measure = as_node(linitial(product->args));
    Node* factor = as_node(lsecond(product->args));
    if (is_storable_measure(factor)) std::swap(measure, factor);
    if (is_storable_measure(factor)) return false;
    add_keys(factor);
    add_aggregate(name, measure, filter);
    return true;
  }

  const Deparser& deparser_;
  const TableSet& tables_;
  const Period period_;
  ViewProposal view_;
  // The view evaluates the current aggregate for rows for which the statement does not.
  bool is_guard_omitted_ = false;
};

std::vector<TableSet> list_connected_subsets(const Aggregation& aggregation, int first_table) {
  std::vector<JoinColumns> joins;
  for (Node* filter : aggregation.filters) {
    if (const std::optional<JoinColumns> join = parse_join(filter)) joins.push_back(*join);
  }
  std::vector<TableSet> subsets{{first_table}};
  for (size_t index = 0; index < subsets.size() && subsets.size() < kMaxSubsetCount; ++index) {
    for (const auto& [left, right] : joins) {
      TableSet subset = subsets[index];
      if (subset.contains(left->varno) == subset.contains(right->varno)) continue;
      subset.insert({left->varno, right->varno});
      append_unique(subsets, std::move(subset));
    }
  }
  return subsets;
}

}  // namespace

std::vector<ViewProposal> enumerate_proposals(const Aggregation& aggregation,
                                              SizeEstimator& sizes) {
  const auto largest = std::ranges::max_element(aggregation.tables, {}, [&](Oid table_oid) {
    return sizes.estimate_table_row_count(table_oid);
  });
  const auto largest_table = static_cast<int>(largest - aggregation.tables.begin()) + 1;
  const Deparser deparser(aggregation);
  std::vector<ViewProposal> proposals;
  for (const TableSet& tables : list_connected_subsets(aggregation, largest_table)) {
    check_for_interrupts();
    for (const Period period : kPeriods) {
      ViewProposal proposal =
          ProposalBuilder(deparser, tables, period).build_proposal(aggregation, largest_table);
      if (std::ranges::any_of(proposal.keys,
                              std::bind_front(&SizeEstimator::may_exceed_time_limits, &sizes)))
        continue;
      proposals.push_back(std::move(proposal));
      if (std::ranges::all_of(proposals.back().keys, &std::string::empty, &ProposedKey::unit))
        break;
    }
  }
  return proposals;
}

}  // namespace mpp
