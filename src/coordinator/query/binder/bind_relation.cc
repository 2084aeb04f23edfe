#include <numeric>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/partition_pruning.h"
#include "coordinator/query/binder/reader_restrictions.h"
#include "coordinator/query/binder/repeatable_order.h"
#include "execution/scan/partitioned_tables.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/attmap.h"
#include "access/sysattr.h"
#include "common/pg_prng.h"
#include "nodes/execnodes.h"
#include "optimizer/optimizer.h"
#include "rewrite/rewriteHandler.h"
#include "rewrite/rewriteManip.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Fewer partitions keep scans of their own, each with its own statistics.
constexpr int kMinMergedPartitionCount = 8;

// ALTER TABLE skips a partition whose concurrent detachment is pending, and an older snapshot still
// reads that partition. `map` has the number in `partition` of each column of `parent`.
void check_partition_columns(Relation partition, Relation parent, const AttrMap& map) {
  int unmapped_count = 0;
  for (int index = 0; index < partition->rd_att->natts; ++index)
    unmapped_count += TupleDescAttr(partition->rd_att, index)->attisdropped ? 0 : 1;
  for (int index = 0; index < map.maplen; ++index) {
    if (map.attnums[index] != InvalidAttrNumber &&
        TupleDescAttr(partition->rd_att, map.attnums[index] - 1)->attgenerated ==
            TupleDescAttr(parent->rd_att, index)->attgenerated)
      --unmapped_count;
  }
  if (unmapped_count != 0) throw UnsupportedQuery("a partition with other columns than its parent");
}

// Returns null if each column of `parent` has the same number in `member`, which has no others.
const AttrMap* map_attributes(Relation member, Relation parent) {
  if (member == parent) return nullptr;
  const AttrMap* map =
      call_postgres([&] { return build_attrmap_by_name(member->rd_att, parent->rd_att, false); });
  if (member->rd_rel->relispartition) check_partition_columns(member, parent, *map);
  for (int index = 0; index < map->maplen; ++index) {
    if (map->attnums[index] != InvalidAttrNumber && map->attnums[index] != index + 1) return map;
  }
  return member->rd_rel->relispartition && map->maplen == member->rd_att->natts ? nullptr : map;
}

bool has_same_layout(const TableDescriptor& left, const TableDescriptor& right) {
  const auto list_fields = [](const ColumnSchema& column) {
    return std::tie(column.column_number, column.type, column.missing_value);
  };
  return left.placement == right.placement &&
         left.distribution_columns == right.distribution_columns &&
         std::ranges::equal(left.schema.columns, right.schema.columns, {}, list_fields,
                            list_fields);
}

bool has_distributed_table(List* relation_oids) {
  foreach_oid(relation_oid, relation_oids) {
    if (is_distributed_table(OpenRelation(relation_oid).get())) return true;
  }
  return false;
}

// The transaction of an open cursor may drop a partitioned table whose leaves it has detached.
List* list_existing_tables(List* relation_oids) {
  return call_postgres([&] {
    List* existing_oids = NIL;
    foreach_oid(oid, relation_oids) {
      if (get_rel_relkind(oid) != '\0') existing_oids = lappend_oid(existing_oids, oid);
    }
    return existing_oids;
  });
}

std::shared_ptr<const TableDescriptor> describe_scanned_storage(
    Relation relation, const std::optional<ExecutionBinding>& execution) {
  const EState* executor = execution ? execution->plan_state->state : nullptr;
  if (executor == nullptr || executor->es_snapshot == InvalidSnapshot)
    return describe_table(relation);
  // The locators of a replaced storage would name other rows.
  if (executor->es_plannedstmt->resultRelations != NIL)
    check_storage_is_visible(relation, executor->es_snapshot);
  return describe_visible_table(relation, executor->es_snapshot);
}

}  // namespace

// Sets `columns`, by attribute number minus one.
PlanNode Binder::bind_stored_table(Relation relation, const char* alias,
                                   std::vector<ColumnId>& columns) {
  check_plan_size(plan_);
  const std::shared_ptr<const TableDescriptor> table =
      describe_scanned_storage(relation, execution_);
  ScanOperator scan{table->schema.storage_id, static_cast<uint32_t>(bound_.tables.size())};
  bound_.tables.push_back({RelationGetRelid(relation), RelationGetRelid(relation), alias});
  columns.assign(RelationGetNumberOfAttributes(relation), kUnboundColumn);
  scan.columns.reserve(table->schema.columns.size() + 1);
  for (const ColumnSchema& column : table->schema.columns) {
    const int position = column.column_number - 1;
    columns[position] =
        add_column(column.type, alias, NameStr(TupleDescAttr(relation->rd_att, position)->attname));
    scan.columns.push_back({columns[position], column});
  }
  // The count is negative if the table was never analyzed. The optimizer makes its own estimate.
  return {.operation = std::move(scan), .estimated_row_count = relation->rd_rel->reltuples};
}

