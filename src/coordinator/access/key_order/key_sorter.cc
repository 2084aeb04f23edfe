#include "coordinator/access/key_order/key_sorter.h"

#include <algorithm>
#include <span>

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/sysattr.h"
#include "access/tableam.h"
#include "executor/executor.h"
#include "executor/nodeModifyTable.h"
#include "optimizer/optimizer.h"
#include "parser/parse_coerce.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteHandler.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// Returns whether `node` returns deleted rows, which another part of its statement may insert
// again.
bool may_reinsert_rows(const ModifyTableState& node) {
  const PlannedStmt& statement = *node.ps.state->es_plannedstmt;
  const auto& own_plan = *as<ModifyTable>(node.ps.plan);
  const auto is_insertion = [&](Plan* plan) {
    return plan != nullptr && IsA(plan, ModifyTable) &&
           as<ModifyTable>(plan)->operation == CMD_INSERT &&
           rt_fetch(as<ModifyTable>(plan)->nominalRelation, statement.rtable)->relid ==
               node.rootResultRelInfo->ri_RelationDesc->rd_id;
  };
  if (node.operation != CMD_DELETE || own_plan.returningLists == NIL) return false;
  foreach_ptr(Plan, subplan, statement.subplans) {
    if (is_insertion(subplan)) return true;
  }
  return is_insertion(statement.planTree);
}

// The higher a key's rank, the more likely its values form a chain.
struct KeyRank {
  bool is_assigned = false;
  // The earlier columns usually name a group, such as a tenant.
  bool is_last_column_assigned = false;
  bool is_last_column_numeric = false;

  auto operator<=>(const KeyRank&) const = default;
};

KeyRank rank_key(const ModifyTableState& node, ResultRelInfo* table, const UniqueKey& key) {
  const Bitmapset* assigned_columns =
      call_postgres([&] { return ExecGetUpdatedCols(table, node.ps.state); });
  const auto is_assigned = [&](ColumnNumber column) {
    return std::ranges::any_of(
        list_input_columns(table->ri_RelationDesc, column), [&](ColumnNumber input) {
          return bms_is_member(input - FirstLowInvalidHeapAttributeNumber, assigned_columns);
        });
  };
  const ColumnNumber last_column = key.columns.back();
  const Oid type_oid = TupleDescAttr(table->ri_RelationDesc->rd_att, last_column - 1)->atttypid;
  return {std::ranges::any_of(key.columns, is_assigned), is_assigned(last_column),
          call_postgres([&] { return TypeCategory(type_oid); }) == TYPCATEGORY_NUMERIC};
}

// Omits the columns that the statement's own table lacks, and those without a default order.
std::vector<ColumnNumber> list_sort_columns(ResultRelInfo* table, const UniqueKey& key) {
  const TupleConversionMap* map = call_postgres([&] { return ExecGetChildToRootMap(table); });
  std::vector<ColumnNumber> columns;
  for (ColumnNumber number : key.columns) {
    // The input of a label such as 'p' || position has the better order.
    if (const auto inputs = list_input_columns(table->ri_RelationDesc, number); inputs.size() == 1)
      number = inputs.front();
    const Oid type_oid = TupleDescAttr(table->ri_RelationDesc->rd_att, number - 1)->atttypid;
    if (call_postgres([&] { return lookup_type_cache(type_oid, TYPECACHE_LT_OPR)->lt_opr; }) ==
        InvalidOid) {
      continue;
    }
    if (map != nullptr) {
      const std::span child_numbers(map->attrMap->attnums, map->attrMap->maplen);
      const auto entry = std::ranges::find(child_numbers, number);
      if (entry == child_numbers.end()) continue;
      number = static_cast<ColumnNumber>(entry - child_numbers.begin() + 1);
    }
    columns.push_back(number);
  }
  return columns;
}

// Throws PostgresError.
TupleDesc describe_columns(const ModifyTableState& node, const std::vector<ColumnNumber>& columns) {
  const MemoryContextScope scope(node.ps.state->es_query_cxt);
  return call_postgres([&] {
    TupleDesc descriptor = CreateTemplateTupleDesc(static_cast<int>(columns.size()));
    for (int index = 0; index < descriptor->natts; ++index) {
      TupleDescCopyEntry(descriptor, static_cast<AttrNumber>(index + 1),
                         node.rootResultRelInfo->ri_RelationDesc->rd_att, columns[index]);
    }
    return descriptor;
  });
}

}  // namespace

