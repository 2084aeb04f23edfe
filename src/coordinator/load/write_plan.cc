#include "coordinator/load/write_plan.h"

#include <algorithm>

#include "coordinator/cluster/node_client.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/plan_stack.h"
#include "coordinator/query/binder/bound_query.h"
#include "execution/runtime/columns.h"
#include "host/host_objects.h"

extern "C" {
#include "partitioning/partdesc.h"
}

namespace mpp {
namespace {

// One exchange must serve all partitions.
bool can_route_on_nodes(Relation relation) {
  // Listing the partitions locks them all, which thousands of them would make expensive.
  if (call_host([&] { return RelationGetPartitionDesc(relation, true); })->nparts >
      kMaxWrittenPartitionCount) {
    return false;
  }
  const std::vector<Oid> leaf_oids = list_stored_relations(relation);
  if (relation->trigdesc != nullptr || leaf_oids.empty() ||
      leaf_oids.size() > kMaxWrittenPartitionCount) {
    return false;
  }
  std::shared_ptr<const TableDescriptor> first_table;
  return std::ranges::all_of(leaf_oids, [&](Oid leaf_oid) {
    const OpenRelation leaf(leaf_oid, NoLock);
    if (!is_interchangeable_partition(relation, leaf.get()) || !can_write_on_nodes(leaf.get())) {
      return false;
    }
    const std::shared_ptr<const TableDescriptor> table = describe_table(leaf.get());
    if (!first_table) first_table = table;
    return table->placement == first_table->placement &&
           table->distribution_columns == first_table->distribution_columns;
  });
}

// Fills write.partitions, and returns the index of a row's partition. The last entry is the table
// itself, for the rows that have none; the session raises the error for them.
Expression add_partitions(Relation relation, const std::vector<ColumnSource>& sources,
                          WriteOperator& write) {
  constexpr Type kIndexType{TypeId::kInt32};
  const Expression always = make_constant(int64_t{1}, {TypeId::kBool});
  WriteOperator unrouted = write;
  unrouted.violations = {always};
  Expression route = make_operation(ExpressionKind::kCase, kIndexType, {});
  for (const Oid leaf_oid : list_stored_relations(relation)) {
    const OpenRelation leaf(leaf_oid, NoLock);
    const std::shared_ptr<const TableDescriptor> table = describe_table(leaf.get());
    route.arguments.push_back(
        bind_partition_constraint(leaf.get(), *table, sources).value_or(always));
    route.arguments.push_back(make_constant(std::ssize(write.partitions), kIndexType));
    WriteOperator& partition = write.partitions.emplace_back(unrouted);
    partition.schema = table->schema;
    partition.violations = bind_violations(leaf.get(), *table, sources);
    partition.relation_oid = leaf_oid;
  }
  route.arguments.push_back(make_constant(std::ssize(write.partitions), kIndexType));
  write.partitions.push_back(std::move(unrouted));
  return route;
}

}  // namespace

std::vector<ColumnId> select_distribution_key(const TableDescriptor& table,
                                              const std::vector<ColumnId>& columns) {
  std::vector<ColumnId> keys;
  for (const ColumnNumber column_number : table.distribution_columns) {
    keys.push_back(columns[table.get_column_index(column_number)]);
  }
  return keys;
}

const char* find_unsupported_table_property(Relation relation) {
  if (relation->trigdesc != nullptr) return "a table with triggers or foreign keys";
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  if (constraints != nullptr && constraints->has_generated_virtual) {
    return "a virtual generated column";
  }
  if (!can_check_constraints_on_nodes(relation)) {
    return "a CHECK or partition constraint that only the coordinator can evaluate";
  }
  return describe_table(relation)->schema.columns.empty() ? "a table without columns" : nullptr;
}

bool can_write_on_nodes(Relation relation) {
  if (relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) return can_route_on_nodes(relation);
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  return is_distributed_table(relation) && find_unsupported_table_property(relation) == nullptr &&
         (constraints == nullptr || !constraints->has_generated_stored);
}

bool references_columns(const Expression& expression, std::span<const ColumnId> columns) {
  std::vector<ColumnId> referenced_columns;
  add_referenced_columns(referenced_columns, expression);
  return !intersect_columns(referenced_columns, columns).empty();
}

void set_write_root(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> input_nodes,
                    Relation relation, const std::vector<ColumnSource>& sources, bool is_rewrite) {
  const std::shared_ptr<const TableDescriptor> table = describe_stored_relation(relation);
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
  // A COPY scan leaves a violating line to the host, whose error then names the line.
  auto* copy_scan = std::get_if<CopyScanOperator>(&stack.get_top().operation);
  if (!is_rewrite) {
    violations = bind_violations(relation, *table, sources, copy_scan != nullptr);
  }
  std::optional<Expression> route;
  if (!is_distributed_table(relation)) {
    route = add_partitions(relation, sources, write);
    violations.push_back(make_comparison(Comparison::kEqual, *route, route->arguments.back()));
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
    stack.add_operator(ProjectOperator{{{write.partition_column, std::move(*route)}}}, columns);
  }
  stack.finish_with_write(std::move(write));
}

}  // namespace mpp
