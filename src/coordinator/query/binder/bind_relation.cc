#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/binder/binder.h"
#include "host/datum_conversion.h"
#include "host/host_objects.h"

extern "C" {
#include "access/attmap.h"
#include "access/sysattr.h"
#include "catalog/partition.h"
#include "catalog/pg_inherits.h"
#include "optimizer/optimizer.h"
#include "rewrite/rewriteHandler.h"
#include "rewrite/rewriteManip.h"
#include "utils/partcache.h"
}

namespace mpp {
namespace {

// Returns whether no row of `partition` can satisfy `restrictions`, whose Vars are of `parent`.
bool is_partition_pruned(Relation partition, Relation parent, List* restrictions) {
  if (restrictions == NIL || !partition->rd_rel->relispartition) return false;
  return call_host([&] {
    List* bounds =
        map_partition_varattnos(RelationGetPartitionQual(partition), 1, parent, partition);
    return predicate_refuted_by(as<List>(eval_const_expressions(nullptr, as_node(bounds))),
                                restrictions, false);
  });
}

}  // namespace

// Sets `columns`, by attribute number minus one.
PlanNode Binder::bind_stored_table(Relation relation, const char* alias,
                                   std::vector<ColumnId>& columns) {
  check_plan_size(plan_);
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  ScanOperator scan{table->schema.storage_id, static_cast<uint32_t>(bound_.tables.size())};
  bound_.tables.push_back({RelationGetRelid(relation), alias});
  columns.assign(RelationGetNumberOfAttributes(relation), kUnboundColumn);
  scan.columns.reserve(table->schema.columns.size() + 1);
  for (const ColumnSchema& column : table->schema.columns) {
    const int position = column.column_number - 1;
    columns[position] =
        add_column(column.type, alias, NameStr(TupleDescAttr(relation->rd_att, position)->attname));
    scan.columns.push_back({columns[position], column});
  }
  return {std::move(scan)};
}

ColumnId Binder::add_row_locator(PlanNode& node) {
  auto& scan = std::get<ScanOperator>(node.operation);
  const ColumnId column_id =
      add_column(kInt64Type, bound_.tables[scan.table_index].alias.c_str(), "ctid");
  scan.columns.push_back({column_id, {kRowLocatorColumn, kInt64Type}});
  return column_id;
}

PlanNode Binder::bind_virtual_columns(Relation relation, int index, PlanNode node, Scope& scope) {
  const TupleConstr* constraints = relation->rd_att->constr;
  if (constraints == nullptr || !constraints->has_generated_virtual) return node;
  std::vector<NamedExpression> projection;
  for (int number = 1; number <= RelationGetNumberOfAttributes(relation); ++number) {
    if (TupleDescAttr(relation->rd_att, number - 1)->attgenerated != ATTRIBUTE_GENERATED_VIRTUAL) {
      continue;
    }
    Node* definition = call_host([&] {
      Node* expression = build_generation_expression(relation, number);
      ChangeVarNodes(expression, 1, index, 0);
      return expression;
    });
    Expression value = bind_expression(folder_.fold_expression(definition), scope);
    scope.columns[{index, number}] = define_column(plan_, std::move(value), projection);
  }
  return add_projection(std::move(node), std::move(projection));
}

// Returns nullopt if none of the relation's rows are on the data nodes.
std::optional<PlanNode> Binder::bind_relation(int index, Scope& scope) {
  const auto* entry = list_nth_node(RangeTblEntry, scope.query->rtable, index - 1);
  const OpenRelation parent(entry->relid);
  const char* alias = entry->eref->aliasname;
  List* member_oids = call_host([&] {
    return entry->inh && parent->rd_rel->relhassubclass
               ? find_all_inheritors(entry->relid, AccessShareLock, nullptr)
               : lappend_oid(NIL, entry->relid);
  });

  const int attribute_count = RelationGetNumberOfAttributes(parent.get());
  AppendOperator append;
  std::vector<PlanNode> scans;
  std::vector<ColumnId> columns;
  bool has_local_member = false;
  List* restrictions = !is_analyzing() && list_length(member_oids) > 1
                           ? folder_.fold_predicate(copy_restrictions(scope.query, index))
                           : NIL;
  bool is_first_scan_pruned = false;
  foreach_oid(member_oid, member_oids) {
    const OpenRelation member(member_oid);
    if (RELATION_IS_OTHER_TEMP(member.get()) && member_oid != entry->relid) continue;
    if (is_analyzing()) {
      relation_oids_ =
          call_host([&] { return list_append_unique_oid(relation_oids_, member_oid); });
    }
    if (member->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) continue;
    if (!is_distributed_table(member.get())) {
      has_local_member = true;
      continue;
    }
    // One scan remains in any case, because it defines the columns.
    const bool is_pruned = is_partition_pruned(member.get(), parent.get(), restrictions);
    if (is_pruned && !scans.empty()) continue;
    if (std::exchange(is_first_scan_pruned, is_pruned)) {
      scans.clear();
      append.child_columns.clear();
    }
    scans.push_back(bind_stored_table(member.get(), alias, columns));
    if (member_oid == entry->relid) {
      append.child_columns.push_back(columns);
      continue;
    }
    const AttrMap* map =
        call_host([&] { return build_attrmap_by_name(member->rd_att, parent->rd_att, false); });
    std::vector<ColumnId>& mapped = append.child_columns.emplace_back();
    for (const AttrNumber number : std::span(map->attnums, attribute_count)) {
      mapped.push_back(number == InvalidAttrNumber ? kUnboundColumn : columns[number - 1]);
    }
  }
  if (scans.empty()) return std::nullopt;
  if (has_local_member) throw UnsupportedQuery("a table with distributed and local partitions");
  if (entry->tablesample != nullptr) throw UnsupportedQuery("TABLESAMPLE");

  columns = append.child_columns[0];
  PlanNode node;
  if (scans.size() == 1) {
    node = std::move(scans[0]);
    scope.columns[{index, SelfItemPointerAttributeNumber}] = add_row_locator(node);
  } else {
    for (int position = 0; position < attribute_count; ++position) {
      if (columns[position] == kUnboundColumn) continue;
      columns[position] = add_column(plan_.column_types[columns[position]], alias,
                                     NameStr(TupleDescAttr(parent->rd_att, position)->attname));
      append.columns.push_back(columns[position]);
    }
    for (std::vector<ColumnId>& child : append.child_columns) std::erase(child, kUnboundColumn);
    node = {std::move(append), std::move(scans)};
  }
  for (int position = 0; position < attribute_count; ++position) {
    if (columns[position] != kUnboundColumn)
      scope.columns[{index, position + 1}] = columns[position];
  }
  scope.node = bind_virtual_columns(parent.get(), index, std::move(node), scope);
  foreach_ptr(Node, policy, entry->securityQuals) {
    bind_filter(folder_.fold_predicate(policy), scope);
    scope.node = make_node(FilterOperator{.is_barrier = true}, std::move(scope.node));
  }
  return std::move(scope.node);
}

BoundSelect Binder::bind_table_scan(Oid relation_oid, List* attribute_numbers, List* filters) {
  const OpenRelation relation(relation_oid);
  Query query{.type = T_Query};
  Scope scope{.query = &query};
  std::vector<ColumnId> columns;
  scope.node = bind_stored_table(relation.get(), RelationGetRelationName(relation.get()), columns);
  visit_descendants(filters, [&](Node* node, Index) {
    const auto* variable = as<Var>(node);
    if (IsA(node, Var) && variable->varattno > 0) {
      scope.columns[{variable->varno, variable->varattno}] = columns[variable->varattno - 1];
    }
  });
  BoundSelect select;
  foreach_int(number, attribute_numbers) {
    select.columns.push_back(number == SelfItemPointerAttributeNumber ? add_row_locator(scope.node)
                                                                      : columns[number - 1]);
  }
  bind_filter(as<List>(folder_.fold_expression(filters)), scope);
  select.node = std::move(scope.node);
  return select;
}

}  // namespace mpp
