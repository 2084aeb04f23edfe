#include "coordinator/query/planning/field_extraction.h"

extern "C" {
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// `level` is the nesting depth of the query of `entry` below the query that defines the CTE.
bool is_cte_reference(const RangeTblEntry& entry, Index level, const char* cte_name) {
  return entry.rtekind == RTE_CTE && entry.ctelevelsup == level &&
         std::string_view(entry.ctename) == cte_name;
}

struct FieldExtraction {
  CompositeColumn column;
  int column_count = 0;
  // The queries from column.owner down to the visited node.
  List* queries = NIL;
  List* fields = NIL;

  // Returns the index in `queries`, which is negative for a query above column.owner.
  [[nodiscard]] int get_level(const Var& variable) const {
    return list_length(queries) - 1 - static_cast<int>(variable.varlevelsup);
  }

  [[nodiscard]] const RangeTblEntry* find_entry(const Var& variable) const {
    const int level = get_level(variable);
    return level < 0 ? nullptr
                     : rt_fetch(variable.varno, list_nth_node(Query, queries, level)->rtable);
  }

  // Returns whether `variable` belongs to the entry or CTE of `column`.
  [[nodiscard]] bool reads_source(const Var& variable) const {
    if (column.cte_name == nullptr)
      return get_level(variable) == 0 && variable.varno == column.entry_index;
    const RangeTblEntry* entry = find_entry(variable);
    return entry != nullptr && is_cte_reference(*entry, get_level(variable), column.cte_name);
  }

  [[nodiscard]] bool is_field(Node* node) const {
    if (!IsA(node, FieldSelect)) return false;
    const auto* row = as<Var>(as<FieldSelect>(node)->arg);
    return IsA(row, Var) && row->varattno == column.number && reads_source(*row);
  }

  AttrNumber add_field(FieldSelect* field) {
    int position = 0;
    while (position < list_length(fields) &&
           list_nth_node(FieldSelect, fields, position)->fieldnum != field->fieldnum) {
      ++position;
    }
    if (position == list_length(fields)) fields = lappend(fields, field);
    return static_cast<AttrNumber>(column_count + position + 1);
  }
};

bool uses_whole_value(Node* node, void* context) {
  auto& extraction = *as<FieldExtraction>(context);
  if (node == nullptr || extraction.is_field(node)) return false;
  if (IsA(node, Var)) {
    const Var& variable = *as<Var>(node);
    if (variable.varattno != InvalidAttrNumber) {
      return variable.varattno == extraction.column.number && extraction.reads_source(variable);
    }
    const RangeTblEntry* entry = extraction.find_entry(variable);
    return extraction.reads_source(variable) || (entry != nullptr && entry->rtekind == RTE_JOIN);
  }
  if (!IsA(node, Query)) return expression_tree_walker_impl(node, uses_whole_value, context);
  extraction.queries = lappend(extraction.queries, node);
  const bool is_used =
      query_tree_walker_impl(as<Query>(node), uses_whole_value, context, QTW_IGNORE_JOINALIASES);
  extraction.queries = list_delete_last(extraction.queries);
  return is_used;
}

Node* replace_fields(Node* node, void* context) {
  auto& extraction = *as<FieldExtraction>(context);
  if (node == nullptr) return nullptr;
  if (extraction.is_field(node)) {
    auto* field = as<FieldSelect>(node);
    const auto* row = as<Var>(field->arg);
    Var* variable = makeVar(row->varno, extraction.add_field(field), field->resulttype,
                            field->resulttypmod, field->resultcollid, row->varlevelsup);
    variable->varnullingrels = row->varnullingrels;
    return as_node(variable);
  }
  if (!IsA(node, Query)) return expression_tree_mutator_impl(node, replace_fields, context);
  extraction.queries = lappend(extraction.queries, node);
  query_tree_mutator_impl(as<Query>(node), replace_fields, context, QTW_DONT_COPY_QUERY);
  extraction.queries = list_delete_last(extraction.queries);
  return node;
}

// `subquery` defines the entry or CTE of `source`. Returns its new target entries.
List* extract_target_fields(CompositeColumn source, Query* subquery, const List* row_type_oids) {
  if (subquery->commandType != CMD_SELECT || subquery->setOperations != nullptr) return NIL;
  const int original_count = count_nonjunk_tlist_entries(subquery->targetList);
  List* new_targets = NIL;
  for (source.number = 1; source.number <= original_count; ++source.number) {
    auto* target = list_nth_node(TargetEntry, subquery->targetList, source.number - 1);
    const auto* row = as<Var>(target->expr);
    if (!IsA(row, Var) || row->varattno <= 0 || target->ressortgroupref != 0 ||
        !list_member_oid(row_type_oids, row->vartype)) {
      continue;
    }
    const std::optional<List*> fields =
        extract_fields(source, original_count + list_length(new_targets));
    if (!fields) continue;
    target = list_nth_node(TargetEntry, subquery->targetList, source.number - 1);
    target->expr = as<Expr>(makeNullConst(row->vartype, -1, InvalidOid));
    const Oid table_oid = get_typ_typrelid(row->vartype);
    foreach_node(FieldSelect, original, *fields) {
      FieldSelect* field = copy_node(original);
      field->arg = as<Expr>(copy_node(row));
      TargetEntry* new_target = makeTargetEntry(
          as<Expr>(field), 0, get_attname(table_oid, field->fieldnum, false), false);
      subquery->targetList = list_insert_nth(subquery->targetList,
                                             original_count + list_length(new_targets), new_target);
      new_targets = lappend(new_targets, new_target);
    }
  }
  foreach_node(TargetEntry, target, subquery->targetList) {
    target->resno = static_cast<AttrNumber>(foreach_current_index(target) + 1);
  }
  return new_targets;
}

List* append_column_names(List* names, const List* targets) {
  names = list_copy(names);
  foreach_node(TargetEntry, target, targets) names = lappend(names, makeString(target->resname));
  return names;
}

}  // namespace

