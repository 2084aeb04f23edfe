#include "coordinator/advisor/workload.h"

#include <ranges>

#include "coordinator/advisor/recoverable_step.h"
#include "coordinator/analysis/function_properties.h"
#include "coordinator/catalog/row_visibility.h"
#include "coordinator/cluster/shared/query_history.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/optimization/view_candidates.h"
#include "planner/aggregate_lowering.h"
#include "planner/column_pruning.h"
#include "planner/filter_pushdown.h"
#include "planner/plan_tree.h"
#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/pg_class.h"
#include "executor/executor.h"
#include "nodes/queryjumble.h"
#include "parser/analyze.h"
#include "rewrite/rewriteHandler.h"
#include "tcop/tcopprot.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxGroupCount = 100;
constexpr size_t kMaxSampleCount = 4;

// Analysis would run code of the statement's author, such as the constraint of a domain in an array
// constant. Such a statement fails, and is omitted.
bool try_as_author(const RecordedStatement& statement, absl::FunctionRef<void()> function) {
  return try_step([&] {
    const RestrictedRoleScope scope(statement.entry.current_role_oid, UserCode::kRefused);
    set_scoped_setting("search_path", statement.search_path.c_str());
    set_scoped_setting("client_min_messages", "error");
    // The end of the subtransaction restores this.
    XactReadOnly = true;
    function();
  });
}

// C-style code.
ParamListInfo restore_parameters(const RecordedStatement& statement) {
  char* position = const_cast<char*>(statement.parameters.data());
  return RestoreParamList(&position);
}

// C-style code. Returns null unless the statement is a single SELECT.
Query* analyze_select(const RecordedStatement& statement) {
  const ParamListInfo parameters = restore_parameters(statement);
  Oid* type_oids = palloc_array(Oid, parameters->numParams);
  for (int index = 0; index < parameters->numParams; ++index) {
    type_oids[index] = parameters->params[index].ptype;
    // The representation of a user-defined type may have changed.
    if (type_oids[index] >= FirstNormalObjectId) return nullptr;
  }
  const char* text = statement.text.c_str();
  List* trees = pg_parse_query(text);
  if (list_length(trees) != 1 || !IsA(linitial_node(RawStmt, trees)->stmt, SelectStmt))
    return nullptr;
  Query* query = parse_analyze_fixedparams(linitial_node(RawStmt, trees), text, type_oids,
                                           parameters->numParams, nullptr);
  if (query->commandType != CMD_SELECT || query->hasModifyingCTE) return nullptr;
  return linitial_node(Query, QueryRewrite(query));
}

// Binding evaluates constant and stable expressions, which must have no effect.
bool is_advisable(Query* query) {
  const FunctionProperties functions = analyze_expression(query);
  return !functions.is_user_defined && !functions.may_run_query &&
         functions.effect == Effect::kNone && !has_locking_clause(query) &&
         has_descendant(query, [](Node* node, Index) {
           const auto* level = as<Query>(node);
           return IsA(node, Query) &&
                  (level->hasAggs || level->groupClause != NIL || level->distinctClause != NIL);
         });
}

// Returns a hash that ignores the values of constants, or nullopt if no view can help.
std::optional<uint64_t> compute_fingerprint(const RecordedStatement& statement) {
  const MemoryContext memory = make_memory_context(CurrentMemoryContext);
  std::optional<uint64_t> fingerprint;
  try_as_author(statement, [&] {
    const MemoryContextScope scope(memory);
    Query* query = call_postgres([&] { return analyze_select(statement); });
    if (query == nullptr || !is_advisable(query)) return;
    call_postgres([&] { JumbleQuery(query); });
    fingerprint = query->queryId;
  });
  MemoryContextDelete(memory);
  return fingerprint;
}

