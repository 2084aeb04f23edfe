#include "coordinator/access/constraint_validation.h"

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/load/row_constraints.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/write/row_slot.h"
#include "planner/expression_constructors.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/index.h"
#include "catalog/partition.h"
#include "catalog/pg_constraint.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/partcache.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/tuplesort.h"
}

namespace mpp {
namespace {

ValidationScope current_scope;

struct NewConstraints {
  List* not_null_columns = NIL;
  List* conditions = NIL;
};

// C-style code. PostgreSQL marks a constraint as validated before its scan, so the result includes
// all that the statement validates.
NewConstraints list_new_constraints(Relation relation) {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_constraint_conrelid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(RelationGetRelid(relation)));
  Relation catalog = table_open(ConstraintRelationId, AccessShareLock);
  SysScanDesc scan =
      systable_beginscan(catalog, ConstraintRelidTypidNameIndexId, true, nullptr, 1, &key);
  NewConstraints result;
  while (HeapTuple tuple = systable_getnext(scan)) {
    const auto* constraint = reinterpret_cast<Form_pg_constraint>(GETSTRUCT(tuple));
    if (!constraint->convalidated ||
        !TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(tuple->t_data))) {
      continue;
    }
    if (constraint->contype == CONSTRAINT_NOTNULL) {
      result.not_null_columns = lappend_int(result.not_null_columns, extractNotNullColumn(tuple));
    } else if (constraint->contype == CONSTRAINT_CHECK) {
      const Datum source = SysCacheGetAttrNotNull(CONSTROID, tuple, Anum_pg_constraint_conbin);
      result.conditions = lappend(result.conditions, stringToNode(TextDatumGetCString(source)));
    }
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return result;
}

// C-style code. The cached bounds of such a table may predate a new sibling of that ancestor.
bool is_below_default_partition(Relation relation) {
  List* ancestors = get_partition_ancestors(RelationGetRelid(relation));
  foreach_oid(ancestor_oid, ancestors) {
    if (list_member_oid(ancestors, get_default_partition_oid(ancestor_oid))) return true;
  }
  return false;
}

// Returns nullopt if the nodes cannot evaluate a constraint.
std::optional<Expression> bind_new_violations(Relation relation, const TableDescriptor& table,
                                              const QueryPlan& plan,
                                              const std::vector<ColumnId>& columns) {
  NewConstraints constraints = call_postgres([&] { return list_new_constraints(relation); });
  if (current_scope.includes_partition_bounds) {
    if (call_postgres([&] { return is_below_default_partition(relation); })) return std::nullopt;
    call_postgres([&] {
      if (List* bounds = RelationGetPartitionQual(relation))
        constraints.conditions = lappend(constraints.conditions, make_ands_explicit(bounds));
    });
  }
  std::vector<Expression> violations;
  foreach_int(column_number, constraints.not_null_columns) {
    const size_t index = table.get_column_index(static_cast<ColumnNumber>(column_number));
    violations.push_back(make_is_null(make_column(plan, columns[index])));
  }
  foreach_ptr(Node, condition, constraints.conditions) {
    Node* predicate = call_postgres([&] { return as_node(make_violation(condition)); });
    auto violation = bind_row_predicate(relation, predicate, {columns.begin(), columns.end()});
    if (!violation) return std::nullopt;
    violations.push_back(std::move(*violation));
  }
  if (violations.empty()) return std::nullopt;
  if (violations.size() == 1) return std::move(violations.front());
  return make_operation(ExpressionKind::kOr, kBoolType, std::move(violations));
}

std::unique_ptr<DistributedQuery> start_filtered_scan(QueryPlan plan, ScanOperator scan,
                                                      const Expression& filter,
                                                      const std::vector<ColumnId>& output_columns,
                                                      double row_count, Snapshot snapshot) {
  std::erase_if(scan.columns, [&](const ScanColumn& column) {
    return std::ranges::count(output_columns, column.column_id) == 0 &&
           !references_columns(filter, {&column.column_id, 1});
  });
  std::vector<ColumnId> scanned_columns;
  for (const ScanColumn& column : scan.columns) scanned_columns.push_back(column.column_id);
  ExchangeOperator gather{.senders = {scan.is_replicated ? kAnyNode : kShardNodes},
                          .receivers = {kCoordinatorIndex}};
  PlanNode rows{FilterOperator{{filter}}, {}, output_columns, 1, 1};
  rows.children.push_back({std::move(scan), {}, scanned_columns, 2, row_count});
  plan.root = {std::move(gather), {}, output_columns, 0, 1};
  plan.root.children.push_back(std::move(rows));
  return DistributedQuery::start(std::make_shared<QueryPlan>(std::move(plan)), snapshot);
}

// Sorts the keys as the build of a B-tree does, which fails at two equal ones.
void sort_unique_keys(Relation index) {
  const OpenRelation table(index->rd_index->indrelid, NoLock);
  const std::span<const int16> numbers(&index->rd_index->indkey.values[0],
                                       index->rd_index->indnatts);
  std::vector<ColumnSchema> columns = describe_table(table.get())->schema.columns;
  std::erase_if(columns, [&](const ColumnSchema& column) {
    return std::ranges::count(numbers, column.column_number) == 0;
  });
  const RowConverter converter(columns);
  columns.push_back({.column_number = kRowLocatorColumn});
  const LatestSnapshot snapshot;
  auto scan = DistributedQuery::start_table_scan(table.get(), snapshot.get(), std::move(columns));
  // After an error, the statement's memory context and resource owner release these.
  MemoryContext row_context = make_memory_context(CurrentMemoryContext);
  IndexInfo* index_info = call_postgres([&] { return BuildIndexInfo(index); });
  TupleTableSlot* slot = call_postgres(
      [&] { return MakeSingleTupleTableSlot(RelationGetDescr(table.get()), &TTSOpsVirtual); });
  Tuplesortstate* sort = call_postgres([&] {
    return tuplesort_begin_index_btree(table.get(), index, true, index_info->ii_NullsNotDistinct,
                                       maintenance_work_mem, nullptr, TUPLESORT_NONE);
  });
  for (Batch batch; scan->fetch_batch(batch); MemoryContextReset(row_context)) {
    const MemoryContextScope scope(row_context);
    for (uint32_t row = 0; row < batch.row_count; ++row) {
      converter.store_row(batch, row, slot);
      ItemPointerData ctid =
          make_item_pointer(std::get<int64_t>(batch.columns.back().get_value(row)));
      call_postgres([&] {
        Datum values[INDEX_MAX_KEYS];
        bool nulls[INDEX_MAX_KEYS];
        FormIndexDatum(index_info, slot, nullptr, values, nulls);
        tuplesort_putindextuplevalues(sort, index, &ctid, values, nulls);
      });
    }
  }
  call_postgres([&] {
    tuplesort_performsort(sort);
    // A sort that has spilled compares the keys of different runs in its final merge.
    while (tuplesort_getindextuple(sort, true) != nullptr) CHECK_FOR_INTERRUPTS();
    tuplesort_end(sort);
    ExecDropSingleTupleTableSlot(slot);
    MemoryContextDelete(row_context);
  });
}

}  // namespace