std::optional<List*> extract_fields(const CompositeColumn& column, int column_count) {
  FieldExtraction extraction{column, column_count};
  if (uses_whole_value(as_node(column.owner), &extraction)) return std::nullopt;
  replace_fields(as_node(column.owner), &extraction);
  return extraction.fields;
}

void extract_subquery_fields(Query* owner, int entry_index, const List* row_type_oids) {
  RangeTblEntry* entry = rt_fetch(entry_index, owner->rtable);
  // The query of a view may have gained columns since `entry` was stored in another view.
  if (owner->setOperations != nullptr ||
      list_length(entry->eref->colnames) !=
          count_nonjunk_tlist_entries(entry->subquery->targetList))
    return;
  const List* targets = extract_target_fields({owner, entry_index}, entry->subquery, row_type_oids);
  entry = rt_fetch(entry_index, owner->rtable);
  entry->eref =
      makeAlias(entry->eref->aliasname, append_column_names(entry->eref->colnames, targets));
}

void extract_cte_fields(Query* owner, int cte_position, const List* row_type_oids) {
  auto* cte = list_nth_node(CommonTableExpr, owner->cteList, cte_position);
  const List* targets = extract_target_fields({.owner = owner, .cte_name = cte->ctename},
                                              as<Query>(cte->ctequery), row_type_oids);
  if (targets == NIL) return;
  cte = list_nth_node(CommonTableExpr, owner->cteList, cte_position);
  cte->ctecolnames = append_column_names(cte->ctecolnames, targets);
  foreach_node(TargetEntry, target, targets) {
    const auto* field = as<FieldSelect>(target->expr);
    cte->ctecoltypes = lappend_oid(cte->ctecoltypes, field->resulttype);
    cte->ctecoltypmods = lappend_int(cte->ctecoltypmods, field->resulttypmod);
    cte->ctecolcollations = lappend_oid(cte->ctecolcollations, field->resultcollid);
  }
  call_cpp([&] {
    visit_descendants(owner, [&](Node* node, Index depth) {
      auto* entry = as<RangeTblEntry>(node);
      if (!IsA(node, RangeTblEntry) || !is_cte_reference(*entry, depth - 1, cte->ctename)) return;
      entry->coltypes = cte->ctecoltypes;
      entry->coltypmods = cte->ctecoltypmods;
      entry->colcollations = cte->ctecolcollations;
      entry->eref = call_postgres([&] {
        return makeAlias(entry->eref->aliasname,
                         append_column_names(entry->eref->colnames, targets));
      });
    });
  });
}

}  // namespace mpp
