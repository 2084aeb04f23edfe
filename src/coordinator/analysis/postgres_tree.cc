#include "coordinator/analysis/postgres_tree.h"

#include <absl/container/inlined_vector.h>

#include <exception>

extern "C" {
#include "access/sysattr.h"
#include "catalog/pg_type_d.h"
#include "utils/array.h"
#include "utils/fmgrtab.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

template <typename Result>
struct Callback {
  absl::FunctionRef<Result(Node*)> function;
  std::exception_ptr exception;

  static Result invoke(Node* node, void* context) {
    auto* callback = static_cast<Callback*>(context);
    if (node == nullptr || callback->exception) return {};
    try {
      return callback->function(node);
    } catch (...) {
      callback->exception = std::current_exception();
      return {};
    }
  }
};

// C-style code.
bool walk_children(Node* node, tree_walker_callback walker, void* context) {
  if (IsA(node, RangeTblEntry)) {
    return range_table_entry_walker_impl(as<RangeTblEntry>(node), walker, context,
                                         QTW_IGNORE_JOINALIASES);
  }
  if (!IsA(node, Query)) return expression_tree_walker_impl(node, walker, context);
  return query_tree_walker_impl(as<Query>(node), walker, context, QTW_IGNORE_RANGE_TABLE) ||
         walker(as_node(as<Query>(node)->rtable), context);
}

// Recurses in PostgreSQL's frames, which need far less stack than a call_postgres() per level.
struct DescendantSearch {
  Callback<bool> callback;
  Index query_depth = 0;
  int node_depth = 0;

  static bool walk(Node* node, void* context) {
    auto& search = *static_cast<DescendantSearch*>(context);
    if (node == nullptr) return false;
    if (Callback<bool>::invoke(node, &search.callback) || search.callback.exception) return true;
    const Index query_count = IsA(node, Query) ? 1 : 0;
    search.query_depth += query_count;
    ++search.node_depth;
    const bool is_found = walk_children(node, walk, context);
    --search.node_depth;
    search.query_depth -= query_count;
    return is_found;
  }
};

bool search_descendants(void* node,
                        absl::FunctionRef<bool(Node*, const DescendantSearch&)> predicate) {
  const DescendantSearch* state = nullptr;
  const auto test_node = [&](Node* descendant) { return predicate(descendant, *state); };
  DescendantSearch search{{test_node}};
  state = &search;
  const bool is_found =
      call_postgres([&] { return DescendantSearch::walk(as_node(node), &search); });
  if (search.callback.exception) std::rethrow_exception(search.callback.exception);
  return is_found;
}

}  // namespace

bool has_child(Node* node, absl::FunctionRef<bool(Node*)> predicate) {
  Callback<bool> callback{predicate};
  const bool is_found =
      call_postgres([&] { return walk_children(node, Callback<bool>::invoke, &callback); });
  if (callback.exception) std::rethrow_exception(callback.exception);
  return is_found;
}

bool has_descendant(void* node, absl::FunctionRef<bool(Node*, Index depth)> predicate) {
  return search_descendants(node, [&](Node* descendant, const DescendantSearch& search) {
    return predicate(descendant, search.query_depth);
  });
}

bool is_deeper_than(void* node, int level_count) {
  return search_descendants(
      node, [&](Node*, const DescendantSearch& search) { return search.node_depth > level_count; });
}

void visit_descendants(void* node, absl::FunctionRef<void(Node*, Index depth)> visit) {
  has_descendant(node, [&](Node* descendant, Index depth) {
    visit(descendant, depth);
    return false;
  });
}

void visit_numbered_nodes(Query* query, absl::FunctionRef<void(Node*, int number)> visit) {
  int node_count = 0;
  visit_descendants(query, [&](Node* node, Index) {
    if (IsA(node, RangeTblEntry) || IsA(node, CommonTableExpr)) visit(node, node_count++);
  });
}

Node* transform_children(Node* node, absl::FunctionRef<Node*(Node*)> transform) {
  Callback<Node*> callback{transform};
  Node* result = call_postgres(
      [&] { return expression_tree_mutator_impl(node, Callback<Node*>::invoke, &callback); });
  if (callback.exception) std::rethrow_exception(callback.exception);
  return result;
}

bool has_outer_reference(void* node) {
  return has_descendant(node, [](Node* descendant, Index depth) {
    switch (nodeTag(descendant)) {
      case T_Var:
        return as<Var>(descendant)->varlevelsup >= depth;
      case T_Aggref:
        return as<Aggref>(descendant)->agglevelsup >= depth;
      case T_GroupingFunc:
        return as<GroupingFunc>(descendant)->agglevelsup >= depth;
      case T_CurrentOfExpr:
      case T_MergeSupportFunc:
      case T_ReturningExpr:
        return true;
      case T_RangeTblEntry:
        return as<RangeTblEntry>(descendant)->rtekind == RTE_CTE &&
               as<RangeTblEntry>(descendant)->ctelevelsup >= depth;
      default:
        return false;
    }
  });
}

