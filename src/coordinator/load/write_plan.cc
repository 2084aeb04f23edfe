#include "coordinator/load/write_plan.h"

#include <algorithm>

#include "coordinator/catalog/triggers.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/plan_stack.h"
#include "coordinator/query/binder/bound_query.h"
#include "execution/pipeline/columns.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "commands/defrem.h"
#include "rewrite/rewriteHandler.h"
#include "utils/lsyscache.h"
}

namespace mpp {

namespace {

// The change query computes these columns before the row has a partition or a locator.
bool has_generated_pseudocolumn_reference(Relation relation) {
  for (int number = 1; number <= RelationGetNumberOfAttributes(relation); ++number) {
    if (TupleDescAttr(relation->rd_att, number - 1)->attgenerated != '\0' &&
        reads_pseudocolumn(call_postgres([&] { return build_column_default(relation, number); }))) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool has_plain_partitions(Relation table) {
  if (has_nondefault_row_trigger(table)) return false;
  const Oid access_method_oid =
      call_postgres([] { return get_table_am_oid(kAccessMethodName, true); });
  const bool may_columns_differ = has_pending_detachment(table);
  bool has_leaf = false;
  for (const Oid member_oid : list_partitions(table)) {
    if (has_own_triggers(member_oid)) return false;
    if (may_columns_differ && !has_same_columns(table, member_oid)) return false;
    const char kind = call_postgres([&] { return get_rel_relkind(member_oid); });
    if (kind == RELKIND_PARTITIONED_TABLE) continue;
    if (kind != RELKIND_RELATION ||
        call_postgres([&] { return get_rel_relam(member_oid); }) != access_method_oid)
      return false;
    has_leaf = true;
  }
  return has_leaf;
}

void add_foreign_keys(Relation relation, WriteOperator& write) {
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  for (const ForeignKey& key : list_foreign_keys(relation)) {
    std::vector<uint32_t>& indexes = write.foreign_keys.emplace_back();
    for (const ColumnNumber column : key.columns)
      indexes.push_back(table->get_column_index(column));
  }
}

WriteOperator make_partition_write(const WriteOperator& table_write, Oid partition_oid) {
  const std::vector<ColumnNumber>& key_columns = table_write.schema.distribution_columns;
  const TableDescriptor table{table_write.schema,
                              choose_placement(table_write.is_replicated, key_columns), key_columns,
                              table_write.relation_oid};
  const Expression always = make_constant(int64_t{1}, {TypeId::kBool});
  WriteOperator write = table_write;
  write.partition_column.reset();
  write.relation_oid = partition_oid;
  const OpenRelation relation(partition_oid, RowExclusiveLock);
  if (write.columns.empty()) return write;
  // The nodes return such rows to the session, which raises the error for a row without a
  // partition.
  write.violations = {always};
  if (partition_oid == table.relation_oid) return write;
  const OpenRelation parent(table.relation_oid, NoLock);
  if (!is_distributed_table(relation.get()) || has_own_triggers(partition_oid) ||
      !has_same_columns(parent.get(), partition_oid) ||
      !has_same_generated_columns(parent.get(), relation.get())) {
    throw UnsupportedPartition(relation.get());
  }
  const std::shared_ptr<const TableDescriptor> partition = describe_table(relation.get());
  write.schema = partition->schema;
  for (size_t index = 0; index < write.columns.size(); ++index) {
    const ColumnNumber column =
        map_column(partition_oid, write.schema.columns.at(index).column_number, table.relation_oid);
    write.columns[index] = table_write.columns[table.get_column_index(column)];
  }
  if (!std::exchange(write.foreign_keys, {}).empty()) add_foreign_keys(relation.get(), write);
  // Otherwise the session checks and writes the rows of this partition.
  if (has_same_placement(table, *partition) && can_check_constraints_on_nodes(relation.get())) {
    write.violations =
        bind_violations(relation.get(), *partition, {write.columns.begin(), write.columns.end()});
  }
  return write;
}

std::vector<ColumnId> select_distribution_key(const TableDescriptor& table,
                                              const std::vector<ColumnId>& columns) {
  std::vector<ColumnId> keys;
  for (const ColumnNumber column_number : table.distribution_columns) {
    keys.push_back(columns[table.get_column_index(column_number)]);
  }
  return keys;
}

const char* find_unsupported_table_property(Relation relation, const TriggerEvents& events) {
  if (may_fire_triggers(relation, events)) return "a table with triggers or foreign keys";
  if (describe_table(relation)->has_checked_index && is_distributed_table(relation))
    return "a partial or expression unique index, or an exclusion constraint";
  if (!events.has_insert && events.updated_columns == nullptr) return nullptr;
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  if (constraints != nullptr && constraints->has_generated_virtual) {
    return "a virtual generated column";
  }
  if (has_generated_pseudocolumn_reference(relation)) return "a column generated from tableoid";
  if (!can_check_constraints_on_nodes(relation)) {
    return "a CHECK or partition constraint that only the coordinator can evaluate";
  }
  return describe_table(relation)->schema.columns.empty() ? "a table without columns" : nullptr;
}

bool can_write_on_nodes(Relation relation) {
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  return (is_partitioned_table(relation)
              ? has_plain_partitions(relation) && can_route_on_nodes(relation)
              : is_distributed_table(relation)) &&
         find_unsupported_table_property(relation, {.has_insert = true}) == nullptr &&
         (constraints == nullptr || !constraints->has_generated_stored);
}

bool references_columns(const Expression& expression, std::span<const ColumnId> columns) {
  std::vector<ColumnId> referenced_columns;
  add_referenced_columns(referenced_columns, expression);
  return !intersect_columns(referenced_columns, columns).empty();
}

void set_write_root(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> input_nodes,
                    Relation relation, const std::vector<ColumnSource>& sources, bool is_rewrite) {
  const std::shared_ptr<const TableDescriptor> table = describe_written_table(relation);
  PlanStack stack(plan, std::move(input), std::move(input_nodes));
  WriteOperator write{.schema = table->schema,
                      .is_replicated = table->placement == Placement::kReplicated,
                      .relation_oid = RelationGetRelid(relation)};
  ProjectOperator constants;
  for (uint32_t index = 0; index < sources.size(); ++index) {
    const ColumnSchema& column = table->schema.columns[index];
    if (const auto* value = std::get_if<Value>(&sources[index])) {
      write.columns.push_back(plan.add_column(column.type));
      constants.expressions.push_back({write.columns.back(), make_constant(*value, column.type)});
    } else {
      write.columns.push_back(std::get<ColumnId>(sources[index]));
    }
  }
  std::vector<Expression> violations;
  // A COPY scan leaves a violating line to PostgreSQL, whose error then names the line.
  auto* copy_scan = std::get_if<CopyScanOperator>(&stack.get_top().operation);
  if (!is_rewrite) {
    add_foreign_keys(relation, write);
    violations = bind_violations(relation, *table, sources, copy_scan != nullptr);
  }
  std::optional<Expression> route;
  if (!is_distributed_table(relation)) {
    route = bind_partition_route(relation, *table, sources);
    violations.push_back(make_comparison(Comparison::kEqual, *route,
                                         make_constant(int64_t{write.relation_oid}, route->type)));
  }
  for (Expression& violation : violations) {
    const bool is_checked_by_scan =
        copy_scan != nullptr && !references_columns(violation, copy_scan->default_columns);
    // The partitions have all constraints of their table.
    if (!is_checked_by_scan && route) continue;
    (is_checked_by_scan ? copy_scan->violations : write.violations).push_back(std::move(violation));
  }
  std::vector<ColumnId> columns;
  add_columns(columns, write.columns);
  ExchangeOperator exchange{.kind = ExchangeKind::kRepartition,
                            .keys = select_distribution_key(*table, write.columns),
                            .receivers = {kShardNodes}};
  std::vector<ColumnId> sent_columns = columns;
  // Round-robin rows stay where they are if all nodes produce them. A NULL locator spreads them.
  if (table->placement == Placement::kRoundRobin &&
      (is_rewrite || stack.get_nodes() != exchange.receivers)) {
    exchange.is_keyed_by_locator = true;
    exchange.keys = {sent_columns.emplace_back(plan.add_column({TypeId::kInt64}))};
    constants.expressions.push_back({exchange.keys[0], make_constant({}, {TypeId::kInt64})});
  }
  if (!constants.expressions.empty()) stack.add_operator(std::move(constants), sent_columns);
  if (!exchange.keys.empty()) stack.add_exchange(std::move(exchange), columns);
  if (write.is_replicated) stack.send_to_replicated_leader(columns);
  if (route) {
    write.partition_column = columns.emplace_back(plan.add_column(route->type));
    stack.add_operator(ProjectOperator{{{*write.partition_column, std::move(*route)}}}, columns);
  }
  stack.finish_with_write(std::move(write));
}

}  // namespace mpp
