#include "coordinator/modify/change_plan.h"

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/plan_stack.h"
#include "coordinator/load/write_plan.h"
#include "execution/operators/operators.h"
#include "postgres/postgres_objects.h"

namespace mpp {
namespace {

// The output of a change query; see ChangeLayout.
struct ChangeColumns {
  ChangeColumns(std::span<const ColumnId> columns, const ChangeLayout& layout, size_t row_width) {
    const auto take_columns = [&](size_t count) {
      const auto taken = std::exchange(columns, columns.subspan(count)).first(count);
      return std::vector(taken.begin(), taken.end());
    };
    locator = take_columns(1)[0];
    action = take_columns(1)[0];
    new_relation = old_relation = take_columns(1)[0];
    new_row = take_columns(layout.has_new_rows ? row_width : 0);
    old_keys = take_columns(list_length(layout.assigned_key_columns));
    old_references = take_columns(list_length(layout.assigned_reference_columns));
    proposed_row = take_columns(layout.is_upsert ? row_width : 0);
    returned = take_columns(columns.size());
  }

  ColumnId locator;
  ColumnId action;
  ColumnId old_relation;
  // Differs from `old_relation` if new rows are routed to partitions.
  ColumnId new_relation;
  std::vector<ColumnId> new_row;
  std::vector<ColumnId> old_keys;
  std::vector<ColumnId> old_references;
  std::vector<ColumnId> proposed_row;
  std::vector<ColumnId> returned;
};

// Returns whether the values of the column come from a scan in the slice of `node`.
bool is_scanned_in_slice(const PlanNode& node, ColumnId column_id) {
  if (std::holds_alternative<ScanOperator>(node.operation)) return true;
  if (std::holds_alternative<ExchangeOperator>(node.operation)) return false;
  if (const auto* append = std::get_if<AppendOperator>(&node.operation)) {
    const size_t position = std::ranges::find(append->columns, column_id) - append->columns.begin();
    for (size_t index = 0; index < node.children.size(); ++index) {
      if (!is_scanned_in_slice(node.children[index], append->child_columns[index].at(position)))
        return false;
    }
    return true;
  }
  if (const auto* project = std::get_if<ProjectOperator>(&node.operation)) {
    const std::optional<ColumnId> source = find_projected_column(*project, column_id);
    if (!source) return false;
    column_id = *source;
  }
  return std::ranges::any_of(node.children, [&](const PlanNode& child) {
    return contains_column(child.output_columns, column_id) &&
           is_scanned_in_slice(child, column_id);
  });
}

void send_to_old_versions(PlanStack& stack, const TableDescriptor& table, ColumnId locator,
                          const std::vector<ColumnId>& columns, bool is_exchange_forced) {
  if (table.placement == Placement::kReplicated) {
    stack.send_to_replicated_leader(columns);
  } else if (is_exchange_forced || !is_scanned_in_slice(stack.get_top(), locator)) {
    stack.add_exchange({.kind = ExchangeKind::kRepartition,
                        .keys = {locator},
                        .receivers = {kShardNodes},
                        .is_keyed_by_locator = true},
                       columns);
  }
}

ClaimOperator make_claim(QueryPlan& plan, const TableDescriptor& table, const ChangeLayout& layout,
                         const ChangeColumns& columns) {
  ClaimOperator claim{.storage_id = table.schema.storage_id,
                      .locator_column = columns.locator,
                      .action_column = columns.action,
                      // ON CONFLICT chooses its lock before it knows the new values.
                      .is_exclusive = layout.is_upsert && layout.is_key_input_assigned,
                      .outcome_column = plan.add_column({TypeId::kInt32}),
                      .origin_column = plan.add_column({TypeId::kInt64}),
                      .reference_mask_column = plan.add_column({TypeId::kInt64})};
  foreach_int(number, layout.assigned_key_columns) {
    claim.assigned_keys.emplace_back(
        columns.old_keys[foreach_current_index(number)],
        columns.new_row[table.get_column_index(static_cast<ColumnNumber>(number))]);
  }
  foreach_int(number, layout.assigned_reference_columns) {
    claim.assigned_references.emplace_back(
        columns.old_references[foreach_current_index(number)],
        columns.new_row[table.get_column_index(static_cast<ColumnNumber>(number))]);
  }
  if (layout.is_distribution_key_assigned) {
    claim.distribution_key = select_distribution_key(table, columns.new_row);
  }
  return claim;
}

// Returns the OID of the new version's partition, or else of the old version's.
Expression make_new_relation(const QueryPlan& plan, Relation target, const TableDescriptor& table,
                             const ChangeLayout& layout, const ChangeColumns& columns) {
  // An upsert may not move a row, so its updates must meet the constraint of the old partition.
  const RowAction first_unrouted_action =
      layout.is_upsert ? RowAction::kUpdate : RowAction::kDelete;
  const Type action_type = plan.column_types[columns.action];
  return make_operation(
      ExpressionKind::kCase, {TypeId::kInt64},
      {make_comparison(Comparison::kLess, make_column(columns.action, action_type),
                       make_constant(static_cast<int64_t>(first_unrouted_action), action_type)),
       bind_partition_route(target, table, {columns.new_row.begin(), columns.new_row.end()}),
       make_column(columns.old_relation, {TypeId::kInt64})});
}

// The binder has locked every partition that the plan scans.
void add_partitions(Relation target, const TableDescriptor& table, const ChangeColumns& columns,
                    ClaimOperator& claim) {
  claim.old_partition_column = columns.old_relation;
  claim.new_partition_column = columns.new_relation;
  for (const Oid leaf_oid : list_locked_leaves(target)) {
    const OpenRelation leaf(leaf_oid, NoLock);
    if (!is_distributed_table(leaf.get())) continue;
    // The table has the placement of its first partition, which the plan may not have locked.
    if (!has_same_placement(table, *describe_table(leaf.get())))
      throw UnsupportedPartition(leaf.get());
    claim.partition_storage_ids.emplace_back(leaf_oid,
                                             describe_table(leaf.get())->schema.storage_id);
  }
  std::ranges::sort(claim.partition_storage_ids);
}

void append_columns(std::vector<ColumnId>& columns, std::span<const ColumnId> added_columns) {
  columns.insert(columns.end(), added_columns.begin(), added_columns.end());
}

// See ChangedKeyColumn.
std::vector<ColumnId> list_changed_keys(const TableDescriptor& table, const ChangeLayout& layout,
                                        const ChangeColumns& columns, const ClaimOperator& claim) {
  std::vector<ColumnId> reported = {claim.outcome_column, columns.old_relation,
                                    columns.new_relation};
  std::vector<ColumnId> new_keys;
  size_t assigned_count = 0;
  foreach_int(number, layout.key_columns) {
    new_keys.push_back(columns.new_row[table.get_column_index(static_cast<ColumnNumber>(number))]);
    reported.push_back(list_member_int(layout.assigned_key_columns, number)
                           ? columns.old_keys[assigned_count++]
                           : new_keys.back());
  }
  append_columns(reported, new_keys);
  return reported;
}

WriteOperator make_write(Relation target, const TableDescriptor& table, const ChangeLayout& layout,
                         const ChangeColumns& columns, const ClaimOperator& claim) {
  ClaimedInput input{
      .outcome_column = claim.outcome_column,
      .origin_column = claim.origin_column,
      .are_keys_unchanged = !layout.has_inserts && layout.assigned_key_columns == NIL,
      .deferred_columns = {columns.locator, columns.action, columns.old_relation}};
  append_columns(input.deferred_columns, columns.proposed_row);
  WriteOperator write{.is_replicated = table.placement == Placement::kReplicated,
                      .relation_oid = RelationGetRelid(target)};
  if (layout.has_new_rows) {
    write.schema = table.schema;
    write.columns = columns.new_row;
    if (layout.checks_foreign_keys) add_foreign_keys(target, write);
  }
  if (!write.foreign_keys.empty()) input.reference_mask_column = claim.reference_mask_column;
  for (const auto& [old_value, new_value] : claim.assigned_references)
    input.assigned_references.push_back(new_value);
  if (is_partitioned_table(target)) {
    write.partition_column = columns.new_relation;
  } else if (layout.has_new_rows) {
    write.violations = bind_violations(target, table, {write.columns.begin(), write.columns.end()});
  }
  if (layout.key_columns != NIL)
    input.changed_columns = list_changed_keys(table, layout, columns, claim);
  append_columns(input.changed_columns, columns.returned);
  write.claimed_input = std::move(input);
  return write;
}

}  // namespace

void set_change_root(QueryPlan& plan, Relation target, const ChangeLayout& layout) {
  const std::shared_ptr<const TableDescriptor> table = describe_written_table(target);
  ChangeColumns columns(plan.root.output_columns, layout, table->schema.columns.size());
  std::vector<ColumnId> input_columns;
  add_columns(input_columns, plan.root.output_columns);
  PlanNode input = std::move(plan.root);
  std::vector<NodeIndex> nodes = remove_gather(input).value_or(std::vector{kCoordinatorIndex});
  PlanStack stack(plan, std::move(input), std::move(nodes));
  // Each partition's scan is a pipeline of its own, which would compile the whole route again. The
  // rows after an exchange are in one pipeline.
  const bool needs_route = is_partitioned_table(target) && layout.has_inserts;
  // A plain INSERT has no old versions, so its rows can be claimed on any data node.
  if (layout.has_old_rows || table->placement == Placement::kReplicated ||
      stack.get_nodes() != std::vector{kShardNodes}) {
    send_to_old_versions(stack, *table, columns.locator, input_columns, needs_route);
  }
  if (needs_route) {
    columns.new_relation = input_columns.emplace_back(plan.add_column({TypeId::kInt64}));
    stack.add_operator(
        ProjectOperator{
            {{columns.new_relation, make_new_relation(plan, target, *table, layout, columns)}}},
        input_columns);
  }

  ClaimOperator claim = make_claim(plan, *table, layout, columns);
  if (is_partitioned_table(target)) add_partitions(target, *table, columns, claim);
  WriteOperator write = make_write(target, *table, layout, columns, claim);
  std::vector<ColumnId> claimed_columns = {claim.outcome_column, claim.origin_column};
  if (!write.foreign_keys.empty()) claimed_columns.push_back(claim.reference_mask_column);
  add_columns(claimed_columns, write.columns);
  if (write.partition_column) add_columns(claimed_columns, {&columns.new_relation, 1});
  add_columns(claimed_columns, write.claimed_input->deferred_columns);
  add_columns(claimed_columns, write.claimed_input->changed_columns);
  stack.add_operator(std::move(claim), claimed_columns);
  if (table->placement == Placement::kHash &&
      (layout.has_inserts || layout.is_distribution_key_assigned)) {
    stack.add_exchange({.kind = ExchangeKind::kRepartition,
                        .keys = select_distribution_key(*table, columns.new_row),
                        .receivers = {kShardNodes}},
                       claimed_columns);
  }
  stack.finish_with_write(std::move(write));
}

}  // namespace mpp