BoundQuery bind_statement(const RecordedStatement& statement, Query* query) {
  const QueryAnalysis analysis = analyze_query(query);
  PlanState* state = call_postgres([&] {
    auto* plan_state = palloc0_object(PlanState);
    plan_state->state = CreateExecutorState();
    plan_state->state->es_param_list_info = restore_parameters(statement);
    plan_state->ps_ExprContext = CreateExprContext(plan_state->state);
    return plan_state;
  });
  constexpr double kSourceRowCount = 1000;
  BoundQuery bound = bind_query(query, analysis.postgres_sources,
                                std::vector(analysis.postgres_sources.size(), kSourceRowCount),
                                {.plan_state = state, .partition_lists = analysis.partition_lists});
  visit_roots(bound.plan, [&](PlanNode& root) {
    std::vector<ColumnId> columns = root.output_columns;
    lower_aggregates(bound.plan, root);
    remove_column_aliases(root, std::move(columns));
    root = push_down_filters(bound.plan, std::move(root));
  });
  return bound;
}

std::optional<StatementSample> make_sample(const RecordedStatement& statement) {
  StatementSample sample;
  const bool is_bound = try_as_author(statement, [&] {
    sample.query = call_postgres([&] { return analyze_select(statement); });
    if (sample.query == nullptr || !is_advisable(sample.query))
      throw UnsupportedQuery("a statement whose objects have changed");
    sample.bound = bind_statement(statement, sample.query);
  });
  // The estimates reveal statistics of the tables.
  const auto is_readable = [](const BoundTable& table) {
    return call_postgres([&] { return can_read_all_rows(table.named_oid); });
  };
  const auto describe_tables = [&] {
    describe_new_tables(sample.bound, GetActiveSnapshot(), sample.tables);
    for (const BoundTable& table : sample.bound.tables)
      sample.relations.push_back(describe_scanned_relation(table, GetActiveSnapshot()));
  };
  if (!is_bound || !std::ranges::all_of(sample.bound.tables, is_readable) ||
      !try_step(describe_tables)) {
    return std::nullopt;
  }
  return sample;
}

// C-style code.
bool is_analyzable(const RecordedStatement& statement) {
  return !statement.parameters.empty() && !statement.entry.has_hidden_rows &&
         statement.entry.is_visible() &&
         member_can_set_role(GetUserId(), statement.entry.current_role_oid);
}

struct PendingGroup {
  StatementGroup group;
  std::vector<const RecordedStatement*> sampled_statements;

  void add_statement(const RecordedStatement& statement) {
    const QueryHistoryEntry& entry = statement.entry;
    group.statement_ids.push_back(entry.id);
    if (entry.pending_report_count == 0) {
      const bool has_read_view = std::ranges::any_of(entry.derived_table_oids, [](Oid oid) {
        return OidIsValid(oid) &&
               call_postgres([&] { return get_rel_relkind(oid); }) == RELKIND_MATVIEW;
      });
      group.cpu_milliseconds[has_read_view] +=
          static_cast<double>(entry.usage.cpu_nanoseconds) / 1e6;
      ++group.measured_count;
    }
    const auto is_equal = [&](const RecordedStatement* other) {
      return other->text == statement.text && other->parameters == statement.parameters;
    };
    if (sampled_statements.size() < kMaxSampleCount &&
        std::ranges::none_of(sampled_statements, is_equal)) {
      sampled_statements.push_back(&statement);
    }
  }
};

}  // namespace

std::vector<StatementGroup> collect_workload() {
  const std::vector<RecordedStatement> statements = list_query_history();
  std::map<uint64_t, PendingGroup> groups_by_fingerprint;
  for (const RecordedStatement& statement : std::views::reverse(statements)) {
    check_for_interrupts();
    if (!call_postgres([&] { return is_analyzable(statement); })) continue;
    if (const std::optional<uint64_t> fingerprint = compute_fingerprint(statement))
      groups_by_fingerprint[*fingerprint].add_statement(statement);
  }
  std::vector<PendingGroup> pending_groups;
  std::ranges::move(std::views::values(groups_by_fingerprint), std::back_inserter(pending_groups));
  std::ranges::stable_sort(pending_groups, std::greater(), [](const PendingGroup& pending) {
    return pending.group.cpu_milliseconds[0] + pending.group.cpu_milliseconds[1];
  });
  std::vector<StatementGroup> groups;
  for (auto& [group, sampled_statements] : pending_groups) {
    if (groups.size() == kMaxGroupCount) break;
    for (const RecordedStatement* statement : sampled_statements) {
      if (auto sample = make_sample(*statement)) group.samples.push_back(std::move(*sample));
    }
    if (!group.samples.empty()) groups.push_back(std::move(group));
  }
  return groups;
}

}  // namespace mpp
