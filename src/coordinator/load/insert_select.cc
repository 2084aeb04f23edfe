#include "coordinator/load/insert_select.h"

#include <algorithm>

#include "coordinator/load/distributed_load.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/plan_stack.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/planning/query_splitter.h"
#include "coordinator/query/scan_plan.h"
#include "execution/runtime/columns.h"

extern "C" {
#include "access/xact.h"
#include "executor/executor.h"
#include "nodes/makefuncs.h"
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
}

namespace mpp {
namespace {

// Fewer rows from one node go through the session, which involves only the nodes that store them.
constexpr double kMinRedistributedRowCount = 10000;

// The leading fields of the host's private DR_intorel and DR_transientrel.
struct NewTableReceiver {
  DestReceiver base;
  // A pointer or an OID.
  void* target;
  // Null until the executor runs.
  Relation relation;
};

// Follows output column `index` of `node` through the projections down to the scan. Returns a
// Const, a Var of the scan tuple, or null if the host computes the column.
Expr* trace_column(PlanState* node, int index) {
  Expr* expression = list_nth_node(TargetEntry, node->plan->targetlist, index)->expr;
  while (IsA(expression, RelabelType)) expression = as<RelabelType>(expression)->arg;
  if (IsA(expression, Const)) return expression;
  if (!IsA(expression, Var) || as<Var>(expression)->varattno <= 0) return nullptr;
  if (IsA(node, CustomScanState)) return expression;
  PlanState* child =
      IsA(node, SubqueryScanState) ? as<SubqueryScanState>(node)->subplan : outerPlanState(node);
  return trace_column(child, as<Var>(expression)->varattno - 1);
}

// Returns the scan of a whole query if `node` is one, or only projects its rows.
PlanState* find_query_scan(PlanState* node) {
  if (node == nullptr || node->qual != nullptr) return nullptr;
  if (IsA(node, SubqueryScanState)) return find_query_scan(as<SubqueryScanState>(node)->subplan);
  if (IsA(node, ResultState) && as<ResultState>(node)->resconstantqual == nullptr) {
    return find_query_scan(outerPlanState(node));
  }
  const bool is_query_scan =
      IsA(node, CustomScanState) && as<CustomScan>(node->plan)->methods == &kQueryScanMethods;
  return is_query_scan ? node : nullptr;
}

class TableDestination final : public RowDestination {
 public:
  // `source` emits the table's columns.
  TableDestination(QueryDesc* query, PlanState* source) : query_(query), source_(source) {}

  bool redirect_plan(QueryPlan& plan) override {
    Relation relation = get_relation();
    if (relation == nullptr || !can_write_on_nodes(relation)) return false;
    // The WITH query may yet insert the rows that a foreign key references.
    if (relation->trigdesc != nullptr && query_->plannedstmt->hasModifyingCTE) return false;
    const std::optional<std::vector<ColumnSource>> columns = find_columns(plan, relation);
    PlanNode input = plan.root;
    const std::optional<std::vector<NodeIndex>> senders = remove_gather(input);
    if (!columns || !senders || senders->front() == kCoordinatorIndex ||
        (senders->front() != kShardNodes &&
         input.estimated_row_count < kMinRedistributedRowCount)) {
      return false;
    }
    set_write_root(plan, std::move(input), *senders, relation, *columns);
    return true;
  }

  std::vector<OperatorStatistics> run_plan(QueryPlan plan, std::vector<ExternalSource> sources,
                                           bool is_analyzed) override {
    EState& executor = *query_->estate;
    const CommandId command_id =
        is_insert() ? executor.es_output_cid : call_host([] { return GetCurrentCommandId(true); });
    DistributedLoad load(std::move(plan), command_id, executor.es_snapshot, std::move(sources),
                         is_analyzed);
    const uint64_t row_count = load.finish();
    if (!is_insert() || as<ModifyTableState>(query_->planstate)->canSetTag) {
      executor.es_processed += row_count;
    }
    return load.collect_statistics();
  }

 private:
  [[nodiscard]] bool is_insert() const { return query_->operation == CMD_INSERT; }