std::vector<ColumnNumber> list_input_columns(Relation table, ColumnNumber number) {
  if (TupleDescAttr(table->rd_att, number - 1)->attgenerated == '\0') return {number};
  std::vector<ColumnNumber> inputs;
  List* variables =
      call_postgres([&] { return pull_var_clause(build_column_default(table, number), 0); });
  foreach_node(Var, variable, variables) {
    if (variable->varattno > 0) inputs.push_back(variable->varattno);
  }
  return inputs;
}

KeySorter::KeySorter(ModifyTableState* node, std::vector<ColumnNumber> columns,
                     bool is_key_assigned)
    : node_(node),
      columns_(std::move(columns)),
      is_key_assigned_(is_key_assigned),
      sorter_(node->ps.state, describe_columns(*node, columns_)),
      values_(columns_.size()) {}

std::optional<KeySorter> KeySorter::try_make(ModifyTableState* node) {
  const bool may_reinsert = may_reinsert_rows(*node);
  if (node->operation != CMD_UPDATE && node->operation != CMD_MERGE && !may_reinsert)
    return std::nullopt;
  std::optional<KeySorter> sorter;
  KeyRank best_rank;
  for (ResultRelInfo& table : std::span(node->resultRelInfo, node->mt_nrels)) {
    if (!is_distributed_table(table.ri_RelationDesc)) continue;
    const std::shared_ptr<const TableDescriptor> descriptor = describe_table(table.ri_RelationDesc);
    const bool has_before_trigger =
        table.ri_TrigDesc != nullptr && table.ri_TrigDesc->trig_update_before_row;
    for (const UniqueKey& key : descriptor->schema.unique_keys) {
      const KeyRank rank = rank_key(*node, &table, key);
      const bool is_assigned = may_reinsert || rank.is_assigned;
      if ((!is_assigned && !has_before_trigger) || (sorter && rank <= best_rank)) continue;
      sorter = KeySorter(node, list_sort_columns(&table, key), is_assigned);
      best_rank = rank;
    }
  }
  return sorter;
}

void KeySorter::add_row(ResultRelInfo* table, ItemPointerData ctid, int64_t number,
                        MinimalTuple row) {
  TupleTableSlot* old_row =
      table != nullptr ? ExecGetTriggerOldSlot(node_->ps.state, table) : nullptr;
  const bool is_found =
      old_row != nullptr &&
      table_tuple_fetch_row_version(table->ri_RelationDesc, &ctid, SnapshotAny, old_row);
  const TupleConversionMap* map = is_found ? ExecGetChildToRootMap(table) : nullptr;
  for (size_t index = 0; index < columns_.size(); ++index) {
    NullableDatum& value = values_[index] = {.isnull = true};
    const int column = columns_[index];
    if (is_found) {
      value.value = slot_getattr(
          old_row, map != nullptr ? map->attrMap->attnums[column - 1] : column, &value.isnull);
    }
  }
  sorter_.add_row({.value = is_found ? 0 : 1, .column_values = values_}, number, row);
  if (old_row != nullptr) ExecClearTuple(old_row);
}

void KeySorter::add_source_row(TupleTableSlot* slot, int64_t number, MinimalTuple row) {
  ResultRelInfo* table = node_->resultRelInfo;
  bool is_null = false;
  if (node_->mt_resultOidAttno != InvalidAttrNumber) {
    const Datum oid = slot_getattr(slot, node_->mt_resultOidAttno, &is_null);
    table =
        is_null ? nullptr : ExecLookupResultRelByOid(node_, DatumGetObjectId(oid), false, false);
  }
  // A foreign table has no ctid.
  if (table == nullptr || table->ri_RelationDesc->rd_tableam == nullptr)
    return add_row(nullptr, {}, number, row);
  const Datum ctid = slot_getattr(slot, table->ri_RowIdAttNo, &is_null);
  add_row(is_null ? nullptr : table, is_null ? ItemPointerData{} : *DatumGetItemPointer(ctid),
          number, row);
}

TupleSorter KeySorter::finish_sort() {
  sorter_.sort_rows();
  return sorter_;
}

}  // namespace mpp
