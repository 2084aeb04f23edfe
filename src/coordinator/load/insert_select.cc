#include "coordinator/load/insert_select.h"

#include <algorithm>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/load/distributed_load.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/plan_stack.h"
#include "coordinator/load/sequence_values.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/query/binder/expression_builder.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/planning/query_splitter.h"
#include "coordinator/query/scan_plan.h"
#include "coordinator/query/source_order.h"
#include "coordinator/write/transaction_writes.h"
#include "execution/pipeline/columns.h"
#include "planner/plan_tree.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "executor/executor.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
}

namespace mpp {
namespace {

// Fewer rows from one node go through the session, which involves only the nodes that store them.
constexpr double kMinRedistributedRowCount = 10000;

// Stands for a column whose values come from a sequence.
constexpr ColumnId kSequenceColumn = std::numeric_limits<ColumnId>::max();

// The leading fields of PostgreSQL's private DR_intorel and DR_transientrel.
struct NewTableReceiver {
  DestReceiver base;
  // A pointer or an OID.
  void* target;
  // Null until the executor runs.
  Relation relation;
};

// Follows output column `index` of `node` through the projections down to the scan. Returns a
// Const, a Var of the scan tuple, or null if PostgreSQL computes the column.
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

// Returns a copy of the plan's root that also emits the columns of `projection`.
PlanNode add_output_columns(QueryPlan& plan, ProjectOperator projection) {
  if (projection.expressions.empty()) return plan.root;
  std::vector<ColumnId> columns = plan.root.output_columns;
  for (const NamedExpression& named : projection.expressions) columns.push_back(named.column_id);
  PlanStack stack(plan, plan.root, {kCoordinatorIndex});
  stack.add_operator(std::move(projection), std::move(columns));
  return std::move(stack.get_top());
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
    sequences_.clear();
    ProjectOperator clock_values;
    const std::optional<std::vector<ColumnSource>> columns =
        find_columns(plan, relation, clock_values);
    PlanNode input = add_output_columns(plan, std::move(clock_values));
    if (columns && !sequences_.empty()) {
      numbered_columns_ = *columns;
      PlanNode root = input;
      if (input.estimated_row_count < kMinRedistributedRowCount &&
          remove_gather(input) != std::vector{kShardNodes}) {
        return false;
      }
      plan.root = std::move(root);
      return true;
    }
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
    if (sequences_.empty()) return run_load(std::move(plan), std::move(sources), is_analyzed);
    // The query may exceed an estimate, and be planned again, after some of its rows were written.
    get_write_buffers().flush_all();
    std::vector<OperatorStatistics> statistics;
    run_in_subtransaction([&] {
      const auto source_plan = std::make_shared<const QueryPlan>(std::move(plan));
      const std::unique_ptr<DistributedQuery> source_query = DistributedQuery::start(
          source_plan, query_->estate->es_snapshot, std::move(sources), is_analyzed);
      // The query chooses its replicas before the load makes the transaction a writer of any shard.
      std::optional<Batch> first_batch = Batch();
      if (fetch_numbered_batch(*source_query, *first_batch)) {
        const auto read_batch = [&](Batch& batch) {
          if (!first_batch) return fetch_numbered_batch(*source_query, batch);
          batch = *std::exchange(first_batch, std::nullopt);
          return true;
        };
        run_load(plan_numbered_load(*source_plan), {read_batch}, false);
      }
      statistics = source_query->collect_statistics();
    });
    return statistics;
  }

 private:
  std::vector<OperatorStatistics> run_load(QueryPlan plan, std::vector<ExternalSource> sources,
                                           bool is_analyzed) {
    EState& executor = *query_->estate;
    const CommandId command_id = is_insert()
                                     ? executor.es_output_cid
                                     : call_postgres([] { return GetCurrentCommandId(true); });
    DistributedLoad load(std::move(plan), command_id, executor.es_snapshot, std::move(sources),
                         is_analyzed);
    const uint64_t row_count = load.finish();
    if (!is_insert() || as<ModifyTableState>(query_->planstate)->canSetTag) {
      executor.es_processed += row_count;
    }
    return load.collect_statistics();
  }

  [[nodiscard]] bool is_insert() const { return query_->operation == CMD_INSERT; }

  [[nodiscard]] Relation get_relation() const {
    return is_insert() ? as<ModifyTableState>(query_->planstate)->resultRelInfo->ri_RelationDesc
                       : reinterpret_cast<NewTableReceiver*>(query_->dest)->relation;
  }