  [[nodiscard]] Relation get_relation() const {
    return is_insert() ? as<ModifyTableState>(query_->planstate)->resultRelInfo->ri_RelationDesc
                       : reinterpret_cast<NewTableReceiver*>(query_->dest)->relation;
  }

  std::optional<std::vector<ColumnSource>> find_columns(const QueryPlan& plan,
                                                        Relation relation) const {
    std::vector<ColumnSource> sources;
    const std::shared_ptr<const TableDescriptor> table = describe_written_table(relation);
    for (const ColumnSchema& column : table->schema.columns) {
      Expr* expression = trace_column(source_, column.column_number - 1);
      if (expression == nullptr) return std::nullopt;
      if (IsA(expression, Const)) {
        const Const& constant = *as<Const>(expression);
        sources.emplace_back(
            DatumConverter(column.type).to_value(constant.constvalue, constant.constisnull));
        continue;
      }
      const ColumnId column_id = plan.root.output_columns.at(as<Var>(expression)->varattno - 1);
      if (plan.column_types[column_id].id != column.type.id) return std::nullopt;
      sources.emplace_back(column_id);
    }
    return sources;
  }

  QueryDesc* query_;
  PlanState* source_;
};

// Host code, as are the functions below. Returns the node whose rows the statement only stores.
PlanState* find_stored_rows(const QueryDesc* query) {
  if (query->operation == CMD_SELECT) {
    const CommandDest kind = query->dest->mydest;
    const bool is_stored = kind == DestIntoRel || kind == DestTransientRel;
    return is_stored && query->estate->es_junkFilter == nullptr ? query->planstate : nullptr;
  }
  if (query->operation != CMD_INSERT || !IsA(query->planstate, ModifyTableState)) return nullptr;
  const auto* insert = as<ModifyTable>(query->planstate->plan);
  const bool is_plain = insert->returningLists == NIL && insert->withCheckOptionLists == NIL &&
                        insert->onConflictAction == ONCONFLICT_NONE;
  return is_plain ? outerPlanState(query->planstate) : nullptr;
}

}  // namespace

void redirect_stored_rows(QueryDesc* query) {
  PlanState* source = find_stored_rows(query);
  if (PlanState* scan = find_query_scan(source)) {
    call_cpp([&] {
      find_engine_scan(scan)->set_destination(std::make_unique<TableDestination>(query, source));
    });
  }
}

void push_down_target_list(Query* insert) {
  constexpr int kSourceIndex = 2;
  if (insert->commandType != CMD_INSERT || list_length(insert->rtable) != kSourceIndex ||
      insert->resultRelation != 1 || insert->onConflict != nullptr ||
      insert->returningList != NIL || insert->withCheckOptions != NIL || insert->hasModifyingCTE ||
      insert->hasSubLinks || insert->jointree->quals != nullptr ||
      list_length(insert->jointree->fromlist) != 1) {
    return;
  }
  RangeTblEntry* source = rt_fetch(kSourceIndex, insert->rtable);
  if (source->rtekind != RTE_SUBQUERY || contain_volatile_functions(as_node(insert->targetList)) ||
      !reads_distributed_table(insert)) {
    return;
  }
  Query* select = makeNode(Query);
  select->commandType = CMD_SELECT;
  select->canSetTag = true;
  select->hasRecursive = std::exchange(insert->hasRecursive, false);
  select->cteList = std::exchange(insert->cteList, NIL);
  select->rtable = lappend(NIL, copy_node(source));
  select->jointree = makeFromExpr(lappend(NIL, make_table_reference(1)), nullptr);
  source->subquery = select;
  source->eref = makeAlias(source->eref->aliasname, NIL);
  foreach_node(TargetEntry, entry, insert->targetList) {
    Expr* expression = copy_node(entry->expr);
    ChangeVarNodes(as_node(expression), kSourceIndex, 1, 0);
    TargetEntry* column =
        makeTargetEntry(expression, list_length(select->targetList) + 1, entry->resname, false);
    select->targetList = lappend(select->targetList, column);
    source->eref->colnames = lappend(source->eref->colnames, makeString(entry->resname));
    entry->expr = as<Expr>(makeVarFromTargetEntry(kSourceIndex, column));
  }
}

}  // namespace mpp