ColumnId Binder::add_row_locator(PlanNode& node) {
  auto& scan = std::get<ScanOperator>(node.operation);
  const ColumnId column_id =
      add_column(kInt64Type, bound_.tables[scan.table_index].alias.c_str(), "ctid");
  scan.columns.push_back({column_id, {kRowLocatorColumn, kInt64Type}});
  return column_id;
}

// Selects the rows that PostgreSQL's BERNOULLI method would. SYSTEM does the same, with each row as
// a block of its own.
Expression Binder::bind_sample_filter(TableSampleClause* sample, ColumnId locator_column) {
  if (sample->tsmhandler != F_BERNOULLI && sample->tsmhandler != F_SYSTEM) {
    throw UnsupportedQuery("a user-defined TABLESAMPLE method");
  }
  const auto* percentage = as<Const>(folder_.fold_expression(linitial(sample->args)));
  const auto* seed = as<Const>(folder_.fold_expression(sample->repeatable));
  if (!IsA(percentage, Const) || (seed != nullptr && !IsA(seed, Const))) {
    throw UnsupportedQuery("TABLESAMPLE with a subquery or an outer column");
  }
  if (is_analyzing()) return make_boolean(true);
  if (percentage->constisnull) throw Error("2202H", "TABLESAMPLE parameter cannot be null");
  if (seed != nullptr && seed->constisnull) {
    throw Error("2202G", "TABLESAMPLE REPEATABLE parameter cannot be null");
  }
  if (seed != nullptr) note_repeatable_sample();
  const double percent = DatumGetFloat4(percentage->constvalue);
  if (!(percent >= 0 && percent <= 100)) {
    throw Error("2202H", "sample percentage must be between 0 and 100");
  }
  const uint32_t new_seed = call_postgres([&] {
    return seed != nullptr ? DatumGetUInt32(DirectFunctionCall1(hashfloat8, seed->constvalue))
                           : pg_prng_uint32(&pg_global_prng_state);
  });
  Expression hash =
      make_function("hash_sampled_row", kInt64Type,
                    {make_column(plan_, locator_column),
                     make_int64(sample_seeds_.try_emplace(sample, new_seed).first->second)});
  return make_comparison(Comparison::kLess, std::move(hash),
                         make_int64(std::llrint(0x1p32 * percent / 100)));
}

void Binder::bind_virtual_columns(Relation relation, int index, List* expressions, Scope& scope) {
  const TupleConstr* constraints = relation->rd_att->constr;
  if (constraints == nullptr || !constraints->has_generated_virtual) return;
  std::vector<NamedExpression> projection;
  for (int number = 1; number <= RelationGetNumberOfAttributes(relation); ++number) {
    const auto reads_column = [&](Node* node, Index depth) {
      const auto* variable = as<Var>(node);
      return IsA(node, Var) && variable->varlevelsup == depth && variable->varno == index &&
             (variable->varattno == number || variable->varattno == InvalidAttrNumber);
    };
    if (TupleDescAttr(relation->rd_att, number - 1)->attgenerated != ATTRIBUTE_GENERATED_VIRTUAL ||
        scope.columns.contains({index, number}) ||
        (expressions != NIL && !has_descendant(expressions, reads_column))) {
      continue;
    }
    Node* definition = call_postgres([&] {
      Node* expression = build_generation_expression(relation, number);
      ChangeVarNodes(expression, 1, index, 0);
      return expression;
    });
    Expression value = bind_expression(folder_.fold_expression(definition), scope);
    scope.columns[{index, number}] = define_column(plan_, std::move(value), projection);
  }
  scope.node = add_projection(std::move(scope.node), std::move(projection));
}