  // Only the session can advance a sequence. The query's batches pass through it, in their order,
  // and it adds the values as further columns.
  bool fetch_numbered_batch(DistributedQuery& source_query, Batch& batch) const {
    if (!source_query.fetch_batch(batch)) return false;
    for (const SequenceDefault& sequence : sequences_)
      batch.columns.push_back(generate_values(sequence, batch.row_count));
    return true;
  }

  [[nodiscard]] QueryPlan plan_numbered_load(const QueryPlan& source_plan) const {
    QueryPlan plan;
    const std::vector<ColumnId>& source_columns = source_plan.root.output_columns;
    std::vector<ColumnId> columns;
    for (const ColumnId column_id : source_columns)
      columns.push_back(plan.add_column(source_plan.column_types[column_id]));
    for (const SequenceDefault& sequence : sequences_)
      columns.push_back(plan.add_column({sequence.type_id}));
    std::vector<ColumnSource> sources = numbered_columns_;
    size_t next_sequence_index = source_columns.size();
    for (ColumnSource& source : sources) {
      auto* column_id = std::get_if<ColumnId>(&source);
      if (column_id == nullptr) continue;
      *column_id =
          columns[*column_id == kSequenceColumn ? next_sequence_index++
                                                : find_column_index(source_columns, *column_id)];
    }
    set_write_root(
        plan,
        {PostgresScanOperator{0, columns}, {}, columns, 0, source_plan.root.estimated_row_count},
        {kCoordinatorIndex}, get_relation(), sources);
    return plan;
  }

  // Returns whether the statement itself computes the column, from a sequence that no other column
  // uses.
  bool add_sequence_column(const ColumnSchema& column) {
    Expr* expression =
        list_nth_node(TargetEntry, source_->plan->targetlist, column.column_number - 1)->expr;
    const std::optional<SequenceDefault> sequence =
        match_sequence_default(expression, column.type.id);
    if (!sequence ||
        std::ranges::count(sequences_, sequence->sequence_oid, &SequenceDefault::sequence_oid) > 0)
      return false;
    sequences_.push_back(*sequence);
    return true;
  }

  // Returns nullopt unless the column is a reading of the clock, which need not follow an order.
  [[nodiscard]] std::optional<Expression> bind_clock_column(const ColumnSchema& column) const {
    Expr* expression =
        list_nth_node(TargetEntry, source_->plan->targetlist, column.column_number - 1)->expr;
    List* fields = as<CustomScan>(find_query_scan(source_)->plan)->custom_private;
    if (!IsA(expression, FuncExpr) ||
        find_source_order(get_field<Query>(fields, kQueryField)) != SourceOrder::kArbitrary) {
      return std::nullopt;
    }
    return make_clock_generator(as<FuncExpr>(expression)->funcid);
  }

  // Adds to `clock_values` the columns that the plan must also compute.
  std::optional<std::vector<ColumnSource>> find_columns(QueryPlan& plan, Relation relation,
                                                        ProjectOperator& clock_values) {
    std::vector<ColumnSource> sources;
    const std::shared_ptr<const TableDescriptor> table = describe_written_table(relation);
    for (const ColumnSchema& column : table->schema.columns) {
      Expr* expression = trace_column(source_, column.column_number - 1);
      if (expression == nullptr) {
        if (std::optional<Expression> clock = bind_clock_column(column)) {
          sources.emplace_back(define_column(plan, std::move(*clock), clock_values.expressions));
          continue;
        }
        if (!add_sequence_column(column)) return std::nullopt;
        sources.emplace_back(kSequenceColumn);
        continue;
      }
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
  // In the order of their columns. If there are any, `numbered_columns_` is the result of
  // find_columns().
  std::vector<SequenceDefault> sequences_;
  std::vector<ColumnSource> numbered_columns_;
};

// C-style code, as are the functions below. Returns the node whose rows the statement only stores.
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
  if (source->rtekind != RTE_SUBQUERY || !reads_distributed_table(insert)) {
    return;
  }
  List* moved_targets = NIL;
  foreach_node(TargetEntry, entry, insert->targetList) {
    if (call_cpp([&] { return find_side_effect(entry->expr); }) == nullptr) {
      moved_targets = lappend(moved_targets, entry);
    } else if (contain_var_clause(as_node(entry->expr))) {
      return;
    }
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
  foreach_node(TargetEntry, entry, moved_targets) {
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