bool is_scalar_operation(Node* node) {
  switch (nodeTag(node)) {
    case T_ArrayCoerceExpr:
    case T_ArrayExpr:
    case T_BoolExpr:
    case T_BooleanTest:
    case T_CaseExpr:
    case T_CaseTestExpr:
    case T_CaseWhen:
    case T_CoalesceExpr:
    case T_CoerceToDomain:
    case T_CoerceViaIO:
    case T_CollateExpr:
    case T_Const:
    case T_ConvertRowtypeExpr:
    case T_DistinctExpr:
    case T_FieldSelect:
    case T_FieldStore:
    case T_FuncExpr:
    case T_JsonBehavior:
    case T_JsonConstructorExpr:
    case T_JsonExpr:
    case T_JsonIsPredicate:
    case T_JsonValueExpr:
    case T_List:
    case T_MinMaxExpr:
    case T_NamedArgExpr:
    case T_NullIfExpr:
    case T_NullTest:
    case T_OpExpr:
    case T_RelabelType:
    case T_RowCompareExpr:
    case T_RowExpr:
    case T_SQLValueFunction:
    case T_ScalarArrayOpExpr:
    case T_SubscriptingRef:
    case T_XmlExpr:
      return true;
    case T_Param:
      return as<Param>(node)->paramkind != PARAM_MULTIEXPR;
    default:
      return false;
  }
}

void visit_node_functions(Node* node, absl::FunctionRef<void(Oid)> visit) {
  absl::InlinedVector<Oid, 2> function_oids;
  const auto append_function = [](Oid function_oid, void* oids) {
    as<decltype(function_oids)>(oids)->push_back(function_oid);
    return false;
  };
  call_postgres([&] { check_functions_in_node(node, append_function, &function_oids); });
  for (const Oid function_oid : function_oids) visit(function_oid);
}

std::string_view get_builtin_symbol(Oid function_oid) {
  if (function_oid > fmgr_last_builtin_oid) return {};
  const uint16 index = fmgr_builtin_oid_index[function_oid];
  return index == InvalidOidBuiltinMapping ? std::string_view() : fmgr_builtins[index].funcName;
}

bool has_locking_clause(void* tree) {
  return has_descendant(
      tree, [](Node* node, Index) { return IsA(node, Query) && as<Query>(node)->rowMarks != NIL; });
}

bool has_outer_column(Node* expression) {
  return has_descendant(expression, [](Node* node, Index depth) {
    return IsA(node, Var) && as<Var>(node)->varlevelsup > depth;
  });
}

bool has_sublink(void* expression) {
  return has_descendant(expression, [](Node* node, Index) { return IsA(node, SubLink); });
}

Node* make_table_reference(int index) {
  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = index;
  return as_node(reference);
}

std::optional<List*> get_array_elements(Node* array) {
  if (IsA(array, ArrayExpr) && !as<ArrayExpr>(array)->multidims) {
    return as<ArrayExpr>(array)->elements;
  }
  if (!IsA(array, Const) || as<Const>(array)->constisnull) return std::nullopt;
  ArrayType* datum = DatumGetArrayTypeP(as<Const>(array)->constvalue);
  int16 length = 0;
  bool is_passed_by_value = false;
  char alignment = 0;
  get_typlenbyvalalign(ARR_ELEMTYPE(datum), &length, &is_passed_by_value, &alignment);
  Datum* values = nullptr;
  bool* nulls = nullptr;
  int count = 0;
  deconstruct_array(datum, ARR_ELEMTYPE(datum), length, is_passed_by_value, alignment, &values,
                    &nulls, &count);
  List* elements = NIL;
  for (int index = 0; index < count; ++index) {
    elements = lappend(elements, makeConst(ARR_ELEMTYPE(datum), -1, exprCollation(array), length,
                                           values[index], nulls[index], is_passed_by_value));
  }
  return elements;
}

Node* make_text_output(Node* value) {
  CoerceViaIO* text = makeNode(CoerceViaIO);
  text->arg = as<Expr>(value);
  text->resulttype = TEXTOID;
  text->coerceformat = COERCE_EXPLICIT_CAST;
  return as_node(text);
}

Node* make_null_test(Node* value, NullTestType kind) {
  NullTest* test = makeNode(NullTest);
  test->arg = as<Expr>(value);
  test->nulltesttype = kind;
  return as_node(test);
}

Node* make_zero_offset() {
  return as_node(
      makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(0), false, FLOAT8PASSBYVAL));
}

Node* make_locator(int index) {
  return as_node(makeVar(index, SelfItemPointerAttributeNumber, INT8OID, -1, InvalidOid, 0));
}

Node* make_attribute_var(int index, const FormData_pg_attribute& attribute) {
  return as_node(makeVar(index, attribute.attnum, attribute.atttypid, attribute.atttypmod,
                         attribute.attcollation, 0));
}

RangeTblEntry* make_subquery_entry(Query* subquery, const char* alias) {
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_SUBQUERY;
  entry->subquery = subquery;
  entry->eref = makeAlias(alias, NIL);
  entry->inFromCl = true;
  foreach_node(TargetEntry, target, subquery->targetList) {
    entry->eref->colnames = lappend(entry->eref->colnames, makeString(target->resname));
  }
  return entry;
}

Query* make_single_entry_query(RangeTblEntry* entry, RTEPermissionInfo* permission, List* targets) {
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  query->rtable = lappend(NIL, entry);
  entry->perminfoindex = permission != nullptr ? 1 : 0;
  if (permission != nullptr) query->rteperminfos = lappend(NIL, permission);
  query->jointree = makeFromExpr(lappend(NIL, make_table_reference(1)), nullptr);
  foreach_ptr(Expr, target, targets) {
    const auto number = static_cast<AttrNumber>(foreach_current_index(target) + 1);
    query->targetList = lappend(
        query->targetList, makeTargetEntry(target, number, psprintf("column%d", number), false));
  }
  return query;
}

}  // namespace mpp