void Binder::add_system_columns(PlanNode& scan, const RangeTblEntry& entry, bool has_table_oid,
                                std::vector<ColumnId>& columns) {
  if (is_change_scan(entry)) return columns.push_back(add_deletion_flag(scan));
  auto& operation = std::get<ScanOperator>(scan.operation);
  const BoundTable& table = bound_.tables[operation.table_index];
  columns.push_back(add_row_locator(scan));
  const Type type = get_engine_type(OIDOID, -1);
  const Value datum = DatumConverter(type).to_value(ObjectIdGetDatum(table.relation_oid), false);
  Expression table_oid = make_constant(datum, type);
  Expression integer_oid = make_int64(table.relation_oid);
  if (has_table_oid && !table.partition_oids.empty()) {
    operation.partition_oids = table.partition_oids;
    // A node builds one union of partitions per storage id. This scan needs another id, because the
    // union of a scan that does not read tableoid has no partition OIDs.
    operation.storage_id ^= 1;
    const ColumnId column_id = add_column(kInt64Type, table.alias.c_str(), "tableoid");
    operation.columns.push_back({column_id, {kPartitionOidColumn, kInt64Type}});
    integer_oid = make_column(plan_, column_id);
    table_oid = make_relabel(
        make_function("encode_datum", {TypeId::kText},
                      {integer_oid, make_int64(std::ssize(std::get<std::string>(datum)))}),
        type);
  }
  if (entry.tablesample != nullptr) {
    scan = add_filter(std::move(scan), {bind_sample_filter(entry.tablesample, columns.back())});
  }
  if (!has_table_oid) return;
  columns.push_back(project_expression(plan_, scan, std::move(table_oid)));
  columns.push_back(project_expression(plan_, scan, std::move(integer_oid)));
}

void Binder::add_partition(ScanOperator& scan, Oid relation_oid, StorageId storage_id) {
  BoundTable& table = bound_.tables[scan.table_index];
  if (table.partition_oids.empty()) table.partition_oids = {table.relation_oid};
  table.partition_oids.push_back(relation_oid);
  add_scanned_partition(scan, storage_id);
}

List* Binder::list_members(Relation parent, int index, const Scope& scope,
                           std::vector<Oid>& pruned_oids) {
  const auto* entry = list_nth_node(RangeTblEntry, scope.query->rtable, index - 1);
  List* planned_oids =
      execution_ ? find_partition_list(execution_->partition_lists, entry->relid) : NIL;
  if (!entry->inh || (execution_ && planned_oids == NIL)) {
    return call_postgres([&] { return lappend_oid(NIL, entry->relid); });
  }
  if (parent->rd_rel->relkind != RELKIND_PARTITIONED_TABLE) {
    return execution_ ? planned_oids : lock_matching_members(parent, NIL);
  }
  if (execution_ && !execution_->can_prune_partitions) return list_existing_tables(planned_oids);
  const auto list_partitions = [&](List* conjuncts, std::vector<Oid>& excluded_oids) {
    return execution_ ? prune_planned_partitions(parent, conjuncts, planned_oids, excluded_oids)
                      : lock_matching_members(parent, conjuncts);
  };
  // The analysis must cover every execution, so it prunes by immutable values only. They include
  // the parameters of a custom plan.
  Node* filter = copy_restrictions(scope.query, index);
  foreach_ptr(Node, restriction, list_reader_restrictions(scope, index)) {
    filter = call_postgres([&] {
      ChangeVarNodes(restriction, index, 1, 0);
      return make_and_qual(filter, restriction);
    });
  }
  List* restrictions = is_analyzing()
                           ? folder_.simplify_predicate(substitute_planned_parameters(filter))
                           : folder_.fold_predicate(filter);
  List* member_oids = list_partitions(restrictions, pruned_oids);
  if (has_distributed_table(member_oids)) return member_oids;
  // One scan remains in any case, because it defines the columns.
  std::vector<Oid> no_oids;
  List* all_oids = list_partitions(NIL, no_oids);
  foreach_oid(member_oid, all_oids) {
    if (!is_distributed_table(OpenRelation(member_oid).get())) continue;
    return call_postgres([&] { return lappend_oid(member_oids, member_oid); });
  }
  return member_oids;
}