ValidationScope exchange_validation_scope(ValidationScope scope) {
  return std::exchange(current_scope, scope);
}

// Queries, functions and triggers run in memory contexts of their own, so only ALTER TABLE itself
// begins a scan in the statement's. It has three such scans:
// - A rewrite fetches into a slot with a copy of the table's old descriptor.
// - The validation of a foreign key fetches in a child of the statement's context.
// - The validation of other constraints fetches in a grandchild: an EState's per-tuple context.
bool is_validation_scan(const TableScanDescData& scan, MemoryContext scan_context,
                        TupleDesc slot_descriptor) {
  const MemoryContextData* executor_context = CurrentMemoryContext->parent;
  return scan_context == current_scope.statement_context && executor_context != nullptr &&
         executor_context->parent == scan_context && (scan.rs_flags & SO_TYPE_SEQSCAN) != 0 &&
         IsMVCCSnapshot(scan.rs_snapshot) && scan.rs_snapshot->active_count == 0 &&
         slot_descriptor == RelationGetDescr(scan.rs_rd);
}

std::optional<std::unique_ptr<DistributedQuery>> start_violation_scan(
    Relation relation, Snapshot snapshot, const std::vector<ColumnSchema>& columns) {
  // A new expression of a virtual column is validated without a change to pg_constraint.
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  if (constraints != nullptr && constraints->has_generated_virtual) return std::nullopt;
  const std::shared_ptr<const TableDescriptor> table = describe_visible_table(relation, snapshot);
  QueryPlan plan;
  ScanOperator scan{.storage_id = table->schema.storage_id,
                    .is_replicated = table->placement == Placement::kReplicated};
  std::vector<ColumnId> column_ids;
  for (const ColumnSchema& column : columns)
    scan.columns.push_back({column_ids.emplace_back(plan.add_column(column.type)), column});
  const std::optional<Expression> filter = bind_new_violations(relation, *table, plan, column_ids);
  if (!filter) return std::nullopt;
  call_postgres([&] {
    elog(DEBUG1, "verifying table \"%s\" on the data nodes", RelationGetRelationName(relation));
  });
  const auto start_scan = [&](const std::vector<ColumnId>& output_columns) {
    return start_filtered_scan(plan, scan, *filter, output_columns,
                               std::max<double>(relation->rd_rel->reltuples, 1), snapshot);
  };
  try {
    // The first query decodes only the columns of the constraints.
    if (Batch batch; !start_scan({column_ids.back()})->fetch_batch(batch)) return nullptr;
  } catch (const Error& error) {
    // PostgreSQL's order of evaluation decides between this error and a violation.
    if (!is_evaluation_error(error)) throw;
    return std::nullopt;
  }
  return start_scan(column_ids);
}

void report_earlier_duplicates() {
  for (const Oid index_oid : current_scope.take_unchecked_keys())
    sort_unique_keys(OpenRelation(index_oid).get());
}

}  // namespace mpp