// Returns nullopt if none of the relation's rows are on the data nodes.
std::optional<PlanNode> Binder::bind_relation(int index, Scope& scope) {
  const auto* entry = list_nth_node(RangeTblEntry, scope.query->rtable, index - 1);
  const OpenRelation parent(entry->relid);
  const char* alias = entry->eref->aliasname;
  const auto choice = std::make_shared<PartitionChoice>();
  List* member_oids = list_members(parent.get(), index, scope, choice->pruned_oids);
  const std::optional<TableHistory> history = resolve_history(*entry, member_oids);
  const bool reads_table_oid =
      contains(scope.system_attributes, std::pair(index, TableOidAttributeNumber));
  const bool can_merge = list_length(member_oids) > kMinMergedPartitionCount;
  // The members with the parent's column numbers and the layout of this table share its scan.
  std::shared_ptr<const TableDescriptor> merged_table;
  size_t merged_index = 0;

  const int attribute_count = RelationGetNumberOfAttributes(parent.get());
  AppendOperator append;
  std::vector<PlanNode> scans;
  std::vector<ColumnId> columns;
  bool has_local_member = false;
  List* planned_oids = NIL;
  foreach_oid(member_oid, member_oids) {
    const OpenRelation member(member_oid);
    if (RELATION_IS_OTHER_TEMP(member.get()) && member_oid != entry->relid) continue;
    if (is_analyzing()) {
      relation_oids_ = call_postgres([&] { return lappend_oid(relation_oids_, member_oid); });
      planned_oids = call_postgres([&] { return lappend_oid(planned_oids, member_oid); });
    }
    if (member->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) continue;
    if (!is_distributed_table(member.get())) {
      has_local_member = true;
      continue;
    }
    choice->scanned_oids.push_back(member_oid);
    const AttrMap* map = map_attributes(member.get(), parent.get());
    const std::shared_ptr<const TableDescriptor> table =
        describe_scanned_storage(member.get(), execution_);
    VersionRange versions;
    if (history) versions = history->select_versions(member.get(), table->schema.storage_id);
    if (can_merge && map == nullptr) {
      if (!merged_table) {
        merged_table = table;
        merged_index = scans.size();
      } else if (has_same_layout(*merged_table, *table) &&
                 get_operator<ScanOperator>(scans[merged_index])->versions == versions) {
        add_partition(*get_operator<ScanOperator>(scans[merged_index]), member_oid,
                      table->schema.storage_id);
        continue;
      }
    }
    scans.push_back(bind_stored_table(member.get(), alias, columns));
    get_operator<ScanOperator>(scans.back())->versions = std::move(versions);
    bound_.tables.back().named_oid = entry->relid;
    if (map == nullptr) {
      append.child_columns.push_back(columns);
      continue;
    }
    std::vector<ColumnId>& mapped = append.child_columns.emplace_back();
    for (const AttrNumber number : std::span(map->attnums, attribute_count)) {
      mapped.push_back(number == InvalidAttrNumber ? kUnboundColumn : columns[number - 1]);
    }
  }
  if (scans.empty()) return std::nullopt;
  if (has_local_member) throw UnsupportedQuery("a table with distributed and local partitions");
  if (list_length(planned_oids) > 1) {
    partition_lists_ = add_partition_list(partition_lists_, planned_oids);
  }
  std::vector<int> numbers(attribute_count);
  std::iota(numbers.begin(), numbers.end(), 1);
  if (is_change_scan(*entry)) numbers.push_back(kIsDeletedAttribute);
  numbers.insert(numbers.end(), {SelfItemPointerAttributeNumber, TableOidAttributeNumber,
                                 kIntegerTableOidAttribute});
  const uint32_t reference_id = get_operator<ScanOperator>(scans[0])->table_index;
  for (size_t child = 0; child < scans.size(); ++child) {
    BoundTable& table = bound_.tables[get_operator<ScanOperator>(scans[child])->table_index];
    table.reference_id = reference_id;
    if (parent->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) table.partition_choice = choice;
    // A filter on tableoid differs among the scans, so no single scan of a copy can replace them.
    table.reference_scan_count = reads_table_oid && scans.size() > 1 ? 0 : scans.size();
    add_system_columns(scans[child], *entry, reads_table_oid, append.child_columns[child]);
  }
  columns = append.child_columns[0];
  for (int position = 0; position < std::ssize(columns); ++position) {
    ColumnId column_id = columns[position];
    if (column_id == kUnboundColumn) continue;
    if (scans.size() > 1) {
      const char* name = position == attribute_count ? "ctid" : "tableoid";
      if (numbers[position] == kIsDeletedAttribute) name = "is_deleted";
      if (position < attribute_count)
        name = NameStr(TupleDescAttr(parent->rd_att, position)->attname);
      column_id =
          append.columns.emplace_back(add_column(plan_.column_types[column_id], alias, name));
    }
    scope.columns[{index, numbers[position]}] = column_id;
  }
  for (std::vector<ColumnId>& child : append.child_columns) std::erase(child, kUnboundColumn);
  scope.node =
      scans.size() == 1 ? std::move(scans[0]) : PlanNode{std::move(append), std::move(scans)};
  // The error of a virtual column could reveal a row, so each is computed as late as possible.
  foreach_ptr(Node, policy, entry->securityQuals) {
    bind_virtual_columns(parent.get(), index, call_postgres([&] { return lappend(NIL, policy); }),
                         scope);
    bind_filter(folder_.fold_predicate(policy), scope);
    scope.node = make_node(FilterOperator{.is_barrier = true}, std::move(scope.node));
  }
  bind_virtual_columns(parent.get(), index, NIL, scope);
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
  if (is_order_repeatable()) sort_repeatably(plan_, select.node, select.columns);
  return select;
}

}  // namespace mpp
